package master_test

import (
	"fmt"
	"strings"
	"testing"
)

// The watcher has no interest in the name that it has guessed, so it is sent no invalidation.
func TestAParkedWatchHearsOfASequentialFileAtOnce(t *testing.T) {
	const create = "root create /q/n here sequential\n"
	for _, test := range []struct{ name, park, apply string }{
		{"it may not cache the absence", "w watch NAME", create},
		{"a claim that would make it is on its way", "hold-log\n" + create + "advance 50ms\nroot acquire NAME create\nw watch NAME", "commit-one\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCell(t)
			c.script("open root\nroot mkdir /q\nas stranger w")
			guess := fmt.Sprintf("/q/n%020d", c.state.Revision()+1)
			c.script(strings.ReplaceAll(test.park, "NAME", guess))
			c.out.Reset()
			c.script(test.apply + "advance 100ms")
			if !strings.Contains(c.out.String(), "event "+guess) {
				t.Errorf("the watcher of %s was not told:\n%s", guess, &c.out)
			}
		})
	}
}

package master_test

import (
	"fmt"
	"strings"
	"testing"
)

// These watches are never given leave to cache, and they are more than a client has long polls for.
func TestManyWatchesOfAbsentPrivateNamesAskSeldom(t *testing.T) {
	const watches, seconds = 200, 10
	c := newCell(t)
	c.script("open root\nas mallory m")
	for i := range watches {
		c.script(fmt.Sprint("m watch /f", i))
	}
	c.script("advance 1s")
	c.sent = nil
	c.script(fmt.Sprint("advance ", seconds, "s"))
	calls := 0
	for _, up := range c.sent {
		calls += len(up.Calls)
	}
	if calls > watches*seconds {
		t.Errorf("%d idle watches made %d calls in %d s", watches, calls, seconds)
	}

	c.out.Reset()
	c.script("root acl / read=*")
	for i := range watches {
		c.script(fmt.Sprint("root write /f", i, " here"))
	}
	c.script("advance 1100ms")
	if told := strings.Count(c.out.String(), ": here"); told != watches {
		t.Errorf("a second after their files were made, %d of %d watches had been told", told, watches)
	}
}

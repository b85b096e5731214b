package feed

import (
	"fmt"
	"iter"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
)

// A record has one path for each revision, from 1.
type record struct {
	paths []string
	floor uint64
}

func (r record) Revision() uint64 { return uint64(len(r.paths)) }

func (r record) ChangedAfter(revision uint64) (iter.Seq2[string, uint64], bool) {
	return func(yield func(string, uint64) bool) {
		for i := revision; i < r.Revision() && yield(r.paths[i], i+1); i++ {
		}
	}, revision >= r.floor
}

func TestACallIsWokenByItsSubtreeOrByTime(t *testing.T) {
	var ws Waiters[string]
	r := record{paths: []string{"/a"}}
	wantWoken := func(now clock.Instant, want string, changed ...string) {
		t.Helper()
		r.paths = append(r.paths, changed...)
		if got := fmt.Sprint(ws.Wake(now, r)); got != want {
			t.Fatalf("woke %s, want %s", got, want)
		}
	}
	for _, root := range []string{"/", "/a", "/a/b", "/quiet"} {
		ws.Add(0, root, 1, root)
	}
	wantWoken(0, "[]")
	wantWoken(0, "[{/ 1} {/a 2}]", "/ab", "/a/c/d", "/a")
	ws.Add(1, "/quiet", 4, "later")
	wantWoken(1, "[{/a/b 4}]", "/a/b")
	wantWoken(clock.Instant(0).Add(MaxWait), "[{/quiet 6}]", "/x")
	r.floor = 7
	wantWoken(1, "[{later 6}]", "/quiet/lost", "/x")
	if len(ws.byRoot) != 0 {
		t.Errorf("it still has %v", ws.byRoot)
	}
}

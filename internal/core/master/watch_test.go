package master_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// watch notes the contents that a new watch was last told of.
func (c *cell) watch(client, name string, told *string) *session.Watch {
	defer c.settle()
	return c.client(client).session.Watch(c.now, name, func(a *session.Answer, err error) {
		if err == nil {
			*told = show(a, nil)
		}
	})
}

// loseRace has a client create a file, and at once send changes to the names that will
// fail because of it. The log must be held, so that they are accepted before it is applied.
func (c *cell) loseRace(client, file string, names []string) {
	c.script(client + " create " + file)
	for _, name := range names {
		ops := []*pb.Op{{Kind: pb.Op_CREATE, Path: file}, {Kind: pb.Op_WRITE, Path: name}}
		c.client(client).session.ChangeBy(c.now, c.now.Add(time.Hour), &pb.Txn{Ops: ops}, func(*pb.Reply, error) {}) // so that none is refused
	}
	c.settle()
}

// P9: the master holds a watch's read for as long as changes to its name keep coming and failing.
func TestWatchesThatAreHeldDoNotStarveOthers(t *testing.T) {
	c := newCell(t)
	c.script("open a w\nw write /leader old\nw write /other there")
	var leader, other string
	c.watch("a", "/leader", &leader)
	names := make([]string, 130)
	for i := range names {
		names[i] = fmt.Sprint("/", i)
		c.watch("a", names[i], new(string))
	}
	c.script("hold-log")
	for round := range 300 {
		c.loseRace("w", fmt.Sprint("/race", round), names)
		if round == 10 {
			c.script("w write /leader new")
			c.watch("a", "/other", &other)
		}
		c.script("commit-one\nadvance 100ms")
	}
	if strings.Count(c.out.String(), "w: write /leader: ok") != 2 {
		t.Fatal("the second write was not acknowledged")
	}
	if leader != "new" || other != "there" {
		t.Errorf("an old watch last told of %q, and a new one of %q", leader, other)
	}
}

// The master still holds a read that the client has given up, and answers it with the rest.
func TestWatchesThatBeginDuringASlowWriteFitInTheProxysQueue(t *testing.T) {
	for _, brief := range []bool{false, true} {
		c := newCell(t)
		c.script("open a w\nw write /f old\na read /f\nhold-log\nw write /f new")
		told := make([]string, 1000)
		for i := range told {
			w := c.watch("a", "/f", &told[i])
			if told[i] != "old" {
				t.Fatalf("watch %d began with %q", i, told[i])
			}
			if brief && i < len(told)-1 {
				c.client("a").session.EndWatch(w, context.Canceled)
			}
		}
		c.script("a slow\nresume-log")
		if n := len(c.client("a").slowInbox); n*pb.MaxFile > wire.ClientLimits.Queue*3/4 {
			t.Errorf("with brief watches %v, %d copies of the file are on their way at once", brief, n)
		}
		c.script("a fast")
		if last := told[len(told)-1]; last != "new" {
			t.Errorf("with brief watches %v, a watch last told of %q", brief, last)
		}
	}
}

// A read that the master holds shows its interest again when it is resumed.
func TestInterestOfAWatchThatEndedWhileItsReadWasHeldIsRemoved(t *testing.T) {
	c := newCell(t)
	c.cacheBytes = 1
	c.script("open a w\nw write /f old")
	w := c.watch("a", "/f", new(string))
	c.script("open cacher\ncacher watch /f\ncacher freeze\nw delete /f")
	c.client("a").session.EndWatch(w, context.Canceled)
	c.script("advance 2m")
	if c.interests([]string{"/f"}) > 0 {
		t.Error("the interest is left")
	}
}

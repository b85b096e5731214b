package master_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestFloodOverTheRateStaysOutOfTheLog(t *testing.T) {
	c := newCell(t)
	for _, line := range []string{"open root", "as alice a", "root acl / write=*", "root quota alice writes=10"} {
		c.run(strings.Fields(line))
		c.settle()
	}
	const flood = 500
	var written, refused int
	for range flood {
		c.client("a").session.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) {
			if err == nil {
				written++
			} else if errors.Is(err, &pb.Error{Code: pb.Code_LIMIT}) {
				refused++
			}
		})
	}
	if c.settle(); written != 10 || refused != 100 {
		t.Fatalf("at once %d were written and %d refused", written, refused)
	}
	if c.advance(10 * time.Second); written+refused != flood || written > 110 {
		t.Fatalf("after ten seconds %d were written and %d refused, of %d", written, refused, flood)
	}
}

func TestFloodOfNoOpRemovalsStaysOutOfTheLog(t *testing.T) {
	const flood = 500
	deletion := func(path string) *pb.Change {
		return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DELETE, Path: path}}}}
	}
	for what, change := range map[string]*pb.Change{
		"deletions of nothing":  deletion("/absent"),
		"deletions of one file": deletion("/f"),
		"releases of nothing":   {Release: 1},
	} {
		c := newCell(t)
		c.script("open root\nas alice a\nroot acl / write=*\nroot quota alice writes=10\na write /f one")
		before := c.commands
		for i := range uint32(flood) {
			change := &pb.Change{Lane: i, Txn: change.Txn, Release: change.Release}
			c.relay.FromClient(c.now, c.client("a").conn, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1000 + uint64(i), Change: change}}})
		}
		if c.settle(); c.commands-before < 100 || c.commands-before > 101 {
			t.Errorf("of %d %s, %d went into the log at once", flood, what, c.commands-before)
		}
	}
}

// Or a principal could fill the log whatever its quota of sessions.
func TestNothingIsLoggedForAConnectionWithNoSession(t *testing.T) {
	for what, frame := range map[string]*pb.ClientFrame{
		"a first read":        {Requests: []*pb.Request{{Id: 1, Read: &pb.Read{Name: "/f", Interest: 1, First: true}}}},
		"a request to forget": {Requests: []*pb.Request{{Id: 1, Forgets: []*pb.Forget{{Name: "/f", Interest: 1}}}}},
		"a Forget":            {Forgets: []*pb.Forget{{Name: "/f", Interest: 1}}},
	} {
		c := newCell(t)
		c.settle()
		before := c.index
		c.relay.Connect(1, &pb.Principal{Name: "mallory"}, 12345)
		c.relay.FromClient(c.now, 1, frame)
		if c.settle(); c.index != before {
			t.Errorf("%s went into the log", what)
		}
	}
}

// A ZooKeeper client's pongs wait behind its write, so it hangs up if that is sent again for a third of its timeout.
func TestKnownIssueWritesFarOverAQuotaAreNeitherMadeNorRefused(t *testing.T) {
	c := newCell(t)
	c.script("open root\nas alice a\nroot acl / write=*\nroot quota alice writes=100")
	const fleet, timeout = 1000, 8 * time.Second
	unanswered := fleet
	for range fleet {
		c.client("a").session.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(*pb.Reply, error) { unanswered-- })
	}
	c.advance(timeout / 3)
	knownbug.Expect(t, func() error {
		if unanswered > 0 {
			return fmt.Errorf("after %v, %d of %d writes have only been told to try again", timeout/3, unanswered, fleet)
		}
		return nil
	})
}

func TestKnownIssueRefusedWritesCountAmongTheBusiestChanges(t *testing.T) {
	const quota = 10
	c := newCell(t)
	c.script(fmt.Sprint("open root\nas alice a\nroot acl / write=*\nroot quota alice writes=", quota))
	c.script("repeat 500 a write /f x; advance 20ms")
	top := c.question(administrator, &pb.Question{Busiest: true}).Diagnostics.Busiest.PrincipalsChanging
	if len(top) == 0 || top[0].Name != "alice" {
		t.Fatalf("the busiest writers are %v", top)
	}
	knownbug.Expect(t, func() error {
		if rate := top[0].PerSecond; rate > 2*quota {
			return fmt.Errorf("a principal that makes %d changes a second is shown with %.0f", quota, rate)
		}
		return nil
	})
}

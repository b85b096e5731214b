package master_test

// Each test here shows an open bug, in which a dead or starved client costs others more than it should.

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Each master gives every session a new grace period, since the log does not say who was silent.
func TestKnownIssueDeadHolderKeepsItsLockThroughElections(t *testing.T) {
	isFreed := func(elections int) bool {
		c := newCell(t)
		c.askedLease, c.askedGrace = 3*time.Second, 5*time.Second
		c.script("open dead\ndead acquire /lock create")
		c.askedLease, c.askedGrace = 0, 0
		c.script("open next\nnext acquire /lock\ndead freeze")
		for i := range 10 {
			if i < elections {
				c.script("failover")
			}
			c.script("advance 6s")
		}
		return c.client("next").grants["/lock"] != nil
	}
	if !isFreed(1) {
		t.Fatal("it kept its lock for a minute after one election")
	}
	knownbug.Expect(t, func() error {
		if !isFreed(10) {
			return errors.New("a lease of 3 s and a grace period of 5 s have lasted for a minute")
		}
		return nil
	})
}

// A wait is logged only for a name whose invalidation is open. That of a busy name has ended.
func TestKnownIssueWriteToABusyNameWaitsTwiceForADeadCacher(t *testing.T) {
	const cacheLease = 4 * time.Second
	writeTakes := func(isBusy bool) time.Duration {
		c := newCell(t)
		c.script("open a b dead w\nw write /quiet 0\nw write /busy 0")
		c.script("a read /busy\nb read /busy\ndead read /busy\ndead read /quiet")
		if isBusy {
			c.script("repeat 6 w write /busy 1; advance 20ms")
		}
		c.script("dead reconnect\ndead cut")
		began, isWritten := c.now, false
		both := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/quiet"}, {Kind: pb.Op_WRITE, Path: "/busy"}}}
		c.client("w").session.Change(c.now, both, func(_ *pb.Reply, err error) { isWritten = err == nil })
		c.script("advance 3s\nfailover")
		for !isWritten && c.now.Sub(began) < 3*cacheLease {
			c.advance(tick)
		}
		return c.now.Sub(began)
	}
	if took := writeTakes(false); took < 3*time.Second+tick || took > cacheLease+time.Second {
		t.Fatalf("with no busy name the write took %v", took)
	}
	knownbug.Expect(t, func() error {
		if took := writeTakes(true); took > cacheLease+time.Second {
			return fmt.Errorf("with a cache lease of %v, the write took %v", cacheLease, took)
		}
		return nil
	})
}

// Every renewal grants a cache lease, however late its session has been to acknowledge.
func TestKnownIssueStarvedCacherSlowsEveryWrite(t *testing.T) {
	c := newCell(t)
	c.script("open starved w\nw write /f 0")
	// isHeldUp has the cacher run for 0.2 s in 2, and writes as it stops.
	isHeldUp := func() bool {
		c.script("starved thaw\nadvance 100ms\nstarved read /f\nadvance 100ms\nstarved freeze")
		c.out.Reset()
		c.script("w write /f 1\nadvance 1s")
		isWritten := strings.Contains(c.out.String(), "write /f: ok")
		c.script("advance 800ms")
		return !isWritten
	}
	for range 20 {
		isHeldUp()
	}
	knownbug.Expect(t, func() error {
		if isHeldUp() {
			return errors.New("after 40 s of late acknowledgements, a write still waits for over a second")
		}
		return nil
	})
}

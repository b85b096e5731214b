package consensus

import (
	"testing"
	"time"
)

// cellWithLargeState returns a cell of five, whose logs may keep maxAwayScale times smallLog for a laggard.
func cellWithLargeState(t *testing.T) (*cell, *replica, []*replica) {
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.LogBytes = smallLog
		r.start()
		r.node.SetStateSize(100 * smallLog)
	}
	master := c.settle()
	c.padding = smallLog / 4
	return c, master, c.except(master)
}

func (c *cell) wantShortLogs(rs ...*replica) {
	for _, r := range rs {
		if kept := r.node.log.tail.bytes(); kept > 2*smallLog {
			c.fail("%s keeps %d bytes", r.name, kept)
		}
	}
}

func TestEveryReplicaKeepsTheLogForOneThatIsAway(t *testing.T) {
	c, master, rest := cellWithLargeState(t)
	away := rest[0]
	away.kill()
	c.run(2 * master.node.cfg.lagTimeout())
	c.write(master, 20)
	master.kill()
	next := c.awaitMaster()
	c.write(next, 20)
	c.start(away, master)
	c.write(c.settle(), 10)
	if c.installs != 0 {
		c.fail("it took %d snapshots", c.installs)
	}
	c.wantShortLogs(c.replicas...)
}

func TestFollowerTakesASnapshotIfThatIsQuickerThanTheLog(t *testing.T) {
	for _, missed := range []struct{ ops, stateBytes, installs int }{
		{700_000, 120 << 20, 0}, // its link may be slow
		{8_000_000, 420 << 20, 1},
		{8_000_000, 4 << 30, 0},
	} {
		c, master, rest := cellWithLargeState(t)
		c.padding = 0
		master.node.SetStateSize(missed.stateBytes)
		rest[0].kill()
		c.run(2 * master.node.cfg.lagTimeout())
		for range 20 {
			c.write(master, 1)
			master.node.CountOps(master.node.Position().Index, missed.ops/20)
			master.node.log.askForFlush()
		}
		c.run(timeout)
		c.start(rest[0])
		c.write(c.settle(), 1)
		if c.installs != missed.installs {
			c.fail("after %+v it took %d snapshots", missed, c.installs)
		}
	}
}

func TestLogIsNotKeptForOneThatStaysAway(t *testing.T) {
	c, master, rest := cellWithLargeState(t)
	rest[0].kill()
	c.run(2 * master.node.cfg.lagTimeout())
	c.write(master, 4*(maxAwayScale+4))
	c.run(timeout)
	c.wantShortLogs(c.except(rest[0])...)
}

func TestSnapshotOutlivesTheMasterThatAskedForIt(t *testing.T) {
	c, master, rest := cellWithLargeState(t)
	r := rest[0]
	c.write(master, 10)
	c.streamTime = 3 * time.Second
	r.restartWith(image{})
	c.await("the stream begins", func() bool { return master.node.streams[r.name] })
	c.run(2 * master.node.cfg.lagTimeout())
	c.streamTime = time.Hour // so only the first can arrive
	c.write(master, 20)
	master.kill()
	c.write(c.awaitMaster(), 10)
	c.await("it is proven", r.proven)
}

func TestEarlierMastersSnapshotIsRefusedPastThePresentOnesCommit(t *testing.T) {
	c, old, _ := servingCell(t, 5)
	header, ahead := old.headerTo, old.store.at
	term := old.node.self.term
	c.check(old.node.HandOver(old.clock(), "", nil))
	c.await("another is master", func() bool { return c.hasMaster() && c.master() != old })
	r := c.except(old, c.settle())[0]
	ahead.Index += 1000
	if r.node.OfferSnapshot(r.clock(), header(r, term), ahead) {
		c.fail("%s would acknowledge entries that its master does not have", r.name)
	}
}

func TestFollowerSendsALargeSnapshotUnlessOneHasJustFailedTo(t *testing.T) {
	c, master, rest := cellWithLargeState(t)
	r := rest[0]
	c.streamTime = time.Hour
	r.restartWith(image{})
	for _, wantsFollower := range []bool{true, false, true} {
		c.await("a stream begins", func() bool { return master.node.streams[r.name] })
		if via := master.node.leader.tracker.followers[r.name].via; (via != "") != wantsFollower || via == r.name {
			c.fail("it goes by %q", via)
		}
		master.node.SnapshotSent(master.clock(), r.name, false)
	}
}

package consensus

import (
	"fmt"
	"testing"
	"time"
)

// cellThatNeedsASlowFollower returns a cell of three, with one that is dead and one that holds far more than it has applied.
func cellThatNeedsASlowFollower(t *testing.T) (c *cell, master, slow *replica) {
	c, master, rest := servingCell(t, 3)
	rest[0].applyTime = 50 * time.Millisecond
	c.write(master, 400)
	master.disk.store = master.store
	rest[1].crash()
	return c, master, rest[0]
}

func TestShortcutKeepsTheLogThatHasHelpedToCommit(t *testing.T) {
	c, master, r := cellThatNeedsASlowFollower(t)
	c.streamTime = 200 * time.Millisecond
	c.await("a shortcut begins", func() bool { return master.node.streams[r.name] })
	c.write(master, 5)
	committed := master.node.Position()
	c.await("it is installed", func() bool { return c.shortcuts == 1 })
	if !r.hasSynced(committed.Index, committed.Term) || c.drops != 0 {
		c.fail("it no longer has entry %d", committed.Index)
	}
	if !c.within(2*time.Second, func() bool { return r.store.at.Index >= committed.Index }) {
		c.fail("it has not applied the entries after the snapshot")
	}
}

func TestShortcutThatReplayHasOvertakenIsRefused(t *testing.T) {
	c, master, r := cellThatNeedsASlowFollower(t)
	c.streamTime = 2 * time.Second
	c.await("a shortcut begins", func() bool { return master.node.streams[r.name] })
	r.applyTime = 0
	c.write(master, 5)
	c.await("it ends", func() bool { return !master.node.streams[r.name] })
	if c.run(timeout); c.installs != 0 {
		c.fail("its state went back")
	}
}

func TestReplayWaitsOnlyForAShortcutThatComesQuickly(t *testing.T) {
	for bytesPerSecond, waits := range map[int]bool{snapshotSpeed: true, snapshotSpeed / 10: false} {
		c, master, r := cellThatNeedsASlowFollower(t)
		c.streamTime, c.snapshotBytes = 3*time.Second, 3*bytesPerSecond
		c.await("a shortcut begins", func() bool { return master.node.streams[r.name] })
		c.run(time.Second)
		applied := r.store.at.Index
		if c.run(time.Second); (r.store.at.Index == applied) != waits {
			c.fail("beside %d bytes a second it applied %d entries", bytesPerSecond, r.store.at.Index-applied)
		}
	}
}

// Followers are at times far slower to apply entries than the cell is to commit them.
func TestRandomFaultsWithSlowFollowers(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := runStormWith(t, seed, 0.5, slowToApply)
			t.Log(c.shortcuts, "shortcuts")
		})
	}
}

func slowToApply(c *cell) {
	for _, r := range c.replicas {
		r.applyTime = 0
		if c.now < stormLength && c.chance(0.7) {
			r.applyTime = c.upTo(200 * time.Millisecond)
		}
	}
	if c.now < stormLength {
		c.after(3*time.Second, func() { slowToApply(c) })
	}
}

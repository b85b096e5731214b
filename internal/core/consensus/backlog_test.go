package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// cellThatFillsQuickly is servingCell with a small bound on the log.
func cellThatFillsQuickly(t *testing.T, size int) (*cell, *replica, []*replica) {
	c := newCell(t, 1, size)
	for _, r := range c.replicas {
		r.cfg.LogBytes = 1 << 20
	}
	c.start(c.replicas...)
	master := c.settle()
	return c, master, c.except(master)
}

// fillLogs stops the stores of rs from flushing, and proposes until their logs are at the bound.
func (c *cell) fillLogs(master *replica, rs ...*replica) {
	for _, r := range rs {
		r.noFlush = true
	}
	c.padding = 1 << 20
	c.await("the logs are full", func() bool {
		master.input(func() { master.propose() })
		return !slices.ContainsFunc(rs, func(r *replica) bool { return !r.node.log.storeIsBehind() })
	})
	c.padding = 0
	c.run(50 * time.Millisecond) // all of it is synced
}

func TestFollowerRestartsWithAFullLog(t *testing.T) {
	c, master, rest := cellThatFillsQuickly(t, 3)
	c.fillLogs(master, rest[0])
	rest[0].crash()
	rest[0].noFlush = false
	rest[0].start()
	c.settle()
}

// An audit, or a step of large work, is a few bytes of log and a millisecond to apply.
func TestFollowerThatCatchesUpAppliesFewEntriesAtATime(t *testing.T) {
	c, master, rest := cellThatFillsQuickly(t, 3)
	rest[0].crash()
	last := master.node.Position().Index + 2000
	c.await("a backlog is committed", func() bool {
		for range 10 {
			master.input(func() { master.propose() })
		}
		return master.node.Position().Index >= last
	})
	rest[0].start()
	c.await("the follower has caught up", func() bool { return rest[0].node.Position().Index >= last })
	if most := rest[0].mostApplied; most > 100 {
		t.Errorf("it applied %d entries without a break", most)
	}
}

func TestFollowerThatCatchesUpAppliesDenseEntriesOneAtATime(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	rest[0].crash()
	master.padding = denseEntryBytes
	last := master.node.Position().Index + maxApplyEntries
	c.await("a backlog is committed", func() bool {
		master.input(func() { master.propose() })
		return master.node.Position().Index >= last
	})
	rest[0].start()
	rest[0].node.ExpectDenseEntries(true)
	c.await("the follower has caught up", func() bool { return rest[0].node.Position().Index >= last })
	if most := rest[0].mostAppliedBytes; most >= 2*denseEntryBytes || most == 0 {
		t.Errorf("it applied %d bytes without a break", most)
	}
}

func TestCellRestartsWithFullLogs(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c, master, _ := cellThatFillsQuickly(t, size)
			c.fillLogs(master, c.replicas...)
			c.crash(c.replicas...)
			for _, r := range c.replicas {
				r.noFlush = false
			}
			c.start(c.replicas...)
			c.settle()
		})
	}
}

func TestReplicaWithAFullLogVotes(t *testing.T) {
	c, master, rest := cellThatFillsQuickly(t, 3)
	c.fillLogs(master, rest[0])
	master.crash()
	c.await("the other is elected", leads(rest[1]))
}

func TestRestartsDoNotLetAFullLogGrowFreely(t *testing.T) {
	c, master, rest := cellThatFillsQuickly(t, 3)
	r := rest[0]
	c.fillLogs(master, r)
	c.padding = 1 << 20
	c.write(master, 4)
	full := r.node.log.tail.bytes()
	c.streamTime = time.Hour
	r.crash()
	r.start()
	c.write(master, 20)
	if grown := r.node.log.tail.bytes() - full; grown > 2*maxMessageBytes {
		c.fail("its log has grown by %d bytes, though its store is still stuck", grown)
	}
}

func TestMasterWithAStuckStoreResigns(t *testing.T) {
	c, master, _ := cellThatFillsQuickly(t, 5)
	c.fillLogs(master, master)
	c.write(c.wantSuccessor(master, 3*time.Second, "store is stuck"), 1)
}

func TestStoresThatAreAllStuckCauseNoElection(t *testing.T) {
	c, master, _ := cellThatFillsQuickly(t, 3)
	c.fillLogs(master, c.replicas...)
	c.wantNoElection(10 * time.Second)
}

func TestLogKeepsWithinWhatItsDiskCanSpare(t *testing.T) {
	const limit = 8 << 20
	c, master, _ := cellThatFillsQuickly(t, 3)
	for _, r := range c.replicas {
		r.node.LimitLog(limit)
	}
	before := master.node.LogRoom()
	c.fillLogs(master, c.replicas...)
	if size := master.node.log.tail.bytes(); size > limit+maxUncommittedBytes || before < limit/2 || master.node.LogRoom() != 0 {
		t.Errorf("the log has %d bytes, and its room went from %d to %d", size, before, master.node.LogRoom())
	}
}

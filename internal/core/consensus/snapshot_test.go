package consensus

import (
	"testing"
	"time"
)

const smallLog = 4 << 10

func cellWithSmallLogs(t *testing.T, options ...func(*cell)) (*cell, *replica, []*replica) {
	c := newCell(t, 1, 3, options...)
	for _, r := range c.replicas {
		r.cfg.LogBytes = smallLog
	}
	c.start(c.replicas...)
	master := c.settle()
	return c, master, c.except(master)
}

func TestLogIsCompactedOnlyAsFarAsTheStoreIsDurable(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	rest[0].noFlush = true
	c.write(master, 200)
	if kept, stuck := master.node.log.tail.bytes(), rest[0].node.log.tail.bytes(); kept > 2*smallLog || stuck < 200*entryOverhead {
		c.fail("logs of %d bytes with a flushing store, and %d without", kept, stuck)
	}
}

func TestLogIsKeptWhileASnapshotIsSent(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	c.streamTime = time.Second
	rest[0].restartWith(image{})
	c.await("the stream begins", func() bool { return master.node.streams[rest[0].name] })
	c.write(master, 3*smallLog/entryOverhead)
	c.settle()
	if c.installs != 1 {
		c.fail("it took %d snapshots", c.installs)
	}
}

func TestLogIsNotKeptWithoutBound(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	c.streamTime = 10 * time.Second
	rest[0].restartWith(image{})
	c.write(master, 20*smallLog/entryOverhead)
	if kept := master.node.log.tail.bytes(); kept > 9*smallLog {
		c.fail("kept %d bytes", kept)
	}
	c.streamTime = time.Millisecond
	c.settle()
}

func TestCrashBetweenSwappingTheStoreAndResettingTheLog(t *testing.T) {
	t.Run("after a drop", func(t *testing.T) { crashBeforeResettingTheLog(t, 1) })
	t.Run("beside the old log", func(t *testing.T) { crashBeforeResettingTheLog(t, 0, neverStamping) })
}

func crashBeforeResettingTheLog(t *testing.T, drops int, options ...func(*cell)) {
	c, master, rest := cellWithSmallLogs(t, options...)
	r := rest[0]
	r.crash()
	c.write(master, 200)
	r.start()
	c.await("it accepts a snapshot", func() bool { return r.node.log.installing != nil && r.node.log.installing.Index != 0 })
	r.queue = nil
	r.crash()
	if c.drops != drops {
		c.fail("it dropped its state %d times", c.drops)
	}
	r.disk.store = r.staged
	r.start()
	if r.node.self.state == lost || r.node.Position().Index != r.staged.at.Index {
		c.fail("it did not start from the snapshot")
	}
	c.settle()
}

func TestStoreMayBeFlushedAheadOfTheLog(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	master.syncTime = time.Hour
	c.write(master, 5)
	master.disk.store, master.queue = master.store, nil
	c.crash(c.replicas...)
	master.syncTime = rest[0].syncTime
	c.start(c.replicas...)
	if master.node.self.state == lost {
		c.fail("that was taken for damage")
	}
	c.settle()
}

func TestNeedlessSnapshotsAreRefused(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	r, term := rest[0], master.node.self.term
	ahead := master.store.at
	ahead.Index += 100
	for why, offer := range map[string]struct {
		term uint64
		at   Position
	}{
		"empty":                    {term, Position{}},
		"already applied":          {term, r.store.at},
		"from a deposed master":    {term - 1, Position{Index: ahead.Index, Term: term - 1, founding: ahead.founding, members: ahead.members}},
		"from beyond its own term": {term, Position{Index: ahead.Index, Term: term + 1, founding: ahead.founding, members: ahead.members}},
	} {
		if r.node.OfferSnapshot(r.clock(), master.headerTo(r, offer.term), offer.at) {
			c.fail("accepted a snapshot that is %s", why)
		}
	}
	if !r.node.OfferSnapshot(r.clock(), master.headerTo(r, term), ahead) {
		c.fail("refused a snapshot that is ahead")
	}
	if ahead.Index++; r.node.OfferSnapshot(r.clock(), master.headerTo(r, term), ahead) {
		c.fail("accepted a second snapshot before the first was installed")
	}
}

// The master takes a stream for failed, though it arrived. By the time it is
// acknowledged the log has moved on, so the follower needs another after all.
func TestSnapshotOvertakenWhileItIsInstalled(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	r := rest[0]
	c.streamTime, c.padding = time.Hour, smallLog
	r.restartWith(image{})
	c.await("the stream begins", func() bool { return master.node.streams[r.name] })
	r.syncTime, r.staged = timeout/2, master.store
	r.node.OfferSnapshot(r.clock(), master.headerTo(r, master.node.self.term), r.staged.at)
	master.node.SnapshotSent(master.clock(), r.name, false)
	c.run(timeout / 4)
	c.write(master, 10)
	if master.node.log.tail.base <= r.staged.at.Index || r.node.log.installing == nil {
		c.fail("the log was to overtake the snapshot")
	}
	r.syncTime, c.streamTime = master.syncTime, time.Millisecond
	c.settle()
}

// An idle cell's entries are tiny, and a start must read all that are kept.
func TestLogOfSmallEntriesIsBoundedByTheirNumber(t *testing.T) {
	t.Parallel()
	c, r, _ := servingCell(t, 1)
	for r.node.log.tail.last() < keptEntries+keptEntries/4 {
		for r.propose() {
		}
		c.run(time.Millisecond)
	}
	if kept := len(r.disk.log.Entries); kept > keptEntries || kept < keptEntries/2 {
		c.fail("the log has %d entries", kept)
	}
}

// writeUntil writes as fast as the master allows, until done.
func (c *cell) writeUntil(master *replica, done func() bool) {
	for !done() {
		began := c.now
		c.write(master, 1)
		c.await("the master allows another", func() bool {
			limit := master.node.WriteLimit()
			return limit == 0 || (c.now-began).Seconds()*float64(limit) >= float64(c.padding)
		})
	}
}

// Unless writes are slowed, more is written during each snapshot than the log may keep for a follower that is catching up.
func TestFollowerCatchesUpUnderAFlood(t *testing.T) {
	t.Parallel()
	c, master, rest := cellWithSmallLogs(t)
	c.streamTime, c.padding = 500*time.Millisecond, smallLog
	c.snapshotBytes = 100 * smallLog
	master.node.SetStateSize(c.snapshotBytes)
	rest[0].kill()
	c.write(master, 20)
	rest[0].start()
	c.writeUntil(master, func() bool { return c.installs == 4 || rest[0].store.at.Index >= master.node.log.tail.base })
	if c.installs == 4 {
		c.fail("the follower has installed four snapshots, and has not caught up")
	}
	c.settle()
	c.await("writes are free again", func() bool { return master.node.WriteLimit() == 0 })
}

func TestWritesAreNotSlowedForAFollowerThatIsStalled(t *testing.T) {
	for _, snapshotBytes := range []int{0, smallLog} { // none comes, or it trickles
		c, master, rest := cellWithSmallLogs(t)
		c.streamTime, c.padding, c.snapshotBytes = time.Minute, smallLog/8, snapshotBytes
		rest[0].restartWith(image{})
		c.await("the stream begins", func() bool { return master.node.streams[rest[0].name] })
		for range 100 {
			if c.write(master, 1); master.node.WriteLimit() != 0 {
				c.fail("writes are slowed for a snapshot of %d bytes a minute", snapshotBytes)
			}
			c.run(20 * time.Millisecond)
		}
	}
}

// The snapshots are what makes the master slow, so a follower's complaint must not count as soon as it has installed its own.
func TestMasterDoesNotResignBetweenTwoSnapshots(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.LogBytes = smallLog
	}
	c.start(c.replicas...)
	master := c.settle()
	behind := c.except(master)[:2]
	c.crash(behind...)
	c.write(master, 200)
	isSentTo := func(r *replica) bool { return master.node.leader != nil && master.node.streams[r.name] }
	for i, r := range behind {
		c.streamTime = time.Duration(i+1) * 3 * time.Second
		r.start()
		c.await("the stream begins", func() bool { return isSentTo(r) })
	}
	c.delays[master.name] = slowDelay
	if c.within(2*time.Second, func() bool { return master.node.leader == nil }) {
		c.fail("it resigned before the first snapshot was installed")
	}
	if c.await("the last stream ends", func() bool { return !isSentTo(behind[1]) }); master.node.leader == nil {
		c.fail("it resigned with %d of 2 snapshots installed", c.installs)
	}
	c.await("it resigns, since it is slow without them too", func() bool { return master.node.leader == nil })
}

func TestSnapshotIsSentLessOftenToAFollowerWhoseDiskIsFull(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	r := rest[0]
	r.crash()
	c.write(master, 200)
	c.streamTime = time.Hour
	r.start()
	r.node.SetDiskFull(true)
	sending := func() bool { return master.node.streams[r.name] }
	c.await("the stream begins", sending)
	c.run(timeout)
	master.node.SnapshotSent(master.clock(), r.name, false)
	c.run(5 * timeout)
	if sending() {
		c.fail("it was sent again at once")
	}
	r.node.SetDiskFull(false)
	c.streamTime = time.Millisecond
	c.settle()
}

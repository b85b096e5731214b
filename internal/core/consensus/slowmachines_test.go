package consensus

// Each test here shows an open bug, in which one slow machine costs the whole cell.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// refill has a follower need a snapshot of so many bytes, over a link of so many a second.
func (c *cell) refill(master, follower *replica, stateBytes, link int) {
	c.snapshotBytes = stateBytes
	c.streamTime = time.Duration(stateBytes) * time.Second / time.Duration(link)
	master.node.SetStateSize(stateBytes)
	follower.kill()
	for master.node.log.tail.base <= follower.disk.store.at.Index+10 {
		c.write(master, 1)
	}
	follower.start()
	c.await("the stream begins", func() bool { return master.node.streams[follower.name] })
}

func TestKnownIssueSlowFollowerSlowsTheWritesOfACellThatCanSpareIt(t *testing.T) {
	t.Parallel()
	const link, load = smallLog / 8, smallLog * 5 / 4 // bytes a second
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.LogBytes = smallLog
	}
	c.start(c.replicas...)
	master := c.settle()
	c.padding = load / 10
	c.refill(master, c.except(master)[0], 4*smallLog, link)
	knownbug.Expect(t, func() error {
		for end := c.now + c.streamTime; c.now < end; c.run(100 * time.Millisecond) {
			c.write(master, 1)
			if limit := master.node.WriteLimit(); limit != 0 && limit < load {
				return fmt.Errorf("with four replicas well, writes of %d bytes a second are held to %d", load, limit)
			}
		}
		return nil
	})
}

// The link carries half as much again as is written, so it would keep a follower current that had once caught up.
// But more is written during each snapshot than a small disk keeps of the log.
func TestKnownIssueFollowerOnASlowLinkTakesSnapshotsForEver(t *testing.T) {
	t.Parallel()
	const load = 2 << 20 // bytes a second
	catchesUp := func(link int) bool {
		c, master, rest := servingCell(t, 3)
		for _, r := range c.replicas {
			r.node.LimitLog(minDiskBytes)
		}
		c.padding = load / 10
		c.refill(master, rest[0], 2*minDiskBytes, link)
		for ; c.installs < 3; c.run(100 * time.Millisecond) {
			if c.write(master, 1); rest[0].store.at.Index >= master.node.log.tail.base {
				return true
			}
		}
		return false
	}
	if !catchesUp(10 * load) {
		t.Fatal("it did not catch up even on a wide link")
	}
	knownbug.Expect(t, func() error {
		if !catchesUp(load * 3 / 2) {
			return errors.New("it has installed three snapshots, and needs another")
		}
		return nil
	})
}

// A cgroup stops the master for 90 ms in every 100. That is less than three round trips, beyond which a ping is late.
func TestKnownIssueThrottledMasterStaysIfItsFollowersAreFar(t *testing.T) {
	t.Parallel()
	isReplaced := func(roundTrip time.Duration) bool {
		c, master, _ := quietCell(t, 5)
		for _, r := range c.replicas {
			c.delays[r.name] = roundTrip / 2
		}
		c.wantNoElection(2 * time.Second)
		var throttle func()
		throttle = func() {
			master.pause(90 * time.Millisecond)
			c.after(90*time.Millisecond, func() { master.node.Paused(90 * time.Millisecond) })
			c.after(100*time.Millisecond, throttle)
		}
		throttle()
		return c.within(5*time.Second, func() bool { return c.latestMaster() != nil && c.latestMaster() != master })
	}
	if !isReplaced(2 * time.Millisecond) {
		t.Fatal("it stayed even beside followers that are near")
	}
	knownbug.Expect(t, func() error {
		if !isReplaced(40 * time.Millisecond) {
			return errors.New("it is still master after 5 s")
		}
		return nil
	})
}

// The master's only majority includes a slow disk. Three sound followers reach one another.
func TestKnownIssueMasterWithSlowCommitsStaysBesideAQuickMajority(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	rest[0].syncTime = 900 * time.Millisecond
	for _, r := range rest[2:] {
		c.blocked[[2]string{master.name, r.name}] = true
		c.blocked[[2]string{r.name, master.name}] = true
	}
	c.wantCommitsWithin(5*time.Second, 10*time.Second)
	knownbug.Expect(t, func() error {
		if longest := c.wantCommitsWithin(5*time.Second, 5*time.Second); longest > time.Second {
			return fmt.Errorf("after 10 s changes still take %v", longest)
		}
		return nil
	})
}

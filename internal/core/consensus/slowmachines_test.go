package consensus

// Each test here shows an open bug, in which one slow machine costs the whole cell.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// refillBesideWrites empties one follower of five, and gives it a link of so many bytes a second and a state of 100 logs to take.
func refillBesideWrites(t *testing.T, link float64) (c *cell, master, follower *replica) {
	c = newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.LogBytes = smallLog
	}
	c.start(c.replicas...)
	master = c.settle()
	follower = c.except(master)[0]
	c.padding, c.snapshotBytes = smallLog/8, 4*smallLog
	c.streamTime = time.Duration(float64(c.snapshotBytes) / link * float64(time.Second))
	master.node.SetStateSize(c.snapshotBytes)
	follower.kill()
	c.write(master, 200)
	follower.start()
	c.await("the stream begins", func() bool { return master.node.streams[follower.name] })
	return c, master, follower
}

func TestKnownIssueSlowFollowerSlowsTheWritesOfACellThatCanSpareIt(t *testing.T) {
	t.Parallel()
	const link, load = smallLog / 8, smallLog * 5 / 4 // bytes a second
	c, master, _ := refillBesideWrites(t, link)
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
func TestKnownIssueFollowerOnASlowLinkTakesSnapshotsForEver(t *testing.T) {
	t.Parallel()
	const link, writeEvery = smallLog / 40, 7500 * time.Millisecond
	c, master, follower := refillBesideWrites(t, link)
	knownbug.Expect(t, func() error {
		for c.installs < 3 {
			c.write(master, 1)
			if c.within(writeEvery, func() bool { return follower.store.at.Index >= master.node.log.tail.base }) {
				return nil
			}
		}
		return errors.New("it has installed three snapshots, and needs another")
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

package consensus

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// withLaggard returns a cell of three in which a follower has just been proven, and has most of the log yet to apply.
func withLaggard(t *testing.T) (c *cell, master, laggard *replica) {
	c, master, rest := servingCell(t, 3)
	laggard = rest[0]
	laggard.noFlush = true // so that it must apply them all again
	c.write(master, 16*maxUnapplied)
	laggard.crash()
	laggard.start()
	c.await("it is proven", laggard.proven)
	if lag := master.status().Applied - laggard.status().Applied; lag <= maxUnapplied {
		c.fail("it has only %d entries to apply", lag)
	}
	return c, master, laggard
}

func TestRebootedReplicaIsBehindUntilItHasAppliedTheLog(t *testing.T) {
	c, _, laggard := withLaggard(t)
	if role := laggard.status().Role; role != Behind {
		c.fail("it is a %s", role)
	}
	c.await("it is a follower", func() bool { return laggard.status().Role == Follower })
}

// A master's answers wait until a majority has applied the log, and not only synced it.
func TestFollowerThatHasYetToApplyIsNotSpare(t *testing.T) {
	c, master, laggard := withLaggard(t)
	c.await("it counts", func() bool { return master.status().Spare > 0 })
	if laggard.status().Role == Behind {
		c.fail("the master could not answer without the other follower")
	}
}

func TestFollowerThatHasYetToApplyIsNeitherPolledNorMadeMaster(t *testing.T) {
	c, master, laggard := withLaggard(t)
	tracker := &master.node.leader.tracker
	f := tracker.followers[laggard.name]
	c.await("it has synced the log", func() bool { return tracker.keepsUp(master.clock(), f) && f.match >= master.node.log.commit })
	if polls := master.node.Poll(master.clock(), false); len(polls) != 1 || polls[0].To == laggard.name {
		c.fail("the master sends %v", polls)
	}
	if master.node.HandOver(master.clock(), laggard.name, nil) == nil {
		c.fail("the master hands over to it")
	}
	laggard.node.campaign(laggard.clock(), false)
	for _, msg := range laggard.node.out.Messages {
		if msg.Kind == pb.PeerMessage_PRE_VOTE {
			c.fail("it campaigns")
		}
	}
}

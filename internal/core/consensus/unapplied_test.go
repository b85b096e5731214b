package consensus

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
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

// The master goes by what a follower has synced. But its answers wait until a majority has applied the log.
func TestKnownIssueFollowerThatHasYetToApplyCountsAsSpare(t *testing.T) {
	c, master, laggard := withLaggard(t)
	c.await("it counts", func() bool { return master.status().Spare > 0 })
	knownbug.Expect(t, func() error {
		if laggard.status().Role == Behind {
			return errors.New("the master could not answer without the other follower")
		}
		return nil
	})
}

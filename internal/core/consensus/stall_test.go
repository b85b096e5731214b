package consensus

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// In these tests a majority answer the master's heartbeats, and so keep following it, though it cannot commit.

// loseEntriesOf loses r's appends, or the replies to them, as if a path dropped only large packets.
func (c *cell) loseEntriesOf(r *replica, kind pb.PeerMessage_Kind) {
	c.intercept = func(m *pb.PeerMessage) bool { return m.Kind == kind && (m.From == r.name || m.To == r.name) }
}

func TestMasterWhoseEntriesAreLostHandsOver(t *testing.T) {
	t.Parallel()
	for _, kind := range []pb.PeerMessage_Kind{pb.PeerMessage_APPEND, pb.PeerMessage_APPEND_REPLY} {
		t.Run(kind.String(), func(t *testing.T) {
			c, master, _ := shippedCell(t)
			c.loseEntriesOf(master, kind)
			next := c.wantSuccessor(master, 3*time.Second, "not committing")
			if !next.node.leader.predecessor.released {
				c.fail("the mastership moved by an election, which starts a grace period")
			}
			c.write(next, 3)
			c.wantNoElection(10 * time.Second)
		})
	}
}

// No disk has the entry, as in a stall of them all. But the followers say that they have nothing to sync.
func TestMasterWithAStuckDiskWhoseEntriesAreLostHandsOver(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	master.syncTime = time.Hour
	c.loseEntriesOf(master, pb.PeerMessage_APPEND)
	c.write(c.wantSuccessor(master, 3*time.Second, "not committing"), 3)
}

func TestMasterThatCannotCommitItsFirstEntryLeaves(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	sick := rest[0]
	c.check(master.node.HandOver(master.clock(), sick.name, nil))
	c.loseEntriesOf(sick, pb.PeerMessage_APPEND)
	c.await("it is elected", func() bool { return sick.node.leader != nil })
	c.write(c.wantSuccessor(sick, 4*time.Second, "not committing"), 3)
}

// The one sound follower that the master reaches keeps following it, and the other two cannot elect without that one.
func TestMasterWhoseMajorityHasAStuckDiskHandsOver(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	rest[0].syncTime = time.Hour
	for _, r := range rest[2:] {
		c.blocked[[2]string{master.name, r.name}] = true
		c.blocked[[2]string{r.name, master.name}] = true
	}
	next := c.wantSuccessor(master, 4*time.Second, "")
	c.write(next, 3)
	c.wantNoElection(10 * time.Second)
}

func TestMasterStaysThroughAStallOfEveryDisk(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	for _, r := range c.replicas {
		r.syncTime = 5 * time.Second
	}
	c.wantNoElection(20 * time.Second)
	c.write(master, 1)
}

// If it left, the snapshot would have to be sent again, and so on for ever.
func TestMasterStaysWhileItsMajorityAwaitsASnapshot(t *testing.T) {
	t.Parallel()
	c, master, rest := cellWithSmallLogs(t)
	c.streamTime = 10 * time.Second
	rest[0].kill()
	c.write(master, 200)
	rest[1].crash()
	rest[0].start()
	c.wantNoElection(c.streamTime + time.Second)
	c.write(master, 1)
	if c.installs != 1 {
		c.fail("it took %d snapshots", c.installs)
	}
}

// If it left, it would keep no more than the usual length of log, and the follower might need a snapshot.
func TestMasterStaysWhileItsMajorityCatchesUpWithTheLog(t *testing.T) {
	t.Parallel()
	c, master, rest := servingCell(t, 3)
	rest[0].kill()
	c.padding = maxMessageBytes
	c.write(master, 4*maxInflightBytes/maxMessageBytes)
	rest[1].crash()
	c.delays[master.name] = 900 * time.Millisecond // for each window
	rest[0].start()
	c.wantNoElection(8 * time.Second)
	c.write(master, 1)
}

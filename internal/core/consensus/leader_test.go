package consensus

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestMasterWithABadDiskHandsOver(t *testing.T) {
	for name, syncTime := range map[string]time.Duration{"stuck": time.Hour, "slow": timeout} {
		t.Run(name, func(t *testing.T) {
			c, master, _ := servingCell(t, 5)
			master.syncTime = syncTime
			c.write(master, 5) // the others' disks are enough meanwhile
			c.await("it gives up its lease", func() bool { return !master.holdsLease() })
			if !c.within(timeout/6, c.hasMaster) || c.master() == master {
				c.fail("no successor took over at once")
			}
		})
	}
}

func TestDisksThatStallTogetherCauseNoElection(t *testing.T) {
	c, master, _ := servingCell(t, 5)
	term := master.node.self.term
	for _, r := range c.replicas {
		r.syncTime = 10 * timeout
	}
	master.syncTime += timeout / 6
	c.run(30 * timeout)
	for _, r := range c.replicas {
		r.syncTime = 2 * time.Millisecond
	}
	if c.settle().node.self.term != term {
		c.fail("there was an election")
	}
}

func TestElectionEndsThoughSyncsOutlastTheTimeout(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	term := master.node.self.term
	master.crash()
	for _, r := range rest {
		r.syncTime = 2 * timeout
	}
	c.await("a new term commits", func() bool { return rest[0].store.at.Term > term })
}

func TestDeafMasterMakesWay(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	for _, r := range rest {
		c.blocked[[2]string{r.name, master.name}] = true
	}
	c.await("another serves", func() bool { return c.hasMaster() && c.master() != master })
}

func TestFollowerThatCannotHearTheMasterDisturbsNobody(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.hold(func(m *pb.PeerMessage) bool { return m.From == master.name && m.To == rest[0].name })
	rest[0].input(func() { rest[0].node.campaign(rest[0].clock(), false) }) // while its log is as long as any
	c.never("the master was disturbed", func() bool { return !master.holdsLease() })
}

func TestStallOfTheWholeCellCausesNoElection(t *testing.T) {
	c, master, _ := servingCell(t, 5)
	term := master.node.self.term
	for _, r := range c.replicas {
		r.pause(10 * timeout)
	}
	c.run(11 * timeout)
	if c.settle().node.self.term != term {
		c.fail("there was an election")
	}
}

func TestStarvedReplicaStillCampaigns(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	master.crash()
	asked := c.hold(func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_PRE_VOTE })
	for range 10 {
		rest[0].pause(timeout / 2)
		rest[1].pause(timeout / 2)
		c.run(timeout / 2)
	}
	if len(*asked) == 0 {
		c.fail("with every tick late, nobody campaigned")
	}
}

func TestBytesInFlightAreBounded(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	sent := 0
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.To == rest[0].name {
			sent += m.SizeVT()
		}
		return false
	}
	rest[0].syncTime, c.padding = time.Hour, 1<<20
	c.write(master, 2*maxInflightBytes/c.padding)
	if sent > maxInflightBytes+2*c.padding {
		c.fail("sent %d bytes to a follower that acknowledges nothing", sent)
	}

	rest[1].syncTime = time.Hour
	for taken := 0; master.propose(); taken += c.padding {
		if taken > maxUncommittedBytes {
			c.fail("took %d bytes that cannot commit", taken)
		}
	}
}

func TestStuckFollowerQueuesOnlySoMuch(t *testing.T) {
	c, _, rest := servingCell(t, 3)
	r := rest[0]
	r.syncTime = time.Hour
	c.await("a write is stuck", func() bool { return len(r.queue) > 0 })
	appends := c.hold(func(m *pb.PeerMessage) bool { return m.To == r.name && m.Kind == pb.PeerMessage_APPEND })
	c.run(timeout)
	for range 2 * MaxPendingWrites {
		c.deliver((*appends)[0])
	}
	c.run(time.Millisecond)
	if held := r.node.log.writes.held; held > MaxPendingWrites {
		c.fail("%d replies wait for the disk", held)
	}
}

func TestEagerLosersDoNotHoldBackTheOnlyWinner(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.split(master)
	master.propose()
	c.run(10 * time.Millisecond)
	c.crash(c.replicas...)
	c.heal()
	master.cfg.ElectionTimeout = 10 * timeout
	for _, r := range rest {
		r.cfg.ElectionTimeout = timeout / 3
	}
	c.start(c.replicas...)
	if c.settle() != master {
		c.fail("%s was to have the longest log", master.name)
	}
}

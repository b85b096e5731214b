package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The cell itself fails a test in which two leases overlap. These tests set up
// the ways in which raft's own lease reads let that happen.

// forceElection makes r campaign now, and the others help it.
func (r *replica) forceElection() {
	r.await("the founders have met", func() bool { return !r.node.log.isFounding() })
	r.input(func() { r.node.campaign(r.clock(), true) })
	r.await(r.name+" is elected", func() bool { return r.node.leader != nil })
}

func TestIdleMasterKeepsItsLease(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		c, master, _ := servingCell(t, size)
		c.never("the lease lapsed", func() bool { return !master.holdsLease() })
	}
}

func TestSuccessorsWaitIsFree(t *testing.T) {
	c, master, _ := servingCell(t, 5)
	term := master.node.self.term
	master.crash()
	c.await("another applies its first entry", func() bool {
		for _, r := range c.except(master) {
			if r.node.leader != nil && r.store.at.Term > term {
				return true
			}
		}
		return false
	})
	if m := c.master(); m == nil || m.node.self.term != term+1 {
		c.fail("the successor had to wait, or the vote was split")
	}
}

func TestCutOffOrPausedMasterLosesItsLeaseInTime(t *testing.T) {
	c, first, _ := servingCell(t, 5)
	c.split(first)
	c.await("another serves", func() bool { return c.hasMaster() && c.master() != first })
	c.heal()
	second := c.settle()
	second.pause(10 * timeout)
	c.await("a third serves", func() bool { return c.hasMaster() && c.master() != second })
	c.settle()
}

func TestForcedElectionWaitsOutTheLeaseAndTheDrift(t *testing.T) {
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.ElectionTimeout = 4 * time.Second // so that drift outweighs the network's delay
		r.rate = 1 + clock.MaxDrift
	}
	master, rival := c.replicas[0], c.replicas[1]
	master.rate = 1
	c.start(c.replicas...)
	master.forceElection()
	c.settle()
	c.split(master)
	rival.forceElection()
	if !master.holdsLease() {
		c.fail("the old lease was to outlive the election")
	}
	c.await("the rival serves", rival.holdsLease)
}

func TestRestartedSuccessorWaitsFromItsStart(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.split(master)
	rest[0].crash()
	rest[0].start()
	rest[0].forceElection()
	c.await("the rival serves", rest[0].holdsLease)
}

func TestLeaseRunsFromTheProposalNotTheAcknowledgement(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	acks := c.hold(func(m *pb.PeerMessage) bool { return m.To == master.name && m.Kind == pb.PeerMessage_APPEND_REPLY })
	master.propose()
	c.run(10 * time.Millisecond)
	c.split(master)
	c.run(timeout / 2)
	c.deliver(*acks...)
	rest[0].forceElection()
	c.await("the rival serves", rest[0].holdsLease)
}

func TestLongLeaseOutlivesTwoSuccessors(t *testing.T) {
	c := newCell(t, 1, 5)
	first, second, third := c.replicas[0], c.replicas[1], c.replicas[2]
	first.cfg.ElectionTimeout = 10 * time.Second
	c.start(c.replicas...)
	first.forceElection()
	c.run(50 * time.Millisecond)
	c.split(first)
	second.forceElection()
	c.run(timeout) // it commits renewals, which must not shorten the length yet
	second.crash()
	c.run(10 * time.Millisecond)
	third.forceElection()
	if !first.holdsLease() {
		c.fail("the first lease was to outlive both elections")
	}
	c.await("the third serves", third.holdsLease)
	c.await("the length comes down", func() bool { return third.store.at.lease.length < timeout })
}

func TestLongerLeaseIsNotUsedBeforeItIsCommitted(t *testing.T) {
	c := newCell(t, 1, 5)
	first, second, third := c.replicas[0], c.replicas[1], c.replicas[2]
	second.cfg.ElectionTimeout = 10 * time.Second
	c.start(c.replicas...)
	first.forceElection()
	c.settle()
	c.check(first.node.HandOver(first.clock(), second.name, nil))
	c.hold(func(m *pb.PeerMessage) bool {
		return m.From == second.name && len(m.Entries) > 0 && len(m.Entries[0].Data) > 0
	})
	c.await("the second serves", second.holdsLease)
	c.split(second)
	c.await("the third is free to serve", func() bool { return c.hasMaster() && c.master() != second })
	if third.store.at.lease.length > timeout {
		c.fail("the long lease was to stay uncommitted")
	}
}

func TestHandoverNeedsNoWaitAndCarriesItsNote(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	successor, term := rest[2], master.node.self.term
	master.propose()
	last := master.node.leader.last
	c.check(master.node.HandOver(master.clock(), successor.name, []byte("12s left")))
	if master.holdsLease() || master.propose() {
		c.fail("the master serves after handing over")
	}
	if !c.within(timeout/6, successor.holdsLease) {
		c.fail("the successor waited")
	}
	if m := successor.node.Mastership(successor.clock()); string(m.Note) != "12s left" || m.Term != term+1 || c.lastData != last {
		c.fail("the successor has %+v, and the last proposal is at %d, want %d", m, c.lastData, last)
	}

	successor.crash()
	if next := c.awaitMaster(); next.node.Mastership(next.clock()).Note != nil {
		c.fail("the note reached a master that it was not meant for")
	}
}

func TestHandoverToADeadReplicaEnds(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	rest[0].crash()
	c.check(master.node.HandOver(master.clock(), rest[0].name, nil))
	master = c.settle()
	if err := master.node.HandOver(master.clock(), rest[0].name, nil); err == nil {
		c.fail("handed over to a replica known to be dead")
	}
	follower := c.except(master, rest[0])[0]
	if err := follower.node.HandOver(follower.clock(), "", nil); !errors.Is(err, ErrNotMaster) {
		c.fail("a follower answered %v", err)
	}
}

func TestLateInvitationDoesNotDisturbTheNextMaster(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	invitation := c.hold(func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_TIMEOUT_NOW })
	c.check(master.node.HandOver(master.clock(), rest[3].name, nil))
	next := c.settle()
	c.deliver((*invitation)[0])
	c.never("the master was disturbed", func() bool { return !next.holdsLease() })
}

// slowCommits makes the master's lease grow to its longest, and returns once commits are quick again.
func (c *cell) slowCommits(master *replica) {
	for _, r := range c.replicas {
		r.syncTime = timeout
	}
	c.await("the lease grows", func() bool { return master.store.at.lease.length == longestFit })
	for _, r := range c.replicas {
		r.syncTime = 2 * time.Millisecond
	}
}

// The master lowers the length while it has a long lease, and an entry in flight that
// would earn another. Its successor finds only the short length, and waits only for that.
func TestLoweringTheLengthCutsTheLeaseShort(t *testing.T) {
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.Lease = DefaultLease
	}
	c.start(c.replicas...)
	master := c.settle()
	rival := c.except(master)[0]
	c.slowCommits(master)
	c.await("a quick commit is seen", func() bool { return master.node.leader.lease.quickest < DefaultLease })

	acks := c.hold(func(m *pb.PeerMessage) bool { return m.To == master.name && m.Kind == pb.PeerMessage_APPEND_REPLY })
	master.propose()
	master.node.leader.lease.wanted = DefaultLease
	c.run(20 * time.Millisecond)
	c.split(master)
	c.intercept = nil
	c.deliver(*acks...)
	rival.forceElection()
	if !c.within(timeout/3, rival.holdsLease) {
		c.fail("the successor waited for the long lease")
	}
}

func TestResignationHoldsOnlyForTheNextTerm(t *testing.T) {
	c, first, rest := servingCell(t, 5)
	second, third := rest[0], rest[1]
	c.check(first.node.HandOver(first.clock(), second.name, []byte("for the second")))
	c.await("the third hears of it", func() bool { return third.node.follower.master.resigned })
	heard := third.node.follower.master
	c.await("the second serves", second.holdsLease)
	c.write(second, 1)
	c.split(second)
	c.run(5 * time.Millisecond)
	third.node.follower.master = heard // as if the second's entries had come by way of a snapshot
	third.forceElection()
	c.await("the third serves", third.holdsLease)
	if note := third.node.Mastership(third.clock()).Note; note != nil {
		c.fail("the third has the note %q", note)
	}
}

func TestResignationMakesNoNoteWithoutASuccessor(t *testing.T) {
	_, master, _ := servingCell(t, 1)
	makeNote := func() []byte {
		t.Error("it made a note")
		return nil
	}
	if err := master.node.Resign(master.clock(), "it is slow", makeNote); err == nil {
		t.Error("the only replica has resigned")
	}
}

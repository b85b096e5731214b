package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// forceElection makes r campaign now, and the others help it.
func (r *replica) forceElection() {
	r.await("the founders have met", func() bool { return !r.node.log.isFounding() })
	r.input(func() { r.node.campaign(r.clock(), true) })
	r.await(r.name+" is elected", func() bool { return r.node.leader != nil })
}

func TestIdleMasterKeepsCommitting(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		c, master, _ := servingCell(t, size)
		c.never("it stopped committing", func() bool { return !master.isMaster() })
	}
}

func TestSuccessorServesOnceItHasAppliedItsFirstEntry(t *testing.T) {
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

func TestCutOffOrPausedMasterIsReplaced(t *testing.T) {
	c, first, _ := servingCell(t, 5)
	c.split(first)
	c.await("another serves", func() bool { return c.hasMaster() && c.master() != first })
	c.heal()
	second := c.settle()
	second.pause(10 * timeout)
	c.await("a third serves", func() bool { return c.hasMaster() && c.master() != second })
	c.settle()
}

func TestHandoverIsPromptAndCarriesItsNote(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	successor, term := rest[2], master.node.self.term
	master.propose()
	last := master.node.leader.last
	c.check(master.node.HandOver(master.clock(), successor.name, []byte("12s left")))
	if master.isMaster() || master.propose() {
		c.fail("the master serves after handing over")
	}
	if !c.within(timeout/6, successor.isMaster) {
		c.fail("the successor waited")
	}
	if m := successor.node.Mastership(); string(m.Note) != "12s left" || m.Term != term+1 || c.lastData != last {
		c.fail("the successor has %+v, and the last proposal is at %d, want %d", m, c.lastData, last)
	}

	successor.crash()
	if next := c.awaitMaster(); next.node.Mastership().Note != nil {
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
	c.never("the master was disturbed", func() bool { return !next.isMaster() })
}

func TestResignationHoldsOnlyForTheNextTerm(t *testing.T) {
	c, first, rest := servingCell(t, 5)
	second, third := rest[0], rest[1]
	c.check(first.node.HandOver(first.clock(), second.name, []byte("for the second")))
	c.await("the third hears of it", func() bool { return third.node.follower.master.resigned })
	heard := third.node.follower.master
	c.await("the second serves", second.isMaster)
	c.write(second, 1)
	c.split(second)
	c.run(5 * time.Millisecond)
	third.node.follower.master = heard // as if the second's entries had come by way of a snapshot
	third.forceElection()
	c.await("the third serves", third.isMaster)
	if note := third.node.Mastership().Note; note != nil {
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

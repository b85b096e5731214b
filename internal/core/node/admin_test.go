package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestRemovalIsNotAcknowledgedBeforeItIsFlushed(t *testing.T) {
	c := newCellOf(t, 5)
	master := c.awaitMaster()
	c.run(time.Second)
	request := &pb.AdminRequest{RemoveTogether: c.namesExcept(master)[:2]}
	master.administer(request)
	c.run(time.Second)
	if members, reply := master.node.Replicas(), master.administer(request); len(members) != 3 || reply.Error.GetCode() != pb.Code_OVERLOADED {
		t.Fatalf("with members %v and no flush, the answer is %v", members, reply)
	}
	for _, r := range c.replicas {
		r.node.Durable(r.saved)
	}
	c.run(time.Second)
	if reply := master.administer(request); reply.Error != nil {
		t.Errorf("after the flush the answer is %v", reply)
	}
}

func (c *cell) namesExcept(other *replica) (names []string) {
	for _, r := range c.replicas {
		if r != other {
			names = append(names, r.name)
		}
	}
	return names
}

// atVersion sets the version of a cell that has yet to run.
func (c *cell) atVersion(cellVersion uint32) *cell {
	for _, r := range c.replicas {
		r.state.Apply(0, &pb.Batch{Version: cellVersion})
	}
	return c
}

func TestVotersAreKeptOdd(t *testing.T) {
	c := newCell(t)
	master := c.awaitMaster()
	c.run(time.Second)
	reply := master.administer(&pb.AdminRequest{Remove: c.namesExcept(master)[0]})
	c.run(time.Second)
	if members := master.node.Replicas(); len(members) != 3 {
		t.Errorf("the answer is %v, and the members are %v", reply, members)
	}
}

func TestMasterDoesNotHandOverForARemovalThatIsRefused(t *testing.T) {
	c := newCell(t)
	master := c.awaitMaster()
	c.run(time.Second)
	reply := master.administer(&pb.AdminRequest{Remove: master.name})
	c.run(time.Second)
	if reply.Error.GetCode() != pb.Code_CONFLICT || master.epoch() == 0 {
		t.Errorf("the answer is %v, and its epoch is %d", reply, master.epoch())
	}
}

func TestMasterThatLeavesWithAnotherHandsOverToOneThatStays(t *testing.T) {
	c := newCellOf(t, 5)
	master := c.awaitMaster()
	c.run(time.Second)
	leaving := []string{master.name, c.namesExcept(master)[0]} // the first is the best placed among equals
	master.administer(&pb.AdminRequest{RemoveTogether: leaving})
	c.run(time.Second)
	if next := c.awaitMaster(); slices.Contains(leaving, next.name) {
		t.Errorf("%s is master", next.name)
	}
}

// A voter that will not return can be removed only once another has been added, which a move that is not logged holds up.
func TestMoveIsLoggedWithoutAMemberThatIsLeftOutOfTheLists(t *testing.T) {
	c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "b:2"})
	master := c.awaitMaster()
	for master.name == "c" {
		master.administer(&pb.AdminRequest{HandOver: new("a")})
		c.run(time.Second)
		master = c.awaitMaster()
	}
	c.replicas[2].paused = true
	c.run(2 * time.Second)
	if err := master.node.AddMember(c.now, "d", "d:1", consensus.ImagesMayExist); err != nil {
		t.Error(err)
	}
}

func TestMoveIsLoggedOntoTheAddressOfAMemberThatWillNotReturn(t *testing.T) {
	c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "c:1"})
	c.awaitMaster()
	c.replicas[2].paused = true
	c.run(3 * time.Second)
	if err := c.awaitMaster().node.AddMember(c.now, "d", "d:1", consensus.ImagesMayExist); err != nil {
		t.Error(err)
	}
}

// An older program would report that the new member votes.
func TestOlderProgramMayNotAddALearner(t *testing.T) {
	_, rs := settledCell(t, 3)
	if reply := rs[0].administer(&pb.AdminRequest{Add: &pb.Address{Name: "d", Addr: "d:1"}}); reply.Error.GetCode() != pb.Code_CONFLICT {
		t.Errorf("the answer is %v", reply)
	}
}

// newMovedCell returns a cell of five, of which the first three have been started at new addresses.
func newMovedCell(t *testing.T) *cell {
	return newCellWith(t, 5, 0, []*pb.Address{
		{Name: "a", Addr: "a:2"}, {Name: "b", Addr: "b:2"}, {Name: "c", Addr: "c:2"}, {Name: "d", Addr: "d:1"}, {Name: "e", Addr: "e:1"},
	}...)
}

// Only a replica that kept its address may have the longest log, so it must find the others before there is a master.
func TestReplicaThatKeptItsAddressFindsThoseThatMoved(t *testing.T) {
	c := newMovedCell(t)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_PRE_VOTE {
			return nil
		}
		return m
	}
	c.run(time.Second)
	if got := c.replicas[4].node.Replicas(); got[0].Addr != "a:2" || got[2].Addr != "c:2" {
		t.Errorf("it calls %v", got)
	}
}

func TestNoMemberIsAddedUntilAMoveIsLogged(t *testing.T) {
	c := newMovedCell(t)
	silent := "abc"
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if strings.Contains(silent, m.From) && m.Addresses != nil {
			return nil
		}
		return m
	}
	master := c.awaitMaster()
	silent = "a"
	if master.name == "a" {
		silent = "b"
	}
	c.run(time.Second)
	add := &pb.AdminRequest{Add: &pb.Address{Name: "f", Addr: "f:1"}, KnowsLearners: true}
	if reply := master.administer(add); !strings.Contains(reply.Error.GetMessage(), "has been moved") {
		t.Fatalf("while one mover has not been heard, the answer is %v", reply)
	}
	silent = ""
	c.run(time.Second)
	if err := master.node.AddMember(c.now, "f", "f:1", consensus.ImagesMayExist); err != nil {
		t.Errorf("once it has, the answer is %v", err)
	}
}

func TestHandoverToAReplicaThatHasJustDiedLeavesTheMasterInPlace(t *testing.T) {
	c := newCell(t)
	master := c.awaitMaster()
	c.run(2 * time.Second)
	epoch := master.epoch()
	others := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == master })
	dead, live := others[0], others[1]
	dead.paused = true
	c.run(5 * time.Millisecond)
	if reply := master.administer(&pb.AdminRequest{HandOver: &dead.name}); reply.Error.GetCode() != pb.Code_CONFLICT || master.epoch() != epoch {
		t.Fatalf("the answer is %v, and the epoch has gone from %d to %d", reply, epoch, master.epoch())
	}
	reply := master.administer(&pb.AdminRequest{HandOver: &live.name})
	c.run(time.Second)
	if reply.Error != nil || c.awaitMaster() != live {
		t.Errorf("for a replica that lives, the answer is %v", reply)
	}
}

// A successor that is well may be silent for a moment, and a new master has yet to hear from its slowest follower.
func TestHandoverWaitsForASuccessorThatIsLate(t *testing.T) {
	for _, test := range []struct {
		name           string
		named, newTerm bool
		late           time.Duration
		want           pb.Code
	}{
		{name: "after a stall", named: true, late: time.Second},
		{name: "under a new master", named: true, newTerm: true, late: 20 * time.Millisecond},
		{name: "any successor", late: 100 * time.Millisecond},
		{name: "too late", named: true, late: 2100 * time.Millisecond, want: pb.Code_CONFLICT},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCell(t)
			master := c.awaitMaster()
			c.run(2 * time.Second)
			others := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == master })
			late, to := others[0], ""
			if test.named {
				to = late.name
			}
			late.paused, others[1].paused = true, !test.named
			if test.newTerm {
				master.administer(&pb.AdminRequest{HandOver: &others[1].name})
				c.run(20 * time.Millisecond)
				master = c.awaitMaster()
			} else {
				c.run(300 * time.Millisecond)
			}
			var reply *pb.AdminReply
			for askedAt := c.now; reply == nil; c.run(time.Millisecond) {
				late.paused = c.now.Sub(askedAt) < test.late
				reply = master.node.Administer(c.now, askedAt, &pb.AdminRequest{HandOver: &to})
			}
			late.paused = false
			c.run(time.Second)
			if reply.Error.GetCode() != test.want || (c.awaitMaster() == late) != (reply.Error == nil) {
				t.Errorf("the answer is %v, and the master is %s", reply, c.awaitMaster().name)
			}
		})
	}
}

// The lists that are sent as replicas start are lost if their connections are not up yet, and an election may come before the next.
func TestNewMasterAddsNobodyBeforeItHasHeardOfAMove(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Second} {
		c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "b:2"}, &pb.Address{Name: "c", Addr: "c:2"})
		loses := func(*pb.PeerMessage) bool { return true }
		c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
			if loses(m) {
				return nil
			}
			return m
		}
		c.run(outage)
		loses = func(m *pb.PeerMessage) bool { return len(m.Addresses) > 0 }
		master := c.awaitMaster()
		// One never says where it is, so the move cannot be logged.
		// The other's list comes as late as if it had stayed, and had yet to learn of the master's address.
		late := c.now.Add(1250 * time.Millisecond)
		loses = func(m *pb.PeerMessage) bool {
			return m.From == c.namesExcept(master)[0] || len(m.Addresses) > 0 && c.now < late
		}
		reply := master.administer(&pb.AdminRequest{Add: &pb.Address{Name: "d", Addr: "d:1"}, KnowsLearners: true})
		if !strings.Contains(reply.Error.GetMessage(), "has been moved") {
			t.Errorf("after an outage of %v the answer is %v", outage, reply)
		}
	}
}

// The others' lists lapse if the master is paused, or does not hear them, for a second.
func TestMasterAddsNobodyJustAfterTheListsOfAMoveHaveLapsed(t *testing.T) {
	c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "b:2"}, &pb.Address{Name: "c", Addr: "c:2"})
	heard := ""
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if len(m.Addresses) > 0 && m.From != heard {
			return nil
		}
		return m
	}
	master := c.awaitMaster()
	heard = c.namesExcept(master)[0] // the third never says where it is, so the move cannot be logged
	c.run(3 * time.Second)
	heard = ""
	c.run(1500 * time.Millisecond)
	reply := master.administer(&pb.AdminRequest{Add: &pb.Address{Name: "d", Addr: "d:1"}, KnowsLearners: true})
	if !strings.Contains(reply.Error.GetMessage(), "has been moved") {
		t.Errorf("the answer is %v", reply)
	}
}

// A follower that kept its address answers a moved master at once, but sends it no list until its own lists have settled.
// If it keeps restarting they never do, so the master keeps its majority and hears no list.
func TestMasterThatHearsNoListsAddsNoMemberDuringAMove(t *testing.T) {
	c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "b:2"}, &pb.Address{Name: "c", Addr: "c:2"})
	heard := ""
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if len(m.Addresses) > 0 && m.From != heard {
			return nil
		}
		return m
	}
	master := c.awaitMaster()
	heard = c.namesExcept(master)[0] // the third never says where it is, so the move cannot be logged
	c.run(3 * time.Second)
	add := &pb.AdminRequest{Add: &pb.Address{Name: "d", Addr: "d:1"}, KnowsLearners: true}
	if reply := master.administer(add); !strings.Contains(reply.Error.GetMessage(), "has been moved") {
		t.Fatalf("while it hears the lists, the answer is %v", reply)
	}
	heard = ""
	c.run(5 * time.Second)
	if reply := master.administer(add); !strings.Contains(reply.Error.GetMessage(), "has been moved") {
		t.Errorf("once it hears none, the answer is %v", reply)
	}
}

// One member's list proves nothing. It may only spell that member's address in another way, and then is never logged.
func TestMasterWhoseListAloneDiffersAddsAMember(t *testing.T) {
	c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "b:2"}, &pb.Address{Name: "c", Addr: "c:2"})
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if len(m.Addresses) > 0 {
			m.Addresses = []*pb.Address{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
		}
		return m
	}
	master := c.awaitMaster()
	c.run(5 * time.Second)
	if err := master.node.AddMember(c.now, "d", "d:1", consensus.ImagesMayExist); err != nil {
		t.Error(err)
	}
}

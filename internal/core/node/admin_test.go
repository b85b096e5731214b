package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestRemovalIsNotAcknowledgedBeforeItIsFlushed(t *testing.T) {
	c := newCellOf(t, 5)
	master := c.awaitMaster()
	c.run(time.Second)
	request := &pb.AdminRequest{Remove: "e"}
	if master.name == "e" {
		request.Remove = "d"
	}
	master.administer(request)
	c.run(time.Second)
	if members, reply := master.node.Replicas(), master.administer(request); len(members) != 4 || reply.Error.GetCode() != pb.Code_OVERLOADED {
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
	add := &pb.AdminRequest{Add: &pb.Address{Name: "f", Addr: "f:1"}}
	if reply := master.administer(add); !strings.Contains(reply.Error.GetMessage(), "has been moved") {
		t.Fatalf("while one mover has not been heard, the answer is %v", reply)
	}
	silent = ""
	c.run(time.Second)
	if err := master.node.AddMember(c.now, "f", "f:1"); err != nil {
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

package master_test

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestChangeThatIsAlteredWhileItWaitsIsNotLogged(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	token := r.sessions("alice", 1)[0]
	op := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte("right")}
	request := &pb.Request{Id: 1000, Change: txn(op)}
	request.Checksum = request.ComputeChecksum()
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: []*pb.Call{{Session: token, Request: request}}})
	op.Contents[0] ^= 1
	r.master.Propose(r.now.Add(tick), func([]byte) bool {
		t.Error("it was proposed")
		return true
	})
	if err := r.state.Damage(); !errors.Is(err, state.ErrCorrupt) {
		t.Errorf("the replica is not told of its bad memory: %v", err)
	}
}

func TestAlteredRequestIsAskedForAgain(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	token := r.sessions("alice", 1)[0]
	read, sequencer := &pb.Read{Name: "/f"}, &pb.Sequencer{Path: "/f", Number: 6}
	guarded := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", IfGeneration: new(uint64(6))}
	for request, alter := range map[*pb.Request]func(){
		{Read: read}:           func() { read.Name = ".f" },
		{Check: sequencer}:     func() { sequencer.Number++ },
		{Change: txn(guarded)}: func() { guarded.IfGeneration = nil },
	} {
		request.Checksum = request.ComputeChecksum()
		alter()
		r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: []*pb.Call{{Session: token, Request: request}}})
		var reply *pb.Reply
		r.master.Flush(func(_ master.LinkID, d *pb.Downlink) {
			for _, replies := range d.Replies {
				reply = replies.Reply
			}
		})
		if reply.GetError().GetCode() != pb.Code_OVERLOADED {
			t.Errorf("the reply to %v is %v", request, reply)
		}
	}
}

func TestChangeThatIsAlteredAfterItIsScreenedGetsNoPriorReply(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	token := r.sessions("alice", 1)[0]
	first := txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"})
	done := r.must(token, first)
	request := &pb.Request{Id: done.Id, Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/g"})}
	request.Change.Lane = first.Lane ^ 1
	request.Checksum = request.ComputeChecksum()
	screened := master.Screen(&pb.Uplink{Epoch: r.master.Epoch(), Calls: []*pb.Call{{Session: token, Request: request}}})
	request.Change.Lane ^= 1
	r.master.ReceiveScreened(r.now, link, screened)
	var reply *pb.Reply
	r.master.Flush(func(_ master.LinkID, d *pb.Downlink) {
		for _, replies := range d.Replies {
			reply = replies.Reply
		}
	})
	if reply.GetError() != pb.ErrAltered {
		t.Errorf("the reply is %v", reply)
	}
}

func TestChangeThatIsAlteredAfterItIsScreenedIsNotRefusedForIt(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	token := r.sessions("alice", 1)[0]
	op := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", IfGeneration: new(uint64(0)), Contents: make([]byte, 64<<10)}
	request := &pb.Request{Change: txn(op)}
	id := r.send(token, request)
	request.Checksum = request.ComputeChecksum()
	screened := master.Screen(&pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
	r.unsent = nil
	*op.IfGeneration ^= 1
	r.master.ReceiveScreened(r.now, link, screened)
	*op.IfGeneration ^= 1
	if r.finish(); r.replies[id].Error != nil {
		t.Errorf("the reply is %v", r.replies[id])
	}
}

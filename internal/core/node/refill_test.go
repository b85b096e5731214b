package node_test

import (
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// cutOffForOffer has a follower miss some entries, and returns the header of a snapshot that lets it drop its state.
func (c *cell) cutOffForOffer(master, r *replica) (header *pb.PeerMessage) {
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To == r.name && m.Kind == pb.PeerMessage_HEARTBEAT {
			header = proto.CloneOf(m)
		} else if m.To == r.name && m.Kind == pb.PeerMessage_APPEND {
			return nil
		}
		return m
	}
	c.run(2 * time.Second)
	at := master.position
	header.Kind, header.Index, header.LogTerm, header.Commit, header.CommitTerm = pb.PeerMessage_APPEND, at.Index, at.Term, at.Index, at.Term
	return header
}

func (r *replica) prepareForSnapshot(header *pb.PeerMessage) consensus.Preparation {
	empty := state.NewWith(state.ContentsLimits{})
	preparation := r.node.PrepareForSnapshot(r.now, header, empty)
	if preparation == consensus.TakeSnapshotAfterDrop {
		r.store, r.incoming, r.incomingAt = map[string][]byte{}, empty, consensus.Position{}
	}
	return preparation
}

func TestSnapshotsHeaderLetsAFollowerDrop(t *testing.T) {
	c := newCell(t)
	c.snapshots = true
	_, rs := c.settle()
	rs[2].replaceDisk()
	if c.wantVersion(version.Cell.Newest); rs[2].offered.CommitTerm == 0 {
		t.Errorf("the header is %v", rs[2].offered)
	}
}

func TestStateInDoubtIsKeptUntilASnapshotIsWhole(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	c.withoutAudits()
	rs[2].spoil()
	rs[0].call(&pb.Request{Change: writeOf("next")})
	c.run(time.Second)
	rs[2].wantInDetail("in doubt")
	if got := rs[2].prepareForSnapshot(c.cutOffForOffer(rs[0], rs[2])); got != consensus.TakeSnapshot {
		t.Errorf("got %v", got)
	}
}

// The scrub of the old state reads the empty store, and its answer comes once the snapshot has been installed.
func TestReadOfADroppedStoreIsNoDamage(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	r := rs[2]
	header := c.cutOffForOffer(rs[0], r)
	for r.readsHang = true; r.hungRead == nil; {
		c.run(time.Millisecond)
	}
	if got := r.prepareForSnapshot(header); got != consensus.TakeSnapshotAfterDrop {
		t.Fatalf("got %v", got)
	}
	c.run(10 * time.Millisecond)
	if r.node.CheckStore() == nil {
		t.Error("its empty store may be copied")
	}
	r.Fetch(r.hungRead)
	r.incoming, r.incomingAt = rs[0].loadStore(), rs[0].position
	if !r.node.OfferSnapshot(c.now, header, rs[0].position, r.incoming) {
		t.Fatal("it refuses the snapshot")
	}
	r.store = maps.Clone(rs[0].store)
	c.run(10 * time.Millisecond)
	r.node.Fetched(r.cell.now, r.hungRead)
	c.run(10 * time.Millisecond) // any damage fails the test
}

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// supportNext makes every replica that is started from now on support one more cell version, and returns it.
func supportNext(t *testing.T) uint32 {
	real := version.Cell
	t.Cleanup(func() { version.Cell = real })
	version.Cell.Newest++
	return version.Cell.Newest
}

// upgradedCell is at the real newest version, and all its replicas support the next.
func upgradedCell(t *testing.T) (c *cell, rs []*replica, next uint32) {
	next = supportNext(t)
	c = newCell(t)
	for _, r := range c.replicas {
		r.state.Apply(0, &pb.Batch{Version: next - 1})
	}
	c, rs = c.settle()
	return c, rs, next
}

// raise asks as the command does, for a second, and returns the last answer.
func (r *replica) raise(to uint32) *pb.Error {
	request := &pb.AdminRequest{RaiseVersion: &pb.RaiseVersion{Version: to, After: r.node.Status(r.now).Applied}}
	for range 50 {
		r.administer(request)
		r.run(20 * time.Millisecond)
	}
	return r.administer(request).Error
}

func (c *cell) wantVersion(want uint32) {
	c.t.Helper()
	for _, r := range c.replicas {
		if got := r.node.Status(c.now).Version; got != want {
			c.t.Errorf("%s is at version %d, not %d", r.name, got, want)
		}
	}
}

func TestNewCellBeginsAtTheNewestVersion(t *testing.T) {
	newest := supportNext(t)
	c, _ := settledCell(t, 3)
	c.wantVersion(newest)
}

func TestFirstEntryOfALeaderRaisesOldDataToTheFloor(t *testing.T) {
	for old := version.Cell.Oldest; old < version.Floor; old++ {
		c := newCell(t)
		for _, r := range c.replicas {
			r.state.Apply(0, &pb.Batch{Version: old})
		}
		c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
			for _, e := range m.Entries {
				if len(e.Data) == 0 || e.Data[0] != checksummedTag {
					continue
				}
				if batch, err := state.DecodeEntry(e.Data[1 : len(e.Data)-checksumLen]); batch.GetVersion() != version.Floor {
					t.Fatalf("on data of version %d the master logged %v, %v", old, batch, err)
				}
			}
			return m
		}
		c.settle()
		c.wantVersion(version.Floor)
	}
}

// The rise is a revocation, of which no cacher can be told (A5).
func TestRiseToTheFloorWaitsForEveryCacheLease(t *testing.T) {
	const cacheLease = 5 * time.Second
	c := newCell(t)
	for _, r := range c.replicas {
		r.state.Apply(0, &pb.Batch{Version: version.Floor - 1, Commands: []*pb.Command{{Leases: &pb.Leases{Session: int64(cacheLease), Cache: int64(cacheLease)}}}})
	}
	c.run(cacheLease)
	c.wantVersion(version.Floor - 1)
	for _, r := range c.replicas {
		if r.epoch() != 0 || r.answers > 0 {
			t.Errorf("%s serves below the floor", r.name)
		}
	}
	c.settle()
	c.wantVersion(version.Floor)
}

func TestVersionRisesOnlyWhenAskedAndSupportedByAll(t *testing.T) {
	c, rs, next := upgradedCell(t)
	c.wantVersion(next - 1)

	// It supported the next version until a moment ago.
	c.editDigests(func(m *pb.PeerMessage) bool {
		if m.From == rs[2].name {
			m.Digest.Program.NewestVersion = next - 1
		}
		return true
	})
	if err := rs[0].raise(next); err.GetCode() != pb.Code_CONFLICT || !strings.Contains(err.Message, rs[2].name+" supports") {
		t.Errorf("with a member that was put back: %v", err)
	}
	c.network = nil
	c.run(time.Second)
	rs[2].paused = true
	if err := rs[0].raise(next); err.GetCode() != pb.Code_OVERLOADED || !strings.Contains(err.Message, "from "+rs[2].name) {
		t.Errorf("with a member that is down: %v", err)
	}
	c.wantVersion(next - 1)

	rs[2].paused = false
	if err := rs[0].raise(next); err != nil {
		t.Error(err)
	}
	c.wantVersion(next)
	rs[0].paused = true
	c.awaitMaster()
	c.run(time.Second)
	c.wantVersion(next)
}

func TestVersionWaitsForALearner(t *testing.T) {
	c, rs, next := upgradedCell(t)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To == "learner" {
			return nil
		}
		return m
	}
	rs[0].administer(&pb.AdminRequest{Add: &pb.Address{Name: "learner", Addr: "learner:1"}, KnowsLearners: true})
	c.run(time.Second)
	if err := rs[0].raise(next); !strings.Contains(err.GetMessage(), "from learner") {
		t.Errorf("got %v", err)
	}
	c.wantVersion(next - 1)
}

func TestReplicaHaltsAtAnEntryThatItCannotUnderstand(t *testing.T) {
	unknownOp := &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: 99, Path: "/f"}}}}
	for name, addition := range map[string][]byte{
		"version":   pb.Encode(&pb.Batch{Version: version.Cell.Newest + 1}),
		"field":     protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1),
		"operation": pb.Encode(&pb.Batch{Commands: []*pb.Command{{Change: unknownOp}}}),
		"encoding":  {0xff},
	} {
		for _, cellVersion := range []uint32{version.Floor, version.Cell.Newest} {
			t.Run(fmt.Sprint(name, " at ", cellVersion), func(t *testing.T) {
				c, rs := newCell(t).atVersion(cellVersion).settle()
				for applied := rs[0].node.Status(c.now).Applied; rs[0].node.Status(c.now).Applied == applied; {
					c.run(time.Millisecond)
				}
				c.run(150 * time.Millisecond) // that entry is confirmed and saved, so nothing else would hold a save back
				first := c.appendToEntries(rs[1], addition)
				rs[1].paused = true           // so that a save is due in the very step that meets the entry
				c.run(400 * time.Millisecond) // an audit, and a later entry to say that it is committed
				rs[1].paused = false
				c.run(2 * time.Second)
				rs[1].wantHalted(version.ErrUnsupported)
				if rs[1].saved >= *first {
					t.Errorf("its store claims entry %d, though it never applied %d", rs[1].saved, *first)
				}
				if !rs[0].serves() {
					t.Error("the others stopped too")
				}
			})
		}
	}
}

func TestReplicaHaltsAtAnUnknownKindOfEntry(t *testing.T) {
	c, rs := settledCell(t, 3)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		m = proto.CloneOf(m)
		if m.To == rs[1].name && len(m.Entries) > 0 {
			m.Entries[0].Data = []byte{99}
		}
		return m
	}
	c.run(time.Second)
	rs[1].wantHalted(version.ErrUnsupported)
}

// appendToEntries adds bytes to every batch on its way to a replica, in place of its checksum, and notes the index of the first.
func (c *cell) appendToEntries(to *replica, addition []byte) (first *uint64) {
	first = new(uint64)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		m = proto.CloneOf(m)
		for i, e := range m.Entries {
			if m.To != to.name || len(e.Data) == 0 || e.Data[0] != checksummedTag {
				continue
			}
			e.Data = slices.Concat([]byte{plainTag}, e.Data[1:len(e.Data)-checksumLen], addition)
			if *first == 0 {
				*first = m.Index + 1 + uint64(i)
			}
		}
		return m
	}
	return first
}

// A field that a client or a newer proxy adds must not reach the log, where it would halt every follower.
func TestUnknownFieldFromACallerHaltsNobody(t *testing.T) {
	c, rs := settledCell(t, 3)
	who := &pb.Principal{Name: "alice"}
	who.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	open := &pb.Request{Id: 1, Open: &pb.Open{Principal: who}}
	rs[0].node.FromProxy(c.now, link, &pb.Uplink{Epoch: rs[0].epoch(), Calls: []*pb.Call{{Request: open}}})
	c.run(time.Second)
	for _, r := range rs {
		if r.state.Sessions.Len() != 1 {
			t.Errorf("%s did not open the session", r.name)
		}
	}
}

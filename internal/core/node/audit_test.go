package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
)

func settledCell(t *testing.T, size int) (*cell, []*replica) { return newCellOf(t, size).settle() }

// settle elects a master, and returns the cell with its replicas, the master first.
func (c *cell) settle() (*cell, []*replica) {
	master := c.awaitMaster()
	c.run(time.Second)
	others := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == master })
	return c, append([]*replica{master}, others...)
}

// corrupt changes a replica's state behind the log's back. Replicas that are given the same mark still agree.
func (r *replica) corrupt(mark int64) {
	leases := proto.CloneOf(r.state.Leases())
	leases.Grace += mark
	r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{{Leases: leases}}})
}

// editDigests has the network change every digest on its way.
func (c *cell) editDigests(edit func(*pb.PeerMessage) (deliver bool)) {
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Digest == nil {
			return m
		}
		m = proto.CloneOf(m)
		if !edit(m) {
			return nil
		}
		return m
	}
}

func (r *replica) serves() bool { return !r.paused && r.epoch() != 0 && r.answersKeepAlive(r.epoch()) }

func (c *cell) server() *replica {
	if i := slices.IndexFunc(c.replicas, (*replica).serves); i >= 0 {
		return c.replicas[i]
	}
	return nil
}

// wantHalted checks that a replica has halted for a cause, has kept its data, and says so.
func (r *replica) wantHalted(cause error) {
	r.t.Helper()
	status := r.node.Status(r.now)
	if !errors.Is(r.halt, cause) || r.damage != nil || status.State != node.StateHalted || !strings.Contains(status.Detail, cause.Error()) {
		r.t.Errorf("%s halted with %v, was to be repaired for %v, and has the status %v", r.name, r.halt, r.damage, status)
	}
	r.halt = nil
}

func (r *replica) wantDiverged() {
	r.t.Helper()
	if !errors.Is(r.damage, node.ErrDiverged) {
		r.t.Errorf("%s was not found out: %v", r.name, r.damage)
	}
	r.damage = nil
}

func TestOutvotedReplicaIsRepairedAndTheRestGoOn(t *testing.T) {
	c, rs := settledCell(t, 5)
	rs[0].corrupt(1)
	rs[1].corrupt(2)
	c.run(5 * time.Second)
	rs[0].wantDiverged()
	rs[1].wantDiverged()
	if r := c.server(); r == nil || r.node.Metrics(c.now).Disagreements == 0 {
		t.Errorf("nobody serves, or the master counted no disagreement")
	}
}

func TestCellHaltsIfNoMajorityCanAgree(t *testing.T) {
	for name, marks := range map[string][]int64{
		"three of three differ":                      {0, 1, 2},
		"two pairs and one":                          {0, 0, 1, 1, 2},
		"four differ, so the absent one cannot help": {0, 1, 2, 3, -1},
	} {
		t.Run(name, func(t *testing.T) {
			c, rs := settledCell(t, len(marks))
			for i, mark := range marks {
				rs[i].paused = mark < 0
				rs[i].corrupt(max(mark, 0))
			}
			c.run(5 * time.Second)
			rs[len(rs)-1].paused = false
			c.run(5 * time.Second)
			for _, r := range rs {
				r.wantHalted(node.ErrDisputed)
			}
			if r := c.server(); r != nil {
				t.Errorf("%s still serves", r.name)
			}
		})
	}
}

func TestOneReplicaThatSeesNoMajorityHaltsTheRest(t *testing.T) {
	c, rs := settledCell(t, 5)
	c.editDigests(func(m *pb.PeerMessage) bool { return m.To == rs[4].name || m.Digest.NoMajority })
	for i, r := range rs {
		r.corrupt(int64(i))
	}
	c.run(time.Second)
	for _, r := range rs {
		r.wantHalted(node.ErrDisputed)
	}
}

// A majority that runs another release may be the side that is wrong.
func TestReplicaOutvotedByAnotherReleaseKeepsItsData(t *testing.T) {
	c, rs := settledCell(t, 3)
	c.editDigests(func(m *pb.PeerMessage) bool {
		if m.From == rs[1].name || m.To == rs[1].name {
			m.Digest.Program.Release = "another"
		}
		return true
	})
	rs[1].corrupt(1)
	c.run(time.Second)
	rs[1].wantHalted(node.ErrDisputed)
	if !rs[0].serves() {
		t.Error("the majority stopped too")
	}
}

// With two of five down no audit can convict the master, but two against one is enough to replace it.
func TestOutnumberedMasterStopsServing(t *testing.T) {
	c, rs := settledCell(t, 5)
	rs[3].paused, rs[4].paused = true, true
	rs[0].corrupt(1)
	for end := c.now.Add(time.Second); c.now < end && rs[0].node.Metrics(c.now).Disagreements == 0; {
		c.run(time.Millisecond)
	}
	if status := rs[0].node.Status(c.now); status.Epoch == 0 || rs[0].serves() || !strings.Contains(status.Detail, "in doubt") {
		t.Fatalf("the master must stop serving at once, and say why; its status is %v", status)
	}
	c.run(5 * time.Second)
	if r := c.awaitMaster(); r == rs[0] || r.serves() {
		t.Fatal("one of the two that agree was to take over, and wait for a third")
	}
	rs[3].paused = false
	c.run(time.Second)
	rs[0].wantDiverged()
	if c.server() == nil {
		t.Error("the three that agree do not serve")
	}
}

func TestTwoThatDifferWaitForTheThird(t *testing.T) {
	c, rs := settledCell(t, 3)
	rs[2].paused = true
	rs[0].corrupt(1)
	c.run(300 * time.Millisecond)
	for range 100 {
		if r := c.server(); r != nil {
			t.Fatalf("%s serves, though either may be wrong", r.name)
		}
		c.run(50 * time.Millisecond)
	}
	rs[2].paused = false
	c.run(5 * time.Second)
	rs[0].wantDiverged()
	if c.server() == nil {
		t.Error("the two that agree do not serve")
	}
}

// The two good replicas each see one against one, until their digests get through.
func TestDoubtEndsThoughDigestsWereLost(t *testing.T) {
	c, rs := settledCell(t, 3)
	c.editDigests(func(m *pb.PeerMessage) bool { return m.From == rs[2].name || m.To == rs[2].name })
	rs[2].corrupt(1)
	c.run(300 * time.Millisecond)
	rs[2].wantDiverged()
	c.network = nil
	c.run(3 * time.Second)
	if c.server() == nil {
		t.Error("the two that agree do not serve")
	}
}

// A replica that lags applies an audit together with a later removal. Three of the five
// voters of that audit agree, though none of the three that are left do.
func TestAuditIsJudgedByTheVotersOfItsTime(t *testing.T) {
	c, rs := settledCell(t, 5)
	master, laggard := rs[0], rs[2]
	wrongHashes := map[string]uint64{master.name: 1, rs[4].name: 2}
	unseen := master.node.Status(c.now).Applied + 5 // past all that is on its way to the laggard
	var audit uint64                                // in which those two differ; afterwards they agree, as if repaired
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To == laggard.name && m.Kind == pb.PeerMessage_APPEND {
			return nil
		}
		if audit == 0 && m.Digest.GetIndex() > unseen {
			audit = m.Digest.Index
		}
		if hash := wrongHashes[m.From]; hash != 0 && m.Digest != nil && m.Digest.Index == audit {
			m.Digest = &pb.PeerDigest{Index: audit, Hash: hash, Program: m.Digest.Program}
		}
		return m
	}
	c.run(2 * time.Second)
	if master.node.Metrics(c.now).Disagreements == 0 {
		t.Fatal("no audit differed")
	}
	if err := master.node.RemoveMember(c.now, consensus.ImagesMayExist, rs[1].name, rs[3].name); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	c.network = nil
	c.run(3 * time.Second)
	if c.server() == nil {
		t.Error("nobody serves")
	}
}

package node_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// fill gives a replica so many files that the audits take 20 s to go round them. If the
// replica is to be damaged, one file has wrong contents, which they reach after about 3 s.
func (r *replica) fill(damaged bool) {
	propose := func(c *pb.Command) state.Outcome {
		return r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{c}})[0]
	}
	sess := propose(&pb.Command{Open: &pb.Open{}}).Opened
	right, wrong := make([]byte, pb.MaxFile), append(make([]byte, pb.MaxFile-1), 1)
	for i := range 400 {
		op := &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprintf("/%03d", i), Contents: right}
		if damaged && i == 60 {
			op.Contents = wrong
		}
		write := &pb.Command{Session: sess.Token, Request: uint64(i + 1), Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
		write.Invalidated = r.state.Touches(write)
		propose(write)
	}
}

// Two of five are down, so the damaged replica is found out but cannot be outvoted.
// The audits then move on to files in which it agrees with the others.
// These tests run at version 3, where only an audit sees a wrong file, as only an audit ever sees a wrong derived table.
func TestDoubtOutlastsAuditsOfOtherFiles(t *testing.T) {
	c := newCellOf(t, 5).atVersion(3)
	damaged, absent := c.replicas[0], c.replicas[3:]
	for _, r := range c.replicas {
		r.fill(r == damaged)
	}
	c.settle()
	absent[0].paused, absent[1].paused = true, true
	c.run(18 * time.Second)
	if damaged.node.Metrics(c.now).Disagreements == 0 {
		t.Fatal("no audit has reached the damage")
	}
	if err := c.awaitMaster().node.HandOver(c.now, damaged.name); err != nil {
		t.Fatal(err)
	}
	for range 50 {
		c.run(20 * time.Millisecond)
		if damaged.serves() {
			t.Fatal("it serves a state that an audit has shown to be outnumbered")
		}
	}
	absent[0].paused, absent[1].paused = false, false
	c.run(2 * time.Second)
	damaged.wantHalted(node.ErrDisputed)
}

// The third replica sides with a majority, so it has no doubt of its own. Without
// word from it the other two would hand over to each other for ever.
func TestDoubtEndsThoughTheDecidingDigestWasLost(t *testing.T) {
	c := newCell(t).atVersion(3)
	damaged, third := c.replicas[0], c.replicas[2]
	for _, r := range c.replicas {
		r.fill(r == damaged)
	}
	c.settle()
	c.editDigests(func(m *pb.PeerMessage) bool { return m.From != third.name })
	c.run(4 * time.Second)
	if damaged.node.Metrics(c.now).Disagreements == 0 || damaged.damage != nil {
		t.Fatal("the audits should have left it in doubt")
	}
	c.network = nil
	c.run(5 * time.Second)
	damaged.wantHalted(node.ErrDisputed)
	if c.server() == nil {
		t.Error("all three are up and two agree, but nobody serves")
	}
}

// The third replica never gives its hash of the audits that raised the doubt, as when it has restarted since.
func TestDoubtEndsByLaterAudits(t *testing.T) {
	c, rs := settledCell(t, 3)
	damaged, right, third := c.replicas[0], c.replicas[1], c.replicas[2]
	if rs[0] == third {
		t.Fatal("the test needs another master")
	}
	forgotten := uint64(math.MaxUint64)
	c.editDigests(func(m *pb.PeerMessage) bool { return m.From != third.name || m.Digest.Index > forgotten })
	network := c.network
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage { // the third has no doubt, so it must not become master
		if m.From == third.name && m.Kind == pb.PeerMessage_HEARTBEAT_REPLY {
			m.Backlogged = true
		}
		return network(m)
	}
	damaged.corrupt(1)
	c.run(300 * time.Millisecond)
	forgotten = third.node.Status(c.now).Applied
	c.run(10 * time.Second)
	damaged.wantDiverged()
	if c.server() == nil {
		t.Error("all three are up and two agree, but nobody serves")
	}
	for range 100 { // the damaged replica goes on repeating its old digests
		c.run(10 * time.Millisecond)
		if detail := right.node.Status(c.now).Detail; strings.Contains(detail, "in doubt") {
			t.Fatalf("%s still says: %s", right.name, detail)
		}
	}
}

// The copy would side with its source, and the two would outvote the right replica.
// The cell's SendSnapshot fails the test.
func TestStateInDoubtIsNotCopied(t *testing.T) {
	c, rs := newCell(t).atVersion(3).settle()
	emptied := rs[2]
	emptied.paused = true
	rs[0].corrupt(1)
	c.run(time.Second)

	var err error
	emptied.state, emptied.inbox, emptied.paused = state.New(), nil, false
	cfg := node.Config{Consensus: consensus.Config{Name: emptied.name, Seed: 9}}
	if emptied.node, err = node.New(c.now, cfg, consensus.Disk{}, emptied.state, emptied); err != nil {
		t.Fatal(err)
	}
	c.run(10 * time.Second)
	if r := c.server(); r != nil {
		t.Errorf("%s serves, though either may be wrong", r.name)
	}
}

// openSessions gives a replica so many sessions that the audits take 6 s to go round them. If
// the replica is to be damaged, one session has a wrong token, which they reach after about 3 s.
func (r *replica) openSessions(damaged bool) {
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{{Leases: leases}}})
	for i := range 2000 {
		open := &pb.Open{Nonce: 1}
		if damaged && i == 1000 {
			open.Nonce = 2
		}
		r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: open}}})
	}
}

// Two replicas in doubt hand over to each other after every few audits. If each began again
// with the first session, the audits would be many and would never return to the damaged one.
func TestDoubtOutlastsAuditsOfOtherSessions(t *testing.T) {
	c := newCell(t).atVersion(3)
	damaged, absent := c.replicas[0], c.replicas[2]
	for _, r := range c.replicas {
		r.openSessions(r == damaged)
	}
	c.settle()
	absent.paused = true
	c.run(5 * time.Second)
	found := damaged.node.Metrics(c.now).Disagreements
	if found == 0 {
		t.Fatal("no audit has reached the damage")
	}
	for range 600 {
		c.run(50 * time.Millisecond)
		if r := c.server(); r != nil {
			t.Fatalf("%s serves, though either may be wrong", r.name)
		}
	}
	if damaged.node.Metrics(c.now).Disagreements == found {
		t.Error("the audits have not come round to the damaged session again")
	}
	absent.paused = false
	c.run(10 * time.Second)
	damaged.wantHalted(node.ErrDisputed)
}

func (c *cell) outlastsAWrongStateBesideAnEmptyDisk() bool {
	_, rs := c.settle()
	emptied := rs[2]
	emptied.paused = true
	c.snapshots = true
	rs[1].corrupt(1)
	c.run(time.Second)

	var err error
	emptied.state, emptied.inbox, emptied.paused = state.New(), nil, false
	cfg := node.Config{Consensus: consensus.Config{Name: emptied.name, Seed: 9}}
	if emptied.node, err = node.New(c.now, cfg, consensus.Disk{}, emptied.state, emptied); err != nil {
		c.t.Fatal(err)
	}
	c.run(10 * time.Second)
	if c.server() == nil {
		return false
	}
	rs[1].wantDiverged()
	return true
}

func TestConfirmedStoreIsCopiedToSettleADoubt(t *testing.T) {
	if !newCell(t).outlastsAWrongStateBesideAnEmptyDisk() {
		t.Error("nobody serves")
	}
}

func TestKnownIssueWrongStateBesideAnEmptyDiskStopsACellOfThree(t *testing.T) {
	knownbug.Expect(t, func() error {
		if !newCell(t).atVersion(3).outlastsAWrongStateBesideAnEmptyDisk() {
			return errors.New("one replica has the right state, and nobody serves")
		}
		return nil
	})
}

package node_test

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/version"
)

// misreportOneAudit stands for a wrong derived table, which no sum covers and only one audit of a tour sees.
// In the next audit, r and the others hear different hashes from each other. Digests that are not let pass are lost.
func (c *cell) misreportOneAudit(r *replica, passes func(*pb.PeerMessage) bool) {
	var audit uint64
	after := r.node.Status(c.now).Applied + 2
	c.editDigests(func(m *pb.PeerMessage) bool {
		if audit == 0 && m.Digest.Index > after {
			audit = m.Digest.Index
		}
		if m.Digest.Index == audit && (m.From == r.name || m.To == r.name) {
			m.Digest.Hash++
		}
		return passes(m)
	})
}

// Two of five are down, so the damaged replica is found out but cannot be outvoted.
// The audits then move on to files in which it agrees with the others.
func TestDoubtOutlastsAuditsOfOtherFiles(t *testing.T) {
	c, rs := settledCell(t, 5)
	damaged, absent := rs[1], rs[3:]
	absent[0].paused, absent[1].paused = true, true
	c.misreportOneAudit(damaged, func(*pb.PeerMessage) bool { return true })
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
	damaged.wantDiverged()
}

// The third replica sides with a majority, so it has no doubt of its own. Without
// word from it the other two would hand over to each other for ever.
func TestDoubtEndsThoughTheDecidingDigestWasLost(t *testing.T) {
	c, rs := settledCell(t, 3)
	damaged, third := rs[0], rs[2]
	isThirdHeard := false
	c.misreportOneAudit(damaged, func(m *pb.PeerMessage) bool { return isThirdHeard || m.From != third.name })
	c.run(time.Second)
	if damaged.node.Metrics(c.now).Disagreements == 0 || damaged.damage != nil {
		t.Fatal("the audits should have left it in doubt")
	}
	isThirdHeard = true
	c.run(5 * time.Second)
	damaged.wantDiverged()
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

// Two replicas in doubt hand over to each other after every few audits, and neither may serve meanwhile.
func TestDoubtOutlastsHandovers(t *testing.T) {
	c, rs := settledCell(t, 3)
	damaged, absent := rs[0], rs[2]
	absent.paused = true
	c.misreportOneAudit(damaged, func(*pb.PeerMessage) bool { return true })
	c.run(time.Second)
	for range 600 {
		c.run(50 * time.Millisecond)
		if r := c.server(); r != nil {
			t.Fatalf("%s serves, though either may be wrong", r.name)
		}
	}
	absent.paused = false
	c.run(10 * time.Second)
	damaged.wantDiverged()
}

// If each master began again with the first session, the audits might never come to a damaged one.
func TestAuditsOfSessionsGoOnAcrossHandovers(t *testing.T) {
	c := newCell(t)
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	for _, r := range c.replicas {
		r.state.Apply(0, &pb.Batch{Version: version.Cell.Newest, Commands: []*pb.Command{{Leases: leases}}})
		for range 2000 { // a tour takes 6 s
			r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Nonce: 1}}}})
		}
	}
	audited := map[uint64]bool{}
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		for _, e := range m.Entries {
			if len(e.Data) > 0 && e.Data[0] == checksummedTag {
				batch, _ := state.DecodeEntry(e.Data[1 : len(e.Data)-checksumLen])
				for _, token := range batch.GetAudit().GetSessions() {
					audited[token] = true
				}
			}
		}
		return m
	}
	for range 10 {
		_, rs := c.settle()
		if err := rs[0].node.HandOver(c.now, rs[1].name); err != nil {
			t.Fatal(err)
		}
		c.run(100 * time.Millisecond)
	}
	if len(audited) != 2000 {
		t.Errorf("only %d sessions have been audited", len(audited))
	}
}

// setWrongStateBesideAnEmptyDisk runs a cell of three with one of each, and returns the wrong replica.
// If they restart first, the other two have no store that their runs have seen confirmed.
func (c *cell) setWrongStateBesideAnEmptyDisk(restarts bool) *replica {
	_, rs := c.settle()
	emptied := rs[2]
	emptied.paused = true
	if restarts {
		rs[0].restart()
		rs[1].restart()
	}
	rs[1].corrupt(1)
	c.run(time.Second)

	var err error
	emptied.state, emptied.inbox, emptied.paused = state.New(), nil, false
	cfg := node.Config{Consensus: consensus.Config{Name: emptied.name, Seed: 9}}
	if emptied.node, err = node.New(c.now, cfg, consensus.Disk{}, emptied.state, emptied); err != nil {
		c.t.Fatal(err)
	}
	c.run(10 * time.Second)
	return rs[1]
}

func TestConfirmedStoreIsCopiedToSettleADoubt(t *testing.T) {
	c := newCell(t)
	c.snapshots = true
	c.setWrongStateBesideAnEmptyDisk(false).wantDiverged()
	if c.server() == nil {
		t.Error("nobody serves")
	}
}

// The copy would side with its source, and the two would outvote the right replica.
// The cell's SendSnapshot fails the test.
func TestStateInDoubtIsNotCopied(t *testing.T) {
	c := newCell(t)
	c.setWrongStateBesideAnEmptyDisk(true)
	if r := c.server(); r != nil {
		t.Errorf("%s serves, though either may be wrong", r.name)
	}
}

func TestKnownIssueWrongStateBesideAnEmptyDiskStopsACellOfThree(t *testing.T) {
	c := newCell(t)
	c.snapshots = true
	c.setWrongStateBesideAnEmptyDisk(true)
	knownbug.Expect(t, func() error {
		if c.server() == nil {
			return errors.New("one replica has the right state, and nobody serves")
		}
		return nil
	})
}

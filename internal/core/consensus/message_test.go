package consensus

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// endure feeds r a message that may be nonsense. Replicas are trusted not to
// lie, so all that is asked is that r does not panic.
func (r *replica) endure(msg *pb.PeerMessage) {
	r.now += time.Millisecond
	r.node.Step(r.clock(), msg)
	r.node.Tick(r.clock())
	for _, w := range r.node.Ready(r.clock()).Writes {
		r.node.Written(r.clock(), w)
	}
	r.status()
}

func TestNonsenseDoesNotPanic(t *testing.T) {
	for seed := range uint64(60) {
		c, master, rest := servingCell(t, 3)
		rest[1].restartWith(image{})
		r := []*replica{master, rest[0], rest[1]}[seed%3]
		random := rand.New(rand.NewPCG(seed, 0))
		r.endure(nil)
		for range 1000 {
			r.endure(nonsense(random, c, r.node))
		}
	}
}

// nonsense returns a message that is near enough to the truth to get past the first checks.
func nonsense(random *rand.Rand, c *cell, n *Node) *pb.PeerMessage {
	near := func(x uint64) uint64 {
		if random.IntN(50) == 0 {
			return []uint64{0, 1, x + 1, x + 100, math.MaxUint64}[random.IntN(5)]
		}
		return x - random.Uint64N(3)/2
	}
	flip := func() bool { return random.IntN(2) == 0 }
	lastTerm, _ := n.log.tail.Term(n.log.tail.last())
	msg := &pb.PeerMessage{
		Kind: pb.PeerMessage_Kind(random.IntN(17) - 1), RejoinState: rejoinState(random.IntN(4)),
		From: []string{"a", "b", "c", "z", ""}[random.IntN(5)], To: n.cfg.Name,
		Cell: near(n.self.identity.cell), ToId: near(n.self.identity.member), ProofIndex: near(n.log.tail.last()), ProofTerm: near(lastTerm),
		Founding: &pb.PeerFounding{ConfigHash: near(n.log.position.founding.configHash), Nonces: make([]uint64, random.IntN(5))},
		FromRun:  near(2), ToRun: near(n.self.run), Round: random.Uint64N(8),
		Term: near(n.self.term), Index: near(n.log.tail.last()), LogTerm: near(lastTerm),
		Commit: near(n.log.tail.last()), CommitTerm: near(lastTerm), RejectHint: near(n.log.tail.last()),
		Reject: flip(), Urgent: flip(),
	}
	msg.FromId = near(founderID(msg.From))
	members := pb.Encode(c.replicas[0].store.at.members.proto())
	for range random.IntN(3) {
		data := [][]byte{nil, {tagData}, {tagLease}, {tagLease, 0xff}, {tagAdmission}, {tagAdmission, 0xff}, {9}, members}[random.IntN(8)]
		msg.Entries = append(msg.Entries, &pb.PeerEntry{Term: near(n.self.term), Data: data, Membership: random.IntN(8) == 0})
	}
	return msg
}

func FuzzStep(f *testing.F) {
	for kind := range pb.PeerMessage_REFUSAL + 1 {
		f.Add(pb.Encode(&pb.PeerMessage{Kind: kind, From: "c", FromRun: 1, Term: 2, Index: 4, LogTerm: 2, Entries: []*pb.PeerEntry{{Term: 2}}}))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var msg pb.PeerMessage
		if msg.UnmarshalVT(b) != nil {
			return
		}
		c, _, _ := servingCell(t, 3)
		for _, r := range c.replicas {
			msg.To, msg.Cell, msg.FromId, msg.ToId = r.name, r.node.Cell(), founderID(msg.From), founderID(r.name)
			r.endure(&msg)
		}
	})
}

func FuzzParsePosition(f *testing.F) {
	founding, _ := Found([]Member{{Name: "a", Addr: "a:1"}}, "a", 1, 0)
	f.Add(founding.Marshal())
	f.Add(founding.Marshal()[:4])
	f.Fuzz(func(t *testing.T, b []byte) {
		at, err := ParsePosition(b)
		if err != nil {
			return
		}
		if _, err := New(Config{Name: "a"}, Disk{Position: at}, 1); err != nil {
			t.Fatalf("cannot start from a position that parsed: %v", err)
		}
	})
}

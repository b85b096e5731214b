package node_test

import (
	"bytes"
	"cmp"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// The layout of an entry: see consensus/entry.go and consensus/checksum.go.
const plainTag, checksummedTag, checksumLen = 1, 4, 4

// openAsAlice starts to open a session, and calls seen with each copy of its entry that is sent to one replica.
// That copy is the receiver's own, unless seen has it lost; original is in the sender's log.
func (c *cell) openAsAlice(master, to *replica, seen func(original, copied []byte) (deliver bool)) {
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		copied := proto.CloneOf(m)
		for i, e := range m.Entries {
			if m.To == to.name && bytes.Contains(e.Data, []byte("alice")) && !seen(e.Data, copied.Entries[i].Data) {
				return nil
			}
		}
		return copied
	}
	open := &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "alice"}}}
	master.node.FromProxy(c.now, link, &pb.Uplink{Epoch: master.epoch(), Calls: []*pb.Call{{Request: open}}})
}

// alter leaves the entry well formed.
func alter(entry []byte) { copy(entry, bytes.Replace(entry, []byte("alice"), []byte("alicf"), 1)) }

func (r *replica) wantAltered() {
	r.t.Helper()
	if !errors.Is(r.damage, consensus.ErrAlteredEntry) {
		r.t.Errorf("%s stopped with %v", r.name, r.damage)
	}
	r.damage = nil
}

func (r *replica) wantSessions(want int) {
	r.t.Helper()
	if got, differed := r.state.Sessions.Len(), r.node.Metrics(r.now).Disagreements; got != want || differed > 0 {
		r.t.Errorf("%s has %d sessions, and %d audits have differed", r.name, got, differed)
	}
}

func TestEntryThatIsAlteredOnItsWayIsSentAgain(t *testing.T) {
	c, rs := settledCell(t, 3)
	sent := 0
	c.openAsAlice(rs[0], rs[1], func(_, copied []byte) bool {
		if sent++; sent == 1 {
			alter(copied)
		}
		return true
	})
	c.run(time.Second)
	rs[1].wantSessions(1)
}

func TestEntryThatIsAlteredInTheLogIsNotApplied(t *testing.T) {
	c, rs := settledCell(t, 3)
	var logged []byte
	c.openAsAlice(rs[0], rs[1], func(_, copied []byte) bool {
		logged = copied
		return true
	})
	for logged == nil {
		c.run(time.Millisecond)
	}
	rs[1].inbox = append(rs[1].inbox, func() { alter(logged) }) // just after it has arrived
	c.run(time.Second)
	rs[1].wantAltered()
	rs[1].wantSessions(0)
}

// The master has applied the entry, and it is altered before a follower that lags has it.
func TestEntryThatIsAlteredInTheLogIsNotPassedOn(t *testing.T) {
	c, rs := settledCell(t, 3)
	var logged []byte
	lagging := true
	c.openAsAlice(rs[0], rs[1], func(original, _ []byte) bool {
		logged = original
		return !lagging
	})
	c.run(100 * time.Millisecond)
	alter(logged)
	lagging = false
	c.run(5 * time.Second)
	rs[0].wantAltered()
	rs[1].wantSessions(1)
}

// An altered lease, admission or membership would change who may be master, and no audit covers those.
func TestAlteredEntryOfConsensusIsNotAccepted(t *testing.T) {
	const leaseTag, admissionTag, membershipTag = 2, 3, 0x10 // the last is the first byte of raft's own encoding
	for what, tag := range map[string]byte{"lease": leaseTag, "admission": admissionTag, "membership": membershipTag} {
		t.Run(what, func(t *testing.T) {
			c, rs := settledCell(t, 5)
			var altered uint64
			c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
				if m.To == "f" {
					return nil
				}
				m = proto.CloneOf(m)
				for i, e := range m.Entries {
					if m.To == rs[1].name && len(e.Data) > 0 && e.Data[0] == tag {
						e.Data[len(e.Data)-1] ^= 1
						altered = cmp.Or(altered, m.Index+1+uint64(i))
					}
				}
				return m
			}
			c.snapshots = true
			rs[4].replaceDisk()
			rs[0].answersKeepAlive(rs[0].epoch())
			rs[0].administer(&pb.AdminRequest{Add: &pb.Address{Name: "f", Addr: "f:1"}, KnowsLearners: true})
			if c.run(time.Second); altered == 0 || rs[1].node.Status(c.now).Applied >= altered {
				t.Errorf("entry %d was altered, and it has applied %d", altered, rs[1].node.Status(c.now).Applied)
			}
		})
	}
}

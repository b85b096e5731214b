package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A heard is what a master has sent back for one batch.
type heard struct {
	code    pb.Code
	renewed bool
	credit  uint32
}

func (r *replica) fromStandalone(up *pb.Uplink) (h heard) {
	up.Epoch, r.sent = r.epoch(), nil
	r.node.MarkStandalone(link)
	r.node.FromProxy(r.now, link, up)
	r.run(100 * time.Millisecond)
	for _, d := range r.sent {
		for _, replies := range d.Replies {
			h.code = replies.Reply.Error.GetCode()
		}
		h.renewed = h.renewed || len(d.Renewed.GetSessions())+len(d.Renewals) > 0
		h.credit += d.Taken
	}
	return h
}

func TestAStandaloneProxyCarriesNoAdministrator(t *testing.T) {
	for _, version := range []uint32{1, 3} { // of the data that the cell begins with
		c := newCell(t)
		for _, r := range c.replicas {
			r.state.Apply(0, &pb.Batch{Version: version})
		}
		m := c.awaitMaster()
		open := func(role pb.Principal_Role) *pb.Request {
			return &pb.Request{Id: 1, Open: &pb.Open{Nonce: uint64(c.now), Principal: &pb.Principal{Name: "root", Role: role}}}
		}
		for _, role := range []pb.Principal_Role{pb.Principal_ADMIN, pb.Principal_CLIENT} { // at a replica
			m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), Calls: []*pb.Call{{Request: open(role)}}})
			c.run(time.Second)
		}
		admin, client := m.state.Sessions.Slots()[0].Token, m.state.Sessions.Slots()[1].Token
		usage := &pb.Request{Id: 2, Usage: &pb.UsageQuery{}}
		ofAdministrators := []*pb.Call{{Request: open(pb.Principal_ADMIN)}, {Request: &pb.Request{Question: &pb.Question{SlowWrites: true}}}, {Session: admin, Request: usage}}
		ofAdministrators = append(ofAdministrators, &pb.Call{Session: admin, Request: &pb.Request{Id: 3, Read: &pb.Read{Name: "/"}}})
		ofClients := []*pb.Call{{Request: open(pb.Principal_CLIENT)}, {Request: &pb.Request{Question: &pb.Question{Stats: true}}}, {Session: client, Request: usage}}
		for i, call := range slices.Concat(ofAdministrators, ofClients) {
			want := heard{credit: 1}
			if i < len(ofAdministrators) {
				want.code = pb.Code_PERMISSION
			}
			if got := m.fromStandalone(&pb.Uplink{Calls: []*pb.Call{call}}); got != want {
				t.Errorf("version %d, %v: %+v, want %+v", version, call, got, want)
			}
		}
		for token, want := range map[uint64]bool{admin: false, client: true} {
			up := &pb.Uplink{
				KeepAlives: &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}},
				Locations:  []*pb.SessionLocation{{Session: token}},
			}
			renewed := m.fromStandalone(up).renewed
			kept := len(up.Locations)
			if renewed != want || (kept > 0) != want {
				t.Errorf("version %d, administrator=%v: renewed=%v, and %d other parts were kept", version, token == admin, renewed, kept)
			}
		}
	}
}

func TestAStandaloneProxyAcknowledgesNothingForAnAdministrator(t *testing.T) {
	c := newCell(t)
	m := c.awaitMaster()
	atReplica := func(up *pb.Uplink) {
		up.Epoch = m.epoch()
		m.node.FromProxy(c.now, link, up)
		c.run(100 * time.Millisecond)
	}
	call := func(session uint64, r *pb.Request) {
		atReplica(&pb.Uplink{Calls: []*pb.Call{{Session: session, Request: r}}})
	}
	call(0, &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}})
	admin := m.state.Sessions.Slots()[0].Token
	call(admin, &pb.Request{Id: 2, Read: &pb.Read{Name: "/f", Interest: 1}})
	call(admin, &pb.Request{Id: 3, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}}})
	ack := func() *pb.Uplink {
		return &pb.Uplink{Acks: []*pb.Acks{{Ack: &pb.Ack{Epoch: m.epoch(), Id: 1}, Sessions: []uint64{admin}}}}
	}
	m.fromStandalone(ack())
	if m.state.Lookup("/f").Version() != 0 {
		t.Fatal("the write went ahead on a standalone proxy's word")
	}
	byReplica := ack()
	byReplica.Epoch = m.epoch()
	m.node.LinkUp(c.now, link+1)
	m.node.FromProxy(c.now, link+1, byReplica)
	c.run(100 * time.Millisecond)
	if m.state.Lookup("/f").Version() == 0 {
		t.Error("the write still waits, after the same acknowledgement by a replica")
	}
}

func TestNewMasterKnowsWhichProxiesStandAlone(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	for _, r := range rs {
		r.node.MarkStandalone(link)
	}
	rs[0].paused = true
	m := c.awaitMaster()
	c.run(time.Second)
	m.sent = nil
	m.call(&pb.Request{Read: &pb.Read{Name: "/f"}})
	c.run(100 * time.Millisecond)
	isRefusal := func(d *pb.Downlink) bool {
		return len(d.Replies) > 0 && d.Replies[0].Reply.Error.GetCode() == pb.Code_PERMISSION
	}
	if !slices.ContainsFunc(m.sent, isRefusal) {
		t.Errorf("an administrator's read got %v", m.sent)
	}
}

package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// An edge is a relay with real sessions, and a master that answers at once. Frames are not encoded.
type edge struct {
	*Relay
	time     clock.Instant
	sessions []*session.Session // by ClientID
	version  uint64
	up       []*pb.Uplink
	down     []delivery
}

// edgeSessions is enough for each to have left the processor's caches by its next turn.
const edgeSessions = 50_000

var edgeLeases = &pb.Leases{Session: int64(pb.MaxSessionLease), Cache: int64(pb.MaxCacheLease)}

func newEdge() *edge {
	e := &edge{time: 1, version: 1}
	e.Relay = New(e)
	e.SetID(7)
	e.FromReplica("master", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: 1}}})
	for id := range ClientID(edgeSessions) {
		s := session.New(e.time, session.Config{CacheBytes: 1 << 20, Rand: rand.New(rand.NewPCG(1, uint64(id))), Notify: func(session.State) {}})
		e.sessions = append(e.sessions, s)
		e.Connect(id, nil, 0)
		s.Connected(e.time)
		e.settle(id)
	}
	return e
}

func (e *edge) ToReplica(_ string, batch *pb.Uplink) { e.up = append(e.up, batch) }
func (e *edge) ToClient(id ClientID, f *pb.ServerFrame, _ bool) {
	e.down = append(e.down, delivery{client: id, frame: f})
}

// settle carries what a session has to send, and all that follows from it.
func (e *edge) settle(id ClientID) {
	send := func(f *pb.ClientFrame, _ bool) { e.FromClient(e.time, id, f) }
	e.sessions[id].Flush(send)
	for e.Flush(); len(e.up)+len(e.down) > 0; e.Flush() {
		for _, batch := range e.up {
			e.answer(batch)
		}
		e.up = e.up[:0]
		for _, d := range e.down {
			e.sessions[id].Receive(e.time, d.frame)
		}
		e.down = e.down[:0]
		e.sessions[id].Flush(send)
	}
}

func (e *edge) answer(batch *pb.Uplink) {
	for _, c := range batch.Calls {
		reply := &pb.Reply{}
		switch {
		case c.Request.Open != nil:
			reply.Opened = &pb.Opened{Secret: c.Client + 1, Leases: edgeLeases}
		case c.Request.Read != nil:
			reply = fileAt(1, e.version)
		}
		replies := &pb.Replies{Reply: reply, Clients: []uint64{c.Client}, Ids: []uint64{c.Request.Id}}
		e.FromReplica("master", &pb.Downlink{Epoch: 1, Taken: 1, Bulk: batch.Reads, Replies: []*pb.Replies{replies}})
	}
}

// BenchmarkEdge is what one call costs a session and its relay together, with the few allocations of the test's master.
func BenchmarkEdge(b *testing.B) {
	e, order := newEdge(), rand.Perm(edgeSessions)
	run := func(name string, call func(id ClientID)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				id := ClientID(order[i%edgeSessions])
				e.time = e.time.Add(time.Nanosecond)
				call(id)
				e.settle(id)
			}
		})
	}
	txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}
	run("write", func(id ClientID) {
		e.sessions[id].Change(e.time, txn, func(_ *pb.Reply, err error) {
			if err != nil {
				b.Fatal(err)
			}
		})
	})
	names := make([]string, edgeSessions)
	for id := range ClientID(edgeSessions) {
		names[id] = fmt.Sprint("/f", id)
		e.sessions[id].Watch(e.time, names[id], func(*session.Answer, error) {})
		e.settle(id)
	}
	run("watched change", func(id ClientID) {
		e.version++
		change := &pb.Fanout{Invalidation: &pb.Invalidation{Epoch: 1, Id: e.version, Name: names[id]}, Sessions: []uint64{e.Handle(id).token}}
		e.FromReplica("master", &pb.Downlink{Epoch: 1, Fanouts: []*pb.Fanout{change}})
	})
}

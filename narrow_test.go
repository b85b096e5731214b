package bastion

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A scriptedReplica answers a client that is opening its session.
type scriptedReplica struct {
	connect, hello, frame time.Duration // how long each takes to get in
	cutOffAfter           time.Duration // from its Welcome until it says that it is cut off, if it has no master
	masterAt              time.Time     // from when it has one; zero for never
}

func (r scriptedReplica) hasMaster() bool {
	return !r.masterAt.IsZero() && !time.Now().Before(r.masterAt)
}

func (r scriptedReplica) dial(ctx context.Context, addr string) (net.Conn, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-clock.After(r.connect):
	}
	near, far := net.Pipe()
	go r.serve(far, addr)
	return near, nil
}

func (r scriptedReplica) serve(nc net.Conn, addr string) {
	defer nc.Close()
	var hello pb.Hello
	if wire.ReadMessage(nc, &hello) != nil {
		return
	}
	time.Sleep(r.hello)
	if wire.WriteMessage(nc, &pb.Welcome{Cell: "cell", CellId: 1, Addr: addr, NoMaster: !r.hasMaster(), Version: hello.Version}) != nil {
		return
	}
	conn := wire.NewConn(nc, wire.ClientLimits)
	defer conn.Close()
	send := func(f *pb.ServerFrame) {
		var out wire.Outbox
		out.Send(conn, f, false)
		out.Flush()
	}
	if !r.hasMaster() {
		defer time.AfterFunc(r.cutOffAfter, func() { send(&pb.ServerFrame{CutOff: true}) }).Stop()
	}
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	for f := new(pb.ClientFrame); conn.Receive(f) == nil; f = new(pb.ClientFrame) {
		if f.Ping {
			if pong := func() { send(&pb.ServerFrame{Pong: true}) }; r.frame > 0 {
				time.AfterFunc(r.frame, pong)
			} else {
				go pong() // a timer that is already due is not safe: see clock.After
			}
		}
		if len(f.Requests) > 0 && r.hasMaster() {
			send(&pb.ServerFrame{Replies: []*pb.Reply{{Id: f.Requests[0].Id, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
		}
	}
}

// dialInAFailover returns how long a Dial takes among five replicas, of which the sound ones have a master after a second.
func dialInAFailover(t *testing.T, narrow map[string]scriptedReplica) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const cell = "replica:10,replica:11,replica:12,replica:13,replica:14"
		began := time.Now()
		o := WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			r, isNarrow := narrow[addr]
			if !isNarrow {
				r = scriptedReplica{cutOffAfter: 130 * time.Millisecond, masterAt: began.Add(time.Second)}
			}
			return r.dial(ctx, addr)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		c, err := Dial(ctx, cell, o)
		if took = time.Since(began); err != nil {
			t.Error(err)
		} else {
			c.driver.abandon()
		}
		time.Sleep(time.Minute) // for the replicas to finish
	})
	return took
}

// The times are from a trace of the real programs. The sound replicas send the client on just before they have a master again.
func TestDialDoesNotWaitAtEachNarrowReplicaInTurn(t *testing.T) {
	const queue = 780 * time.Millisecond
	for range 100 { // the addresses are shuffled
		if took := dialInAFailover(t, nil); took > 2*time.Second {
			t.Fatalf("with no narrow link, Dial took %v", took)
		}
		took := dialInAFailover(t, map[string]scriptedReplica{
			"replica:13": {connect: queue, hello: queue, frame: queue, cutOffAfter: 2500 * time.Millisecond},
			"replica:14": {connect: queue, hello: 2 * queue, frame: queue, cutOffAfter: 2500 * time.Millisecond},
		})
		if took > 5*time.Second {
			t.Fatalf("three replicas of five had a master after 1 s, and Dial took %v", took)
		}
	}
}

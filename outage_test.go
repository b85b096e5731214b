package bastion

// These tests run whole sessions through outages on a fake clock, beside servers that stay hung.

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// An outage befalls five replicas, of which two stay hung when it ends.
type outage struct {
	lease, grace time.Duration
	length       time.Duration
	unreachable  time.Duration // for so long at first packets are dropped, and then the servers are frozen
	hungProxies  int
	answer       time.Duration // how long a sound server then takes over each hello
}

// renew greets a client once thawed is closed, and then opens and renews its session until it hangs up.
func (o outage) renew(addr string, thawed <-chan struct{}) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		var hello pb.Hello
		if wire.ReadMessage(far, &hello) != nil {
			return
		}
		<-thawed
		if hello.Session != 0 {
			time.Sleep(o.answer)
		}
		if wire.WriteMessage(far, &pb.Welcome{Cell: "cell", CellId: 1, Addr: addr, Replicas: fiveReplicas(), Version: hello.Version}) != nil {
			return
		}
		conn := wire.NewConn(far, wire.ClientLimits)
		defer conn.Close()
		leases := &pb.Leases{Session: int64(o.lease), Cache: int64(o.lease), Grace: int64(o.grace)}
		for f := new(pb.ClientFrame); conn.Receive(f) == nil; f = new(pb.ClientFrame) {
			reply := &pb.ServerFrame{Pong: f.Ping}
			if len(f.Requests) > 0 {
				reply.Replies = []*pb.Reply{{Id: f.Requests[0].Id, Opened: &pb.Opened{Secret: 1, Leases: leases}}}
			}
			if f.KeepAlive != 0 {
				reply.Renewal = &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}
			}
			var out wire.Outbox
			out.Send(conn, reply, false)
			go out.Flush()
		}
	}()
	return near
}

// run opens a session just before the outage. It reports whether that outlasts it, and how many dials it made in the outage.
// Turn rotates the order in which the replicas are given.
func (o outage) run(t *testing.T, turn int) (outlasts bool, dials int64) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(clock.Instant(time.Hour).Sub(clock.Now())) // the fake clock begins below zero, where no lease runs out
		began, thawed, never := time.Now(), make(chan struct{}), make(chan struct{})
		always := make(chan struct{})
		close(always)
		time.AfterFunc(o.length, func() { close(thawed) })
		var isOut atomic.Bool
		var count atomic.Int64
		cell := []string{"replica:10", "replica:11", "replica:12", "replica:13", "replica:14"}
		cell = slices.Concat(strings.Split(sixProxies, ",")[:o.hungProxies], cell[turn:], cell[:turn])
		options := newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if !isOut.Load() {
				return o.renew(addr, always), nil
			}
			if time.Since(began) < o.length {
				count.Add(1)
			}
			switch {
			case time.Since(began) < o.unreachable:
				return dropPackets(ctx, addr)
			case addr < "replica:12":
				return o.renew(addr, never), nil
			}
			return o.renew(addr, thawed), nil
		})})
		k, err := newConnector(dial.Caller{Cell: strings.Join(cell, ",")}, options)
		if err != nil {
			t.Fatal(err)
		}
		c, err := open(t.Context(), "", options, k)
		if err != nil {
			t.Fatal(err)
		}
		isOut.Store(true)
		c.driver.step(func(clock.Instant) { c.driver.conn.Hangup() })
		time.Sleep(o.lease + o.grace + time.Second)
		outlasts, dials = c.Err() == nil, count.Load()
		c.driver.abandon()
		close(never)
		time.Sleep(time.Minute) // for the servers to finish
	})
	return outlasts, dials
}

// check tries the replicas in five orders, with this outage and with some that are up to 3 s shorter.
func (o outage) check(t *testing.T) error {
	for range 4 {
		for turn := range 5 {
			if outlasts, _ := o.run(t, turn); !outlasts {
				return fmt.Errorf("a session with a lease of %v and a grace period of %v did not outlast an outage of %v", o.lease, o.grace, o.length)
			}
		}
		o.length -= time.Second
	}
	return nil
}

func TestShortLeaseThatTheCellChoseOutlastsHungServers(t *testing.T) {
	for turn := range 20 {
		if outlasts, _ := (outage{lease: 3 * time.Second, hungProxies: 2}).run(t, turn%5); !outlasts {
			t.Fatal("the session was lost")
		}
	}
}

func TestSessionNearItsEndPassesHungServers(t *testing.T) {
	for _, o := range []outage{
		{lease: 3 * time.Second, grace: 15 * time.Second, length: 13 * time.Second},
		{lease: 3 * time.Second, grace: 20 * time.Second, length: 18 * time.Second},
		{lease: 3 * time.Second, grace: pb.DefaultGrace, length: 43 * time.Second, unreachable: 25 * time.Second},
	} {
		if err := o.check(t); err != nil {
			t.Error(err)
		}
	}
}

func TestSessionNearItsEndStillReachesSlowServers(t *testing.T) {
	o := outage{lease: pb.DefaultSessionLease, grace: 15 * time.Second, length: 4 * time.Second, answer: 3 * time.Second}
	if err := o.check(t); err != nil {
		t.Error(err)
	}
}

// The servers may only be crowded, and then more handshakes would make a storm worse.
func TestSessionWithTimeToSpareDoesNotHurryItsHandshakes(t *testing.T) {
	o := outage{lease: pb.DefaultSessionLease, grace: pb.DefaultGrace, length: 23 * time.Second}
	if outlasts, dials := o.run(t, 0); !outlasts || dials > 9 { // four of 1 s, and then each is half as long again
		t.Errorf("it made %d dials; the session outlasted the outage: %v", dials, outlasts)
	}
}

// After an outage of nearly a grace period little more than the lease is left.
func TestShortLeaseOutlastsHungServersAfterALongOutage(t *testing.T) {
	o := outage{lease: 3 * time.Second, grace: pb.DefaultGrace, length: 44 * time.Second, hungProxies: 6}
	if err := o.check(t); err != nil {
		t.Error(err)
	}
}

func TestSessionOutlastsVerySlowServersBesideHungOnes(t *testing.T) {
	o := outage{lease: 3 * time.Second, grace: pb.DefaultGrace, answer: 5500 * time.Millisecond}
	for turn := range 100 {
		if outlasts, _ := o.run(t, turn%5); !outlasts {
			t.Fatalf("a session was lost beside three servers that answer in %v", o.answer)
		}
	}
}

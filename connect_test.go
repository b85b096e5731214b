package bastion

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const sixProxies = "proxy:10,proxy:11,proxy:12,proxy:13,proxy:14,proxy:15"

func fiveReplicas() (replicas []*pb.Address) {
	for i := range 5 {
		replicas = append(replicas, &pb.Address{Addr: fmt.Sprint("replica:1", i)})
	}
	return replicas
}

func dropPackets(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func hang(context.Context, string) (net.Conn, error) {
	near, _ := net.Pipe()
	return near, nil
}

func refuse(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }

func hangUp(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	return near, far.Close()
}

// connectWithin returns a new client's first Welcome, or nil, and the last reason that it had to give up.
func connectWithin(t *testing.T, limit time.Duration, cell string, o options) (w *pb.Welcome, refusal error) {
	k, err := newConnector(dial.Caller{Cell: cell}, o)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	k.Start(ctx)
	conn, err := k.Connect(func(err error) { refusal = err })
	if err == nil {
		conn.Close()
	}
	cancel()
	_ = k.Stop()
	return conn.Welcome, refusal
}

// A countedConn reports when it is closed.
type countedConn struct {
	net.Conn
	close func()
}

func (c countedConn) Close() error { c.close(); return c.Conn.Close() }

// Each address fails in a way and after a time of its own. synctest finds any goroutine that is left.
func TestFailingDialsLeaveNothingOpenAndEndInTheRefusal(t *testing.T) {
	forbid := slowly(&pb.Welcome{Error: pb.Errorf(pb.Code_PERMISSION, "no")}, 0)
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			rng, faults, delays := rand.New(rand.NewPCG(seed, 0)), map[string]wire.Dialer{}, map[string]time.Duration{}
			for i := range 6 {
				for _, addr := range []string{fmt.Sprint("proxy:1", i), fmt.Sprint("replica:1", i)} {
					faults[addr] = []wire.Dialer{dropPackets, hang, refuse, hangUp, forbid}[rng.IntN(5)]
					delays[addr] = time.Duration(rng.IntN(8)) * 100 * time.Millisecond
				}
			}
			faults["proxy:13"] = forbid
			var dials, open atomic.Int64
			o := newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				dials.Add(1)
				time.Sleep(delays[addr])
				nc, err := faults[addr](ctx, addr)
				if err != nil {
					return nil, err
				}
				open.Add(1)
				return countedConn{nc, sync.OnceFunc(func() { open.Add(-1) })}, nil
			})})
			_, refusal := connectWithin(t, time.Minute, sixProxies+",replica:10,replica:11,replica:12,replica:13,replica:14", o)
			if !errors.Is(refusal, ErrPermission) || open.Load() != 0 || dials.Load() > 60*25 {
				t.Fatalf("seed %d: refused: %v; %d connections are open, of %d dials in a minute", seed, refusal, open.Load(), dials.Load())
			}
		})
	}
}

// The caller sees a later revision while its first hello waits at a frozen server (R2).
func TestAnswerToAnOldHelloIsNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		k, err := newConnector(dial.Caller{Cell: ourID + "@a:1"}, newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				return refuse(ctx, addr)
			}
			return welcoming(serverOf("prod", 1, ""), 10*time.Second), nil
		})}))
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, func() { k.past.revision.Note(7) })
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		k.Start(ctx)
		if conn, err := k.Connect(func(error) {}); err == nil {
			conn.Close()
			t.Error("it used the connection")
		}
		_ = k.Stop()
	})
}

// A proxy tells every connection of a change of members, whether it has a session or not.
func TestStatusIsReadThoughOtherFramesComeFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				var hello pb.Hello
				if wire.ReadMessage(far, &hello) != nil || wire.WriteMessage(far, &pb.Welcome{Cell: "cell", Version: hello.Version}) != nil {
					return
				}
				if wire.ReadMessage(far, &pb.ClientFrame{}) != nil {
					return
				}
				status := &pb.CellStatus{Replicas: []*pb.ReplicaStatus{{Name: "r1"}}}
				_ = wire.WriteMessage(far, &pb.ServerFrame{Replicas: []*pb.Address{{Name: "r1", Addr: "a:1"}}})
				_ = wire.WriteMessage(far, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Status: status}}})
			}()
			return near, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if status, err := FetchStatus(ctx, "a:1", WithDialer(dial)); err != nil || len(status.Replicas) != 1 {
			t.Errorf("the status is %v, %v", status, err)
		}
	})
}

// A server that has joined no cell knows of no master, though there may be one.
func TestStatusComesFromAServerThatHasJoinedACellIfAnyHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "silent:1" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				var hello pb.Hello
				if wire.ReadMessage(far, &hello) != nil {
					return
				}
				welcome, status := &pb.Welcome{Cell: "cell", Version: hello.Version}, &pb.CellStatus{Replicas: []*pb.ReplicaStatus{{Name: "r1"}}}
				if addr == "member:1" {
					welcome.CellId, status.Master = 1, "r1"
				}
				if wire.WriteMessage(far, welcome) == nil && wire.ReadMessage(far, &pb.ClientFrame{}) == nil {
					_ = wire.WriteMessage(far, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Status: status}}})
				}
			}()
			return near, nil
		}
		for cell, want := range map[string]string{"cell@empty:1,empty:2,silent:1,member:1": "r1", "empty:1,silent:1": ""} {
			for range 20 { // the addresses are shuffled
				began := time.Now()
				status, err := FetchStatus(t.Context(), cell, WithDialer(dial))
				if took := time.Since(began); err != nil || status.Master != want || took > 2*statusTimeout {
					t.Fatalf("after %v, the status at %s is %+v, %v", took, cell, status, err)
				}
			}
		}
	})
}

func TestAServerThatSendsAllButTheStatusIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			err := wire.ReadMessage(far, &pb.ClientFrame{})
			for err == nil {
				time.Sleep(statusTimeout / 3)
				err = wire.WriteMessage(far, &pb.ServerFrame{Pong: true})
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if _, err := fetchStatus(ctx, wire.NewConn(near, wire.ClientLimits), &pb.Welcome{}); err == nil || time.Since(began) != statusTimeout {
			t.Errorf("it returned %v after %v", err, time.Since(began))
		}
		time.Sleep(statusTimeout) // for the server to notice
	})
}

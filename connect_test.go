package bastion

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A firewall drops what the client sends to any address but its proxy's. That proxy
// is down, and when it comes back the client has only a grace period in which to find out.
func TestAddressesThatLeadNowhereDoNotKeepAClientFromItsOwn(t *testing.T) {
	t.Run("packets are dropped", func(t *testing.T) { dialAddressesThatLeadNowhere(t, false) })
	t.Run("handshakes hang", func(t *testing.T) { dialAddressesThatLeadNowhere(t, true) }) // no other dial is made beside those
}

func dialAddressesThatLeadNowhere(t *testing.T, connects bool) {
	synctest.Test(t, func(t *testing.T) {
		const given = "proxy:11"
		began := time.Now()
		last, longest, tried := began, time.Duration(0), map[string]bool{}
		var mu sync.Mutex // dials may overlap
		k, err := newConnector(given, options{dial: func(ctx context.Context, addr string) (net.Conn, error) {
			mu.Lock()
			defer mu.Unlock()
			tried[addr] = true
			if addr == given {
				last = time.Now()
				return nil, errors.New("refused")
			}
			if connected, ok := ctx.Value(onConnectKey{}).(context.CancelFunc); ok && connects {
				connected()
			}
			mu.Unlock()
			<-ctx.Done()
			mu.Lock()
			longest = max(longest, time.Since(last))
			return nil, ctx.Err()
		}})
		if err != nil {
			t.Fatal(err)
		}
		welcome := &pb.Welcome{CellId: 1, Proxies: []string{"hidden:1", "hidden:2"}}
		for i := range 5 {
			welcome.Replicas = append(welcome.Replicas, &pb.Address{Addr: fmt.Sprint("replica:1", i)})
		}
		k.learn(dialResult{welcome: welcome, addr: given})

		for time.Since(began) < 2*time.Minute {
			_, _ = k.connect(t.Context(), 1) // every attempt fails
		}
		if longest > maxDialTimeout+maxBackoff || len(tried) != 8 {
			t.Errorf("it neglected its own address for %v, and tried %v", longest, tried)
		}
	})
}

func TestWhichCellsAreRestorationsOfAnother(t *testing.T) {
	for names, want := range map[[2]string]bool{
		{"prod.1", "prod"}: true, {"prod.10", "prod.9"}: true, {"eu.prod.1", "eu.prod"}: true,
		{"prod", "prod"}: false, {"prod", "prod.1"}: false, {"prod.1", "prod.2"}: false,
		{"prod.test", "prod"}: false, {"test.1", "prod"}: false, {"7", ""}: false,
	} {
		if got := isRestorationOf(names[0], names[1]); got != want {
			t.Errorf("isRestorationOf(%q, %q) = %v", names[0], names[1], got)
		}
	}
}

// A former member that has been revoked may still run at one of the addresses given. While
// the others are down, that says nothing of the client's own credentials.
func TestOnlyAMajorityOfUntrustedServersIsAReasonToGiveUp(t *testing.T) {
	for untrusted, want := range map[string]bool{"a:1": false, "a:1,b:1": true} {
		synctest.Test(t, func(t *testing.T) {
			k, err := newConnector("a:1,b:1,c:1", options{dial: func(_ context.Context, addr string) (net.Conn, error) {
				if strings.Contains(untrusted, addr) {
					return nil, trust.Explain(tls.RecordHeaderError{})
				}
				return nil, errors.New("refused")
			}})
			if err != nil {
				t.Fatal(err)
			}
			gaveUp := false
			for range 9 {
				_, _ = k.connect(t.Context(), 0)
				gaveUp = gaveUp || errors.Is(k.finalRefusal(), ErrPermission)
			}
			if gaveUp != want {
				t.Errorf("with %s untrusted, it gives up: %v", untrusted, gaveUp)
			}
		})
	}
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
		k, err := newConnector("a:1", options{dial: func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				var hello pb.Hello
				err := errors.Join(wire.ReadMessage(far, &hello), wire.WriteMessage(far, &pb.Welcome{Cell: "cell"}), wire.ReadMessage(far, &pb.ClientFrame{}))
				for err == nil {
					time.Sleep(statusTimeout / 3)
					err = wire.WriteMessage(far, &pb.ServerFrame{Pong: true})
				}
			}()
			return near, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if _, err := fetchStatus(ctx, k); err == nil || time.Since(began) != statusTimeout {
			t.Errorf("it returned %v after %v", err, time.Since(began))
		}
		time.Sleep(statusTimeout) // for the server to notice
	})
}

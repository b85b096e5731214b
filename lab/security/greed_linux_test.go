package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/devcell"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// limitDescriptors holds until the test ends.
func limitDescriptors(t *testing.T, server devcell.Process, limit uint64) {
	var usual unix.Rlimit
	check(unix.Prlimit(server.PID, unix.RLIMIT_NOFILE, nil, &usual))
	check(unix.Prlimit(server.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: usual.Max}, nil))
	t.Cleanup(func() { check(unix.Prlimit(server.PID, unix.RLIMIT_NOFILE, &usual, nil)) })
}

func TestConnectionsWithoutSessionsCannotKeepAProxyFull(t *testing.T) {
	const limit = 200
	proxy, alice, mallory := servers[1], newHolder("client", "alice"), newHolder("client", "mallory")
	limitDescriptors(t, proxy, limit)
	before := alice.client(t, proxy)
	first := must(mallory.greet(t, proxy.Addr, &pb.Hello{}))
	for i := range uint64(limit) { // half of them name a session that does not exist
		if nc, err := mallory.greet(t, proxy.Addr, &pb.Hello{Session: i % 2}); err == nil {
			wire.WriteMessage(nc, &pb.ClientFrame{KeepAlive: 1})
		}
	}
	if _, err := io.ReadAll(first); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a connection with no session has kept its place")
	}
	alice.client(t, proxy)
	if err := errOf(before.Fetch(within(t), "/absent")); before.Stats().Reconnects > 0 || !errors.Is(err, bastion.ErrNotFound) {
		t.Errorf("a client with a session was put out: %+v, %v", before.Stats(), err)
	}
}

func TestCallersLeaveAReplicaDescriptorsOfItsOwn(t *testing.T) {
	const limit = 400
	replica := servers[0]
	limitDescriptors(t, replica, limit)
	fill := func(what string, connect func() error) {
		for connect() == nil {
			if len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", replica.PID)))) >= limit-1 {
				t.Fatalf("%s have taken every descriptor", what)
			}
		}
	}
	stranger, alice := showing("", tls.Certificate{}), newHolder("client", "alice")
	fill("strangers on the HTTP port", func() error {
		nc, err := stranger.dial(within(t), replica.HTTP)
		if err == nil {
			t.Cleanup(func() { nc.Close() })
		}
		return err
	})
	fill("clients", func() error { return errOf(alice.greet(t, replica.Addr, &pb.Hello{})) })
	if _, err := holder("p1").greet(t, replica.Addr, &pb.Hello{Role: pb.Hello_PROXY}); err != nil {
		t.Errorf("a proxy is kept out: %v", err)
	}
	fill("callers that say nothing", func() error {
		nc, err := alice.dial(within(t), replica.Addr)
		if err == nil {
			t.Cleanup(func() { nc.Close() })
		}
		return err
	})
}

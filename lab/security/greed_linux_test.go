package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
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
		for range limit { // a caller does not always see that it has been refused
			if connect() != nil {
				return
			}
			if len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", replica.PID)))) >= limit-1 {
				t.Fatalf("%s have taken every descriptor", what)
			}
		}
	}
	stranger, alice := showing("", tls.Certificate{}), newHolder("client", "alice")
	keep := func(nc net.Conn, err error) error {
		if err == nil {
			t.Cleanup(func() { nc.Close() })
		}
		return err
	}
	fill("strangers on the HTTP port", func() error { return keep(stranger.dial(within(t), replica.HTTP)) })
	// On a small machine those have run out of memory with places left. These need no memory, and take the rest.
	fill("silent strangers on the HTTP port", func() error { return keep(net.Dial("tcp", replica.HTTP)) })
	_ = keep(stranger.dial(within(t), replica.HTTP)) // whatever becomes of this one, all before it have been accepted
	fill("clients", func() error { return errOf(alice.greet(t, replica.Addr, &pb.Hello{})) })
	if _, err := holder("p1").greet(t, replica.Addr, &pb.Hello{Role: pb.Hello_PROXY}); err != nil {
		t.Errorf("a proxy is kept out: %v", err)
	}
	fill("callers that say nothing", func() error { return keep(alice.dial(within(t), replica.Addr)) })
}

func TestOneAddressCannotTakeEveryPlace(t *testing.T) {
	// A caller that has been silent for stalledAfter rightly makes way if the server is full, so a slower trial shows nothing.
	// Only a crowd that was itself slow excuses one. The other caller's wait is what is tested.
	const stalledAfter, trials = 2 * time.Second, 4
	proxy := servers[1]
	for port, addr := range map[string]string{"frames": proxy.Addr, "http": proxy.HTTP} {
		t.Run(port, func(t *testing.T) {
			for trial := 1; ; trial++ {
				gathered, took, crowdStayed := callBesideACrowd(t, addr)
				if crowdStayed {
					return
				}
				if gathered < stalledAfter/2 || took < stalledAfter || trial == trials {
					t.Fatalf("another caller got in only once the crowd had been given up, after %v", took)
				}
			}
		})
	}
}

// callBesideACrowd fills a port with silent callers from one address, and then calls it from another.
// It reports whether the first of the crowd was still connected after that.
func callBesideACrowd(t *testing.T, addr string) (gathered, took time.Duration, crowdStayed bool) {
	const places = 4096
	admin, to := holder("admin"), netip.MustParseAddrPort(addr)
	crowd := boundSockets(t, places+1)
	defer closeSockets(crowd)
	began := time.Now()
	for _, socket := range crowd {
		if err := unix.Connect(socket, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}); err != nil {
			t.Fatal(err)
		}
	}
	gathered = time.Since(began)
	must(admin.dial(within(t), addr)).Close()
	_, _, err := unix.Recvfrom(crowd[0], make([]byte, 1), unix.MSG_DONTWAIT)
	return gathered, time.Since(began), errors.Is(err, unix.EAGAIN)
}

func closeSockets(sockets []int) {
	for _, socket := range sockets {
		unix.Close(socket)
	}
}

// boundSockets have ports at an address of their own, and have yet to connect. To find
// so many ports can take longer than a server waits for the first of them to speak.
func boundSockets(t *testing.T, n int) (sockets []int) {
	from := [4]byte{127, 1, byte(rand.N(256)), 2} // an earlier crowd keeps its ports for a minute
	for range n {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err == nil {
			sockets = append(sockets, socket)
			err = unix.Bind(socket, &unix.SockaddrInet4{Addr: from})
		}
		if err != nil {
			closeSockets(sockets)
			t.Skipf("this machine cannot hold the crowd: %v", err)
		}
	}
	return sockets
}

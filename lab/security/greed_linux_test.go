package security

import (
	"crypto/tls"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestCallersLeaveAReplicaDescriptorsOfItsOwn(t *testing.T) {
	const limit = 400
	replica := servers[0]
	var usual unix.Rlimit
	check(unix.Prlimit(replica.PID, unix.RLIMIT_NOFILE, nil, &usual))
	check(unix.Prlimit(replica.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: usual.Max}, nil))
	defer unix.Prlimit(replica.PID, unix.RLIMIT_NOFILE, &usual, nil)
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

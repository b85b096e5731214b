package wire

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/pb"
)

// welcomeAs answers a caller's hello in the name of a replica.
func welcomeAs(nc net.Conn, replica string) error {
	if err := ReadMessage(nc, &pb.Hello{}); err != nil {
		return err
	}
	return WriteMessage(nc, &pb.Welcome{Replica: replica})
}

// dropLargePackets has the kernel drop what comes to a socket in packets of over 1,400 bytes.
func dropLargePackets(t *testing.T, nc net.Conn) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	var err error
	WrapSocket(nc).(*socket).inspect(func(fd int) {
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	if err != nil {
		t.Skipf("cannot filter packets here: %v", err)
	}
}

// The caller here waits for ever, as one does that still hears heartbeats.
func TestMeshDialsAgainWhenWhatItSendsIsStuck(t *testing.T) {
	t.Parallel()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	mesh := &Mesh{Caller: Caller{Dial: ConnectFrom(nil)}, Log: slog.Default(), Listen: func(_ string, conn *Conn) {
		conn.Send(&pb.PeerMessage{Padding: make([]byte, 3000)}, false)
		_ = conn.Receive(&pb.PeerMessage{})
	}}
	ctx, cancel := context.WithCancel(t.Context())
	defer mesh.Wait()
	defer cancel()
	mesh.Connect(ctx, []*pb.Address{{Name: "r1", Addr: l.Addr().String()}})

	_ = l.SetDeadline(time.Now().Add(5 * stuckTimeout))
	for i := range 2 {
		nc, err := l.Accept()
		if err != nil {
			t.Fatalf("after %d connections: %v", i, err)
		}
		defer nc.Close()
		dropLargePackets(t, nc)
		if err := welcomeAs(nc, "r1"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCallAllowsForThreeLongRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 1500 * time.Millisecond
		near, far := net.Pipe()
		defer near.Close()
		done := make(chan error)
		go func() {
			time.Sleep(3 * roundTrip)
			done <- welcomeAs(far, "r1")
		}()
		caller := Caller{Dial: func(context.Context, string) (net.Conn, error) { return near, nil }}
		if _, err := caller.Call(t.Context(), &pb.Address{Name: "r1"}, pb.Hello_PEER); err != nil {
			t.Error(err)
		}
		<-done
	})
}

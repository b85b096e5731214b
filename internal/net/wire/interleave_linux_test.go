package wire

import (
	"bytes"
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/pb"
)

// narrowPair returns a TCP connection on which only a few KiB can be on their way, though the near end's buffer is large.
func narrowPair(t *testing.T) (near, far net.Conn) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<10) })
	}}
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = net.Dial("tcp", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	_ = near.(*net.TCPConn).SetWriteBuffer(1 << 20) // the system may allow less
	return WrapSocket(near), far
}

// receiveBatch returns the next whole batch, and how many bytes of fragments came until then.
func receiveBatch(t *testing.T, from *Assembler) (up *pb.Uplink, fragments int) {
	for {
		up = &pb.Uplink{}
		if err := from.Conn.Receive(up); err != nil {
			t.Fatal(err)
		}
		if len(up.Fragment) == 0 {
			return up, fragments
		}
		fragments += len(up.Fragment)
		if whole, _ := from.Add(up.Fragment, up.LastFragment); whole != nil {
			up = &pb.Uplink{}
			if err := up.UnmarshalVT(whole); err != nil {
				t.Fatal(err)
			}
			return up, fragments
		}
	}
}

// The receiver reads nothing for a moment, in which the sender would give the kernel all that it has room for.
func TestUrgentFramePassesALargeOneThatHasBeenBegun(t *testing.T) {
	for _, polled := range []bool{false, true} {
		near, far := narrowPair(t)
		sender, receiver := NewConn(near, ServerLimits), &Assembler{Conn: NewConn(far, ServerLimits)}
		sender.Interleave(UplinkFragment)
		ended := make(chan error, 1)
		if polled {
			newTestPoller(t).Adopt(sender, time.Hour, func([]byte) error { return nil }, func(err error) { ended <- err })
		} else {
			ended <- nil
		}
		large := &pb.Uplink{Padding: bytes.Repeat([]byte("0123456"), 40_000)}
		sender.Send(large, false)
		time.Sleep(20 * time.Millisecond)
		sender.Send(&pb.Uplink{Ping: true}, true)

		if up, ahead := receiveBatch(t, receiver); !up.Ping || ahead > 4*minBurst {
			t.Errorf("polled %v: %d bytes went ahead of the ping", polled, max(ahead, len(up.Padding)))
		} else if up, _ := receiveBatch(t, receiver); !bytes.Equal(up.Padding, large.Padding) {
			t.Errorf("polled %v: the large batch was altered", polled)
		}
		sender.Send(large, false)
		sender.Close() // while its writer waits for room
		<-ended
		receiver.Conn.Close()
	}
}

func TestInterleavedFramesStayWholeAndInOrder(t *testing.T) {
	near, far := tcpPair(t)
	sender, receiver := NewConn(near, ServerLimits), &Assembler{Conn: NewConn(far, ServerLimits)}
	defer sender.Close()
	defer receiver.Conn.Close()
	sender.Interleave(UplinkFragment)
	sizes := []int{0, minBurst - 8, minBurst, 1, 3 * writeBytes, 5000, 5000, 5000, 5000, 2*minBurst + 1, 0}
	for i, size := range sizes {
		var out Outbox
		out.Send(sender, &pb.Uplink{Epoch: uint64(i), Padding: bytes.Repeat([]byte{byte(i)}, size)}, false)
		out.Flush()
	}
	for i, size := range sizes {
		if up, _ := receiveBatch(t, receiver); up.Epoch != uint64(i) || !bytes.Equal(up.Padding, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Fatalf("in place %d came batch %d, with %d bytes", i, up.Epoch, len(up.Padding))
		}
	}
}

// A proxy finds that its link is narrow by these reports, though each fragment alone may be quick.
func TestBatchWhoseFragmentsArriveSlowlyIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, conn := pipe(t, ServerLimits)
		receiver, reports := &Assembler{Conn: conn}, 0
		conn.OnProgress(func() { reports++ })
		pass := func(up *pb.Uplink) {
			time.Sleep(progressEvery)
			sender.Send(up, false)
			if err := conn.Receive(&pb.Uplink{}); err != nil {
				t.Fatal(err)
			}
		}
		for i := range 5 {
			pass(&pb.Uplink{Fragment: []byte{1}})
			_, _ = receiver.Add([]byte{1}, i == 4)
		}
		during := reports
		pass(&pb.Uplink{Ping: true})
		if during < 3 || reports != during {
			t.Errorf("there were %d reports during the batch, and %d after it", during, reports-during)
		}
	})
}

package wire

import (
	"net"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// The sender holds back the end of a frame until the reader has said that it is arriving.
func TestAFrameThatArrivesSlowlyIsReported(t *testing.T) {
	for _, how := range []string{"pipe", "socket", "polled"} {
		near, far := net.Pipe()
		if how != "pipe" {
			near, far = tcpPair(t)
		}
		conn, reported, ended := NewConn(far, ClientLimits), make(chan struct{}, 1000), make(chan error, 1)
		conn.OnProgress(func() { reported <- struct{}{} })
		poller, err := NewPoller(func() {}, nil)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			if how == "polled" {
				ended <- poller.Receive(conn, time.Minute, func([]byte) error { return nil })
			} else {
				ended <- conn.Receive(&pb.Answer{})
			}
		}()
		answer := &pb.Answer{Contents: make([]byte, 1000)}
		rest := appendFrame(nil, frame{answer, answer.SizeVT()})
		for ; len(reported) == 0 && len(rest) > 1; rest = rest[1:] {
			_, _ = near.Write(rest[:1])
			time.Sleep(10 * time.Millisecond)
		}
		if len(reported) == 0 {
			t.Errorf("%s: nothing was reported", how)
		}
		near.Close()
		<-ended
		conn.Close()
		poller.Close()
	}
}

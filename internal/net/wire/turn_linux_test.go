package wire

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyLinksAreReadWhileClientsFramesGather(t *testing.T) {
	if runtime.GOMAXPROCS(0) < 2 {
		t.Skip("with one thread the loop only sleeps")
	}
	p := newTestPoller(t)
	sendUnseen := func(limits Limits) (taken chan struct{}) {
		near, far := tcpPair(t)
		conn, ended := NewConn(far, limits), make(chan error, 1)
		taken = make(chan struct{}, 1)
		p.Adopt(conn, time.Hour, func([]byte) error { taken <- struct{}{}; return nil }, func(err error) { ended <- err })
		t.Cleanup(func() {
			conn.Close()
			<-ended
			near.Close()
		})
		p.loop.rewatch(conn.socket.poller(), 0, unix.EPOLLIN) // so that no turn begins for it
		if err := WriteMessage(near, &pb.ClientFrame{Ping: true}); err != nil {
			t.Fatal(err)
		}
		return taken
	}
	fromClient, fromLink := sendUnseen(ClientLimits), sendUnseen(ServerLimits)
	for turns := 0; len(fromLink) == 0 && turns < 100; turns++ {
		p.loop.finishTurn(time.Now().Add(50 * time.Millisecond))
	}
	if len(fromLink) != 1 || len(fromClient) != 0 {
		t.Errorf("it took %d frames from the link, and %d from the client", len(fromLink), len(fromClient))
	}
}

func TestFlushAsideWritesToEveryConnection(t *testing.T) {
	for _, conns := range []int{fewWrites, fewWrites + 1} {
		var out Outbox
		var receivers []*Conn
		for range conns {
			near, far := tcpPair(t)
			sender, receiver := NewConn(near, ClientLimits), NewConn(far, ClientLimits)
			t.Cleanup(sender.Close)
			t.Cleanup(receiver.Close)
			out.Send(sender, &pb.ServerFrame{Pong: true}, true)
			receivers = append(receivers, receiver)
		}
		out.FlushAside()
		for _, receiver := range receivers {
			f := &pb.ServerFrame{}
			if err := receiver.ReceiveWithin(time.Minute, f); err != nil || !f.Pong {
				t.Fatalf("of %d connections, one got %v, %v", conns, f, err)
			}
		}
	}
}

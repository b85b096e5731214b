package wire

import (
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestClientsThatWaitToBeReadAreReportedAndAShortLeasePassesThem(t *testing.T) {
	const herd, short = 8, 3 * time.Second
	p := newTestPoller(t)
	p.SetShared(true)
	endTurn := sync.OnceFunc(p.loop.duty.Enter(t.Context(), "")) // the principal has no time left until then
	defer endTurn()
	reported, read := make(chan struct{}, herd+1), make(chan time.Duration, herd+1)
	write := func(clients int, lease time.Duration) {
		for range clients {
			near, far := tcpPair(t)
			client, server, ended := NewConn(near, ClientLimits), NewConn(far, ClientLimits), make(chan struct{})
			server.SetLeases(&pb.Leases{Session: int64(lease)})
			server.OnUnread(sync.OnceFunc(func() { reported <- struct{}{} }))
			p.Adopt(server, time.Minute, func([]byte) error { read <- lease; return nil }, func(error) { close(ended) })
			client.Send(&pb.Answer{Contents: make([]byte, 2*briefBytes)}, false)
			t.Cleanup(func() {
				client.Close()
				<-ended
				server.Close()
			})
		}
		for range clients {
			select {
			case <-reported:
			case <-time.After(30 * time.Second):
				t.Fatal("a client was left unread, and nobody was told")
			}
		}
	}
	write(herd, 12*time.Second)
	write(1, short)
	endTurn()
	for ahead := 1; <-read != short; ahead++ {
		if ahead > herd/2 {
			t.Fatal("the short lease waited behind the herd")
		}
	}
}

// Its last bytes may be stuck behind what has not been read, so only a packet to it shows that it has gone.
func TestAPeerThatHasGoneIsUnreachableAfterOnePacket(t *testing.T) {
	near, far := tcpPair(t)
	server := NewConn(far, ClientLimits)
	defer server.Close()
	_ = near.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	for err := error(nil); err == nil; {
		_, err = near.Write(make([]byte, 1<<20))
	}
	if server.Unreachable() {
		t.Fatal("a peer that is only unread is unreachable")
	}
	_ = near.Close()
	server.Send(Raw("x"), false)
	for end := time.Now().Add(30 * time.Second); !server.Unreachable(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it is still reachable")
		}
	}
}

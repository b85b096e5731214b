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

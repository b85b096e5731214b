package proxy

import (
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A frame that came after its client had gone would leave a call or a session in the relay for good.
func TestAllOfAClientsFramesReachTheRelayInOrderBeforeItsDisconnect(t *testing.T) {
	p, err := Embed(&net.TCPAddr{}, "", nil, nil, budget.Server{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	var readers sync.WaitGroup
	for frames := range uint64(4 * inboxBatch) {
		readers.Go(func() {
			var id relay.ClientID
			var from relay.Handle
			var refused uint64 // an empty request is refused at once
			p.step(func() {
				p.lastClient++
				id = p.lastClient
				p.relay.Connect(id, nil, 0)
				from = p.relay.Handle(id)
				p.locals[id] = func(f *pb.ServerFrame) {
					if refused++; f.Replies[0].Id != refused || p.relay.Handle(id) == nil {
						t.Errorf("frame %d was taken as number %d, or after the disconnect", f.Replies[0].Id, refused)
					}
				}
			})
			for i := range frames {
				p.accept(arrival{from: from, frame: &pb.ClientFrame{Requests: []*pb.Request{{Id: i + 1}}}}, 1)
			}
			near, far := net.Pipe()
			defer far.Close()
			p.disconnect(id, wire.NewConn(near, wire.ClientLimits), io.EOF)
			if refused != frames {
				t.Errorf("%d frames of %d were taken", refused, frames)
			}
		})
	}
	readers.Wait()
}

package wire

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// One byte can complete a frame of any size. If the loop took that byte, it would decode the frame while every other client waited (P11).
func TestAFrameInSmallFragmentsWaitsForItsPrincipalsTurn(t *testing.T) {
	p := newTestPoller(t)
	p.SetShared(true)
	endTurn := p.loop.duty.Enter(t.Context(), "") // the principal has no time left until then
	near, far := tcpPair(t)
	client, fragments := NewConn(near, ClientLimits), &Assembler{Conn: NewConn(far, ClientLimits)}
	taken, ended := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		ended <- p.Receive(fragments.Conn, time.Minute, func(frame []byte) error {
			_, err := fragments.Add(frame, false)
			taken <- struct{}{}
			return err
		})
	}()
	defer func() {
		client.Close()
		<-ended
		fragments.Conn.Close()
	}()

	const size = briefBytes / 8
	for held, waits := 0, false; !waits; held += size {
		if held > 2*briefBytes {
			endTurn()
			t.Fatalf("the loop has taken %d bytes of one frame", held)
		}
		client.Send(&pb.ClientFrame{Fragment: make([]byte, size)}, false)
		select {
		case <-taken:
		case <-time.After(200 * time.Millisecond):
			waits = true
		}
	}
	endTurn()
	<-taken
}

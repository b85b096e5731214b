package wire

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestSmallFramesCountAgainstTheirPrincipalsTime(t *testing.T) {
	p := newTestPoller(t)
	p.SetShared(true)
	endTurn := p.loop.duty.Enter(t.Context(), "") // the principal has no time left until then
	near, far := tcpPair(t)
	ended, conn := echo(p, far, time.Minute), NewConn(near, ClientLimits)
	defer func() {
		endTurn()
		conn.Close()
		<-ended
	}()
	knownbug.Expect(t, func() error {
		for range 100 {
			conn.Send(&pb.Answer{Contents: make([]byte, briefBytes/8)}, false)
			if conn.ReceiveWithin(30*time.Second, &pb.Answer{}) != nil {
				return nil
			}
		}
		return errors.New("a principal that had used up its time had 100 KiB of small frames read")
	})
}

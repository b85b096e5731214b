package wire

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueSmallFramesDoNotCountAgainstTheirPrincipalsTime(t *testing.T) {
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

func TestAFramesTakerIsToldHowLongItsTurnWasAwaited(t *testing.T) {
	p := newTestPoller(t)
	p.SetShared(true)
	endTurn := p.loop.duty.Enter(t.Context(), "")
	near, far := tcpPair(t)
	sender, reader := NewConn(near, ClientLimits), NewConn(far, ClientLimits)
	waits, unread, ended := make(chan time.Duration, 1), make(chan struct{}), make(chan struct{})
	var isAdopted atomic.Bool
	noteUnread := sync.OnceFunc(func() { close(unread) })
	reader.OnUnread(func() {
		if isAdopted.Load() {
			noteUnread()
		}
	})
	p.Adopt(reader, time.Minute, func([]byte) error { waits <- reader.TurnWait(); return nil }, func(error) { close(ended) })
	isAdopted.Store(true)
	defer func() {
		sender.Close()
		reader.Close()
		<-ended
	}()
	sender.Send(&pb.Answer{}, false)
	if wait := <-waits; wait != 0 {
		t.Errorf("a frame that needs no turn waited %v", wait)
	}
	sender.Send(&pb.Answer{Contents: make([]byte, 4*briefBytes)}, false)
	<-unread
	endTurn()
	if wait := <-waits; wait == 0 {
		t.Error("a large frame's wait was not counted")
	}
	reading := &reader.socket.poller().reading
	reading.Lock()
	defer reading.Unlock()
	if wait := reader.TurnWait(); wait != 0 {
		t.Errorf("later frames would be taken to have waited %v", wait)
	}
}

package wire

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// paced has a Pacer hold one frame of a size for each of n new connections.
// Until their Outbox is flushed, what is released counts as underway.
func paced(t *testing.T, n, size int) (p *Pacer, out *Outbox, far []*Conn) {
	p, out = &Pacer{}, &Outbox{}
	for range n {
		a, b := tcpPair(t)
		from, to := NewConn(a, ClientLimits), NewConn(b, ClientLimits)
		t.Cleanup(func() {
			out.Flush()
			from.Close()
			to.Close()
		})
		p.Send(out, from, &pb.Answer{Contents: make([]byte, size)})
		far = append(far, to)
	}
	return p, out, far
}

const shares = paceWindow / maxFlightBytes

func TestPacerHoldsLargeFramesUntilOthersHaveArrived(t *testing.T) {
	const conns = 5 * shares
	p, out, far := paced(t, conns, pb.MaxFile)
	if !p.Full() {
		t.Error("it is not full")
	}
	now := clock.Instant(time.Second)
	for range 3 {
		now = now.Add(paceInterval)
		if p.Release(now, out); len(out.conns) != shares {
			t.Fatalf("%d frames are underway, want %d", len(out.conns), shares)
		}
	}
	p.Send(out, p.turns[0], &pb.Answer{Version: 7})
	out.Flush()
	if small := new(pb.Answer); far[shares].Receive(small) != nil || small.Version != 7 {
		t.Fatal("a small frame did not pass the large one")
	}

	// Time stands still for the flights, so that only arrival can end them.
	for _, to := range far {
		for len(p.held) > 0 && !to.Unread() {
			p.lookedAt = 0
			p.Release(now, out)
			out.Flush()
			time.Sleep(time.Millisecond)
		}
		if a := new(pb.Answer); to.Receive(a) != nil || len(a.Contents) != pb.MaxFile {
			t.Fatal("a frame was lost")
		}
	}
	if p.Full() {
		t.Error("it is still full")
	}
}

func TestPacerDoesNotWaitLongForFramesThatNeverArrive(t *testing.T) {
	p, out, _ := paced(t, 3*shares, maxFlightBytes)
	now := clock.Instant(time.Second)
	p.Release(now, out)
	if p.Release(now.Add(maxFlightTime), out); len(out.conns) != 2*shares {
		t.Errorf("%d frames were released, want two windows of %d", len(out.conns), shares)
	}
}

func TestOneConnectionCannotTakeTheWindow(t *testing.T) {
	p, out, _ := paced(t, 1, pb.MaxFile)
	for range 2 * shares {
		p.Send(out, p.turns[0], p.held[p.turns[0]][0].message)
	}
	if p.Release(clock.Instant(time.Second), out); len(p.held) > 0 {
		t.Errorf("%d bytes are held for it", p.heldBytes)
	}
}

// One write can answer all of a client's watches at once, and a proxy deals them to its connections in turn.
func TestAFewConnectionsCannotKeepAnotherWaitingForLong(t *testing.T) {
	const watches = 100
	p, out, _ := paced(t, 2*shares+1, maxFlightBytes)
	greedy, other, answer := p.turns[:2*shares], p.turns[2*shares], p.held[p.turns[0]][0].message
	*p = Pacer{}
	for i := range len(greedy) * watches {
		p.Send(out, greedy[i%len(greedy)], answer)
	}
	p.Send(out, other, answer)
	for window := range 3 {
		p.Release(clock.Instant(window)*clock.Instant(maxFlightTime), out)
	}
	if p.Full() || !slices.Contains(out.conns, other) {
		t.Errorf("after three windows it still waits, behind %d bytes", p.heldBytes)
	}
}

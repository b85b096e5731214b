package wire

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// paced has a Pacer hold one frame of a size for each of n new connections.
// Until their Outbox is flushed, what is released counts as underway.
func paced(t *testing.T, n, size int) (p *Pacer, out *Outbox, near, far []*Conn) {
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
		near, far = append(near, from), append(far, to)
	}
	return p, out, near, far
}

const shares = paceWindow / maxFlightBytes

func TestPacerHoldsLargeFramesUntilOthersHaveArrived(t *testing.T) {
	const conns = 5 * shares
	p, out, near, far := paced(t, conns, pb.MaxFile)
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
	p.Send(out, near[shares], &pb.Answer{Version: 7})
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
	p, out, _, _ := paced(t, 3*shares, maxFlightBytes)
	now := clock.Instant(time.Second)
	p.Release(now, out)
	if p.Release(now.Add(maxFlightTime), out); len(out.conns) != 2*shares {
		t.Errorf("%d frames were released, want two windows of %d", len(out.conns), shares)
	}
}

func TestOneConnectionCannotTakeTheWindow(t *testing.T) {
	p, out, near, _ := paced(t, 1, pb.MaxFile)
	for range 2 * shares {
		p.Send(out, near[0], p.held[near[0]][0].message)
	}
	if p.Release(clock.Instant(time.Second), out); len(p.held) > 0 {
		t.Errorf("%d bytes are held for it", p.heldBytes)
	}
}

// One write can answer all of a client's watches at once, and a proxy deals them to its connections in turn.
func TestAFewConnectionsCannotKeepAnotherWaitingForLong(t *testing.T) {
	const watches = 100
	p, out, near, _ := paced(t, 2*shares+1, maxFlightBytes)
	greedy, other, answer := near[:2*shares], near[2*shares], p.held[near[0]][0].message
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

// Bob's answers never arrive, so each holds its part of the window for as long as any may.
func TestOnePrincipalsBacklogHoldsBackNoOther(t *testing.T) {
	p, out, near, _ := paced(t, 12*shares+1, maxFlightBytes)
	*p = Pacer{}
	alice := near[len(near)-1]
	for _, c := range near {
		c.meter.owner.Group = "bob"
		alice.meter.owner.Group = "alice"
		p.Send(out, c, &pb.Answer{Contents: make([]byte, maxFlightBytes)})
	}
	if behind := p.Behind(); behind == nil || !behind("bob") || behind("alice") || behind("carol") {
		t.Error("the reads to hold back are not bob's alone")
	}
	if p.Release(clock.Instant(time.Second), out); !slices.Contains(out.conns, alice) {
		t.Error("alice's answer waits behind bob's")
	}
}

func TestPacerHangsUpOnWhoeverHasFilledIt(t *testing.T) {
	fillPacer(t, budget.Server{}, 1<<30)
	fillPacer(t, budget.Proxy(1<<30), 128<<20)
}

func fillPacer(t *testing.T, b budget.Server, maxHeld int) {
	p, out, near, _ := paced(t, 2, pb.MaxFile)
	*p = Pacer{Budget: b}
	bob, alice, contents := near[0], near[1], make([]byte, pb.MaxFile)
	bob.meter.owner.Group, alice.meter.owner.Group = "bob", "alice"
	for range 2 * maxHeld / pb.MaxFile {
		p.Send(out, bob, &pb.Answer{Contents: contents})
	}
	p.Send(out, alice, &pb.Answer{Contents: contents})
	if p.heldBytes > maxHeld+3*pb.MaxFile || bob.cause(nil) == nil || len(p.held[alice]) != 1 {
		t.Errorf("it holds %d bytes, and %d frames for alice; bob's connection: %v", p.heldBytes, len(p.held[alice]), bob.cause(nil))
	}
}

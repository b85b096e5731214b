package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// hurry has a client send each call as soon as the last is answered, so that its next is hurried.
func (w *recorder) hurry(id ClientID) {
	for range hurriedFrom {
		w.ask(id, &pb.Request{Id: 1 << 30, Read: &pb.Read{Name: "/"}})
		w.callers()
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Bulk: true, Taken: 1})
		w.answer(id, 1<<30, &pb.Reply{Answer: &pb.Answer{}})
	}
}

// A caller makes calls of which each takes a time. It has a new connection for each if it is passing.
type caller struct {
	every     time.Duration // from one call to the next, or zero to make each as soon as the last is answered
	takes     time.Duration
	inFlight  int // if every is zero
	isPassing bool
}

// sharedBeside returns for what part of two seconds the cell counts as shared, while one principal floods it and another has a caller.
func sharedBeside(c caller) float64 {
	const steps = 2000
	w := newTenants(1)
	type pending struct {
		client ClientID
		id     uint64
		due    clock.Instant
	}
	var out []pending
	now, lastID, shared := clock.Instant(time.Second), uint64(0), 0
	call := func() {
		lastID++
		client, f := bystander, &pb.ClientFrame{KeepAlive: 1}
		if c.isPassing {
			client, f.KeepAlive = bystander+ClientID(lastID), 0
			w.Connect(client, &pb.Principal{Name: "alice"}, 1)
		}
		f.Requests = []*pb.Request{writeOf(lastID, nil)}
		w.FromClient(now, client, f)
		out = append(out, pending{client, lastID, now.Add(c.takes)})
	}
	w.Disconnect(bystander)
	if !c.isPassing {
		w.Connect(bystander, &pb.Principal{Name: "alice"}, 1)
	}
	for step := range steps {
		now = now.Add(time.Millisecond)
		for i := range 10 {
			w.FromClient(now, 0, &pb.ClientFrame{Requests: []*pb.Request{writeOf(uint64(1+10*step+i), nil)}})
		}
		for ; len(out) > 0 && out[0].due <= now; out = out[1:] {
			w.answer(out[0].client, out[0].id, &pb.Reply{})
			if c.isPassing {
				w.Disconnect(out[0].client)
			}
		}
		w.Tick(now)
		for len(out) < c.inFlight {
			call()
		}
		if c.every > 0 && time.Duration(step)*time.Millisecond%c.every == 0 {
			call()
		}
		if w.Shared() {
			shared++
		}
	}
	return float64(shared) / steps
}

func TestAFloodIsHeldBackOnlyForACallerThatGains(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		caller
		isSpared bool
	}{
		"twenty calls a second":           {caller{every: 50 * ms, takes: 2 * ms}, false},
		"the same, and slower than that":  {caller{every: 50 * ms, takes: 170 * ms}, false},
		"the same, through a gateway":     {caller{every: 50 * ms, takes: 2 * ms, isPassing: true}, false},
		"a hundred a second":              {caller{every: 10 * ms, takes: 2 * ms}, false},
		"one call after another":          {caller{inFlight: 1, takes: 2 * ms}, true},
		"one after another, and slowly":   {caller{inFlight: 1, takes: 80 * ms}, true},
		"one after another, at a gateway": {caller{inFlight: 1, takes: 2 * ms, isPassing: true}, true},
		"64 at a time":                    {caller{inFlight: 64, takes: 5 * ms}, true},
	} {
		if part := sharedBeside(c.caller); c.isSpared && part < 0.8 || !c.isSpared && part > 0 {
			t.Errorf("%s: the cell was shared for %.2f of the time", name, part)
		}
	}
}

func TestAQuietNeighbourLeavesAPrincipalItsWholeWindow(t *testing.T) {
	const sessions = 3000
	w := newTenants(sessions)
	w.hurry(0)
	w.ask(bystander, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, nil))
	}
	if sent := len(w.callers()); sent != fullBatches*maxBatchCalls+1 {
		t.Fatalf("%d calls were sent at once", sent)
	}
	if last := w.up[len(w.up)-1].Calls[0]; !last.Quiet || !last.Unhurried || last.Heavy {
		t.Errorf("the master was told of the neighbour's call as %v", last)
	}
	if busy := w.up[fullBatches-1].Calls[0]; busy.Quiet || !busy.Heavy {
		t.Errorf("the master was told of the fleet's call as %v", busy)
	}
}

func TestOneHurriedClientDoesNotHoldBackItsOwnFleetAndAnother(t *testing.T) {
	const sessions = 1000
	w := newTenants(sessions)
	call := func(now clock.Instant, id ClientID) {
		w.FromClient(now, id, &pb.ClientFrame{KeepAlive: 1, Requests: []*pb.Request{writeOf(uint64(now), nil)}})
		w.answer(id, uint64(now), &pb.Reply{})
	}
	for step := range ClientID(1000) {
		now := clock.Instant(time.Second + time.Duration(step)*time.Millisecond)
		w.SetClientRoundTrip(w.Handle(0), time.Millisecond)
		call(now, 0)
		call(now, bystander)
		for i := range ClientID(3) {
			call(now, 1+(3*step+i)%(sessions-1))
		}
		if step > 200 && w.Shared() {
			t.Fatalf("after %d ms the cell was shared", step)
		}
	}
	if w.Handle(0).pace.prompt < hurriedFrom {
		t.Error("the client was not hurried")
	}
}

func TestAFleetWhoseAnswersLeaveTogetherDoesNotHoldItselfBack(t *testing.T) {
	const sessions = 2000
	w := newTenants(sessions)
	for round := range uint64(20) {
		now := clock.Instant(time.Second + time.Duration(round)*time.Millisecond)
		for id := range ClientID(sessions) {
			w.FromClient(now, id, &pb.ClientFrame{KeepAlive: 1, Requests: []*pb.Request{writeOf(1+round, nil)}})
		}
		for id := range uint64(200) {
			w.FromClient(now, bystander, &pb.ClientFrame{KeepAlive: 1, Requests: []*pb.Request{writeOf(1+200*round+id, nil)}})
		}
		if w.Shared() {
			t.Fatalf("in round %d the cell was shared", round)
		}
		w.Tick(now.Add(time.Millisecond))
		for id := range ClientID(sessions) {
			w.answer(id, 1+round, &pb.Reply{})
		}
	}
}

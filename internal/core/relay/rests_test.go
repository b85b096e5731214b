package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAHurriedNeighbourDoesNotCapAFleetInAnIdleCell(t *testing.T) {
	const sessions = 3000
	w := newTenants(sessions)
	w.hurry(bystander)
	w.ask(bystander, writeOf(1, nil))
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, make([]byte, 1400)))
	}
	sent := 0
	for ms := range clock.Instant(100) { // the master takes each batch at once
		w.Tick(ms * clock.Instant(time.Millisecond))
		sent += len(w.callers())
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches, WaitedMicros: 1, Shared: true})
	}
	if sent != sessions+1 {
		t.Errorf("%d writes of %d were sent in 100 ms", sent, sessions+1)
	}
}

// sentInARest has the master say that a caller at another proxy, with so many writes unanswered, is to be spared. It answers none of some sessions'
// calls for a time, and then asks for a rest, in which each makes one more. It returns how many of those are sent in the rest, and after it.
func sentInARest(spared, sessions int, crowdedFor time.Duration, request func(id uint64) *pb.Request) (during, after int) {
	w, now := newTenants(sessions), clock.Instant(time.Second)
	say := func(passed, rest time.Duration) (sent int) {
		now = now.Add(passed)
		w.Tick(now)
		for more := true; more; {
			for _, bulk := range []bool{false, true} {
				w.FromReplica("r1", &pb.Downlink{
					Epoch: 1, Bulk: bulk, Taken: 2 * batchesPerTrip, Shared: true, SparedBytes: uint32(spared * 500), RestMicros: uint32(rest.Microseconds()),
				})
			}
			n := len(w.callers())
			sent, more = sent+n, n > 0
		}
		return sent
	}
	askAll := func(id uint64) {
		for c := range ClientID(sessions) {
			w.FromClient(now, c, &pb.ClientFrame{Requests: []*pb.Request{request(id)}})
		}
	}
	say(0, 0)
	askAll(1)
	for range crowdedFor / time.Millisecond {
		say(time.Millisecond, 0)
	}
	say(0, share.RestFor)
	askAll(2)
	return say(share.RestFor-1, 0), say(1+largeRest, 0)
}

func TestOnlyAFloodRestsForACallerAtAnotherProxy(t *testing.T) {
	small := func(id uint64) *pb.Request { return writeOf(id, nil) }
	large := func(id uint64) *pb.Request { return writeOf(id, make([]byte, pb.MaxFile)) }
	read := func(id uint64) *pb.Request { return &pb.Request{Id: id, Read: &pb.Read{Name: "/"}} }
	for name, c := range map[string]struct {
		spared, sessions int
		crowdedFor       time.Duration
		request          func(uint64) *pb.Request
		rests            bool
	}{
		"small writes":              {1, 3000, floodAfter, small, true},
		"large writes":              {1, 20, floodAfter, large, true},
		"reads":                     {1, 3000, floodAfter, read, true},
		"a burst":                   {1, 3000, floodAfter / 2, small, false},
		"a fleet that keeps up":     {1, 100, 2 * floodAfter, small, false},
		"the same, with more bytes": {1, 100, 2 * floodAfter, func(id uint64) *pb.Request { return writeOf(id, make([]byte, 1400)) }, false},
		"one of two alike":          {200, 400, 2 * floodAfter, small, false},
	} {
		during, after := sentInARest(c.spared, c.sessions, c.crowdedFor, c.request)
		if during+after != c.sessions || c.rests && during > 0 || !c.rests && after > 0 {
			t.Errorf("%s: of %d calls, %d were sent in the rest, and %d after it", name, c.sessions, during, after)
		}
	}
}

func TestLateBatchesDoNotJoinTwoRests(t *testing.T) {
	var heard terms
	resting, flood := 0, turn{client: &client{tenant: &tenant{demand: principalDemand{crowded: floodAfter}}}}
	for ms := range clock.Instant(1000) {
		now := clock.Instant(time.Second) + ms*clock.Instant(time.Millisecond)
		heard.hear(now, &pb.Downlink{Shared: true, RestMicros: 1 << 30})
		if heard.rests(now, flood) {
			resting++
		}
	}
	if resting > 800 {
		t.Errorf("a flood rested for %d ms of a second", resting)
	}
}

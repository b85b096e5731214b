package relay

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The client has brought its lease from another proxy, so this one has passed on only an answer. The master's clock then stops.
func TestReckoningIsPastTheHorizonOfWhoeverIsGivenUpOn(t *testing.T) {
	const stoppedAt = 5000
	horizon := stoppedAt + int64(clock.LessDrift(cacheLease))
	for _, answerHasClock := range []bool{true, false} {
		f := newFleet(t, 0)
		f.say(&pb.Downlink{TermClock: 1})
		f.resume(1)
		f.ask(1, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 5}})
		answer := &pb.Downlink{Replies: []*pb.Replies{{Reply: fileAt(10, 10), Clients: []uint64{1}, Ids: []uint64{f.lastID}}}}
		if answerHasClock {
			answer.TermClock = stoppedAt
		}
		f.say(answer)
		f.wait(cacheLease / 2)
		wide := &pb.Fanout{Invalidation: &pb.Invalidation{Epoch: f.epoch, Id: 1, Name: "/f"}, Wide: &pb.Wide{CacheLease: int64(cacheLease)}}
		f.say(&pb.Downlink{TermClock: stoppedAt, Fanouts: []*pb.Fanout{wide}})
		f.wantAcks()
		f.wait(cacheLease / 2)
		f.wantAcks(1)

		if answerHasClock && (f.lastReckoning < horizon || f.lastReckoning > stoppedAt+int64(cacheLease)) {
			t.Errorf("it reckons %d, and the horizon may be %d", f.lastReckoning, horizon)
		}
		if !answerHasClock && f.lastReckoning != 0 {
			t.Errorf("it reckons %d, though it does not know when the answer was made", f.lastReckoning)
		}
	}
}

// The session may have missed a wide invalidation of this master's before it came, and may lose its first renewal.
func TestEarlierEpochsAreSaltedWithThePresent(t *testing.T) {
	const earlier = 99
	f := newFleet(t, 0)
	f.resume(1)
	f.keepAlive(1)
	f.renew("/f")
	for _, alteration := range []uint32{0, 1} {
		f.keepAlive(1)
		ka := f.lastKeepAlives.KeepAlives
		h := &pb.Horizon{GrantedAt: 1, EarlierEpochs: []uint64{earlier}}
		h.Checksum = h.ComputeChecksum(f.epoch) ^ alteration
		f.say(&pb.Downlink{Leases: testLeases, Renewed: ka, RenewedEpoch: f.epoch, RenewedHorizon: h})

		got := f.heard[1][len(f.heard[1])-1].Renewal
		if want := []uint64{earlier ^ f.epoch ^ got.Epoch}; got.Epoch == f.epoch || !slices.Equal(got.Horizon.EarlierEpochs, want) {
			t.Errorf("the renewal is %v", got)
		}
		if isSound := got.SoundHorizon() != nil; isSound != (alteration == 0) {
			t.Errorf("a checksum that came wrong by %d leaves sound: %v", alteration, isSound)
		}
	}
}

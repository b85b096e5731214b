package fleet

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyALapseIsFollowedByARevalidation(t *testing.T) {
	s := newSimulatedProxy("lab", []string{"/a"}, []session{{open: true, stale: 1}})
	s.relay.Connect(0, wire.Anonymous, 0)
	sess := &s.sessions[0]
	renew := func(at clock.Instant) { s.receive(at, 0, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(at)}}) }
	if renew(sess.renewedAt.Add(renewEvery)); s.sessionStats.lapses+s.sessionStats.revalidations != 0 {
		t.Fatalf("after a punctual renewal: %+v", s.sessionStats)
	}
	if renew(sess.renewedAt.Add(pb.DefaultCacheLease)); s.sessionStats.lapses != 1 || s.sessionStats.revalidations != interests-1 {
		t.Fatalf("after a late renewal: %+v, want all but the stale entry revalidated", s.sessionStats)
	}
	good := slices.Repeat([]bool{true}, interests-1)
	good[1] = false
	s.answered(sess, &pb.Reply{Id: sess.revalidation, Revalidated: &pb.Revalidated{Good: good}})
	if sess.stale != 0b101 {
		t.Errorf("the entries to be read are %b, want 101", sess.stale)
	}
}

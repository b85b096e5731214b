package state

import (
	"math/rand/v2"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestCancellationsAreBoundedAndNeverLapse(t *testing.T) {
	var c cancellations
	order := rand.New(rand.NewPCG(1, 0)).Perm(10 * maxCancellations)
	for i, n := range order {
		c.add(uint64(2 * n))
		for _, earlier := range order[:i+1] {
			if !c.has(uint64(2 * earlier)) {
				t.Fatalf("after %d cancellations, that of %d has lapsed", i+1, 2*earlier)
			}
		}
		if other := uint64(2*n + 1); c.has(other) && (len(c) < maxCancellations || other > c[0]) {
			t.Fatalf("%d was never cancelled, and is not below %v", other, c)
		}
	}
	if len(c) != maxCancellations {
		t.Fatalf("%d are kept", len(c))
	}
}

func TestFingerprintsAndCancellationsOutliveARestart(t *testing.T) {
	p := newRandomDriver(1)
	open := &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}
	token := p.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: open}}})[0].Opened.Token
	send := func(id uint64, change *pb.Change, want pb.Code) {
		t.Helper()
		p.State = p.reload(t)
		out := p.Apply(0, &pb.Batch{Commands: []*pb.Command{{Session: token, Request: id, Change: change}}})[0]
		if out.Redo || out.Reply.Error.GetCode() != want {
			t.Fatalf("%v got %v, want %v", change, out.Reply, want)
		}
	}
	const ok = pb.Code_UNSPECIFIED
	release := &pb.Change{Release: 1, Cancel: true, Fingerprint: 7}
	send(2, release, ok)
	send(2, &pb.Change{Acquire: &pb.Acquire{Path: "/"}, Fingerprint: 8}, pb.Code_INVALID)
	send(2, release, ok)
	send(1, &pb.Change{Lane: 1, Acquire: &pb.Acquire{Path: "/"}}, pb.Code_STALE)
}

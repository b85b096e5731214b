package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestTokenTableAgreesWithAMap(t *testing.T) {
	const tokens = 5000
	table, want, r := newTokenTable(), map[uint64]int32{}, rand.New(rand.NewPCG(1, 0))
	for step := range 40 * tokens {
		token := 1 + r.Uint64N(tokens)
		if _, ok := want[token]; ok {
			table.remove(token)
			delete(want, token)
		} else {
			table.add(token, step)
			want[token] = int32(step)
		}
		for token := uint64(0); step%1000 == 0 && token <= tokens; token++ {
			wantSlot, wantOK := want[token]
			if slot, ok := table.get(token, table.hash(token)); slot != wantSlot || ok != wantOK || table.len != len(want) {
				t.Fatalf("step %d: token %d of %d has slot %d, %t; want %d, %t of %d", step, token, table.len, slot, ok, wantSlot, wantOK, len(want))
			}
		}
	}
}

func TestEachOfManyInterestedIsFoundOnce(t *testing.T) {
	s, gains := New(), &pb.Batch{}
	var want []*Session
	for i := range 3 * manySessions {
		sess := s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: unnamed}}}})[0].Opened
		if i%3 != 1 {
			want = append(want, sess)
			gains.Gained = append(gains.Gained, &pb.Interest{Session: sess.Token, Name: "/f", Number: 1})
		}
	}
	slices.Reverse(gains.Gained)
	s.Apply(0, gains)
	if got := slices.Collect(s.Interested("/f")); !slices.Equal(got, want) {
		t.Errorf("found %d sessions, want these %d in order of slot", len(got), len(want))
	}
}

package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	const keys = 5000
	x, want, r := newHashIndex(&corruption{}), map[uint64]int32{}, rand.New(rand.NewPCG(1, 0))
	var keyOf []uint64
	hash := func(key uint64) uint32 { return x.hashName(fmt.Sprint(key / 2)) } // so that keys share them
	for step := range 40 * keys {
		key := r.Uint64N(keys)
		keyOf = append(keyOf, key)
		if slot, ok := want[key]; ok {
			x.remove(hash(key), slot)
			delete(want, key)
		} else {
			x.add(hash(key), int32(step))
			want[key] = int32(step)
		}
		for key := uint64(0); step%1000 == 0 && key <= keys; key++ {
			wantSlot, wantOK := want[key]
			slot, ok := x.find(hash(key), func(slot int32) bool { return keyOf[slot] == key })
			if slot != wantSlot || ok != wantOK || x.len != len(want) || x.corruption.first != nil {
				t.Fatalf("step %d: key %d of %d has slot %d, %t; want %d, %t of %d", step, key, x.len, slot, ok, wantSlot, wantOK, len(want))
			}
		}
	}
}

func TestEachOfManyInterestedIsFoundOnce(t *testing.T) {
	s, gains := New(), &pb.Batch{}
	var want []*Session
	for i := range 3 * sortSlotsMin {
		sess := s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: legacyPrincipal}}}})[0].Opened
		if i%3 != 1 {
			want = append(want, sess)
			gains.AddedInterests = append(gains.AddedInterests, &pb.Interest{Session: sess.Token, Name: "/f", Number: 1})
		}
	}
	slices.Reverse(gains.AddedInterests)
	s.Apply(0, gains)
	if got := slices.Collect(s.Interests.Sessions("/f")); !slices.Equal(got, want) {
		t.Errorf("found %d sessions, want these %d in order of slot", len(got), len(want))
	}
}

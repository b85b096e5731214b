package slab

import (
	"runtime"
	"testing"
	"weak"
)

type object struct {
	number int
	refers *[1 << 10]byte
}

func TestEachObjectIsZeroAndIsHandedOutOnce(t *testing.T) {
	var s Of[object]
	seen := map[*object]bool{}
	for i := range 2000 {
		taken := s.Take(i % 700)
		if len(taken) != i%700 || cap(taken) != len(taken) {
			t.Fatalf("for %d it gave %d, with room for %d", i%700, len(taken), cap(taken))
		}
		for j := range taken {
			if o := &taken[j]; seen[o] || o.number != 0 {
				t.Fatal("an object was handed out again")
			}
			seen[&taken[j]] = true
			taken[j].number = 1
		}
		s.Charge(i)
	}
}

func TestSlabsSaveAllocations(t *testing.T) {
	var s Of[object]
	if n := testing.AllocsPerRun(10, func() {
		for range 1000 {
			s.New()
		}
	}); n > 3 {
		t.Errorf("1000 objects took %v allocations", n)
	}
}

func TestAnObjectThatIsKeptKeepsLittleElse(t *testing.T) {
	var s Of[object]
	var kept *object
	var referred []weak.Pointer[[1 << 10]byte]
	for i := range 5000 {
		o := s.New()
		o.refers = new([1 << 10]byte)
		s.Charge(len(o.refers))
		referred = append(referred, weak.Make(o.refers))
		if i == 2500 {
			kept = o
		}
	}
	runtime.GC()
	live := 0
	for _, p := range referred {
		if p.Value() != nil {
			live++
		}
	}
	if live<<10 > 2*(maxCharge+1<<10) { // by that object's slab, and by the current one
		t.Errorf("%d KiB are kept", live)
	}
	runtime.KeepAlive(kept)
	runtime.KeepAlive(&s)
}

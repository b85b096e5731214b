package flat

import (
	"math/rand/v2"
	"testing"
)

func TestAMapAgreesWithGosOwnAsItGrowsAndShrinks(t *testing.T) {
	var m Map[int, int]
	want, dice := map[int]int{}, rand.New(rand.NewPCG(1, 0))
	for step := range 200_000 {
		key, isFilling := dice.IntN(2000), step/20_000%2 == 0
		if isFilling == (dice.IntN(50) > 0) {
			m.Set(key, step)
			want[key] = step
		} else {
			m.Delete(key)
			delete(want, key)
		}
		key = dice.IntN(2000)
		m.Prefetch(key)
		if m.Get(key) != want[key] || m.Len() != len(want) {
			t.Fatalf("at step %d, key %d of %d has %d; want %d of %d", step, key, m.Len(), m.Get(key), want[key], len(want))
		}
	}
}

func TestAMapIsSmallAgainSoonAfterARush(t *testing.T) {
	const rush = 10_000
	var m Map[int, bool]
	for key := range rush {
		m.Set(key, true)
	}
	for key := range 3 * rush {
		m.Set(key, true)
		m.Delete(key)
	}
	if len(m.slots) != minSlots {
		t.Errorf("an empty map has %d slots", len(m.slots))
	}
}

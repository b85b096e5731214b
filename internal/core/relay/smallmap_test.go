package relay

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestSmallMapAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var got smallMap[int]
	want := map[uint64]int{}
	for step := range 20_000 {
		key := r.Uint64N(2 * inlineKeys)
		switch action := r.IntN(200); {
		case action == 0:
			for key := range got.all() {
				got.set(key, step)
				got.remove(key)
			}
			clear(want)
		case action < 80:
			got.remove(key)
			delete(want, key)
		default:
			got.set(key, step)
			want[key] = step
		}
		value, _ := got.get(key)
		if all := maps.Collect(got.all()); value != want[key] || got.len() != len(want) || !maps.Equal(all, want) {
			t.Fatalf("after step %d it has %d entries, %v, and %d under key %d; want %v", step, got.len(), all, value, key, want)
		}
	}
}

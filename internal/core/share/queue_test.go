package share

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestAFlowWaitsOneTurnForAnotherOfItsPrincipal(t *testing.T) {
	var q Queue[string, string]
	for range 1000 {
		q.Push("fleet", "herd", "herd")
	}
	q.Push("fleet", "other", "other")
	var order []string
	for q.Len() > 0 {
		q.Pop(func(item string) int {
			order = append(order, item)
			return quantum / 4
		})
	}
	if at := slices.Index(order, "other"); at != 4 {
		t.Errorf("it was served after %d items, want 4", at)
	}
}

func TestPausedFlowsKeepTheirItemsInOrder(t *testing.T) {
	type item struct{ flow, number int }
	const flows = 9
	var q Queue[int, item]
	var pushed, served, allowed [flows]int
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		f := random.IntN(flows)
		q.Push(strconv.Itoa(f%3), f, item{f, pushed[f]})
		pushed[f]++
		allowed[random.IntN(flows)]++

		q.Pause(func(next item) bool { return next.number >= allowed[next.flow] })
		for q.Len() > 0 {
			q.Pop(func(it item) int {
				if it.number != served[it.flow] {
					t.Fatalf("flow %d gave item %d after %d others", it.flow, it.number, served[it.flow])
				}
				served[it.flow]++
				return random.IntN(3 * quantum)
			})
		}
		for f := range flows {
			if served[f] != min(pushed[f], allowed[f]) {
				t.Fatalf("flow %d was served %d items of %d, with %d allowed", f, served[f], pushed[f], allowed[f])
			}
		}
		if q.IsEmpty() != (served == pushed) {
			t.Fatalf("IsEmpty is %v, with %v served of %v", q.IsEmpty(), served, pushed)
		}
	}
}

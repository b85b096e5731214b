package share

import (
	"fmt"
	"testing"
)

func TestGreedyPrincipalsLeaveRoomForTheNext(t *testing.T) {
	const size, piece = 1 << 20, 64
	p := NewPool(size)
	var charges []Charge
	for i := range 100 {
		principal := fmt.Sprint(i)
		for c, ok := p.Take(principal, piece); ok; c, ok = p.Take(principal, piece) {
			charges = append(charges, c)
		}
		if held := p.Held(principal); held < size/1024 || i == 0 && held < size*5/8 || i == 1 && held < size/8 {
			t.Fatalf("principal %d got %d of %d", i, held, size)
		}
	}
	for i := range 1000 {
		c, _ := p.Take(fmt.Sprint("more", i), 1000)
		charges = append(charges, c)
	}
	if p.Used() > size || p.Fits("last", 1000) {
		t.Fatalf("%d of %d are used", p.Used(), size)
	}
	for i := range charges {
		charges[i].Grow(7)
		charges[i].Release()
		charges[i].Release()
	}
	if p.Used() != 0 || len(p.holders) != 0 {
		t.Fatalf("after every release %d are used, by %d principals", p.Used(), len(p.holders))
	}
}

func TestQueueDividesCostEquallyWhateverTheItems(t *testing.T) {
	type item struct {
		principal  string
		flow, cost int
	}
	var q Queue[int, item]
	for i := range 10_000 {
		q.Push("many", i%100, item{"many", i % 100, 300})
	}
	q.Push("large", 0, item{"large", 0, 100_000})
	q.Push("one", 0, item{"one", 0, 300})
	served := map[string]int{}
	for served["many"] < 10_000_000 {
		q.Pop(func(it item) int {
			served[it.principal] += it.cost
			q.Push(it.principal, it.flow, it)
			return it.cost
		})
	}
	for principal, cost := range served {
		if cost < 9_800_000 || cost > 10_200_000 || len(served) != 3 {
			t.Errorf("%s was served %d, of %v", principal, cost, served)
		}
	}
	for q.Len() > 0 {
		q.Pop(func(it item) int { return it.cost })
	}
	if len(q.turns)+len(q.principals)+len(q.flows) > 0 {
		t.Error("an empty queue remembers principals")
	}
}

func TestAThousandGreedyPrincipalsLeaveRoomForASession(t *testing.T) {
	const size, piece = 2 << 30, 1280 // the pool for sessions, and a claim
	used := 0
	for i := range 1000 {
		held := 0
		for Fits(size, used+held, held, 0) {
			held += piece
		}
		if held < 32<<10 {
			t.Fatalf("principal %d got %d bytes", i, held)
		}
		used += held
	}
}

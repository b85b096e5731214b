package share

import "slices"

// quantum is what a principal may spend in one turn, in the units of Pop's
// costs. Those are bytes, so it is a few small requests.
const quantum = 1 << 10

// A Queue holds items for principals, and serves the principals in turn so that
// each gets an equal part of the cost, however many items it has (deficit round
// robin). One principal's items are served in order. The zero Queue is empty.
type Queue[T any] struct {
	turns       []*flow[T]          // the first is being served
	byPrincipal map[string]*flow[T] // those and the paused
	paused      []*flow[T]
	len         int // of the items in turns
}

// A flow is one principal's items. It is never empty.
type flow[T any] struct {
	principal string
	items     []T
	spent     int // its turn is over when this reaches the quantum
	paused    bool
}

// Len returns how many items are queued, but for those of principals that are paused.
func (q *Queue[T]) Len() int { return q.len }

// Principals returns how many have items queued, and are not paused.
func (q *Queue[T]) Principals() int { return len(q.turns) }

// Push adds an item behind the principal's others.
func (q *Queue[T]) Push(principal string, item T) {
	f := q.byPrincipal[principal]
	if f == nil {
		if q.byPrincipal == nil {
			q.byPrincipal = map[string]*flow[T]{}
		}
		f = &flow[T]{principal: principal}
		q.byPrincipal[principal] = f
		q.turns = append(q.turns, f)
	}
	f.items = append(f.items, item)
	if !f.paused {
		q.len++
	}
}

// Pause gives no turns to the principals that now have items and for which isPaused is true, until a later
// call says otherwise. Nil pauses nobody. It takes time for each principal, and none for their items.
func (q *Queue[T]) Pause(isPaused func(principal string) bool) {
	if isPaused == nil && len(q.paused) == 0 {
		return
	}
	all := slices.Concat(q.turns, q.paused)
	q.turns, q.paused, q.len = nil, nil, 0
	for _, f := range all {
		f.paused = isPaused != nil && isPaused(f.principal)
		if f.paused {
			q.paused = append(q.paused, f)
		} else {
			q.turns = append(q.turns, f)
			q.len += len(f.items)
		}
	}
}

// Pop removes the next item and passes it to serve, which returns its cost and
// may call Push. The queue must not be empty.
func (q *Queue[T]) Pop(serve func(T) (cost int)) {
	f := q.next()
	var none T
	item := f.items[0]
	f.items[0], f.items = none, f.items[1:]
	q.len--
	f.spent += serve(item)
	if len(f.items) == 0 {
		delete(q.byPrincipal, f.principal)
		q.turns[0], q.turns = nil, q.turns[1:]
	}
}

// next returns the flow whose turn it is. One that has overspent misses turns until it has paid.
func (q *Queue[T]) next() *flow[T] {
	if len(q.turns) == 1 {
		q.turns[0].spent = 0 // it has kept nobody waiting
	}
	for f := q.turns[0]; f.spent >= quantum; f = q.turns[0] {
		f.spent -= quantum
		q.turns = append(q.turns[1:], f)
	}
	return q.turns[0]
}

package share

import "slices"

// quantum is what may be spent in one turn, in the units of Pop's costs. Those are
// bytes, or as many as would be the same work, so it is a few small requests.
const quantum = 1 << 10

// A Queue holds items for principals, each of which may divide its own into flows, named by an F.
// Principals take turns, so that each gets an equal part of the cost, however many items or flows it has.
// A principal's flows share its part in the same way (deficit round robin). One flow's items are served in order.
//
// The zero Queue is empty.
type Queue[F comparable, T any] struct {
	turns      rotation[*tenant[F, T]]
	principals map[string]*tenant[F, T] // the same
	flows      map[flowKey[F]]*flow[F, T]
	len        int // of the items in flows that are not paused

	paused   []*flow[F, T]
	mustWait func(next T) bool // see Pause

	// Most items come to an empty queue, and should not each cost a new flow and a new tenant.
	spareFlow   *flow[F, T]
	spareTenant *tenant[F, T]
}

// A tenant is a principal that has flows which are not paused.
type tenant[F comparable, T any] struct {
	turns rotation[*flow[F, T]]
}

type flowKey[F comparable] struct {
	principal string
	name      F
}

// A flow is empty only while its last item is being served.
type flow[F comparable, T any] struct {
	key    flowKey[F]
	items  []T
	paused bool
}

// Len returns how many items are queued, but for those in flows that are paused.
func (q *Queue[F, T]) Len() int { return q.len }

// Principals returns how many have such items.
func (q *Queue[F, T]) Principals() int { return len(q.turns) }

// IsEmpty reports whether it has no items at all, paused or not.
func (q *Queue[F, T]) IsEmpty() bool { return len(q.flows) == 0 }

// EachFlow visits the flows that have items, paused or not, in an order that the same calls always repeat.
func (q *Queue[F, T]) EachFlow(visit func(principal string, name F)) {
	for _, f := range q.paused {
		visit(f.key.principal, f.key.name)
	}
	for _, t := range q.turns {
		for _, f := range t.holder.turns {
			visit(f.holder.key.principal, f.holder.key.name)
		}
	}
}

// Push adds an item behind the others of its flow.
func (q *Queue[F, T]) Push(principal string, name F, item T) {
	key := flowKey[F]{principal, name}
	f := q.flows[key]
	if f == nil {
		if q.flows == nil {
			q.flows = map[flowKey[F]]*flow[F, T]{}
			q.principals = map[string]*tenant[F, T]{}
		}
		f = takeSpare(&q.spareFlow)
		f.key = key
		q.flows[key] = f
		q.activate(f)
	}
	f.items = append(f.items, item)
	if !f.paused {
		q.len++
	}
}

// Pop removes the next item and passes it to serve, which returns its cost and may call Push. Len must not be zero.
func (q *Queue[F, T]) Pop(serve func(T) (cost int)) {
	t := q.turns.next()
	f := t.turns.next()
	item := f.items[0]
	f.items = dropFirst(f.items)
	q.len--

	cost := serve(item)
	q.turns[0].spent += cost
	t.turns[0].spent += cost

	if len(f.items) == 0 {
		delete(q.flows, f.key)
		q.spareFlow = f
	} else if !q.pauseIfDue(f) {
		return
	}
	t.turns.dropFirst()
	if len(t.turns) == 0 {
		delete(q.principals, f.key.principal)
		q.spareTenant = t
		q.turns.dropFirst()
	}
}

// Pause gives no turns to the flows whose next item must wait, until a later call finds otherwise. Pop asks again
// of the flow that it has served, but a new flow is not asked about: so call Pause between Push and Pop.
// It takes time for each flow, and none for their items.
func (q *Queue[F, T]) Pause(mustWait func(next T) bool) {
	q.mustWait = mustWait
	q.paused = slices.DeleteFunc(q.paused, func(f *flow[F, T]) bool {
		if f.paused = mustWait(f.items[0]); !f.paused {
			q.activate(f)
		}
		return !f.paused
	})
	q.turns = slices.DeleteFunc(q.turns, func(p place[*tenant[F, T]]) bool {
		t := p.holder
		principal := t.turns[0].holder.key.principal
		t.turns = slices.DeleteFunc(t.turns, func(p place[*flow[F, T]]) bool { return q.pauseIfDue(p.holder) })
		if len(t.turns) == 0 {
			delete(q.principals, principal)
		}
		return len(t.turns) == 0
	})
}

// activate gives a flow turns.
func (q *Queue[F, T]) activate(f *flow[F, T]) {
	t := q.principals[f.key.principal]
	if t == nil {
		t = takeSpare(&q.spareTenant)
		q.principals[f.key.principal] = t
		q.turns.add(t)
	}
	t.turns.add(f)
	q.len += len(f.items)
}

// pauseIfDue reports whether it has paused a flow, which the caller must then take out of its rotation.
func (q *Queue[F, T]) pauseIfDue(f *flow[F, T]) bool {
	f.paused = q.mustWait != nil && q.mustWait(f.items[0])
	if f.paused {
		q.paused = append(q.paused, f)
		q.len -= len(f.items)
	}
	return f.paused
}

// A rotation is those who take turns. The first is being served.
type rotation[H any] []place[H]

type place[H any] struct {
	holder H
	spent  int // its turn is over when this reaches the quantum
}

func (r *rotation[H]) add(holder H) { *r = append(*r, place[H]{holder: holder}) }

func (r *rotation[H]) dropFirst() { *r = dropFirst(*r) }

// next returns the one whose turn it is. One that has overspent misses turns until it has paid.
func (r *rotation[H]) next() H {
	if len(*r) == 1 {
		(*r)[0].spent = 0 // it has kept nobody waiting
	}
	for first := (*r)[0]; first.spent >= quantum; first = (*r)[0] {
		first.spent -= quantum
		r.dropFirst()
		*r = append(*r, first)
	}
	return (*r)[0].holder
}

// dropFirst keeps a slice's memory for the next item, if this was the only one that it had room for.
func dropFirst[T any](s []T) []T {
	clear(s[:1])
	switch {
	case len(s) > 1:
		return s[1:]
	case cap(s) == 1:
		return s[:0]
	}
	return nil
}

// takeSpare returns the spare if there is one, or else a new value.
func takeSpare[T any](spare **T) *T {
	v := *spare
	*spare = nil
	if v == nil {
		return new(T)
	}
	return v
}

package judge

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// Left to itself, Porcupine follows each wrong guess with every subset of the
// reads that are open then, and where faults keep dozens open it does not end.
// But a move that only looks is never worth putting off: if it fits now, any
// order that has it later is still good with it here. So we place those at once,
// and guess only among the moves that change the room. Revisions leave few of them
// to choose from.
//
// Porcupine is then asked whether the order that we found will do. So a mistake
// here could raise a false alarm, but could never hide a violation.

// A search looks for an order of a room's moves.
type search struct {
	moves    []*move // in order of call
	deadline time.Time
	tried    map[position]bool
	longest  []*move
}

// An attempt is the beginning of an order.
type attempt struct {
	state
	order []*move
	open  []int // the moves that could come next, in order of return
	next  int   // the first that was called after one of those returned
}

// A position is what two attempts must share to have the same future. The
// holders follow from which moves are left.
type position struct {
	tree
	open string
	next int
}

// findOrder returns an order of all the moves or, if there is none, the longest
// beginning of one. It reports false if it timed out before it knew.
func findOrder(moves []*move, timeout time.Duration) (order []*move, sure bool) {
	s := search{moves: moves, deadline: time.Now().Add(timeout), tried: map[position]bool{}}
	sure = s.extend(attempt{state: emptyRoom}) || time.Now().Before(s.deadline)
	return s.longest, sure
}

// extend reports whether an attempt leads to an order of all the moves.
func (s *search) extend(a attempt) bool {
	s.placeLooks(&a)
	if len(a.order) > len(s.longest) {
		s.longest = slices.Clone(a.order)
	}
	if len(a.open) == 0 {
		return true
	}
	at := a.position()
	if s.tried[at] || !time.Now().Before(s.deadline) {
		return false
	}
	s.tried[at] = true
	for i, index := range a.open {
		if b := a; b.step(s.moves[index]) {
			b.order, b.open = append(a.order, s.moves[index]), slices.Concat(a.open[:i], a.open[i+1:])
			if s.extend(b) {
				return true
			}
		}
	}
	return false
}

// placeLooks takes every move that fits and changes nothing, until the next to
// return is not one of them.
func (s *search) placeLooks(a *attempt) {
	place := func(index int) bool {
		after := a.state
		looks := after.step(s.moves[index]) && after.equal(a.state)
		if looks {
			a.order = append(a.order, s.moves[index])
		}
		return looks
	}
	byReturn := func(i, j int) int { return cmp.Compare(s.moves[i].Return, s.moves[j].Return) }

	a.open = slices.DeleteFunc(a.open, place)
	for ; a.next < len(s.moves); a.next++ {
		if len(a.open) > 0 && precedes(s.moves[a.open[0]].Return, s.moves[a.next].Call) {
			return
		}
		if !place(a.next) {
			i, _ := slices.BinarySearchFunc(a.open, a.next, byReturn)
			a.open = slices.Insert(a.open, i, a.next)
		}
	}
}

func (a *attempt) position() position {
	var open []byte
	for _, index := range a.open {
		open = binary.AppendUvarint(open, uint64(index))
	}
	return position{a.tree, string(open), a.next}
}

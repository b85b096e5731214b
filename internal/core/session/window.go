package session

import (
	"cmp"
	"container/list"
	"slices"
)

// windowBytes bounds the requests that a window has in flight.
const windowBytes = 16 << 20

// A window bounds the calls of one kind in flight, and queues the rest. Each call in flight has
// a lane, a small number that no other has meanwhile. The cell remembers each lane's last change (F3).
type window struct {
	limit int
	lanes uint32    // none from this one on is taken
	free  []uint32  // of those below it, highest first
	bytes int       // of the requests in flight
	queue list.List // of *Call; any may be cancelled
}

func (w *window) taken() int { return int(w.lanes) - len(w.free) }
func (w *window) full() bool { return w.taken() >= w.limit || w.bytes >= windowBytes }

func (w *window) push(c *Call)   { c.place = w.queue.PushBack(c) }
func (w *window) remove(c *Call) { w.queue.Remove(c.place) }

// hasNext reports whether a call is queued, and there is room for it.
func (w *window) hasNext() bool { return w.queue.Len() > 0 && !w.full() }

func (w *window) first() *Call { return w.queue.Front().Value.(*Call) }

// takeFirst takes a call from the queue, and gives it a lane.
func (w *window) takeFirst() *Call {
	c := w.queue.Remove(w.queue.Front()).(*Call)
	w.giveLane(c)
	return c
}

// admit gives a call a lane, and reports true, if it need not queue for one.
func (w *window) admit(c *Call) bool {
	if w.queue.Len() > 0 || w.full() {
		return false
	}
	w.giveLane(c)
	return true
}

func (w *window) giveLane(c *Call) {
	if n := len(w.free); n > 0 {
		c.lane, w.free = w.free[n-1], w.free[:n-1]
	} else {
		c.lane = w.lanes
		w.lanes++
	}
}

// release frees a lane. The lowest is taken first, since a cell that is short
// of memory accepts changes only in the lanes that it already remembers.
func (w *window) release(lane uint32) {
	if lane == w.lanes-1 {
		w.lanes--
		return
	}
	at, _ := slices.BinarySearchFunc(w.free, lane, func(a, b uint32) int { return cmp.Compare(b, a) })
	w.free = slices.Insert(w.free, at, lane)
}

func (w *window) queued() (all []*Call) {
	for e := w.queue.Front(); e != nil; e = e.Next() {
		all = append(all, e.Value.(*Call))
	}
	return all
}

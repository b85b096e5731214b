package replica

import (
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
)

const queueLen = 4096

// An input is something for the loop, or the consensus stage, to tell the node.
type input func(now clock.Instant)

// An inputQueue carries inputs to the loop. Proxies' batches do not come this way, but only word of them.
type inputQueue struct {
	urgent chan input

	stopping <-chan struct{} // closed when the replica begins to stop
	ended    chan struct{}   // closed when the loop has ended

	wake      chan struct{} // says that a pass is due
	delivered atomic.Bool   // a shard has been given a batch since the last pass began
	gathers   atomic.Bool   // that needs no pass, since the loop will soon wake anyway

	// See inline.go.
	owner       sync.Mutex
	passIsShort atomic.Bool // the next probably will be
	pass        func() (more bool)

	now func() clock.Instant
}

func newInputQueue(stopping <-chan struct{}) *inputQueue {
	return &inputQueue{urgent: make(chan input, queueLen), stopping: stopping, ended: make(chan struct{}), wake: make(chan struct{}, 1), now: clock.Now}
}

// runWaiting runs the inputs that are in a queue now. They share one reading of the clock, which is later than the arrival of any.
func (q *inputQueue) runWaiting(queue chan input) {
	n := len(queue)
	if n == 0 {
		return
	}
	now := q.now()
	for range n {
		in := <-queue
		in(now)
	}
}

// noteDelivery follows each batch that goes to a shard.
func (q *inputQueue) noteDelivery() {
	if !q.delivered.Load() {
		q.delivered.Store(true)
	}
	if !q.gathers.Load() {
		q.wakeLoop()
	}
}

func (q *inputQueue) enqueue(queue chan input, in input) bool {
	select {
	case queue <- in:
		return true
	case <-q.stopping:
		return false
	}
}

// postUrgent queues an input for the loop, and reports false if that has ended.
func (q *inputQueue) postUrgent(in input) bool {
	defer q.wakeLoop()
	return q.enqueue(q.urgent, in)
}

// ask runs an input in the loop, and waits until it has been run or never will be.
func (q *inputQueue) ask(in input) {
	ran := make(chan struct{})
	q.postUrgent(func(now clock.Instant) {
		in(now)
		close(ran)
	})
	select {
	case <-ran:
	case <-q.ended:
	}
}

package replica

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	queueLen = 4096
	// turn is how long the loop takes calls, and then reads, before it processes
	// them and looks for something urgent again.
	turn = 500 * time.Microsecond
	// leaseTurn gives leases most of the time if they need it (L5). But not all: a new
	// master is owed a whole fleet's at once, and must keep up its own heartbeats.
	leaseTurn = 25 * time.Millisecond
	// While they are behind they get so many turns to the others' one. A single batch
	// of changes can outlast a turn, and bring on far more acknowledgements than it.
	maxLeaseTurns = 4
)

// An input is something for the loop to tell the node.
type input func(now clock.Instant)

// inputQueues carry inputs to the loop, and share its time among them. loop.go says what goes in each.
type inputQueues struct {
	urgent, leases, calls, reads chan input

	stopping <-chan struct{} // closed when the replica begins to stop
	ended    chan struct{}   // closed when the loop has ended

	leaseTurns int // since the others had theirs; only the loop uses it
}

func newInputQueues(stopping <-chan struct{}) *inputQueues {
	return &inputQueues{
		urgent: make(chan input, queueLen), leases: make(chan input, queueLen),
		calls: make(chan input, queueLen), reads: make(chan input, queueLen),
		stopping: stopping, ended: make(chan struct{}),
	}
}

func (q *inputQueues) waiting() int {
	return len(q.urgent) + len(q.leases) + len(q.calls) + len(q.reads)
}

// runUrgent runs the urgent inputs that are waiting now.
func (q *inputQueues) runUrgent() {
	for n := len(q.urgent); n > 0; n-- {
		in := <-q.urgent
		in(clock.Now())
	}
}

// takeTurns gives the other queues their turns.
func (q *inputQueues) takeTurns() {
	takeTurn(q.leases, leaseTurn)
	q.leaseTurns++
	if len(q.leases) > 0 && q.leaseTurns < maxLeaseTurns {
		return
	}
	q.leaseTurns = 0
	takeTurn(q.calls, turn)
	takeTurn(q.reads, turn)
}

func takeTurn(queue chan input, turn time.Duration) {
	for end := clock.Now().Add(turn); len(queue) > 0 && clock.Now() < end; {
		in := <-queue
		in(clock.Now())
	}
}

// post queues an input for the loop, and reports false if that has ended.
func (q *inputQueues) post(queue chan input, in input) bool {
	select {
	case queue <- in:
		return true
	case <-q.stopping:
		return false
	}
}

// postUrgent is post for the urgent queue.
func (q *inputQueues) postUrgent(in input) bool { return q.post(q.urgent, in) }

// ask runs an input in the loop, and waits until it has been run or never will be.
func (q *inputQueues) ask(in input) {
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

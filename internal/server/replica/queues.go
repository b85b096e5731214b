package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	queueLen = 4096
	// turn is how long the loop takes calls, and then reads, before it processes
	// them and looks for something urgent again.
	turn = 500 * time.Microsecond
	// A large master's shards run while it takes calls, and stop for much of the rest. So there calls have a longer turn.
	// It is a fifth of what they will cost, and every answer waits for several passes, so it must not be much longer.
	callTurnBesideShards = 4 * turn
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

	wake    chan struct{} // says that an input is due
	gathers atomic.Bool   // only urgent ones are, since the loop will soon wake anyway

	// See inline.go.
	owner       sync.Mutex
	passIsShort atomic.Bool // the next probably will be
	pass        func() (more bool)

	now        func() clock.Instant
	leaseTurns int // since the others had theirs; only the loop uses it

	isLarge bool // the node is a large master; likewise
}

func newInputQueues(stopping <-chan struct{}) *inputQueues {
	return &inputQueues{
		urgent: make(chan input, queueLen), leases: make(chan input, queueLen),
		calls: make(chan input, queueLen), reads: make(chan input, queueLen),
		stopping: stopping, ended: make(chan struct{}), wake: make(chan struct{}, 1), now: clock.Now,
	}
}

func (q *inputQueues) waiting() int {
	return len(q.urgent) + len(q.leases) + len(q.calls) + len(q.reads)
}

// runUrgent runs the urgent inputs that are waiting now.
func (q *inputQueues) runUrgent() {
	for n := len(q.urgent); n > 0; {
		n -= q.runWaiting(q.urgent, n, turn)
	}
}

// takeTurns gives the other queues their turns.
func (q *inputQueues) takeTurns() {
	q.takeTurn(q.leases, leaseTurn)
	q.leaseTurns++
	if len(q.leases) > 0 && q.leaseTurns < maxLeaseTurns {
		return
	}
	q.leaseTurns = 0
	if q.isLarge {
		q.takeTurn(q.calls, callTurnBesideShards)
	} else {
		q.takeTurn(q.calls, turn)
	}
	q.takeTurn(q.reads, turn)
}

func (q *inputQueues) takeTurn(queue chan input, length time.Duration) {
	began := time.Now()
	for left := length; left > 0 && len(queue) > 0; left = length - time.Since(began) {
		q.runWaiting(queue, len(queue), min(left, turn))
	}
}

// runWaiting runs at least one of n inputs that are already in a queue, and more of them until limit has passed.
// It returns how many it ran.
//
// They share one reading of the clock, which is later than the arrival of any, as leases require.
// A reading is a system call, and where those are slow one can outlast a turn. So the limit starts after it,
// and goes by Go's own clock, which needs none. Otherwise such a master would answer pings but take no calls (P10).
func (q *inputQueues) runWaiting(queue chan input, n int, limit time.Duration) (ran int) {
	now := q.now()
	began := time.Now()
	for ran == 0 || ran < n && time.Since(began) < limit {
		in := <-queue
		in(now)
		ran++
	}
	return ran
}

// post queues an input for the loop, and reports false if that has ended.
func (q *inputQueues) post(queue chan input, in input) bool {
	if !q.enqueue(queue, in) {
		return false
	}
	if q.isDue() {
		q.wakeLoop()
	}
	return true
}

func (q *inputQueues) enqueue(queue chan input, in input) bool {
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

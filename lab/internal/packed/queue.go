package packed

import (
	"context"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A queue takes messages from any goroutine to one. It needs no bound of its own:
// a session has few calls in flight, and sends a KeepAlive only every second or two.
type queue struct {
	mu                      sync.Mutex
	messages                []message
	renewals, takenRenewals []renewal     // the frames of those that have one, and of the last batch
	since                   clock.Instant // when the first of them came
	takenSince              clock.Instant // likewise for the batch that is being worked through, or Never
	isClosed                bool
	ready                   chan struct{} // has a value if there are messages
}

// A renewal is a copy of a frame that the relay has only lent. It lasts until the next batch is taken.
type renewal struct {
	frame   pb.ServerFrame
	renewal pb.Renewal
}

func (r *renewal) copy(f *pb.ServerFrame) *pb.ServerFrame {
	assign(&r.frame, f)
	assign(&r.renewal, f.Renewal)
	r.frame.Renewal = &r.renewal
	return &r.frame
}

// assign copies a message, which is safe since none is ever locked.
func assign[T any](to, from *T) { *to = *from }

func newQueue() *queue { return &queue{takenSince: clock.Never, ready: make(chan struct{}, 1)} }

// put drops the message, and returns false, if the queue has been closed.
func (q *queue) put(m message) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isClosed {
		return false
	}
	if len(q.messages) == 0 {
		q.since = readClock()
		q.ready <- struct{}{}
	}
	if m.toClient.GetRenewal() != nil {
		q.renewals = append(q.renewals, renewal{})
		m.toClient = q.renewals[len(q.renewals)-1].copy(m.toClient)
	}
	q.messages = append(q.messages, m)
	return true
}

// await returns true once take has something to return, or false if ctx ends first.
func (q *queue) await(ctx context.Context) bool {
	select {
	case <-q.ready:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// take returns all the messages, in exchange for the memory of the last batch.
func (q *queue) take(last []message) (batch []message, since clock.Instant) {
	clear(last)
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.messages = q.messages, last[:0]
	q.renewals, q.takenRenewals = q.takenRenewals[:0], q.renewals
	q.takenSince = q.since
	return batch, q.since
}

// finish says that the batch has been worked through.
func (q *queue) finish() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.takenSince = clock.Never
}

// oldest returns when the first message came that is not finished with, or Never.
func (q *queue) oldest() clock.Instant {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.messages) > 0 {
		return min(q.takenSince, q.since)
	}
	return q.takenSince
}

// close returns the messages that were never taken.
func (q *queue) close() (left []message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isClosed = true
	left, q.messages = q.messages, nil
	return left
}

// Package backlog bounds by time the queues of callers that have set no deadline, at a client and at a proxy.
package backlog

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// MaxWait is how long the calls in a Queue should wait, at the most.
	MaxWait = time.Second
	// slowCellWait replaces it if the cell serves less than when refusals began. That may be only because they have left it
	// fewer calls, each of which takes over MaxWait however few there are. To refuse yet more would end with none.
	slowCellWait = 3 * MaxWait
	// A call that has waited this long is slow.
	slowWait = MaxWait / 2
	// Fewer calls than this are no queue, however long they wait.
	fewCalls = 8
	// A queue stands once so many more of its latest calls were slow than were not. One may only have met a silent cacher.
	slowCalls = 2
)

// A Queue counts unanswered calls, and says when to refuse another.
//
// A long queue is not enough for that. It may be one burst, or what an outage has left, or a fixed number of callers that each
// wait for an answer, and then it ends by itself or grows no more. So refusals begin only when a queue whose calls are slow
// goes on growing, past what is served in MaxWait. It is then held to that, until the excess ends. The zero Queue is empty.
type Queue struct {
	len  int
	peak int // since calls were last prompt

	slow       int // see slowCalls
	stoodAt    int // the peak when it began to stand, and a little more
	standUntil clock.Instant

	served   float64 // in about the last MaxWait, as of servedAt
	servedAt clock.Instant

	refuseUntil clock.Instant
	firstRoom   float64 // what had lately been served when the refusals began
}

// Len returns how many calls it has.
func (b *Queue) Len() int { return b.len }

// Admit adds a call and returns zero, or else returns how long its caller should leave before it tries again.
func (b *Queue) Admit(now clock.Instant) (retryAfter time.Duration) {
	isGrowing := b.slow >= slowCalls && now < b.standUntil && b.len >= b.stoodAt
	if isGrowing || now < b.refuseUntil {
		if room := b.room(now); float64(b.len) >= room {
			b.refuseUntil = now.Add(MaxWait)
			return time.Duration(min(float64(b.len)/room, 10) * float64(MaxWait))
		}
	}
	b.len++
	b.peak = max(b.peak, b.len)
	return 0
}

// room returns how many calls it may have while it is refusing.
func (b *Queue) room(now clock.Instant) float64 {
	served := b.latelyServed(now)
	if now >= b.refuseUntil {
		b.firstRoom = served
	}
	return max(served, min(b.firstRoom, served*float64(slowCellWait/MaxWait)), fewCalls)
}

func (b *Queue) latelyServed(now clock.Instant) float64 {
	return b.served / (1 + float64(max(now.Sub(b.servedAt), 0))/float64(MaxWait))
}

// NoteServed says how long a call has waited for its answer. Remove must follow.
func (b *Queue) NoteServed(now clock.Instant, waited time.Duration) {
	b.served = b.latelyServed(now) + 1
	b.servedAt = now
	if waited < slowWait {
		b.slow = max(b.slow-1, 0)
		if b.slow == 0 && waited < slowWait/2 {
			b.peak = b.len
		}
		return
	}
	if b.slow == 0 || now >= b.standUntil {
		b.slow = 0
		b.stoodAt = b.peak + b.peak/8 + 1
	}
	b.slow = min(b.slow+1, 2*slowCalls)
	b.standUntil = now.Add(2 * waited)
}

// Remove takes a call out, whether or not it was served.
func (b *Queue) Remove() {
	b.len--
	if b.len < b.stoodAt/2 {
		b.slow = 0
	}
}

package shard

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Batch is a shard's part of one Uplink.
type Batch struct {
	From      *link.Link
	ArrivedAt clock.Instant

	Acks []*pb.Acks

	Tokens  []uint64 // of the sessions that sent KeepAlives
	Stamps  []int64  // one for each
	Via     *lease.Streak
	Horizon *pb.Horizon // for their renewals; it is shared, and never changed
	Tracker uint64
	Tracked bool // the proxy knows what these sessions may cache
	// VoidsCaches says that the next master might not wait for this proxy (F6).
	VoidsCaches bool

	Calls       []*pb.Call
	Received    *pb.ReceivedUplink // that has those, or nil; the shard releases it once they are answered
	EarnsCredit bool               // the proxy may send another batch of reads once this is taken
}

// A Queue is first in, first out, and uses its room again.
type Queue[T any] struct {
	items []T
	taken int
}

// Len returns how many items it has.
func (q *Queue[T]) Len() int { return len(q.items) - q.taken }

// Push adds an item.
func (q *Queue[T]) Push(item T) { q.items = append(q.items, item) }

// Peek returns up to n of the first items, which are good until the next Push or Drop.
func (q *Queue[T]) Peek(n int) []T { return q.items[q.taken:][:min(n, q.Len())] }

// Last returns the latest item, which is good until the next Push or Drop.
func (q *Queue[T]) Last() *T { return &q.items[len(q.items)-1] }

// Drop removes the first n.
func (q *Queue[T]) Drop(n int) {
	q.taken += n
	if q.taken >= q.Len() {
		q.items = slices.Delete(q.items, 0, q.taken)
		q.taken = 0
	}
}

// Pop removes the first, and returns it.
func (q *Queue[T]) Pop() T {
	item := q.items[q.taken]
	q.Drop(1)
	return item
}

// A batchQueue has batches that a shard has yet to unpack.
type batchQueue struct {
	batches Queue[sizedBatch]
	size    int // the sum of theirs
}

type sizedBatch struct {
	Batch
	size int
}

// SizeOf returns for how many requests a batch of so many counts, since even an empty one takes memory.
func SizeOf(requests int) int { return max(requests, 16) }

func (q *batchQueue) push(b Batch, requests int) {
	size := SizeOf(requests)
	q.batches.Push(sizedBatch{b, size})
	q.size += size
}

func (q *batchQueue) pop() Batch {
	b := q.batches.Pop()
	q.size -= b.size
	return b.Batch
}

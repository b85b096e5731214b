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
	EarnsCredit bool // the proxy may send another batch of reads once this is taken
}

// A fifo is a queue that uses its room again.
type fifo[T any] struct {
	items []T
	taken int
}

func (q *fifo[T]) len() int    { return len(q.items) - q.taken }
func (q *fifo[T]) first() *T   { return &q.items[q.taken] }
func (q *fifo[T]) push(item T) { q.items = append(q.items, item) }

// peek returns up to n of the first items, which are good until the next push or drop.
func (q *fifo[T]) peek(n int) []T { return q.items[q.taken:][:min(n, q.len())] }

func (q *fifo[T]) drop(n int) {
	q.taken += n
	if q.taken >= q.len() {
		q.items = slices.Delete(q.items, 0, q.taken)
		q.taken = 0
	}
}

func (q *fifo[T]) pop() T {
	item := *q.first()
	q.drop(1)
	return item
}

// A batchQueue has batches that a shard has yet to unpack.
type batchQueue struct {
	batches fifo[sizedBatch]
	size    int // the sum of theirs
}

type sizedBatch struct {
	Batch
	size int
}

func (q *batchQueue) push(b Batch, requests int) {
	size := max(requests, minBatchSize)
	q.batches.push(sizedBatch{b, size})
	q.size += size
}

func (q *batchQueue) pop() Batch {
	b := q.batches.pop()
	q.size -= b.size
	return b.Batch
}

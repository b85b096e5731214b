package wire

import (
	"errors"

	"github.com/tallowmere/bastion/internal/net/fair"
)

const (
	// freeBytes of a connection's buffers are not charged, so that one with light traffic never takes the pool's lock. See budget.ConnectionBytes.
	freeBytes = 8 << 10
	// meterUnit is the step in which the rest are.
	meterUnit = 4 << 10
)

// MaxBytesWithoutData is how many bytes TLS may read without yielding any: two records of the largest size.
// Package tls would otherwise buffer 256 KiB of a handshake message, at any time in a connection's life.
const MaxBytesWithoutData = 34 << 10

// ErrEvicted is why a connection is closed when the memory that it holds is needed for others.
var ErrEvicted = errors.New("buffer memory is full, and this connection held most of the largest share")

// A meter keeps an allocation from a pool of memory in step with a Conn's buffers. The Conn's mu guards it.
type meter struct {
	allocation *fair.Allocation // nil if the Conn is not charged
	owner      fair.Owner
	incoming   int // bytes held for frames that have yet to be taken
	fragments  int // bytes held for the frame that is coming in fragments
	outgoing   int // bytes of the last write, which the kernel may not have taken
	charged    int // the size of allocation
}

// update takes the bytes in the Conn's queues.
func (m *meter) update(queued int) {
	held := queued + m.incoming + m.fragments + m.outgoing
	due := max(held-freeBytes+meterUnit-1, 0) / meterUnit * meterUnit
	m.allocation.Add(due - m.charged)
	m.charged = due
}

// Charge makes the Conn hold its buffers of a pool of memory, until it is closed. If the
// pool evicts it, it fails with ErrEvicted. Call it before the Conn is used.
func (c *Conn) Charge(memory *fair.EvictingPool, owner fair.Owner) {
	c.meter.owner = owner
	c.meter.allocation = memory.Take(owner, 0, func() {
		go c.check(ErrEvicted) // whoever needs the room holds its own Conn's mu
	})
}

// chargeIncoming charges for so many bytes of frames that have yet to be taken.
func (c *Conn) chargeIncoming(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter.incoming = bytes
	c.meter.update(c.queued)
}

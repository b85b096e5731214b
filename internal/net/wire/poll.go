package wire

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// A client is read as soon as it has spoken, unless its Poller has more than fewPeers, and has sent on more than its share of
	// batches, by burstBatches. Clients are then read once in a turn, which lasts turnPerPeer for each, up to maxTurn.
	// With under manyConns it is shorter in proportion.
	burstBatches = 16
	fewPeers     = 8
	turnPerPeer  = time.Second / 16_000
	maxTurn      = 40 * turnPerPeer
	manyConns    = 5000

	perGoroutine = 32 // of the connections in a turn, so many are worth another goroutine
)

// TurnLength returns the least time that a Poller's turn takes, if so many of the connections are ready in it, and it is over its share.
func TurnLength(conns, ready, peers int) time.Duration {
	if ready > perGoroutine {
		return 0 // that is batch enough
	}
	if peers <= fewPeers {
		return 0
	}
	return longestTurn(peers) * time.Duration(min(conns, manyConns)) / manyConns
}

func longestTurn(peers int) time.Duration { return min(time.Duration(peers)*turnPerPeer, maxTurn) }

// A batchShare is a Poller's share of the batches that one server can cheaply read: one in each longest turn.
type batchShare struct {
	peers  atomic.Int64
	paidAt atomic.Int64 // when the batches so far will have been earned
}

// noteBatch is for one goroutine at a time.
func (s *batchShare) noteBatch(now clock.Instant) {
	cost := longestTurn(int(s.peers.Load()))
	paidAt := max(clock.Instant(s.paidAt.Load()), now).Add(cost)
	s.paidAt.Store(int64(min(paidAt, now.Add(2*burstBatches*cost))))
}

func (s *batchShare) turnLength(now clock.Instant, conns, ready int) time.Duration {
	peers := int(s.peers.Load())
	if debt := clock.Instant(s.paidAt.Load()).Sub(now); debt <= burstBatches*longestTurn(peers) {
		return 0
	}
	return TurnLength(conns, ready, peers)
}

// A Poller reads thousands of connections from one goroutine.
//
// A goroutine for each costs a thread's waking for every frame, which is
// several times the cost of the frame. The Poller instead visits all that are
// ready, and calls afterBatch once for all of them. In a large and busy cell it then sleeps,
// so that what it sends on comes in batches. It shares out a burst,
// and leaves a client that has much to say to its own goroutine.
//
// That is on Linux, for TCP. Any other connection is read by its own goroutine.
type Poller struct {
	Workers *Workers

	afterBatch func()
	loop       *loop // nil if the system has none
	shared     *atomic.Bool
	share      *batchShare
}

// NewPoller starts a Poller, which calls afterBatch after each batch of frames, and its Workers.
// Their background job may be nil, if it is never offered.
func NewPoller(afterBatch, background func()) (*Poller, error) {
	shared, share := new(atomic.Bool), new(batchShare)
	workers := newWorkers(max(runtime.GOMAXPROCS(0)-1, 1), background) // one for each thread but the loop's
	l, err := newLoop(afterBatch, shared, share, workers)
	if err != nil {
		workers.close()
		return nil, fmt.Errorf("cannot poll connections: %w", err)
	}
	return &Poller{workers, afterBatch, l, shared, share}, nil
}

// SetShared says whether busy principals are to be held back. If so, the clients of each that
// have much to say are read for only a part of the time, so that the others find the server free.
func (p *Poller) SetShared(shared bool) { p.shared.Store(shared) }

// SetPeers says how many Pollers in all, this one included, send on to one server. Each turn costs that a system call, so many take longer turns.
func (p *Poller) SetPeers(n int) { p.share.peers.Store(int64(n)) }

// NoteBatch says that a batch is being sent on to that server. It is for one goroutine at a time.
func (p *Poller) NoteBatch(now clock.Instant) { p.share.noteBatch(now) }

// TurnLength returns the least time that a turn would now take, if so many of the connections were ready in it.
func (p *Poller) TurnLength(now clock.Instant, conns, ready int) time.Duration {
	return p.share.turnLength(now, conns, ready)
}

// Close stops the Poller, once every connection has ended.
func (p *Poller) Close() {
	p.loop.close()
	p.Workers.close()
}

// Adopt passes a connection's frames to take, one at a time and each good only
// for that call, until either fails or the connection has been silent for so
// long. Then it tells ended why. Nothing else may read the Conn, and take must
// not block. Adopt returns at once, unless the connection needs a goroutine.
func (p *Poller) Adopt(c *Conn, idleTimeout time.Duration, take func(frame []byte) error, ended func(error)) {
	if p.loop != nil && c.socket != nil {
		p.loop.adopt(c, idleTimeout, take, ended)
		return
	}
	for {
		if err := c.ReceiveWithin(idleTimeout, frameFunc(take)); err != nil {
			ended(err)
			return
		}
		p.afterBatch()
	}
}

// Receive is Adopt for a caller that would wait for the end.
func (p *Poller) Receive(c *Conn, idleTimeout time.Duration, take func(frame []byte) error) error {
	ended := make(chan error, 1)
	p.Adopt(c, idleTimeout, take, func(err error) { ended <- err })
	return <-ended
}

// A frameFunc stands in for the message that a frame is decoded into.
type frameFunc func([]byte) error

func (f frameFunc) UnmarshalVT(frame []byte) error { return f(frame) }

const scratchBytes = 64 << 10

var scratches = sync.Pool{New: func() any { return new([scratchBytes]byte) }}

// A splitter finds the frames in bytes that come in any pieces.
type splitter struct {
	limit   int
	take    func([]byte) error
	quota   int    // frames that it may still take
	partial []byte // what it has yet to take; an idle connection has no buffer
}

func (s *splitter) feed(data []byte) error {
	resumed := s.partial != nil
	if resumed {
		data = append(s.partial, data...)
	}
	for ; len(data) >= headerLen && s.quota > 0; s.quota-- {
		size, err := frameSize(data, s.limit)
		if err != nil {
			return err
		}
		if len(data) < headerLen+size {
			if err := verifyLength(data[headerLen:], size); err != nil {
				return err
			}
			break
		}
		message, err := verifyChecksum(data[headerLen : headerLen+size])
		if err != nil {
			return err
		}
		if err := s.take(message); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		data, resumed = data[headerLen+size:], false
	}
	if s.partial = data; !resumed {
		s.partial = append([]byte(nil), data...)
	}
	return nil
}

func frameSize(header []byte, limit int) (int, error) {
	size := int64(binary.BigEndian.Uint32(header))
	if size > int64(limit) {
		return 0, fmt.Errorf("%w: %d bytes is over the limit of %d", ErrMalformed, size, limit)
	}
	return int(size), nil
}

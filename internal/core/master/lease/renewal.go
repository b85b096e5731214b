package lease

// A renewal extends the cache lease, so it must carry the invalidations that its session has
// yet to acknowledge (C5). Those can be any number, and yet every KeepAlive must be answered,
// at a bounded cost. So a renewal names them only while that is cheap. Otherwise it carries
// a summary: one invalidation of the whole cache, which stands for all that have begun so far.
//
// A client treats a summary as it does the revocation of a right (A2), and revalidates what
// it still uses (C8). Its acknowledgement says that it voided its cache after the summary was
// made. That settles the invalidations that had begun by then, since their names have not been
// cacheable in between (C3). It settles no later one. model/cache.pml checks this.

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	summaryBit = pb.SummaryBit

	// These bound the invalidations that one renewal names.
	maxCarried      = 1024
	maxCarriedBytes = 64 << 10

	// A renewal may always name freeNamedBytes, as those of a whole fleet must after a failover.
	// Larger ones share namedPoolBytes in each namedPeriod, by principal.
	freeNamedBytes = 256
	namedPoolBytes = 1 << 20
	namedPeriod    = 100 * time.Millisecond
	// scanBytes is charged first for each pendingAck, so that the pool also bounds the time spent in looking through them.
	scanBytes = 16
)

// A Ledger numbers a master's invalidations, and says which of them a renewal must carry.
type Ledger struct {
	epoch  uint64
	naming namingBudget

	mu     sync.Mutex // for renewals read these while the coordinator begins an invalidation
	lastID uint64     // of the newest invalidation
	recent recentInvalidations
}

// NewLedger returns that of a master that has invalidated nothing.
func NewLedger(epoch uint64) *Ledger {
	return &Ledger{epoch: epoch, naming: namingBudget{pool: share.NewPool(namedPoolBytes)}}
}

// NewMessage begins the next invalidation. Its name must be out of caches already, since a summary may stand for it at once.
func (lg *Ledger) NewMessage(name string) *pb.Invalidation {
	lg.mu.Lock()
	defer lg.mu.Unlock()
	lg.lastID++
	message := &pb.Invalidation{Epoch: lg.epoch, Id: lg.lastID, Name: name, All: state.IsRevocation(name)}
	message.Checksum = message.ComputeChecksum()
	lg.recent.add(message)
	return message
}

// A namingBudget bounds the bytes of all the invalidations that renewals name.
type namingBudget struct {
	mu      sync.Mutex
	pool    *share.Pool
	resetAt clock.Instant
}

// admit charges for a renewal that names so many bytes, and reports false if it must not.
func (b *namingBudget) admit(now clock.Instant, principal string, size int) bool {
	if size <= freeNamedBytes {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if now >= b.resetAt {
		b.pool.Reset()
		b.resetAt = now.Add(namedPeriod)
	}
	if size > maxCarriedBytes {
		return false
	}
	_, ok := b.pool.Take(principal, size)
	return ok
}

// Unacknowledged returns what a session's renewal must carry (C5).
func (lg *Ledger) Unacknowledged(now clock.Instant, sess *state.Session, lease *Record) []*pb.Invalidation {
	if len(lease.pendingAcks) == 0 && lease.missed == nil {
		return nil
	}
	// Most are settled in order, so this is enough to keep a long list from being scanned at each KeepAlive.
	for len(lease.pendingAcks) > 0 && lease.pendingAcks[0].settled() {
		lease.dropPendingAcks(1)
	}
	if n := len(lease.pendingAcks) + lease.missed.count(); n > maxCarried || !lg.naming.admit(now, sess.Principal(), n*scanBytes) {
		return lg.Summary()
	}
	lease.pendingAcks = slices.DeleteFunc(lease.pendingAcks, pendingAck.settled)
	named, complete := lg.missedBy(lease)
	if !complete {
		return lg.Summary()
	}
	for _, a := range lease.pendingAcks {
		named = append(named, a.message)
	}
	size := 0
	for _, message := range named {
		size += message.SizeVT()
	}
	if !lg.naming.admit(now, sess.Principal(), size) {
		return lg.Summary()
	}
	return named
}

func (lg *Ledger) missedBy(lease *Record) (messages []*pb.Invalidation, complete bool) {
	if lease.missed == nil {
		return nil, true
	}
	lg.mu.Lock()
	defer lg.mu.Unlock()
	return lease.missed.messages(&lg.recent)
}

// Summary stands for all the invalidations that have begun.
func (lg *Ledger) Summary() []*pb.Invalidation {
	lg.mu.Lock()
	defer lg.mu.Unlock()
	return []*pb.Invalidation{{Epoch: lg.epoch, Id: summaryBit | lg.lastID, All: true}} // mutant:C5-summary
}

// settleSummary stops waiting for a session in the invalidations that a summary stood for.
func settleSummary(lease *Record, id uint64, settled []uint64) []uint64 {
	covered, _ := slices.BinarySearchFunc(lease.pendingAcks, id&^summaryBit+1, pendingAck.compare) // mutant:C5-resolveSummary
	settled = settle(lease.pendingAcks[:covered], settled)
	lease.dropPendingAcks(covered)
	lease.settleMissed(0, id&^summaryBit)
	return settled
}

// dropPendingAcks drops the oldest n.
func (l *Record) dropPendingAcks(n int) {
	clear(l.pendingAcks[:n])
	l.pendingAcks = l.pendingAcks[n:]
	if len(l.pendingAcks) == 0 {
		l.pendingAcks = nil // or the end of a long list would keep all of its memory
	}
}

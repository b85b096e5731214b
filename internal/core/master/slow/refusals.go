package slow

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	refusalSlotBits = 12
	// A change that has not come again within retryWithin has been given up.
	retryWithin = 5 * time.Second
)

// Refusals remembers the changes that a master has told to come again. Past some thousands it has a sample, of those that
// were refused first. It is safe for concurrent use, and the zero Refusals is empty.
type Refusals struct {
	emptyFrom atomic.Int64 // a clock.Instant

	mu    sync.Mutex
	slots *[1 << refusalSlotBits]refusal
}

type refusal struct {
	session, request uint64
	began, until     clock.Instant
	earlier          time.Duration // of the time since it began, before it first came to this master
	why              *pb.Error
}

func (rs *Refusals) slot(session, request uint64) *refusal {
	const spread = 0x9e3779b97f4a7c15
	return &rs.slots[(session*spread+request)*spread>>(64-refusalSlotBits)]
}

// Refuse takes a change that has just arrived and must be sent again, and adds its earlier tries to its trace.
func (rs *Refusals) Refuse(t *Trace, request uint64, why *pb.Error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.slots == nil {
		rs.slots = new([1 << refusalSlotBits]refusal)
	}
	r := rs.slot(t.session, request)
	if r.moveTo(t, request); r.until <= t.lapped {
		*r = refusal{t.session, request, t.began, t.lapped.Add(retryWithin), t.spent(Failover), why}
		rs.emptyFrom.Store(max(rs.emptyFrom.Load(), int64(r.until)))
	}
	t.refusal = why
}

// Admit takes a change that has just arrived and been accepted, and adds any earlier tries to its trace.
func (rs *Refusals) Admit(t *Trace, request uint64) {
	if t.lapped >= clock.Instant(rs.emptyFrom.Load()) {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.slot(t.session, request).moveTo(t, request)
}

// moveTo empties the slot into the trace, if it is of that change.
func (r *refusal) moveTo(t *Trace, request uint64) {
	if r.session != t.session || r.request != request || r.until <= t.lapped {
		return
	}
	if r.began < t.began {
		t.add(Failover, r.earlier)
		t.add(Refused, max(t.began.Sub(r.began)-r.earlier, 0))
		t.began = r.began
	}
	t.refusal = r.why
	*r = refusal{}
}

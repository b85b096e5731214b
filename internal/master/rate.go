package master

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A change that is over its principal's rate cannot simply be refused: a copy
// of it may be in another proxy, and take effect after its client was told that
// it had not (P8). So the refusal goes through the log in its place, and into
// its lane (Q2). Lest refusals be a flood in their turn, they have a rate too.
// Past that the client is told to ask again, which promises nothing. So it is
// for deletions and releases that would do nothing, since none may be refused.
//
// A large change that would fail is replaced by its failure in the same way. The
// failure was true of the state at a moment during the call, so it is linearizable.
const (
	refusalsPerSecond = 100
	// burst is how much of its rate a principal can save up.
	burst = time.Second
	// largestFailure is the size of the largest command that is logged though it
	// is expected to fail. Its refusal, which names a path, might be no smaller.
	largestFailure = 2 << 10
	// A larger one that would succeed and yet touch nothing, such as one of guards
	// alone, needs no rights. A principal may log so many bytes a second of those.
	idleBytesPerSecond = pb.MaxRequest
)

var (
	errRefusalRate = pb.Errorf(pb.Code_OVERLOADED, "this principal has had over %d changes a second refused; try again", refusalsPerSecond)
	errIdleRate    = pb.Errorf(pb.Code_OVERLOADED, "this principal has sent over %d MiB a second of changes that alter nothing; try again", idleBytesPerSecond>>20)
	errFutileRate  = pb.Errorf(pb.Code_OVERLOADED, "this principal has made over %d requests a second that remove nothing; try again", refusalsPerSecond)
)

// rates is what this master has let each limited principal do of late.
type rates struct {
	byPrincipal map[string]*rate
	sweepAt     clock.Instant
}

type rate struct{ writes, refusals, futile, idle pace }

func (rs *rates) of(principal string) *rate {
	r := rs.byPrincipal[principal]
	if r == nil {
		r = &rate{}
		rs.byPrincipal[principal] = r
	}
	return r
}

// admitsFutile counts a request that would remove nothing. Those have a rate only under a quota of writes.
func (rs *rates) admitsFutile(now clock.Instant, principal string, q *pb.Quota) bool {
	return q.GetWrites() == 0 || rs.of(principal).futile.admits(now, refusalsPerSecond)
}

// A pace is the time by which all that it has admitted will have been paid for.
type pace struct{ paidAt clock.Instant }

func (p *pace) admits(now clock.Instant, perSecond uint64) bool {
	return p.spend(now, time.Duration(uint64(time.Second)/perSecond), burst)
}

// spend admits something that takes so long to pay for, unless more than most would then be owed.
func (p *pace) spend(now clock.Instant, cost, most time.Duration) bool {
	next := max(p.paidAt, now).Add(cost)
	if next > now.Add(most) {
		return false
	}
	p.paidAt = next
	return true
}

// ration decides what is logged for a change, given what it would touch or how it would
// fail if applied now: the change itself, a refusal, or nothing until it is sent again.
func (m *Master) ration(sess *state.Session, c *pb.Command, touches []string, failure *pb.Error) (refusal, again *pb.Error) {
	principal, quota := sess.Principal(), m.state.Quota(sess)
	frees := c.Change.Frees() && !m.futile(sess, c, touches)
	refusal, again = m.memory.refuseChange(m.state.MemoryOf(sess), sess, c.Change, frees)
	if again != nil {
		return nil, again
	}
	forbidden := refusal != nil || failure.GetCode() == pb.Code_PERMISSION
	if refusal == nil && len(touches) == 0 && c.SizeVT() > largestFailure {
		refusal = failure
		cost := time.Duration(c.Change.SizeVT()) * time.Second / idleBytesPerSecond
		if failure == nil && !m.rates.of(principal).idle.spend(m.now, cost, burst) {
			return nil, errIdleRate
		}
	}
	switch limit := quota.GetWrites(); {
	case c.Change.Frees():
		if !frees && !m.rates.admitsFutile(m.now, principal, quota) {
			return nil, errFutileRate
		}
	case limit != 0 && !m.rates.of(principal).writes.admits(m.now, limit):
		refusal, forbidden = state.OverQuota(principal, limit, "writes a second"), true
	}
	if forbidden && !m.rates.of(principal).refusals.admits(m.now, refusalsPerSecond) {
		return nil, errRefusalRate
	}
	return refusal, nil
}

// futile reports whether a change that only frees is likely to have no effect.
func (m *Master) futile(sess *state.Session, c *pb.Command, touches []string) bool {
	if c.Change.Txn == nil {
		return !c.Change.Close && sess.Claim(c.Change.Release) == nil
	}
	forestalled := func(op *pb.Op) bool { return op.Kind == pb.Op_DELETE && m.contested[op.Path] != nil }
	return len(touches) == 0 || slices.ContainsFunc(c.Change.Txn.Ops, forestalled)
}

// forgetRates drops the principals that owe nothing.
func (m *Master) forgetRates() {
	if m.now >= m.rates.sweepAt {
		m.rates.sweepAt = m.now.Add(10 * burst)
		maps.DeleteFunc(m.rates.byPrincipal, func(_ string, r *rate) bool {
			return max(r.writes.paidAt, r.refusals.paidAt, r.futile.paidAt, r.idle.paidAt) <= m.now
		})
	}
}

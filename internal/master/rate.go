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
const (
	refusalsPerSecond = 100
	// burst is how much of its rate a principal can save up.
	burst = time.Second
)

// rates is what this master has let each limited principal do of late.
type rates struct {
	byPrincipal map[string]rate
	sweepAt     clock.Instant
}

type rate struct{ writes, refusals, futile pace }

// A pace is the time by which all that it has admitted will have been paid for.
type pace struct{ paidAt clock.Instant }

func (p *pace) admits(now clock.Instant, perSecond uint64) bool {
	next := max(p.paidAt, now).Add(time.Duration(uint64(time.Second) / perSecond))
	if next > now.Add(burst) {
		return false
	}
	p.paidAt = next
	return true
}

// ration turns a command that is over its principal's rate into its refusal.
// It reports false if there is no room even for that.
func (m *Master) ration(sess *state.Session, c *pb.Command) bool {
	limit := m.state.Quota(sess).GetWrites()
	if limit == 0 {
		return true
	}
	r, ok := m.rates.byPrincipal[sess.Principal()], true
	switch {
	case !rationed(c.Change):
		ok = !m.futile(sess, c) || r.futile.admits(m.now, refusalsPerSecond)
	case r.writes.admits(m.now, limit):
	case r.refusals.admits(m.now, refusalsPerSecond):
		c.Change, c.Refusal = &pb.Change{Lane: c.Change.Lane, Fingerprint: c.Change.Fingerprint}, state.OverQuota(sess.Principal(), limit, "writes a second")
	default:
		ok = false
	}
	m.rates.byPrincipal[sess.Principal()] = r
	return ok
}

// futile reports whether a change that is not rationed is likely to have no effect.
func (m *Master) futile(sess *state.Session, c *pb.Command) bool {
	if c.Change.Txn == nil {
		return !c.Change.Close && sess.Claim(c.Change.Release) == nil
	}
	forestalled := func(op *pb.Op) bool { return op.Kind == pb.Op_DELETE && m.contested[op.Path] != nil }
	return slices.ContainsFunc(c.Change.Txn.Ops, forestalled) || len(m.state.Touches(c)) == 0
}

// rationed is false of a change that only deletes, releases or closes (Q1).
func rationed(c *pb.Change) bool {
	ops := c.Txn.GetOps()
	has := func(kind pb.Op_Kind) bool {
		return slices.ContainsFunc(ops, func(op *pb.Op) bool { return op.Kind == kind })
	}
	switch {
	case c.Txn == nil:
		return c.Release == 0 && !c.Close
	case has(pb.Op_WRITE), has(pb.Op_CREATE), has(pb.Op_MKDIR), has(pb.Op_SET_ACL):
		return true
	}
	return !has(pb.Op_DELETE)
}

// forgetRates drops the principals that owe nothing.
func (m *Master) forgetRates() {
	if m.now >= m.rates.sweepAt {
		m.rates.sweepAt = m.now.Add(10 * burst)
		maps.DeleteFunc(m.rates.byPrincipal, func(_ string, r rate) bool {
			return max(r.writes.paidAt, r.refusals.paidAt, r.futile.paidAt) <= m.now
		})
	}
}

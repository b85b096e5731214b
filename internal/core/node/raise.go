package node

// A cell's version rises only when every member, learners included, supports the new one (V1).
// A member says what it runs in each of its digests. A recent one also shows that it is up,
// that it has caught up, and that its state is the master's.
//
// A raise ends the way back to the older release. So unless an operator asks for it, each member
// holds it back for a time after its own process has started. The master needs no memory of that.

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

const (
	// DefaultRaiseAfter is long enough for audits to go round the largest state three times, and for an operator to answer an alert.
	DefaultRaiseAfter = time.Hour
	// RaiseNever, as Config.RaiseAfter, leaves the version to an operator.
	RaiseNever time.Duration = math.MaxInt64

	// auditsPerLook is how often a master looks at the members' digests, and so how far a member may lag.
	auditsPerLook = 10
)

var errNotRaised = errors.New("the cell's version has not been raised yet")

// A raiser is what a replica keeps for raising the version unasked.
type raiser struct {
	startedAt clock.Instant
	after     time.Duration

	audits     int    // that this replica has applied
	lookedAt   uint64 // the index of the audit at which it last looked, or would have as master
	waitingFor string // what the master found then, for status
}

// holdsFor returns for how much longer this replica holds the version back.
func (r *raiser) holdsFor(now clock.Instant) time.Duration {
	if r.after == RaiseNever {
		return RaiseNever
	}
	return max(r.after-now.Sub(r.startedAt), 0)
}

// A hold is the longest time for which a member holds the version back.
type hold struct {
	member string
	left   time.Duration
}

// raiseIfDue is called at each audit.
func (n *Node) raiseIfDue(index uint64) {
	r := &n.raiser
	r.audits++
	if r.audits%auditsPerLook != 0 {
		return
	}
	raise := &pb.RaiseVersion{Version: version.Cell.Newest, After: r.lookedAt}
	r.lookedAt = index // mutant:V1-raiseIfDue-recent
	r.waitingFor = ""
	if n.master == nil || n.state.Version() >= raise.Version {
		return
	}
	switch held, err := n.audits.checkSupport(n.consensus.Position().Members(), raise); {
	case err != nil: // mutant:V1-raiseIfDue-support
		r.waitingFor = err.Error()
	case held.left == RaiseNever:
		r.waitingFor = fmt.Sprintf("%s holds the cell at version %d until 'bastion raise-version'", held.member, n.state.Version())
	case held.left > 0: // mutant:V1-raiseIfDue-hold
		r.waitingFor = fmt.Sprintf("the cell's version rises to %d in %v, which ends the way back", raise.Version, held.left.Round(time.Second))
	default:
		n.master.RaiseVersion(raise.Version) // mutant:V1-raiseIfDue
	}
}

// checkSupport fails unless every member has said, after the request's index, that it supports
// the version. It returns errNotRaised while it has yet to hear from some.
func (as *auditor) checkSupport(members []consensus.Member, r *pb.RaiseVersion) (longest hold, err error) {
	var silent []string
	for _, m := range members {
		d := as.digestAfter(r.After, m)
		supported := version.Range{Oldest: d.GetProgram().GetOldestVersion(), Newest: d.GetProgram().GetNewestVersion()}
		switch {
		case d == nil: // mutant:V1-checkSupport-2
			silent = append(silent, m.Name)
		case !supported.Has(r.Version): // mutant:V1-checkSupport
			return hold{}, fmt.Errorf("%s supports cell version %v, not %d; upgrade it, or remove it from the cell", m.Name, supported, r.Version)
		case time.Duration(d.HoldsVersionFor) > longest.left: // mutant:V1-checkSupport-hold
			longest = hold{m.Name, time.Duration(d.HoldsVersionFor)}
		}
	}
	if len(silent) > 0 {
		return hold{}, fmt.Errorf("%w: waiting to hear from %s; every member must be up", errNotRaised, strings.Join(silent, ", "))
	}
	return longest, nil
}

// describeVersion says why the cell is not at the newest version, or returns "".
func (n *Node) describeVersion() string {
	switch v := n.state.Version(); {
	case n.state.IsBelowFloor():
		return fmt.Sprintf("its data is of cell version %d, at which this release serves no cell; unless it is catching up, %s", v, version.BelowFloorAdvice)
	case n.master != nil && v < version.Cell.Newest:
		return n.raiser.waitingFor
	}
	return ""
}

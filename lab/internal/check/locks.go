package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A grant is a claim that succeeded. Nobody learns the revision at which it
// ends, so that is bounded in time instead.
type grant struct {
	*history.Claim
	heldUntil  history.Time // it cannot have ended before
	overBy     history.Time // it cannot have lasted beyond
	superseded uint64       // the number of the next grant that excludes it
}

func (c *checker) checkLocks(histories []*history.History, guarded []sequencerCheck) {
	locks := map[string][]*history.Claim{}
	for _, h := range histories {
		for i := range h.Claims {
			claim := &h.Claims[i]
			locks[claim.Lock] = append(locks[claim.Lock], claim)
			if claim.Outcome.Answered() {
				c.checked++
			}
		}
	}
	var orders [][]*grant
	for _, claims := range locks {
		if !c.allow.QueuedLocks {
			c.checkBusy(claims)
		}
		orders = append(orders, c.orderGrants(claims))
	}
	c.checkVerdicts(append(c.collectVerdicts(histories), guarded...))
	for _, grants := range orders {
		c.checkExclusion(grants)
	}
}

// overBy returns the time after which a claim can neither hold nor wait.
func (c *checker) overBy(claim *history.Claim) history.Time {
	return min(claim.ReleaseEnd, c.session(claim.Session).Closed)
}

// orderGrants returns the grants of one lock by number, and checks that the
// numbers rise with time.
func (c *checker) orderGrants(claims []*history.Claim) (grants []*grant) {
	for _, claim := range claims {
		if claim.Outcome != history.Done {
			continue
		}
		if c.grants[claim.Grant] != nil {
			c.violation(Sequencer, claim.Lock, "number %d was granted twice", claim.Number)
			continue
		}
		g := &grant{Claim: claim, heldUntil: min(claim.ReleaseStart, c.session(claim.Session).SafeUntil), overBy: c.overBy(claim)}
		c.grants[claim.Grant] = g
		grants = append(grants, g)
		c.placeChange(Sequencer, claim.Lock, claim.Start, claim.End, claim.Number)
	}
	slices.SortFunc(grants, func(a, b *grant) int { return cmp.Compare(a.Number, b.Number) })
	var next, nextExclusive *grant
	for _, g := range slices.Backward(grants) {
		successor := nextExclusive
		if !g.Shared {
			successor, nextExclusive = next, g
		}
		c.supersede(g, successor)
		next = g
	}
	return grants
}

// supersede bounds a grant by the next that excludes it, which may be nil.
func (c *checker) supersede(g, successor *grant) {
	switch g.superseded = noRevision; {
	case successor == nil:
	case c.allow.QueuedLocks:
		g.overBy = min(g.overBy, successor.End)
	default:
		g.superseded = successor.Number
	}
}

// checkExclusion checks that every grant came after the end of the earlier
// ones that exclude it.
func (c *checker) checkExclusion(grants []*grant) {
	var longest, longestExclusive *grant
	longer := func(a, b *grant) *grant {
		if a != nil && a.heldUntil > b.heldUntil {
			return a
		}
		return b
	}
	for _, g := range grants {
		rival := longest
		if g.Shared {
			rival = longestExclusive
		}
		if rival != nil && c.before(g.End, rival.heldUntil) {
			c.violation(TwoHolders, g.Lock, "session %d had grant %d by %v, but session %d held grant %d until %v",
				g.Session, g.Number, g.End, rival.Session, rival.Number, rival.heldUntil)
		}
		longest = longer(longest, g)
		if !g.Shared {
			longestExclusive = longer(longestExclusive, g)
		}
	}
}

// checkBusy checks that whoever found a lock busy could have met a holder or
// a waiter that excludes it.
func (c *checker) checkBusy(claims []*history.Claim) {
	slices.SortFunc(claims, func(a, b *history.Claim) int { return cmp.Compare(a.Start, b.Start) })
	// How long the first i claims may have stood in the way of each mode.
	barsExclusive, barsShared := make([]history.Time, len(claims)+1), make([]history.Time, len(claims)+1)
	for i, claim := range claims {
		barsExclusive[i+1], barsShared[i+1] = barsExclusive[i], barsShared[i]
		if claim.Outcome == history.Busy {
			continue
		}
		barsExclusive[i+1] = max(barsExclusive[i], c.overBy(claim))
		if !claim.Shared {
			barsShared[i+1] = max(barsShared[i], c.overBy(claim))
		}
	}
	for _, claim := range claims {
		if claim.Outcome != history.Busy {
			continue
		}
		barred := barsExclusive
		if claim.Shared {
			barred = barsShared
		}
		begun := sort.Search(len(claims), func(i int) bool { return c.before(claim.End, claims[i].Start) })
		if c.before(barred[begun], claim.Start) {
			c.violation(WrongOutcome, claim.Lock, "session %d found it busy between %v and %v, when it was free", claim.Session, claim.Start, claim.End)
		}
	}
}

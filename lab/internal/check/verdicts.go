package check

import "github.com/tallowmere/bastion/lab/internal/history"

// A sequencerCheck is the cell's word on whether a grant was still held: the answer
// to a check, or the fate of a write that the grant guarded.
type sequencerCheck struct {
	history.Verdict
	write *history.Change // nil for a check
}

func (c *checker) mayLagBehind(v sequencerCheck) bool { return c.allow.LaggingChecks && v.write == nil }

func (c *checker) checkVerdicts(verdicts []sequencerCheck) {
	// A grant never comes back, so each "stale" binds all later verdicts.
	for _, v := range verdicts {
		switch g := c.grants[v.Grant]; {
		case g == nil:
			c.violation(Phantom, v.Lock, "number %d was checked, but never granted", v.Number)
		case v.Valid:
		case c.before(v.FirstEnd, g.heldUntil):
			c.outOfDate(c.mayLagBehind(v), WrongVerdict, v.Lock, "grant %d was called stale by %v, but session %d held it until %v", v.Number, v.FirstEnd, g.Session, g.heldUntil)
		case !c.mayLagBehind(v):
			g.overBy = min(g.overBy, v.FirstEnd)
		}
	}
	for _, v := range verdicts {
		if g := c.grants[v.Grant]; g != nil && v.Valid {
			c.checkValid(g, v)
		}
	}
}

func (c *checker) collectVerdicts(histories []*history.History) (verdicts []sequencerCheck) {
	for _, h := range histories {
		for _, v := range h.Verdicts {
			c.checked += v.Count
			verdicts = append(verdicts, sequencerCheck{Verdict: v})
		}
	}
	return verdicts
}

// guardedWrites follows checkFiles.
func (c *checker) guardedWrites() (verdicts []sequencerCheck) {
	guarded := func(w *history.Change, valid bool) {
		span := history.Span{Count: 1, FirstEnd: w.End, LastStart: w.Start, Session: w.Session}
		verdicts = append(verdicts, sequencerCheck{history.Verdict{Grant: w.Guard, Valid: valid, Span: span}, w})
	}
	for _, f := range c.files {
		for _, w := range f.versions {
			if w.Guard != (history.Grant{}) {
				guarded(w, true)
			}
		}
		for _, w := range f.others {
			if w.Outcome == history.Stale {
				guarded(w, false)
			}
		}
	}
	return verdicts
}

// checkValid checks that a grant could still have been held when it passed.
func (c *checker) checkValid(g *grant, v sequencerCheck) {
	switch {
	case c.before(g.overBy, v.LastStart):
		c.wronglyValid(v, "it was over by %v", g.overBy)
	case v.write != nil && v.write.Revision >= g.superseded:
		c.wronglyValid(v, "grant %d came before the write's revision %d", g.superseded, v.write.Revision)
	case v.write == nil:
		c.ask(v.LastStart, func(floor proof) {
			if g.superseded <= floor.revision {
				c.wronglyValid(v, "grant %d superseded it, and %v", g.superseded, floor)
			}
		})
	}
}

func (c *checker) wronglyValid(v sequencerCheck, why string, args ...any) {
	kind := WrongVerdict
	if v.write != nil {
		kind = StaleWrite
		if v.write.Woken {
			c.StaleWritesAccepted++
		}
	}
	c.outOfDate(c.mayLagBehind(v), kind, v.Lock, "grant %d passed for session %d after %v, but "+why, append([]any{v.Number, v.Session, v.LastStart}, args...)...)
}

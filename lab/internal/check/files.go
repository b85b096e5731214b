package check

import (
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
)

func (c *checker) checkFiles(histories []*history.History) {
	c.buildVersions(histories)
	for _, f := range c.files {
		for i := 1; i < len(f.versions); i++ {
			c.checkStep(f, f.versions[i-1], f.versions[i])
		}
		for _, change := range f.others {
			c.checkRefusal(f, change)
		}
	}
	for _, h := range histories {
		for i := range h.Answers {
			a := &h.Answers[i]
			c.checked += a.Count
			switch {
			case a.Source == history.DirWatch: // checked with the listings
			case a.Version == 0:
				c.checkAbsence(c.file(a.Path), a)
			default:
				c.checkContents(c.file(a.Path), a)
			}
		}
	}
}

// checkStep checks that a change could take effect on the version before it.
func (c *checker) checkStep(f *file, previous, v *history.Change) {
	c.placeChange(Misordered, v.Path, v.Start, v.End, v.Revision)
	couldWin := func(w *history.Change) bool {
		mayHaveVanished := w.Expected == 0 && !c.before(v.End, f.mayVanish)
		return !w.Swap || w.Expected == generation(previous) || mayHaveVanished || c.mayBeRecreated(f, w.Expected, v)
	}
	switch {
	case v.Revision == previous.Revision:
		c.violation(Misordered, v.Path, "two changes were both given revision %d", v.Revision)
	case !slices.ContainsFunc(f.possibleWriters(v), couldWin):
		c.violation(WrongOutcome, v.Path, "the swap at revision %d expected generation %d, but it was %d",
			v.Revision, v.Expected, generation(previous))
	case v.Delete && previous.Delete && c.before(v.End, f.mayAppear):
		c.violation(WrongOutcome, v.Path, "revision %d deleted a file that was absent", v.Revision)
	}
}

// checkRefusal checks that there was a reason to refuse a change.
func (c *checker) checkRefusal(f *file, change *history.Change) {
	justified, excusedFrom := isAbsence, f.mayVanish
	switch change.Outcome {
	case history.Absent:
	case history.Conflict:
		justified = func(v *history.Change) bool { return generation(v) != change.Expected }
		excusedFrom = min(f.mayVanish, f.mayAppear)
	default:
		return
	}
	c.placeWhere(f, change.Start, change.End, false, justified, excusedFrom, func(floor proof) {
		c.violation(WrongOutcome, change.Path, "session %d was refused between %v and %v, though nothing stood in its way; %v",
			change.Session, change.Start, change.End, floor)
	})
}

func (c *checker) checkAbsence(f *file, a *history.Answer) {
	kind := staleKind(a.Source)
	if f.ephemeral {
		kind = Ephemeral
	}
	c.placeWhere(f, a.LastStart, a.FirstEnd, c.mayLag(a), isAbsence, f.mayVanish, func(floor proof) {
		c.outOfDate(c.mayLag(a), kind, a.Path, "session %d asked at %v and found nothing, but version %d was there; %v",
			a.Session, a.LastStart, f.versions[f.at(floor.revision)].Revision, floor)
	})
}

func isAbsence(v *history.Change) bool { return v.Delete }

// placeWhere checks a call whose answer names no version: it must fit one that
// was in force between its start and its end, unless a change that nobody saw
// could have explained it. One that may lag proves nothing about the version it fits.
func (c *checker) placeWhere(f *file, start, end history.Time, mayLag bool, fits func(*history.Change) bool, excusedFrom history.Time, fail func(floor proof)) {
	if !c.before(end, excusedFrom) {
		return
	}
	proved := c.prove(end, 0)
	c.ask(start, func(floor proof) {
		for _, v := range f.versions[f.at(floor.revision):] {
			if c.before(end, v.Start) {
				break
			}
			if fits(v) {
				if !mayLag {
					proved.revision = v.Revision
				}
				return
			}
		}
		fail(floor)
	})
}

func (c *checker) checkContents(f *file, a *history.Answer) {
	i := f.at(a.Version)
	switch v := f.versions[i]; {
	case generation(v) != a.Version || v.Sum != a.Sum:
		c.unexplained(f, a)
	case c.before(a.FirstEnd, v.Start):
		c.violation(Future, a.Path, "version %d was read by %v, but its write began at %v", a.Version, a.FirstEnd, v.Start)
	case c.before(f.goneBy, a.LastStart):
		c.outOfDate(c.mayLag(a), Ephemeral, a.Path, "read at %v, but its session was closed by %v", a.LastStart, f.goneBy)
	default:
		c.placeAnswer(a, f.replaced(i))
	}
}

// unexplained reports contents that are not those of the version they came as.
func (c *checker) unexplained(f *file, a *history.Answer) {
	wroteThem := func(w *history.Change) bool { return !w.Delete && w.Sum == a.Sum }
	isNew := f.versions[f.at(a.Version)].Revision != a.Version
	if i := slices.IndexFunc(f.versions, wroteThem); i >= 0 && isNew {
		c.violation(AppliedTwice, a.Path, "the write of revision %d was also read as version %d", f.versions[i].Revision, a.Version)
	} else if i := slices.IndexFunc(f.others, wroteThem); i >= 0 && isNew {
		c.violation(RefusedApplied, a.Path, "version %d is a write that session %d was told had no effect", a.Version, f.others[i].Session)
	} else {
		c.violation(Phantom, a.Path, "session %d read version %d with bytes that were not written as that version", a.Session, a.Version)
	}
}

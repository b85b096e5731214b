package sim

// A real cell ends a session, grants a lock or prepares a save in steps only if there are
// hundreds of things to do. In some seeds the steps are so small that two things are enough.

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const steppedEvery = 5 // seeds

func (s settings) drawSteps(d rng) state.StepLimits {
	steps := state.StepLimits{Promotions: pick(d, 0, 0, 1), Claims: pick(d, 1, 1, 2), Interests: pick(d, 1, 2, 100), Records: math.MaxInt}
	if s.contentLimits.Recent == 0 { // otherwise the order of a map would decide which contents stay in memory, and the seed would not replay
		steps.Records = pick(d, 1, 3)
	}
	return steps
}

// stepSizes returns those for the model, to which the real ones are as good as endless.
func (s settings) stepSizes() state.StepLimits {
	return cmp.Or(s.steps, state.StepLimits{Promotions: math.MaxInt, Claims: math.MaxInt})
}

func (s settings) newState() *state.State {
	st := state.NewWith(s.contentLimits)
	if s.stepped {
		st.SetStepLimits(s.steps)
	}
	if s.isPaged() {
		st.SetPageBytes(smallPage)
	}
	return st
}

// maxClaims is how many locks one client holds or waits for.
func (s settings) maxClaims() int {
	if s.stepped {
		return 5
	}
	return 2
}

// endClient closes or crashes one, so that its session has to end.
func (f *processFaults) endClient() { pick(f.rng, f.closeClient, f.crashClient)() }

// interruptEnd may crash the master between two steps of an end, which chance seldom does.
func (w *world) interruptEnd(master *replica) {
	if w.now < w.settings.storm && !w.settings.replicaFaultsOnly && w.chance(0.2) {
		w.after(0, func() { w.restart(master, false) })
	}
}

// An ending is how the end of a session began.
type ending int

const (
	notEnding ending = iota
	closing
	expiring
)

// endStep takes a command that ends a session, or is a step in that.
func (l *ledger) endStep(r *replica, c *pb.Command, outcome state.Outcome) {
	m, token, term := l.model, c.Session, l.masterTerms[len(l.masterTerms)-1].term
	how := m.ending[token]
	switch {
	case how != notEnding && l.endBegan[token] < term:
		l.reach(EndInherited)
	case how != notEnding:
	case c.Expire:
		l.checkExpiry(token)
		how, l.endBegan[token] = expiring, term
	default:
		how, l.endBegan[token] = closing, term
	}
	m.dropFiles(token)
	for _, claim := range m.dropClaims(token, how) {
		claim.delayFrom = r.reading.at
		l.interruptLockDelay()
	}
	if outcome.Ending != nil && !l.settings.stepped {
		l.fail("L4", "session %d is too small to need steps, and one command has not ended it", m.sessions[token])
	}
	if outcome.Ending != nil {
		m.ending[token] = how
		l.reach(map[ending]Path{closing: ClosedInSteps, expiring: ExpiredInSteps}[how])
		l.maybeInjectAt(r)
		l.interruptEnd(r)
		return
	}
	if left := m.newestClaim(token); left != nil {
		l.fail("L4", "session %d has ended, and left its claim %d", m.sessions[token], left.id)
	}
	delete(m.sessions, token)
	delete(m.ending, token)
}

// dropClaims takes one step's claims from a session, newest first. It returns those whose lock-delays begin.
func (m *model) dropClaims(session uint64, how ending) (delayed []*modelClaim) {
	for range m.steps.Claims {
		switch c := m.newestClaim(session); {
		case c == nil:
			return delayed
		case how == expiring && c.number != 0 && c.asked.LockDelay > 0:
			c.delayed, delayed = true, append(delayed, c)
		default:
			m.withdraw(c)
		}
	}
	return delayed
}

// newestClaim returns nil if the session has no claim that is not in its lock-delay.
func (m *model) newestClaim(session uint64) *modelClaim {
	claims := m.claims(func(c *modelClaim) bool { return c.session == session && !c.delayed })
	slices.SortFunc(claims, func(a, b *modelClaim) int { return cmp.Compare(b.id, a.id) })
	return cmp.Or(claims...)
}

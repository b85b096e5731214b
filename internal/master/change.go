package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
	"github.com/tallowmere/bastion/internal/state"
)

// A change is a command on its way from acceptance, through invalidation and
// the log, to its reply.
type change struct {
	command *pb.Command
	caller  caller

	// These are zero for the master's own commands.
	principal string
	size      int           // as weighed when it was accepted
	charge    share.Charge  // for that size, and for its invalidations
	tenant    *tenant       // once it is ready for the log
	modest    bool          // it is in the log, and counted in the tenant's modest
	share     *sessionShare // nil unless it is a session's

	blocked            int // open rounds that it waits for
	accepted, enqueued clock.Instant

	paced bool // startSteps started it
	work  int  // what it then adds to steps.logged, while it is in a proposal
}

// A contest is a name with changes on their way. While it lasts the name can
// be read but not cached, so one round of invalidation serves them all (C3).
type contest struct {
	changes  int
	round    *round // nil if nobody had to be told
	watchers []read // waiting for the next version
}

// change takes a client's change, unless it is one that we have seen (P8).
func (m *Master) change(from caller, sess *state.Session, c *pb.Command) {
	if reply := sess.Recall(c); reply != nil {
		from.reply(reply)
		return
	}
	key := request{c.Session, c.Request}
	if ch := m.changes[key]; ch != nil {
		ch.repeat(from, c.Change)
		return
	}
	if refusal := m.state.Vet(c.Change); refusal != nil { // through the log, so that no copy of it takes effect later (P8)
		c.Change, c.Refusal = &pb.Change{Lane: c.Change.Lane, Fingerprint: c.Change.Fingerprint}, refusal
	}
	ch := &change{command: c, caller: from}
	touches, again := m.admit(sess, ch)
	if again != nil {
		from.fail(again)
		return
	}
	m.changes[key], ch.accepted = ch, m.now
	m.prepare(ch, touches)
}

// repeat takes a request that has the number of a change on its way. If it is
// the same change, its caller is the one to get the reply. If not, the caller
// must ask again, and then the state will decide between the two.
func (ch *change) repeat(from caller, c *pb.Change) {
	first := ch.command.Change
	if c.Lane != first.GetLane() || c.Fingerprint != first.GetFingerprint() {
		from.fail(errOverloaded)
		return
	}
	ch.caller = ch.caller.yield(from)
}

// accept starts on its way a command that nothing may refuse, such as the master's own.
func (m *Master) accept(ch *change) {
	ch.accepted = m.now
	m.prepare(ch, m.state.Touches(ch.command))
}

// prepare invalidates the names that a change touches, and only then lets it
// be proposed (C2).
func (m *Master) prepare(ch *change, touches []string) {
	if len(touches) > 0 && m.state.WritesBarred() { // R1
		m.holdForRestore(ch)
		return
	}
	had := ch.command.Invalidated
	for _, name := range touches {
		if _, ok := slices.BinarySearch(had, name); ok {
			continue
		}
		c := m.contested[name]
		if c == nil {
			c = &contest{round: m.invalidate(name, clock.Never)}
			m.contested[name] = c
			ch.charge.Grow(c.round.size())
		}
		ch.charge.Grow(len(name) + nameOverhead)
		c.changes++
		if c.round.open() {
			c.round.blocks = append(c.round.blocks, ch)
			ch.blocked++
		}
		ch.command.Invalidated = append(ch.command.Invalidated, name)
	}
	slices.Sort(ch.command.Invalidated)
	m.logbook.blocked++
	if ch.blocked == 0 {
		m.enqueue(ch)
	}
}

// enqueue takes a change that waits for no cacher to the log, as its session's share allows.
func (m *Master) enqueue(ch *change) {
	ch.enqueued = m.now
	m.logbook.blocked--
	switch {
	case ch.share != nil:
		ch.share.waiting = append(ch.share.waiting, ch)
		m.includeWaiting(ch.share)
	case ch.command.Open != nil:
		m.throttle.add(m.now, ch, m.include)
	default:
		m.include(ch)
	}
}

func (m *Master) includeWaiting(sh *sessionShare) {
	for ch := sh.next(m.now); ch != nil; ch = sh.next(m.now) {
		m.throttle.add(m.now, ch, m.include)
	}
}

// finish acts on the outcome of a change.
func (m *Master) finish(ch *change, out state.Outcome) {
	m.throttle.applied(m.now, ch)
	if ch.share != nil {
		m.shares.applied(m.now, ch.share, ch.size)
		m.includeWaiting(ch.share)
	}
	m.steps.logged -= ch.work
	if out.Redo { // it would have touched a name that was not invalidated for it (C2)
		m.prepare(ch, out.Touches)
		return
	}
	c := ch.command
	m.refund(ch)
	delete(m.changes, request{c.Session, c.Request})
	if c.Expire && !ch.paced {
		m.leases.expiring--
	}
	if out.Ending == nil {
		m.countChange(ch)
	}

	switch {
	case c.Leases != nil:
		m.adoptLeases()
	case c.UnbarWrites:
		m.releaseHeldWrites()
	case c.EndDelay != nil:
		delete(m.delays.over, c.EndDelay.Number)
	case out.Ending != nil:
		m.continueEnd(out.Ending, ch)
	case out.Opened != nil:
		m.opened(out.Opened, out.Secret, ch.caller)
	case out.Reply != nil:
		ch.caller.reply(out.Reply)
	}
	if out.Ended != nil {
		m.ended(out.Ended)
	}
	for _, claim := range out.Claims {
		m.claimMoved(claim)
	}
	for _, name := range c.Invalidated {
		m.leave(name)
		m.resumeIfResident(name)
	}
}

// leave takes one change out of a name's contest.
func (m *Master) leave(name string) {
	c := m.contested[name]
	if c.changes--; c.changes == 0 {
		delete(m.contested, name)
	}
	watchers := c.watchers
	c.watchers = nil
	m.wake(watchers)
}

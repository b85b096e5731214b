package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A change is a command on its way from acceptance, through invalidation and
// the log, to its reply.
type change struct {
	command *pb.Command
	caller  caller
	charge  int    // against maxChangeBytes
	share   *share // nil unless it is a session's
	blocked int    // open rounds that it waits for

	accepted, enqueued clock.Instant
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
	key := request{c.Session, c.Request}
	if reply := sess.Recall(c); reply != nil {
		from.reply(reply)
	} else if ch := m.changes[key]; ch != nil {
		ch.caller = ch.caller.yield(from)
	} else if m.standing(sess).expiring {
		from.fail(errOverloaded) // when it asks again it will have expired
	} else if !m.afford(c) || !m.ration(sess, c) {
		from.fail(errOverloaded)
	} else if ch := m.submit(from, c); ch != nil {
		m.changes[key] = ch
	}
}

// submit accepts a client's command if there is room, and refuses it if not.
func (m *Master) submit(from caller, c *pb.Command) *change {
	ch := &change{command: c, caller: from}
	if !m.charge(ch) {
		from.fail(errOverloaded)
		return nil
	}
	m.accept(ch)
	return ch
}

func (m *Master) accept(ch *change) {
	ch.accepted = m.now
	m.prepare(ch, m.state.Touches(ch.command))
}

// prepare invalidates the names that a change touches, and only then lets it
// be proposed (C2).
func (m *Master) prepare(ch *change, touches []string) {
	had := ch.command.Invalidated
	for _, name := range touches {
		if _, ok := slices.BinarySearch(had, name); ok {
			continue
		}
		c := m.contested[name]
		if c == nil {
			c = &contest{round: m.invalidate(name)}
			m.contested[name] = c
		}
		c.changes++
		if c.round.open() {
			c.round.blocks = append(c.round.blocks, ch)
			ch.blocked++
		}
		ch.command.Invalidated = append(ch.command.Invalidated, name)
	}
	slices.Sort(ch.command.Invalidated)
	m.log.blocked++
	if ch.blocked == 0 {
		m.enqueue(ch)
	}
}

// finish acts on the outcome of a change.
func (m *Master) finish(ch *change, out state.Outcome) {
	if m.dequeue(ch); out.Redo {
		m.prepare(ch, out.Touches)
		return
	}
	c := ch.command
	m.refund(ch)
	delete(m.changes, request{c.Session, c.Request})
	m.countChange(ch)

	switch {
	case c.Leases != nil:
		m.adoptLeases()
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

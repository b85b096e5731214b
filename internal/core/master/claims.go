package master

// A claim can create its file. In every cell version the state makes the file first, and then
// may refuse the claim, with an error that says that nothing was done (P8). So the master logs
// such a claim only if the locks are sure to take it. It decides as it proposes the entry, when
// it knows all that the state will meet first: the commands ahead of the claim in the log.
//
//   - If the locks would refuse the claim now, the refusal is logged in its place (Q2).
//     That was true at a moment during the call, so it is linearizable.
//   - If the commands ahead could make them refuse it, it is deferred until those have been applied.
//     So it is, once, if it would be refused but follows a release by its own session, which may be what makes way for it.
//   - If they could fill its session's limit of claims, that session's later claims are deferred with it, or
//     some might always be ahead. A claim waits so only for older ones, and therefore not for ever.
//
// A claim for which no name was invalidated needs neither. If its node has gone by the
// time it is applied it has no effect (C2), and comes this way again with its names.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// mayCreate reports whether a command is a claim that could make its file.
func mayCreate(c *pb.Command) bool {
	return len(c.Invalidated) > 0 && c.Change.GetAcquire().GetCreate()
}

// screenClaims leaves no claim in the next entry that could make its file and then be refused.
func (b *batcher) screenClaims(p *proposal) {
	defer p.noteRivals()
	if len(b.awaitingRoom) == 0 && !slices.ContainsFunc(p.batch.Commands, mayCreate) {
		return
	}
	ahead := newCommandsAhead(b.proposed)
	changes := p.changes
	p.changes, p.batch.Commands = p.changes[:0], p.batch.Commands[:0]
	for _, ch := range changes {
		if isDeferred := b.screen(ch, ahead); isDeferred {
			ch.wasDeferred = true
			p.deferred = append(p.deferred, ch)
			continue
		}
		ahead.add(ch.command)
		p.changes, p.batch.Commands = append(p.changes, ch), append(p.batch.Commands, ch.command)
	}
}

// screen lets a change pass, replaces it with a refusal, or says that it must be deferred.
func (b *batcher) screen(ch *change, ahead *commandsAhead) (isDeferred bool) {
	c := ch.command
	if c.Change.GetAcquire() == nil {
		return false
	}
	oldest := b.awaitingRoom[c.Session]
	if oldest == ch {
		delete(b.awaitingRoom, c.Session)
	}
	mustYield := oldest != nil && oldest.order < ch.order
	sess := b.creator(c)
	if sess == nil {
		return mustYield
	}
	if refusal := b.state.RefuseClaim(sess, c); refusal != nil {
		followsRelease := ahead.releases[sess.Token] && !ch.wasDeferred
		if !followsRelease {
			replaceWithRefusal(c, refusal)
		}
		return followsRelease
	}
	if !mustYield && ahead.mayFill(sess) {
		b.awaitingRoom[c.Session] = ch
	}
	return mustYield || ahead.mayThwart(sess, c.Change.Acquire)
}

// creator returns the session of a claim that could make its file, or else nil.
func (b *batcher) creator(c *pb.Command) *state.Session {
	if !mayCreate(c) {
		return nil
	}
	return b.state.Session(c.Session)
}

// noteRivals spares the screening of later entries a visit to each plain write.
func (p *proposal) noteRivals() {
	p.rivals = p.rivals[:0]
	for _, c := range p.batch.Commands {
		if ops := c.Change.GetTxn().GetOps(); len(ops) != 1 || ops[0].Kind != pb.Op_WRITE {
			p.rivals = append(p.rivals, c)
		}
	}
}

// commandsAhead is what may be done by the commands that are in the log and not yet applied.
type commandsAhead struct {
	evicted          map[uint64]bool // by session ID
	claims           map[uint64]int  // by token
	releases         map[uint64]bool // likewise
	claimed, deleted map[string]bool // by path
}

func newCommandsAhead(proposed []*proposal) *commandsAhead {
	a := &commandsAhead{
		evicted: map[uint64]bool{}, claims: map[uint64]int{}, releases: map[uint64]bool{},
		claimed: map[string]bool{}, deleted: map[string]bool{},
	}
	for _, p := range proposed {
		for _, c := range p.rivals {
			a.add(c)
		}
	}
	return a
}

func (a *commandsAhead) add(c *pb.Command) {
	deletes := func(op *pb.Op) bool { return op.Kind == pb.Op_DELETE }
	switch {
	case c.Evict != 0:
		a.evicted[c.Evict] = true
	case c.Change.GetAcquire() != nil:
		a.claims[c.Session]++
		a.claimed[c.Change.Acquire.Path] = true
	case c.Change.GetRelease() != 0:
		a.releases[c.Session] = true
	case c.Expire, c.Change.GetClose(), slices.ContainsFunc(c.Change.GetTxn().GetOps(), deletes):
		for _, name := range c.Invalidated { // it can touch no others
			a.deleted[name] = true
		}
	}
}

// mayThwart reports whether a claim that the locks would take now could be refused
// after these commands, and yet find its node absent. Only a node that exists can be
// claimed, so a rival matters only if the node is also deleted, which its lock outlives.
func (a *commandsAhead) mayThwart(sess *state.Session, claim *pb.Acquire) bool {
	mayLoseToRival := !claim.Wait && a.claimed[claim.Path] && a.deleted[claim.Path] // mutant:Q2-mayThwart
	return mayLoseToRival || a.evicted[sess.ID] || a.mayFill(sess)
}

// mayFill reports whether these commands could leave a session with no room for another claim.
func (a *commandsAhead) mayFill(sess *state.Session) bool {
	return !sess.HasRoomForClaims(a.claims[sess.Token] + 1)
}

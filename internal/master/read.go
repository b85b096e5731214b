package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
	"github.com/tallowmere/bastion/internal/state"
)

// A read is a Read that may have to wait: for its interest to be committed,
// for contents, or, as a watch, for a change.
type read struct {
	*pb.Read
	caller   caller
	session  uint64
	kept     uint64       // the version that the proxy has
	charge   share.Charge // while it waits
	proposed bool         // its interest has been through the log
}

// An answerKey tells apart all answers that can differ.
type answerKey struct {
	name, after         string
	version             uint64
	statOnly, cacheable bool
}

// isFirst reports whether a read, which may be nil, says that its interest is new.
// Then its name is not looked up until that is committed, when the read is decided
// like any other. So if it lies, or is to be refused, it has only waited for the log.
func isFirst(r *pb.Read) bool { return r.GetFirst() && r.Interest != 0 }

// park charges for a read that is to wait until it is resumed, and reports whether there was room.
func (m *Master) park(pool *share.Pool, sess *state.Session, r *read) (ok bool) {
	r.charge, ok = pool.Take(sess.Principal(), r.SizeVT()+readOverhead)
	if ok {
		m.parked++
	}
	return ok
}

// awaitInterest parks a read until its interest is committed, and reports whether there was room.
func (m *Master) awaitInterest(sess *state.Session, r read) bool {
	if !m.park(m.pools.reads, sess, &r) {
		return false
	}
	r.proposed = true
	m.includeInterest(r)
	return true
}

func (m *Master) read(r read) {
	sess := m.state.Session(r.session)
	if sess == nil {
		r.caller.fail(state.ErrExpired)
		return
	}
	found := m.state.Lookup(r.Name)
	contest, err := m.permitRead(sess, r.Name, found)
	if err != nil {
		r.caller.fail(err)
		return
	}
	cacheable := mayCache(sess, r.Interest, found, contest)
	if cacheable || r.Interest == 0 {
		m.answer(sess, r, found, cacheable)
		return
	}
	// A watch that learns nothing new must get leave to cache, or it would
	// not be told of the next change (F4). Any other read can do without.
	noNews := r.Wait && found.Version() == r.Known
	noRoom := m.memory.refuseInterest(m.state, sess, r.Name)
	switch {
	case contest != nil:
		if noNews && m.park(m.pools.reads, sess, &r) {
			contest.watchers = append(contest.watchers, r)
			return
		}
		noRoom = errReadsFull
	case noRoom == nil && !r.proposed:
		if m.awaitInterest(sess, r) {
			return
		}
		noRoom = errReadsFull
	}
	if noNews && noRoom != nil {
		r.caller.fail(noRoom)
		return
	}
	m.answer(sess, r, found, false)
}

// mayCache is the one place where leave to cache is given, to a session that has the right to read.
func mayCache(sess *state.Session, interest uint64, found state.Lookup, c *contest) bool {
	return interest != 0 && found.HasInterest(sess, interest) && // C1
		c == nil // C3, A2
}

// answer sends a proxy no bytes that it or its client has, and each distinct
// answer once, however many ask for it.
func (m *Master) answer(sess *state.Session, r read, found state.Lookup, cacheable bool) {
	if r.caller.gone() {
		return
	}
	version := found.Version()
	if version == 0 || version == r.Known || version == r.kept {
		r.caller.confirm(version, cacheable)
		return
	}
	key := answerKey{r.Name, r.After, version, r.StatOnly, cacheable}
	if same := r.caller.link.answers[key]; same != nil {
		r.caller.join(same)
		return
	}
	if !r.StatOnly && found.Spilled() {
		m.awaitContents(sess, r)
		return
	}
	a := m.listings[key]
	if a == nil {
		if found.IsListing() && !m.effort.allows(m.now, sess.Principal(), 1) {
			r.caller.fail(errOverloaded)
			return
		}
		a = m.state.Read(r.Read)
		m.effort.charge(m.now, sess.Principal(), listedEffort*len(a.Entries))
		if a.Cacheable = key.cacheable; len(a.Entries) > 0 {
			m.listings[key] = a
		}
	}
	r.caller.link.answers[key] = r.caller.reply(&pb.Reply{Answer: a})
}

// resume looks again at reads that were parked.
func (m *Master) resume(reads []read) {
	m.parked -= len(reads)
	for part := range slices.Chunk(reads, state.WarmPart) {
		m.warmReads(part)
		for _, r := range part {
			r.charge.Release()
			m.read(r)
		}
	}
}

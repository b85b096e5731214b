package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// maxParked bounds the reads that wait. Past it, reads are answered at once
// and uncacheable, and watches are told to ask again.
const maxParked = 1 << 18

// A read is a Read that may have to wait: for its interest to be committed,
// for contents, or, as a watch, for a change.
type read struct {
	*pb.Read
	caller   caller
	session  uint64
	kept     uint64 // the version that the proxy has
	proposed bool   // its interest has been through the log
}

// An answerKey tells apart all answers that can differ.
type answerKey struct {
	name, after         string
	version             uint64
	statOnly, cacheable bool
}

// isFirst reports whether a read, which may be nil, says that its interest is new.
// Then nothing is looked up until that is committed, when the read is decided
// like any other. So if it lies, or is to be refused, it has only waited for the log.
func isFirst(r *pb.Read) bool { return r.GetFirst() && r.Interest != 0 }

func (m *Master) awaitInterest(r read) {
	m.parked++
	r.proposed = true
	m.includeInterest(r)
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
	wanted := r.Interest != 0
	cacheable := mayCache(sess, r.Interest, found, contest)
	// A watch that learns nothing new must get leave to cache, or it would
	// not be told of the next change (F4).
	noNews := r.Wait && found.Version() == r.Known

	switch {
	case cacheable || !wanted:
	case m.parked >= maxParked:
		if noNews {
			r.caller.fail(errOverloaded)
			return
		}
	case contest != nil:
		if noNews {
			m.parked++
			contest.watchers = append(contest.watchers, r)
			return
		}
	case !r.proposed && m.state.HasInterestRoom(sess):
		m.awaitInterest(r)
		return
	case noNews && !m.state.HasInterestRoom(sess):
		r.caller.fail(m.state.InterestLimit(sess))
		return
	}
	m.answer(r, found, cacheable)
}

// mayCache is the one place where leave to cache is given, to a session that has the right to read.
func mayCache(sess *state.Session, interest uint64, found state.Lookup, c *contest) bool {
	return interest != 0 && found.HasInterest(sess, interest) && // C1
		c == nil // C3, A2
}

// answer sends a proxy no bytes that it or its client has, and each distinct
// answer once, however many ask for it.
func (m *Master) answer(r read, found state.Lookup, cacheable bool) {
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
		m.awaitContents(r)
		return
	}
	a := m.listings[key]
	if a == nil {
		if m.spent() && found.IsListing() {
			r.caller.fail(errOverloaded)
			return
		}
		a = m.state.Read(r.Read)
		m.effort += len(a.Entries)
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
			m.read(r)
		}
	}
}

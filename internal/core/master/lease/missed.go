package lease

// A write waits for no session whose cache lease has lapsed. But the master notes what each such
// session has missed, and its renewals name that until it is acknowledged. So within one epoch a renewal
// accounts for every change to the session's cache, and the client can keep the rest after a lapse (C6).
// Otherwise a short stall would have a whole fleet check all its entries again, at a cell that is already late.
// What the record has no room for is covered by a summary (renewal.go). model/cache.pml checks this with RECORDS=1.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxRecentBytes holds the invalidations of about a session lease, at 10,000 a second.
	maxRecentBytes = 16 << 20
	recentOverhead = 96
	// A session may miss one invalidation for each of its interests, which pay for the memory, and spareMisses more.
	spareMisses = 16
)

// recentInvalidations are the newest that a master has begun, in order and with no gap.
type recentInvalidations struct {
	messages []*pb.Invalidation
	bytes    int
}

func (r *recentInvalidations) add(message *pb.Invalidation) {
	r.messages = append(r.messages, message)
	r.bytes += len(message.Name) + recentOverhead
	for r.bytes > maxRecentBytes {
		r.bytes -= len(r.messages[0].Name) + recentOverhead
		r.messages[0] = nil
		r.messages = r.messages[1:]
	}
}

// find returns an invalidation that has been added, or nil if it is too old.
func (r *recentInvalidations) find(id uint64) *pb.Invalidation {
	oldest := r.messages[0].Id
	if id < oldest {
		return nil
	}
	return r.messages[id-oldest]
}

// missedInvalidations are those that no longer wait for a session, though it has not acknowledged them.
type missedInvalidations struct {
	ids      []uint64
	unlisted uint64 // the newest that had no room in ids, or zero
}

// noteMissed notes that an invalidation has gone ahead without the session's acknowledgement.
func (l *Record) noteMissed(sess *state.Session, id uint64) {
	if l.missed == nil {
		l.missed = &missedInvalidations{}
	}
	m := l.missed
	if len(m.ids) < min(sess.InterestCount()+spareMisses, maxCarried) {
		m.ids = append(m.ids, id)
		return
	}
	m.unlisted = max(m.unlisted, id) // mutant:C6-noteMissed
}

// settleMissed takes the acknowledgement of the invalidations from first to last.
func (l *Record) settleMissed(first, last uint64) {
	m := l.missed
	if m == nil {
		return
	}
	m.ids = slices.DeleteFunc(m.ids, func(id uint64) bool { return first <= id && id <= last })
	if first == 0 && m.unlisted <= last {
		m.unlisted = 0
	}
	if len(m.ids) == 0 && m.unlisted == 0 {
		l.missed = nil
	}
}

// messages returns the invalidations, and reports whether all are still known.
func (m *missedInvalidations) messages(recent *recentInvalidations) (messages []*pb.Invalidation, complete bool) {
	for _, id := range m.ids {
		message := recent.find(id)
		if message == nil {
			return nil, false
		}
		messages = append(messages, message)
	}
	return messages, m.unlisted == 0
}

// count returns how many are listed. The receiver may be nil.
func (m *missedInvalidations) count() int {
	if m == nil {
		return 0
	}
	return len(m.ids)
}

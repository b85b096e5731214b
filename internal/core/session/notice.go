package session

// An invalidation may come with notice: for that long its name's answer may still be read, and the writer waits (C12).
// The entry is invalid at once for every other purpose, so its watches poll as usual. relay/notice.go has the other half.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Notice is taken only for an entry that was used this lately. For any other it would delay the writer for nothing.
const noticeIfUsed = 2 * time.Second

// invalidateWithNotice is invalidate, with notice that may be zero. The acknowledgement says whether it was taken.
func (s *Session) invalidateWithNotice(inv *pb.Invalidation, notice time.Duration) {
	e := s.reader.cache.byName.get(inv.Name)
	until := s.reader.endOfNotice(e, notice)
	ack := s.invalidate(inv)
	if until > s.lease.now && !inv.All {
		e.noticeUntil = until
		ack.Notice = int64(notice) // mutant:C12-ack
	}
}

// endOfNotice returns until when an entry that is about to be invalidated can still be read. The entry may be nil.
//
// That is never later than it could be had the invalidation been lost. A master that gets
// no acknowledgement relies on this, and so no renewal or second notice prolongs the first.
func (r *reader) endOfNotice(e *entry, notice time.Duration) clock.Instant {
	now := r.lease.now
	if e == nil || notice <= 0 || now.Sub(e.lastUsed) > noticeIfUsed {
		return 0
	}
	limit := e.noticeUntil // mutant:C12-second
	if r.cache.valid(e) {
		limit = r.lease.cacheUntil // mutant:C12-withinLease
	}
	return min(limit, now.Add(clock.LessDrift(notice))) // mutant:C12-drift
}

// onNotice returns the answer under a name if that has been invalidated with notice that has yet to end, or nil.
func (r *reader) onNotice(now clock.Instant, name string, statOnly bool) *Answer {
	e := r.cache.byName.get(name)
	if e == nil || now >= e.noticeUntil {
		return nil
	}
	return r.hit(now, e, e.lastAnswer(statOnly))
}

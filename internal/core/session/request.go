package session

// This file has what an application may ask of a session, but for locks.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Change sends a Txn, which takes effect at most once. In jeopardy it waits.
func (s *Session) Change(now clock.Instant, txn *pb.Txn, done func(*pb.Reply, error)) *Call {
	return s.ChangeBy(now, 0, txn, done)
}

// ChangeBy is Change for a caller who will cancel it at a deadline, unless that is zero.
func (s *Session) ChangeBy(now, deadline clock.Instant, txn *pb.Txn, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	whole := new(struct { // one allocation
		call    Call
		request pb.Request
		change  pb.Change
	})
	whole.change.Txn = txn
	whole.request.Change = &whole.change
	whole.request.MayShed = deadline == 0 && whole.change.IsBulk()
	whole.call = Call{request: &whole.request, window: &s.calls.changes, deadline: deadline, done: done}
	return s.calls.submit(&whole.call)
}

// SetQuota is Change for a quota.
func (s *Session) SetQuota(now clock.Instant, q *pb.Quota, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	return s.calls.submit(&Call{request: &pb.Request{Change: &pb.Change{Quota: q}}, window: &s.calls.changes, done: done})
}

// Query sends a request that changes nothing and is never cached. In jeopardy it fails.
func (s *Session) Query(now clock.Instant, r *pb.Request, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	return s.calls.submit(&Call{request: r, window: &s.calls.reads, done: done})
}

// Cancel gives up on a call, which then fails for the given cause.
func (s *Session) Cancel(c *Call, cause error) { s.calls.cancel(c, cause) }

// Cached returns the answer under a name if it is sure to be current, or nil.
// It needs no Flush.
func (s *Session) Cached(now clock.Instant, name string, statOnly bool) *Answer {
	if a := s.reader.cached(now, name, statOnly); a != nil {
		return a
	}
	return s.reader.onNotice(now, name, statOnly)
}

// CachedUnderLease is Cached for a caller that knows only on which side of CacheUntil the time is. It misses answers that are on notice.
func (s *Session) CachedUnderLease(now clock.Instant, name string, statOnly bool) *Answer {
	return s.reader.cached(now, name, statOnly)
}

// CacheUntil returns the end of the cache lease.
func (s *Session) CacheUntil() clock.Instant { return s.lease.cacheUntil }

// AreWatchedValid reports whether every watched name has an answer in the cache that has not been invalidated. It is for the lab.
func (s *Session) AreWatchedValid() bool { return s.reader.cache.areWatchedValid() }

// Read asks the master for a name that Cached did not have, and keeps the
// answer if it may and the name is admitted (doorkeeper.go). If the name is on its
// way to the cache already it waits for that, or a slow cell
// would be asked for ever more copies, and grow slower.
func (s *Session) Read(now clock.Instant, name string, statOnly bool, done func(*Answer, error)) *Call {
	s.advance(now)
	return s.reader.read(name, statOnly, done)
}

// Fetch asks the master, and leaves the cache out of it.
func (s *Session) Fetch(now clock.Instant, r *pb.Read, done func(*Answer, error)) *Call {
	s.advance(now)
	return s.reader.fetch(r, done)
}

// Watch tells of the present answer under a name, then of each later one that
// it sees, and last of the error that ends it, if one does.
func (s *Session) Watch(now clock.Instant, name string, notify func(*Answer, error)) *Watch {
	s.advance(now)
	return s.reader.watch(name, notify)
}

// EndWatch ends a watch for the given cause, unless it has ended.
func (s *Session) EndWatch(w *Watch, cause error) { s.reader.endWatch(w, cause) }

package shard

import (
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// pendingNames is a read-only view of the names that have changes on their way.
type pendingNames interface {
	// Blocks reports whether a change keeps a name out of the cache of a session, which may read it by the given list, if any.
	// IsPending says whether the coordinator keeps anything of the name, if only its history.
	Blocks(sess *state.Session, name, list string) (isBlocked, isPending bool)
}

// A Finder works out what a session may be told of a name. It writes only to itself, so each shard has one.
type Finder struct {
	state    *state.View
	pending  pendingNames
	prefetch state.Prefetcher
}

// NewFinder returns a finder that reads the state and the pending names.
func NewFinder(st *state.View, pending pendingNames) Finder {
	return Finder{state: st, pending: pending}
}

// A Finding is all that deciding a read needs. It is good until an entry is applied or an invalidation begins.
type Finding struct {
	Refusal   *pb.Error // if the session has no right to read the name
	List      string    // by which it has that right, if any
	Blocked   bool      // a change keeps the answer out of its cache; this and the next two are false for a read with no interest
	Cacheable bool
	IsPending bool
	Found     state.Lookup
}

// Find looks up a read of a session.
func (fd *Finder) Find(sess *state.Session, r *Read, f *Finding) {
	f.Found = fd.state.Lookup(r.Name)
	fd.permitRead(sess, r.Name, r.Interest, f)
	f.Cacheable = f.Refusal == nil && mayCache(sess, r.Interest, f)
}

// MayParkFirst reports whether a session has the right to a new interest, without a look at the name itself.
func (fd *Finder) MayParkFirst(sess *state.Session, r *Read) bool {
	return fd.state.Access.MayReadNear(sess, r.Name) // mutant:A1-parkFirst
}

// permitRead refuses a read that the session has no right to (A1). It comes
// before all else, and again whenever a read that waited goes on, so neither a
// known version nor another caller's answer is a way round it.
//
// For a read that asks for leave to cache, it also finds whether a change keeps the answer out of the session's cache (C3, A2).
func (fd *Finder) permitRead(sess *state.Session, name string, interest uint64, f *Finding) {
	f.List, f.Refusal = fd.state.Access.PermitRead(sess, f.Found) // mutant:A1-permitRead
	if interest != 0 {
		f.Blocked, f.IsPending = fd.pending.Blocks(sess, name, f.List)
	}
}

// mayCache is the one place where leave to cache is given, to a session that has the right to read.
func mayCache(sess *state.Session, interest uint64, f *Finding) bool {
	return interest != 0 && f.Found.HasInterest(sess, interest) && // C1 // mutant:C1-mayCache
		!f.Blocked // C3, A2 // mutant:C3-mayCache
}

// SealAnswer completes an answer that the state has made.
func SealAnswer(a *pb.Answer, key link.AnswerKey) *pb.Answer {
	a.Cacheable = key.Cacheable
	a.Checksum = a.ComputeChecksum(key.Name) // mutant:S4-answer
	return a
}

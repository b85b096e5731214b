package master

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// pendingNames is a read-only view of the names that have changes on their way.
type pendingNames interface {
	blocker(sess *state.Session, name, list string) *pendingWrite
	isPending(name string) bool
}

// A finder works out what a session may be told of a name. It writes only to itself, so each shard has one.
type finder struct {
	state   *state.State
	pending pendingNames
	replies map[answerKey]*pb.Reply // made in this phase
}

func newFinder(st *state.State, pending pendingNames) finder {
	return finder{state: st, pending: pending, replies: map[answerKey]*pb.Reply{}}
}

// A finding is all that deciding a read needs. It is good until an entry is applied or an invalidation begins.
type finding struct {
	refusal   *pb.Error     // if the session has no right to read the name
	blocker   *pendingWrite // that keeps the answer out of its cache, or nil
	cacheable bool
	isPending bool      // the name has a pendingWrite, if only for its history
	reply     *pb.Reply // with a file's answer, if that has been prepared
	found     state.Lookup
}

func (fd *finder) find(sess *state.Session, r *read, f *finding) {
	f.found = fd.state.Lookup(r.Name)
	f.blocker, f.refusal = fd.permitRead(sess, r.Name, f.found)
	f.cacheable = f.refusal == nil && mayCache(sess, r.Interest, f.found, f.blocker)
	f.isPending = fd.pending.isPending(r.Name)
}

// mayParkFirst reports whether a session has the right to a new interest, without a look at the name itself.
func (fd *finder) mayParkFirst(sess *state.Session, r *read) bool {
	return fd.state.Access.MayReadNear(sess, r.Name) // mutant:A1-parkFirst
}

// permitRead refuses a read that the session has no right to (A1). It comes
// before all else, and again whenever a read that waited goes on, so neither a
// known version nor another caller's answer is a way round it.
//
// It returns the pending write, if any, that keeps the answer out of the session's cache (C3, A2).
func (fd *finder) permitRead(sess *state.Session, name string, found state.Lookup) (*pendingWrite, *pb.Error) {
	list, err := fd.state.Access.PermitRead(sess, found)
	return fd.pending.blocker(sess, name, list), err // mutant:A1-permitRead
}

// mayCache is the one place where leave to cache is given, to a session that has the right to read.
func mayCache(sess *state.Session, interest uint64, found state.Lookup, pending *pendingWrite) bool {
	return interest != 0 && found.HasInterest(sess, interest) && // C1 // mutant:C1-mayCache
		pending == nil // C3, A2 // mutant:C3-mayCache
}

// prepareReply makes the reply to the read of a file, if that is sure to be answered at once and with its bytes.
func (fd *finder) prepareReply(r *read, f *finding) {
	isAnswered := f.refusal == nil && (f.cacheable || r.Interest == 0)
	if !isAnswered || f.found.IsListing() || !r.needsBytes(f.found.Version()) {
		return
	}
	if !r.StatOnly && f.found.Spilled() {
		return
	}
	key := r.answerKey(f)
	f.reply = fd.replies[key]
	if f.reply == nil {
		f.reply = &pb.Reply{Answer: sealAnswer(fd.state.Read(r.Read), key)}
		fd.replies[key] = f.reply
	}
}

// sealAnswer completes an answer that the state has made.
func sealAnswer(a *pb.Answer, key answerKey) *pb.Answer {
	a.Cacheable = key.cacheable
	a.Checksum = a.ComputeChecksum(key.name) // mutant:S4-answer
	return a
}

func (fd *finder) forgetReplies() { fd.replies = emptiedMap(fd.replies) }

// emptiedMap keeps a map's room only while it is well used, since clearing costs as much as the room.
func emptiedMap[K comparable, V any](m map[K]V) map[K]V {
	const wellUsed = 16
	if len(m) > 0 && len(m) < wellUsed {
		return map[K]V{}
	}
	clear(m)
	return m
}

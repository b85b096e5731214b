package master

// Shards look up the pending names while the coordinator marks them. model/stages.pml and shards.pml check the rules:
//
//   - A name is marked before its cachers are listed. A read that missed the mark had its interest in the state, and so is listed.
//   - A read looks at the state and at the marks with no install in between, and a mark stays until its change is installed.
//   - A revocation has several names, so it begins while the shards are stopped.
//   - A wide invalidation is sent by each link's shard, ahead of every renewal that it has yet to send (C10).

import (
	"hash/maphash"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const pendingStripes = 32

var stripeSeed = maphash.MakeSeed() // nothing that can be seen depends on it

// A pendingTable has the pendingWrites by name. Only the coordinator adds and deletes them, so it needs no lock to find one.
type pendingTable [pendingStripes]pendingStripe

// The lock of a pendingStripe guards its map, and each pendingWrite in it but for the invalidation. It is taken before any other.
type pendingStripe struct {
	share.Mutex
	flat.Map[string, *pendingWrite]
	_ [16]byte // to the end of its cache line
}

func (t *pendingTable) stripeOf(name string) *pendingStripe {
	return &t[maphash.String(stripeSeed, name)%pendingStripes]
}

// lock returns the pendingWrite of a name, or nil, and its stripe, which the caller must unlock.
func (t *pendingTable) lock(name string) (*pendingWrite, *pendingStripe) {
	stripe := t.stripeOf(name)
	stripe.Lock()
	return stripe.Get(name), stripe
}

// Get is for the coordinator.
func (t *pendingTable) Get(name string) *pendingWrite { return t.stripeOf(name).Get(name) }

// blocker returns the pending name, if any, that keeps a name out of a session's cache: that name, or the
// revocation of the session's right to it, which it has by the given list, if any (C3, A2).
// IsPending says whether the name itself has a pendingWrite.
func (iv *invalidator) blocker(sess *state.Session, name, list string) (_ string, isPending bool) {
	w, stripe := iv.pending.lock(name)
	isBlocked := w.blocksCaching() // mutant:C9-blocker
	stripe.Unlock()
	if isBlocked {
		return name, true
	}
	return iv.pendingRevocation(sess, list), w != nil
}

func (iv *invalidator) pendingRevocation(sess *state.Session, list string) string {
	if list == "" || !iv.IsPending(list) && iv.inheritedRevocations == 0 { // mutant:F5-blocker
		return ""
	}
	for _, who := range [...]string{sess.Principal(), pb.Everyone} { // mutant:A2-blocker
		if revocation := state.Revocation(list, who); iv.IsPending(revocation) {
			return revocation
		}
	}
	return ""
}

// lockBlocker returns the pending write of a name's blocker, and its stripe, which the caller must unlock. Both are nil if there is none.
func (iv *invalidator) lockBlocker(sess *state.Session, name, list string) (*pendingWrite, *pendingStripe) {
	found, _ := iv.blocker(sess, name, list)
	if found == "" {
		return nil, nil
	}
	w, stripe := iv.pending.lock(found)
	if w == nil || found == name && !w.blocksCaching() {
		stripe.Unlock()
		return nil, nil
	}
	return w, stripe
}

// Blocks implements shard.PendingNames.
func (iv *invalidator) Blocks(sess *state.Session, name, list string) (isBlocked, isPending bool) {
	blocker, isPending := iv.blocker(sess, name, list)
	return blocker != "", isPending
}

// IsPending reports whether a name has a pendingWrite.
func (iv *invalidator) IsPending(name string) bool {
	w, stripe := iv.pending.lock(name)
	stripe.Unlock()
	return w != nil
}

// noteAnswer takes the answer to a read that asked for leave to cache.
// It reports whether the name is now due to be calmed.
func (iv *invalidator) noteAnswer(now clock.Instant, r *shard.Read, cacheable bool) (calms bool) {
	readers := r.Readers()
	if cacheable && readers > 1 && !r.Held { // they waited only at their proxy, so wake did not count them
		iv.budget.spend(now, readers, iv.proxies())
	}
	w, stripe := iv.pending.lock(r.Name)
	defer stripe.Unlock()
	return w != nil && w.changes == 0 && w.history.noteAnswer(cacheable, readers)
}

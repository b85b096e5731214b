package state

import (
	"iter"

	"github.com/google/btree"
)

// A lock may have any number of claims, and a session thousands. The types here
// add, find and remove one claim without visiting the others.

// A claimQueue is a lock's holders or its waiters: a doubly linked list in order of arrival.
type claimQueue struct {
	first, last *Claim
	len         int
}

func (q *claimQueue) push(c *Claim) {
	c.prev, c.next = q.last, nil
	if q.last == nil {
		q.first = c
	} else {
		q.last.next = c
	}
	q.last = c
	q.len++
}

// remove takes out a claim that is in the queue.
func (q *claimQueue) remove(c *Claim) {
	if c.prev == nil {
		q.first = c.next
	} else {
		c.prev.next = c.next
	}
	if c.next == nil {
		q.last = c.prev
	} else {
		c.next.prev = c.prev
	}
	c.prev, c.next = nil, nil
	q.len--
}

// head returns the first claims, up to a limit.
func (q *claimQueue) head(limit int) []*Claim {
	claims := make([]*Claim, 0, min(max(q.len, 0), limit))
	for c := q.first; c != nil && len(claims) < limit; c = c.next {
		claims = append(claims, c)
	}
	return claims
}

// sessionClaims are one session's claims, in order of ID. The zero value has none.
type sessionClaims struct{ tree *btree.BTreeG[claimByID] }

type claimByID struct {
	id    uint64
	claim *Claim
}

func (t *sessionClaims) add(c *Claim) {
	if t.tree == nil {
		// A free list for each session would take more memory than its claims usually do.
		t.tree = btree.NewWithFreeListG(16, func(a, b claimByID) bool { return a.id < b.id }, btree.NewFreeListG[claimByID](0))
	}
	t.tree.ReplaceOrInsert(claimByID{c.ID, c})
}

func (t *sessionClaims) remove(c *Claim) {
	t.tree.Delete(claimByID{id: c.ID})
	if t.tree.Len() == 0 {
		t.tree = nil // a session with no claims is not charged for it
	}
}

func (t *sessionClaims) len() int {
	if t.tree == nil {
		return 0
	}
	return t.tree.Len()
}

// get returns the claim of that ID, or nil.
func (t *sessionClaims) get(id uint64) *Claim {
	if t.tree == nil {
		return nil
	}
	found, _ := t.tree.Get(claimByID{id: id})
	return found.claim
}

// newest returns the claim with the highest ID. There must be one.
func (t *sessionClaims) newest() *Claim {
	found, _ := t.tree.Max()
	return found.claim
}

// from yields the claims from an ID upward. None may be added or removed meanwhile.
func (t *sessionClaims) from(id uint64) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		if t.tree != nil {
			t.tree.AscendGreaterOrEqual(claimByID{id: id}, func(found claimByID) bool { return yield(found.claim) })
		}
	}
}

// A claimIndex finds claims across all locks. All but changed follows from the locks.
type claimIndex struct {
	granted map[uint64]*Claim     // by the number of the grant
	delayed *btree.BTreeG[*Claim] // those in their lock-delay, in order of grant
	// grantable has the path of each lock whose first waiter conflicts with no holder.
	// Such a waiter is kept back only by an entry's limit on work, or after a restore.
	grantable *btree.BTreeG[string]

	grants     roster[uint64]    // the keys of granted
	ofSessions roster[[2]uint64] // the token and ID of each claim that is in its session's claims

	// changed has the claims' own records that changed since TakeChanges. One may come again, and then the later counts.
	changed []changedClaim
}

func newClaimIndex() claimIndex {
	return claimIndex{
		granted:    map[uint64]*Claim{},
		delayed:    btree.NewG(32, func(a, b *Claim) bool { return a.number < b.number }),
		grantable:  btree.NewOrderedG[string](32),
		grants:     newRoster[uint64](),
		ofSessions: newRoster[[2]uint64](),
	}
}

func (x *claimIndex) addGrant(c *Claim) {
	x.granted[c.number] = c
	x.grants.add(c.number)
}

func (x *claimIndex) removeGrant(c *Claim) {
	delete(x.granted, c.number)
	x.grants.remove(c.number)
}

func (x *claimIndex) addToSession(sess *Session, c *Claim) {
	sess.claims.add(c)
	x.ofSessions.add([2]uint64{c.Token, c.ID})
}

func (x *claimIndex) removeFromSession(sess *Session, c *Claim) {
	sess.claims.remove(c)
	x.ofSessions.remove([2]uint64{c.Token, c.ID})
}

// updateGrantable keeps grantable in step with a lock whose holders or waiters have changed.
func (x *claimIndex) updateGrantable(l *lock) {
	if first := l.waiters.first; first != nil && l.compatible(first) {
		x.grantable.ReplaceOrInsert(l.path)
	} else {
		x.grantable.Delete(l.path)
	}
}

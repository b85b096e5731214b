package state

// The checks that hold a record in memory to its checksum or seal, and an absence to a second structure (S5). See sum.go.

import (
	"github.com/cespare/xxhash/v2"
)

func (m *cellMeta) verify() {
	if m.computeSum() != m.sum { // mutant:S5-cell
		m.corruption.report("the cell's own record is altered")
	}
}

// verify takes the node that was found at a path, or nil. It returns that node's checksum.
func (t *tree) verify(path string, n *node) uint64 {
	if n == nil {
		return 0
	}
	sum := n.computeSum(path)
	if sealOf(sum) != n.seal { // mutant:S5-node
		t.corruption.report("%q is altered", path)
	}
	return sum
}

func (n *node) hasItsContents() bool {
	return n.contents == "" || xxhash.Sum64String(n.contents) == n.checksum
}

// verifyContents checks those of a node's that are in memory.
func (t *tree) verifyContents(path string, n *node) {
	if !n.hasItsContents() { // mutant:S5-contents
		t.corruption.report("the contents of %q are altered", path)
	}
}

// verify checks the nodes that a draft has only looked at. Those that it changes are checked as they are
// replaced, unless it has failed: the master may log a failure as a refusal, which no other replica works out again.
func (d *draft) verify(hasFailed bool) {
	for _, e := range d.edits.all {
		if hasFailed || e.next == e.old { // mutant:S5-draft
			d.state.tree.verify(e.path, e.old)
		}
	}
}

// verifyList takes what a list, which may be nil, has said of a principal.
func (ac *AccessControl) verifyList(aclName string, l *aclList, principal string, said bool) {
	var isSound bool
	if l == nil {
		n := ac.tree.get(listPath(aclName))
		isSound = n == nil || n.dir
	} else {
		isSound = said && !l.everyone || said == l.hasHashOf(principal) // no accident puts a name in the set
	}
	if !isSound {
		ac.tree.corruption.report("the list %q is not as its file has it", aclName)
	}
}

func (at *AccountTable) verifyQuota(principal string) {
	if quotaSum(at.quotas[principal]) != at.quotaSums[principal] { // mutant:S5-quota
		at.corruption.report("the quota of %q is missing or altered", principal)
	}
}

func (sess *Session) verify(found *corruption) {
	if sess.computeSum() != sess.sum { // mutant:S5-session
		found.report("session %d is altered", sess.ID)
	}
}

// verifyLanes checks those that the session has, of so many from the first on.
func (st *SessionTable) verifyLanes(sess *Session, first, count int) {
	for i := first; i < min(first+count, len(sess.lanes)); i++ {
		if l := &sess.lanes[i]; laneSum(sess.Token, i, l.reply()) != l.sum { // mutant:S5-lane
			st.meta.corruption.report("lane %d of session %d is altered", i, sess.ID)
		}
	}
}

// verifyInterest checks that the interest's place is in its topic's list. That is seldom so by accident, and takes no visit to the list.
func (it *InterestTable) verifyInterest(sess *Session, in interest) (isSound bool) {
	isSound = int(uint32(in.topic)) < it.topics.bySlot.len && in.place() < len(it.topic(in).sessions)
	if !isSound {
		it.meta.corruption.report("an interest of session %d is altered", sess.ID)
	}
	return isSound
}

// verifiedSlots returns those of a topic's sessions, or none if they are altered.
func (it *InterestTable) verifiedSlots(topic int32) []int32 {
	t := it.topics.bySlot.at(topic)
	var sum uint64
	for _, slot := range t.sessions {
		sum += slotSum(int(slot))
	}
	if sum != t.slotsSum { // mutant:S5-cachers
		it.meta.corruption.report("the cachers of %q are altered", t.name)
		return nil
	}
	return t.sessions
}

func slotSum(slot int) uint64 { return uint64(derivedChecksum.number(uint64(slot))) }

// verifyLock takes the lock that was found at a path, or nil. It checks all that decides whether that is busy.
func (lt *LockTable) verifyLock(path string, l *lock) {
	if lt.byPath[path] == nil && lt.active.has(path) { // mutant:S5-lock-absent
		lt.meta.corruption.report("the lock of %q is missing", path)
	}
	if l == nil {
		return
	}
	isSound := l.path == path && sealOf(lockSum(path, l.generation)) == l.seal
	for _, q := range []*claimQueue{&l.holders, &l.waiters} {
		isSound = isSound && (q.len == 0) == (q.first == nil)
		if q.first != nil {
			lt.verifyClaim(q.first)
		}
	}
	if !isSound {
		lt.meta.corruption.report("the lock of %q is altered", path)
	}
}

func (lt *LockTable) verifyClaim(c *Claim) { c.verify(lt.meta) }

func (c *Claim) verify(meta *cellMeta) {
	if c.computeSum() != c.sum { // mutant:S5-claim
		meta.corruption.report("a claim on %q is altered", c.path)
	}
}

// verifiedHead returns the first claims of a queue, up to a limit.
func (lt *LockTable) verifiedHead(q *claimQueue, limit int) []*Claim {
	claims := q.head(limit)
	for _, c := range claims {
		lt.verifyClaim(c)
	}
	if len(claims) != min(q.len, limit) {
		lt.meta.corruption.report("a lock has %d claims in a queue of %d", len(claims), q.len)
	}
	return claims
}

package state

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
)

// Export visits every record that a store of this state would hold, in no certain order. A key may come again, and then the later counts.
// It is for when the store is damaged. Only contents that have left memory are asked of stored, which need not be trusted.
// Those that it does not give are left unread, and the result says whether any of them was not unread already.
// Afterwards the state can only be exported again, since its interest log no longer continues the old store's.
func (s *State) Export(stored func(key string) []byte, visit func(Record) error) (hasNewUnread bool, _ error) {
	s.TakeChanges() // and drop them: they continue the old store, and their pages of interests would be stale in the new
	e := &exporter{State: s, visit: visit}
	s.changes.mark(cellKey)
	s.changes.mark(inventoryKey)
	s.changes.mark(waitsKey)
	// This is about the order of the keys, which spares the new store most compactions.
	for _, markAll := range []func(){e.markSessions, e.logInterestsAfresh, e.markNodes, e.markLocks, e.markQuotas} {
		markAll()
		e.flush()
	}
	s.tree.walk("", func(path string, n *node) bool {
		if n.isExternal() && e.err == nil {
			e.err = e.visitContents(path, n, stored)
		}
		return e.err == nil
	})
	return e.hasNewUnread, cmp.Or(e.err, s.Damage())
}

// An exporter marks every record as changed, and takes the changes a few at a time, so that it needs little memory.
type exporter struct {
	*State
	visit  func(Record) error
	marked int   // since the last flush
	err    error // the first that visit returned; it is not called again

	hasNewUnread bool
}

// exportStep is about how many records, or interests, are taken at once.
const exportStep = 256

func (e *exporter) count(marked int) {
	if e.marked += marked; e.marked >= min(exportStep, e.meta.steps.Records) {
		e.flush()
	}
}

func (e *exporter) flush() {
	e.marked = 0
	for r := range e.TakeChanges().Records() {
		if e.err == nil && !r.Delete && r.Key[0] != kindContents {
			e.err = e.visit(r)
		}
	}
}

func (e *exporter) markSessions() {
	for _, token := range e.Sessions.tokens() {
		sess := e.Session(token)
		e.changes.markSession(sess)
		e.Sessions.markLanePages(sess)
		e.count(1 + len(sess.lanes))
	}
}

// logInterestsAfresh replaces the interest log with one that has just the present interests.
func (e *exporter) logInterestsAfresh() {
	it, tokens := &e.Interests, e.Sessions.tokens()
	it.log = newInterestLog()
	for _, token := range tokens {
		for _, in := range e.Session(token).interests {
			it.topic(in).alias = 0
		}
	}
	for _, token := range tokens {
		it.relogAll(e.Session(token))
		e.count(len(e.Session(token).interests))
	}
}

func (e *exporter) eachPath(mark func(path string)) {
	mark(name.Root)
	e.tree.walk("", func(path string, _ *node) bool {
		mark(path)
		e.count(1)
		return e.err == nil
	})
}

func (e *exporter) markNodes() {
	e.eachPath(func(path string) { e.changes.markPath(&e.tree, path) })
}

func (e *exporter) markLocks() {
	e.eachPath(func(path string) {
		if e.tree.nodes.idleLock(path).exists {
			e.changes.mark(lockKey(path))
		}
	})
	for path, l := range e.Locks.byPath {
		e.changes.mark(lockKey(path))
		for _, c := range slices.Concat(l.holders.head(l.holders.len), l.waiters.head(l.waiters.len)) {
			if l.split {
				e.Locks.claims.noteChanged(c)
			}
			e.count(1)
		}
	}
}

func (e *exporter) markQuotas() {
	for principal := range e.Accounts.quotas {
		e.changes.mark(quotaKey(principal))
	}
}

func (e *exporter) visitContents(path string, n *node, stored func(key string) []byte) error {
	r := Record{Key: []byte(contentsKey(path)), Value: n.sharedContents()}
	if !n.spilled() {
		return e.visit(r)
	}
	r.Value = stored(contentsKey(path))
	if IDOfContents(r.Value) != n.contentsID() { // mutant:S6-export
		r.Value = nil
		e.hasNewUnread = e.hasNewUnread || !e.Contents.IsUnread(path)
	}
	return e.visit(r)
}

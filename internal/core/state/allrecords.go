package state

import (
	"slices"
	"strings"
)

// Export visits every record that a store of this state would hold, in no certain order. It is for when the
// store is damaged. Only contents that have left memory are asked of stored, which need not be trusted: a
// load of the records checks them. Afterwards the state can only be exported again, since its interest log no longer continues the old store's.
func (s *State) Export(stored func(key string) ([]byte, error), visit func(Record) error) error {
	s.markAll()
	for r := range s.TakeChanges().Records() {
		if r.Delete || r.Key[0] == kindContents {
			continue
		}
		if err := visit(r); err != nil {
			return err
		}
	}
	var err error
	s.tree.walk("", func(path string, n *node) bool {
		if !n.isExternal() {
			return true
		}
		r := Record{Key: []byte(contentsKey(path)), Value: n.sharedContents()}
		if n.spilled() {
			r.Value, err = stored(contentsKey(path))
		}
		if err == nil {
			err = visit(r)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	return s.Damage()
}

// markAll marks every record as changed, but for those of contents.
func (s *State) markAll() {
	s.changes.mark(cellKey)
	for principal := range s.Accounts.quotas {
		s.changes.mark(quotaKey(principal))
	}
	for packed := range s.tree.nodes.all() {
		path := strings.Clone(packed.path())
		s.changes.markPath(&s.tree, path)
		if s.tree.nodes.idleLock(path).exists {
			s.changes.mark(lockKey(path))
		}
	}
	for path, l := range s.Locks.byPath {
		s.changes.mark(lockKey(path))
		for _, c := range slices.Concat(l.holders.head(l.holders.len), l.waiters.head(l.waiters.len)) {
			if l.split {
				s.Locks.claims.changed[claimKey{path, c.position}] = c.record()
			}
		}
	}
	for _, token := range s.Sessions.tokens() {
		s.changes.markSession(s.Session(token))
		s.Sessions.markLanePages(s.Session(token))
	}
	s.Interests.logAfresh()
}

// logAfresh replaces the interest log with one that has just the present interests.
func (it *InterestTable) logAfresh() {
	it.log = newInterestLog()
	tokens := it.sessions.tokens()
	for _, token := range tokens {
		for _, in := range it.sessions.get(token).interests {
			it.topic(in).alias = 0
		}
	}
	for _, token := range tokens {
		it.relogAll(it.sessions.get(token))
	}
}

package state

import (
	"encoding/binary"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// On disk the state is a set of records. The first byte of a key is its kind,
// chosen so that in key order a record refers only to those before it.
const (
	kindCell = iota + 1
	kindSession
	kindInterest
	kindNode
	kindLock
	kindQuota
	kindContents
)

const (
	cellKey  = string(rune(kindCell))
	tokenLen = 8
)

func nodeKey(path string) string { return string(rune(kindNode)) + path }
func lockKey(path string) string { return string(rune(kindLock)) + path }

func quotaKey(principal string) string { return string(rune(kindQuota)) + principal }

func sessionKey(token uint64) string {
	key := [1 + tokenLen]byte{kindSession}
	binary.BigEndian.PutUint64(key[1:], token)
	return string(key[:])
}

// UntakenRevisions returns how far the revision has risen since TakeChanges.
func (s *State) UntakenRevisions() uint64 { return s.meta.revision - s.Contents.takenRevision }

// PrepareChanges does a part of TakeChanges' work if that is too much for one step, and reports whether
// the rest is little enough. Entries may be applied between calls, but no Save may be under way.
// Each call also makes up for those entries, so that it gets to the end however many they are.
// It first finishes the spilling that the last Save began, so that this cannot fall behind.
// Unless Contents.MustSpill, it may run beside queries.
func (s *State) PrepareChanges() (ready bool) {
	if !s.Contents.spill() {
		return false
	}
	keys, ready := s.changes.quota(s.meta.steps.Records)
	if !ready {
		s.prepare(keys)
	}
	return ready
}

// prepare captures the present values of up to so many dirty keys, sessions and nodes.
func (s *State) prepare(limit int) {
	nodes := s.changes.prepareNodes(limit)
	for part := range slices.Chunk(nodes, PrefetchBatch) {
		prefetchChangedNodes(part)
		for i := range part {
			s.captureNode(&part[i])
		}
	}
	tokens := s.changes.prepareSessions(limit - len(nodes))
	for part := range slices.Chunk(tokens, PrefetchBatch) {
		s.savePrefetcher.prefetchRecords(&s.View, part)
		s.changes.prepared = s.Sessions.capture(s.changes.prepared, part)
	}
	records := s.changes.prepare(limit - len(nodes) - len(tokens))
	for i := range records {
		records[i].value = s.record(records[i].key)
	}
}

// captureNode checks all that will be saved of a node.
func (s *State) captureNode(c *changedNode) {
	n := c.node
	if n == nil {
		return
	}
	s.tree.verify(c.path, n)
	if c.withContents || !n.isExternal() {
		s.tree.verifyContents(c.path, n)
	}
	if c.withContents && n.isExternal() {
		s.Contents.take(c.path, n)
	}
	c.lock = s.Locks.recordInNode(c.path)
}

// TakeChanges returns the changes since it was last called. They may be saved only if Damage is nil afterwards.
// It may run beside queries.
func (s *State) TakeChanges() Changes {
	s.Interests.settle()
	s.meta.setSavedSum(s.Sum())
	s.prepare(s.changes.left())
	s.Contents.takenRevision = s.meta.revision
	s.planner.dropSpares()
	return Changes{s.changes.take(), s.changes.takeNodes(), s.Interests.log.take(), s.Locks.takeChangedClaims(), s.events.take()}
}

// Saved says that the changes last taken can be read from the store.
func (s *State) Saved() { s.Contents.saved() }

// record returns the present value for a key other than that of a node, an interest, a claim or contents, or nil.
func (s *State) record(key string) pb.Message {
	kind, rest := key[0], key[1:]
	switch kind {
	case kindCell:
		if key == inventoryKey {
			return s.meta.inventoryRecord()
		}
		if key == waitsKey {
			return s.meta.waitsRecord()
		}
		return s.meta.record()
	case kindSession:
		return s.Sessions.record(rest)
	case kindLock:
		if l := s.Locks.find(rest); l != nil && !l.isInNode() {
			return l.record()
		}
	case kindQuota:
		s.Accounts.verifyQuota(rest)
		if q := s.Accounts.quotas[rest]; q != nil {
			return q
		}
	}
	return nil
}

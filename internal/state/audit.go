package state

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An audit hashes about this much of the tree, and as much again of sessions:
// well under a millisecond's work.
const (
	auditBytes    = 1 << 20
	auditOverhead = 2 << 10 // for each record, so that small ones count too
)

// Audit hashes a part of the state, as it is in memory: the counts of
// everything, the next nodes after the last audit with their locks, the
// sessions named, and the accounts and quotas of both.
//
// Replicas that do so at one place in the log must agree.
// One audit after another goes round the whole state, and none takes long.
func (s *State) Audit(a *pb.Audit) uint64 {
	h := &auditor{state: s, sum: xxhash.New()}
	h.numbers(uint64(len(s.tree.nodes)), uint64(s.tree.index.Len()), uint64(len(s.locks)), uint64(s.topics.byName.len), uint64(s.SessionCount()))
	h.numbers(uint64(len(s.lists)), uint64(len(s.accounts)), uint64(len(s.quotas)))
	h.record(cellKey)
	h.record(quotaKey(pb.Everyone))
	h.node(name.Root)

	h.room = auditBytes
	s.dirty[cellKey] = struct{}{}
	s.audited = s.tree.tour(s.audited, func(path string) bool {
		h.node(path)
		return h.room > 0
	})

	h.room = auditBytes
	for _, token := range a.Sessions {
		if sess := s.Session(token); sess != nil && h.room > 0 {
			h.session(sess)
		}
	}
	return h.sum.Sum64()
}

// AuditedAll reports whether the last audit reached the end of the tree, so that the next begins a new tour of it.
func (s *State) AuditedAll() bool { return s.audited == "" }

type auditor struct {
	state *State
	sum   *xxhash.Digest
	room  int
}

func (h *auditor) write(b []byte) {
	_, _ = h.sum.Write(b) // never fails
	h.room -= len(b)
}

func (h *auditor) numbers(ns ...uint64) {
	var b [8]byte
	for _, n := range ns {
		h.write(binary.BigEndian.AppendUint64(b[:0], n))
	}
}

func (h *auditor) record(key string) {
	if m := h.state.record(key); m != nil {
		h.message(key, m)
	}
}

func (h *auditor) message(key string, m pb.Message) {
	h.write([]byte(key))
	h.write(pb.Encode(m))
	h.room -= auditOverhead
}

// file hashes a node alike wherever its contents are. If they are in memory they
// add their true checksum, and otherwise the one that they should have.
func (h *auditor) file(path string, n *node) {
	r, held := n.record(), n.checksum
	if !n.spilled() {
		held = xxhash.Sum64(n.contents)
	}
	r.Contents, r.Apart = nil, uint32(n.size())
	h.message(nodeKey(path), r)
	_, _ = h.sum.Write(binary.BigEndian.AppendUint64(nil, held))
	// Room moves the cursor, which is replicated: every release must count it alike.
	h.room -= n.size()
}

func (h *auditor) node(path string) {
	h.file(path, h.state.tree.nodes[path])
	h.record(lockKey(path))
	h.account(h.state.tree.nodes[path].writer)
	if aclName, ok := listName(path); ok && h.state.lists[aclName] != nil {
		h.list(h.state.lists[aclName])
	}
}

func (h *auditor) account(a *account) {
	h.write([]byte(a.name))
	h.numbers(uint64(a.files), uint64(a.bytes), uint64(len(a.sessions)), uint64(a.interests))
	h.record(quotaKey(a.name))
}

func (h *auditor) list(l *list) {
	var sum uint64 // the same in any order
	for member := range l.members {
		sum += xxhash.Sum64String(member)
	}
	if l.everyone {
		sum++
	}
	h.numbers(sum)
}

// session leaves out the wording of errors, which may differ between releases.
func (h *auditor) session(sess *Session) {
	h.numbers(sess.Token, sess.ID, uint64(len(sess.ephemerals)), uint64(sess.role))
	h.account(sess.account)
	h.numbers(slices.Sorted(maps.Keys(sess.claims))...)
	for _, r := range sess.lanes {
		h.numbers(r.Id, uint64(r.Error.GetCode()), r.Revision, r.Grant.GetNumber(), r.Fingerprint)
	}
	h.numbers(sess.cancelled...)
	var sum uint64 // the same in any order
	one := auditor{sum: xxhash.New()}
	for _, in := range sess.interests {
		t := h.state.topic(in)
		one.sum.Reset()
		one.write([]byte(t.name))
		one.numbers(in.number, uint64(len(t.sessions)), h.state.Slots()[t.sessions[in.at]].Token)
		sum += one.sum.Sum64()
	}
	h.numbers(sum)
	h.room += one.room
}

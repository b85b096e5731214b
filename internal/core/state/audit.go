package state

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// allSessionsVersion is the first cell version in which no client can keep an audit from a session. An audit
// then hashes every session that it names, since the master has bounded their work and will not name them
// again until its next tour. It also covers the names of the interests that its sample leaves out.
const allSessionsVersion = 3

// An audit hashes about this much of the tree: well under a millisecond's work.
// Before allSessionsVersion, it stops at as much again of sessions.
const (
	auditBytes    = 1 << 20
	auditOverhead = 2 << 10 // for each record, so that small ones count too

	// From cell version 2 an audit hashes only a sample of a lock or a session that is very large.
	auditClaims       = 128 // of a lock's holders, of its waiters, and of a session's claims
	auditInterests    = 1024
	auditItemOverhead = 64 // for each claim, and each member of a list
)

// Audit hashes a part of the state, as it is in memory: the counts of
// everything, the next nodes after the last audit with their locks, the
// sessions named, and the accounts and quotas of both.
//
// Replicas that do so at one place in the log must agree.
// One audit after another goes round the whole state, and none takes long.
func (s *State) Audit(a *pb.Audit) uint64 {
	h := &auditor{state: s, sum: xxhash.New()}
	h.numbers(uint64(s.tree.nodes.len()), uint64(s.tree.index.len), uint64(s.Locks.len()), uint64(s.Interests.topics.byName.len), uint64(s.Sessions.Len()))
	h.numbers(uint64(len(s.Access.lists)), uint64(len(s.Accounts.byName)), uint64(len(s.Accounts.quotas)))
	cell := s.meta.record()
	cell.Sum = 0 // it is that of this replica's last save
	h.message(cellKey, cell)
	h.record(quotaKey(pb.Everyone))
	h.node(name.Root) // mutant:V1-Audit

	h.budget = auditBytes
	next := s.tree.walk(s.meta.auditCursor, func(path string, _ *node) bool {
		h.node(path)
		s.Locks.migrateRecord(path) // mutant:B1-migrateRecord
		return h.budget > 0
	})
	s.meta.verify()
	s.meta.setAuditCursor(next)
	s.meta.reseal()

	h.budget = auditBytes
	s.writePrefetcher.forAudit(&s.View, prefetch.FirstPart(a.Sessions, PrefetchBatch))
	for _, token := range a.Sessions {
		if sess := s.Session(token); sess != nil && (h.budget > 0 || s.meta.version >= allSessionsVersion) {
			h.session(sess)
		}
	}
	return h.sum.Sum64()
}

// AuditedAll reports whether the last audit reached the end of the tree, so that the next begins a new walk of it.
func (s *View) AuditedAll() bool { return s.meta.auditCursor == "" }

// An auditor hashes the parts of one audit. It only reads the state.
type auditor struct {
	state  *State
	sum    *xxhash.Digest
	budget int
}

func (h *auditor) write(b []byte) {
	_, _ = h.sum.Write(b) // never fails
	h.budget -= len(b)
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
	h.budget -= auditOverhead
}

// file hashes a node alike wherever its contents are. If they are in memory they
// add their true checksum, and otherwise the one that they should have.
func (h *auditor) file(path string, n *node) {
	r, held := n.record(), n.checksum
	if !n.spilled() {
		held = xxhash.Sum64String(n.contents)
	}
	r.Contents, r.ExternalSize = nil, uint32(n.size())
	h.message(nodeKey(path), r)
	_, _ = h.sum.Write(binary.BigEndian.AppendUint64(nil, held))
	// The budget moves the cursor, which is replicated: every release must count it alike.
	h.budget -= n.size()
}

func (h *auditor) node(path string) {
	n := h.state.tree.get(path)
	h.file(path, n)
	h.lock(path)
	h.account(n.writer)
	if aclName, ok := listName(path); ok && h.state.Access.lists[aclName] != nil {
		h.list(h.state.Access.lists[aclName])
	}
}

func (h *auditor) lock(path string) {
	l := h.state.Locks.find(path)
	if l == nil || !h.state.meta.boundsWork() {
		h.record(lockKey(path))
		return
	}
	h.numbers(l.generation, uint64(l.holders.len), uint64(l.waiters.len))
	for _, c := range append(l.holders.head(auditClaims), l.waiters.head(auditClaims)...) {
		h.claim(c)
	}
}

func (h *auditor) claim(c *Claim) {
	h.write(pb.Encode(c.record()))
	h.budget -= auditItemOverhead
}

func (h *auditor) account(a *account) {
	h.write([]byte(a.name))
	h.numbers(uint64(a.files), uint64(a.bytes), uint64(len(a.sessions)), uint64(a.interests))
	h.record(quotaKey(a.name))
}

func (h *auditor) list(l *aclList) {
	var sum uint64 // the same in any order
	for member := range l.members {
		sum += xxhash.Sum64String(member)
	}
	if l.everyone {
		sum++
	}
	if h.state.meta.boundsWork() {
		h.budget -= auditItemOverhead * len(l.members)
	}
	h.numbers(sum)
}

// session leaves out the wording of errors, which may differ between releases.
func (h *auditor) session(sess *Session) {
	h.numbers(sess.Token, sess.ID, uint64(sess.ephemerals.len()), uint64(sess.role))
	h.account(sess.account)
	h.sessionClaims(sess)
	for _, l := range sess.lanes {
		r := l.reply()
		h.numbers(r.Id, uint64(r.Error.GetCode()), r.Revision, r.Grant.GetNumber(), r.Fingerprint)
	}
	h.numbers(sess.cancelled...)
	if h.state.meta.version >= OwnLeaseVersion {
		h.numbers(uint64(sess.Lease))
	}
	if sess.Grace != 0 {
		h.numbers(uint64(sess.Grace))
	}
	if sess.forgotten != 0 {
		h.numbers(sess.forgotten)
	}
	if sess.bar.through != 0 {
		h.numbers(sess.bar.through, uint64(sess.bar.fromLane))
	}
	if h.state.meta.version >= allSessionsVersion {
		h.numbers(sess.namesHash)
	}
	var sum uint64 // the same in any order
	one := auditor{sum: xxhash.New()}
	for _, in := range h.sampleInterests(sess) {
		if !h.state.Interests.verifyInterest(sess, in) {
			break
		}
		t := h.state.Interests.topic(in)
		one.sum.Reset()
		one.write([]byte(t.name))
		one.numbers(in.number, uint64(len(t.sessions)), h.state.Sessions.Slots()[t.sessions[in.place()]].Token)
		sum += one.sum.Sum64()
	}
	h.numbers(sum)
	h.budget += one.budget
}

// sessionClaims hashes a run of claims that begins at another place in each audit.
func (h *auditor) sessionClaims(sess *Session) {
	if !h.state.meta.boundsWork() {
		for c := range sess.claims.from(0) {
			h.numbers(c.ID)
		}
		return
	}
	h.numbers(uint64(sess.claims.len()), uint64(sess.ending))
	from, left := uint64(0), auditClaims
	if sess.claims.len() > auditClaims {
		from = scramble(h.state.meta.revision) % sess.claims.newest().ID
	}
	for c := range sess.claims.from(from) {
		if left == 0 {
			break
		}
		h.claim(c)
		left--
	}
}

// sampleInterests returns those of a session's interests that are to be hashed in full.
// Replicas keep them in different orders, so a sample is chosen by their numbers.
func (h *auditor) sampleInterests(sess *Session) []interest {
	if len(sess.interests) <= h.state.meta.stepLimit(auditInterests) {
		return sess.interests
	}
	var sample []interest
	var sum uint64
	threshold := math.MaxUint64 / uint64(len(sess.interests)) * (auditInterests / 2)
	for _, in := range sess.interests {
		sum += in.number
		if scramble(in.number+h.state.meta.revision) < threshold && len(sample) <= auditInterests {
			sample = append(sample, in)
		}
	}
	h.numbers(sum, uint64(len(sess.interests)))
	if len(sample) > auditInterests {
		return nil // the client has given many of them one number, and no part of those is the same everywhere
	}
	return sample
}

// scramble spreads consecutive numbers evenly over all 64 bits.
func scramble(n uint64) uint64 { return n * 0x9e3779b97f4a7c15 }

// AuditWork estimates what it takes to audit the session. The unit is one of its lanes.
func (sess *Session) AuditWork() int {
	return len(sess.lanes) + min(sess.claims.len(), auditClaims)/2 + min(len(sess.interests), auditInterests)/4
}

package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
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
	return string(binary.BigEndian.AppendUint64([]byte{kindSession}, token))
}

// A Record is a piece of the state to be saved, or deleted.
type Record = struct {
	Key, Value []byte
	Delete     bool
}

// Changes are the records that changed between two moments, as of the second.
// They share nothing that can change with the State, so another goroutine may
// take the trouble of encoding them.
type Changes struct {
	records  []changedRecord // a key may come again, and then the later counts
	register register
	claims   map[claimKey]*pb.ClaimRecord
}

type changedRecord struct {
	key      string
	value    pb.Message // nil if it has gone, or is contents
	contents []byte     // which are their record's value as they are
	order    int        // among all the changes; only Records uses it
}

// Rewriting reports whether the changes since TakeChanges are many, and mostly
// to records that had changed already. To wait then spares the store the most.
func (s *State) Rewriting() bool {
	const many = 1000
	return s.revision-s.contents.taken > uint64(len(s.dirty)+len(s.prepared)+len(s.claims.changed)+many)
}

// PrepareChanges does a part of TakeChanges' work if that is too much for one step, and reports whether
// the rest is little enough. Entries may be applied between calls, but no Save may be under way.
// Each call also makes up for those entries, so that it gets to the end however many they are.
// It first finishes the spilling that the last Save began, so that this cannot fall behind.
func (s *State) PrepareChanges() (ready bool) {
	if !s.spill() {
		return false
	}
	if len(s.prepared) == 0 {
		s.unprepared = len(s.dirty)
	}
	if s.unprepared <= s.steps.Records {
		return true
	}
	s.unprepared -= s.steps.Records
	s.prepare(len(s.dirty) - s.unprepared)
	return false
}

// prepare moves up to so many of the dirty keys to prepared, with their present values.
func (s *State) prepare(limit int) {
	first := len(s.contents.saving)
	s.prepared = slices.Grow(s.prepared, len(s.dirty))
	for key := range s.dirty {
		if limit == 0 {
			break
		}
		limit--
		r := changedRecord{key: key, value: s.record(key)}
		if key[0] == kindContents {
			r.contents = s.takeContents(key[1:])
		}
		s.prepared = append(s.prepared, r)
		delete(s.dirty, key)
	}
	// They were taken in a map's order, and a simulation must replay exactly.
	slices.SortFunc(s.contents.saving[first:], func(a, b resident) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.path, b.path))
	})
}

// TakeChanges returns the changes since it was last called.
func (s *State) TakeChanges() Changes {
	s.prepare(len(s.dirty))
	changes := Changes{s.prepared, s.register.take(), s.claims.changed}
	s.prepared = nil
	s.contents.taken = s.revision
	s.dirty = map[string]struct{}{}
	s.claims.changed = map[claimKey]*pb.ClaimRecord{}
	return changes
}

// Records encodes the changes, in key order and each key once.
func (c Changes) Records() iter.Seq[Record] {
	all := slices.Concat(c.records, c.register.changes(), changedClaims(c.claims))
	for i := range all {
		all[i].order = i
	}
	slices.SortFunc(all, func(a, b changedRecord) int { return cmp.Or(strings.Compare(a.key, b.key), b.order-a.order) })
	all = slices.CompactFunc(all, func(a, b changedRecord) bool { return a.key == b.key }) // keeps the latest
	return func(yield func(Record) bool) {
		for _, changed := range all {
			r := Record{Key: []byte(changed.key), Value: changed.contents, Delete: changed.value == nil && changed.contents == nil}
			if changed.value != nil {
				r.Value = pb.Encode(changed.value)
			}
			if !yield(r) {
				return
			}
		}
	}
}

// record returns the present value for a key other than that of an interest, a claim or contents, or nil.
func (s *State) record(key string) pb.Message {
	kind, rest := key[0], key[1:]
	switch kind {
	case kindCell:
		return &pb.CellRecord{Version: s.version, Revision: s.revision, Leases: s.leases, Barred: s.barred, WritesBarred: s.writesBarred, Audited: s.audited}
	case kindSession:
		return s.sessionRecord(rest)
	case kindNode:
		if n := s.tree.nodes[rest]; n != nil {
			return n.record()
		}
	case kindLock:
		if l := s.locks[rest]; l != nil {
			return l.record()
		}
	case kindQuota:
		if q := s.quotas[rest]; q != nil {
			return q
		}
	}
	return nil
}

func (n *node) record() *pb.NodeRecord {
	r := &pb.NodeRecord{
		Dir: n.dir, Owner: n.owner, Instance: n.instance, Generation: n.generation, AclGeneration: n.aclGeneration,
		Listing: n.listing, Checksum: n.checksum, Acl: n.acl, Writer: n.writer.name,
	}
	if n.apart {
		r.Apart = n.count
	} else {
		r.Children, r.Contents = uint64(n.count), n.contents
	}
	return r
}

// sessionIn returns the session whose token begins the rest of a key, or nil.
func (s *State) sessionIn(rest string) *Session {
	if len(rest) < tokenLen {
		return nil
	}
	return s.Session(binary.BigEndian.Uint64([]byte(rest[:tokenLen])))
}

var (
	errOrphan = errors.New("it belongs to no session")
	errKey    = fmt.Errorf("%w: its key is unknown", version.ErrUnsupported)
)

// Restore adds a saved record to a new state. Records must come in key order, and
// be followed by Restored. It keeps neither slice, and of contents only a mark.
func (s *State) Restore(key, value []byte) error {
	err := errKey
	if len(key) > 0 {
		err = s.restore(key[0], string(key[1:]), value)
	}
	if err != nil {
		return fmt.Errorf("record %q: %w", key, err)
	}
	return nil
}

func (s *State) restore(kind byte, rest string, value []byte) error {
	switch {
	case kind == kindCell:
		return s.restoreCell(value)
	case kind == kindSession && len(rest) == tokenLen:
		var r pb.SessionRecord
		err := decode(&r, value)
		sess := &Session{Token: binary.BigEndian.Uint64([]byte(rest)), ID: r.Id, Evicted: r.Evicted, ending: r.Ending, Lease: time.Duration(r.Lease), lanes: r.Lanes, cancelled: r.Cancelled}
		s.sessions.add(sess)
		s.enrol(sess, r.Principal)
		return err
	case kind == kindSession && len(rest) == tokenLen+1:
		return s.restoreLanePage(rest, value)
	case kind == kindInterest:
		return s.restoreInterests(string(rune(kind))+rest, value)
	case kind == kindNode && pb.CheckPath(rest) == nil:
		return s.restoreNode(rest, value)
	case kind == kindContents:
		s.RestoreMarks(mark(rest, xxhash.Sum64(value)))
		return nil
	case kind == kindLock:
		return s.restoreLock(rest, value)
	case kind == kindQuota:
		s.quotas[rest] = &pb.Quota{}
		return decode(s.quotas[rest], value)
	}
	return errKey
}

// restoreCell comes first, so no other record is read unless its version is supported (V2).
func (s *State) restoreCell(value []byte) error {
	var r pb.CellRecord
	err := decode(&r, value)
	s.version, s.revision, s.leases, s.barred, s.audited = r.Version, r.Revision, r.Leases, r.Barred, r.Audited
	s.writesBarred = r.WritesBarred
	s.contents.taken, s.contents.saved = r.Revision, r.Revision
	return cmp.Or(version.CheckCell(max(r.Version, firstVersion)), err)
}

func (s *State) restoreNode(path string, value []byte) error {
	var r pb.NodeRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	if r.Owner != 0 && s.Session(r.Owner) == nil {
		return errOrphan
	}
	if r.Apart != 0 {
		s.contents.unmatched += mark(path, r.Checksum)
	}
	s.put(path, &node{
		dir: r.Dir, owner: r.Owner, instance: r.Instance, generation: r.Generation, aclGeneration: r.AclGeneration,
		listing: r.Listing, apart: r.Apart != 0, count: max(uint32(r.Children), r.Apart), checksum: r.Checksum, contents: r.Contents,
		acl: s.sharedACL(path, r.Acl), writer: s.account(r.Writer),
	})
	return nil
}

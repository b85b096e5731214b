package state

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

var (
	errOrphan = fmt.Errorf("%w: it belongs to no session", ErrCorrupt)
	errKey    = fmt.Errorf("%w: its key is unknown", version.ErrUnsupported)
)

// A DecodedRecord is a saved record on which the work that needs no State has been done,
// so that another goroutine can do it. It shares no memory with the key and value that it came from.
type DecodedRecord struct {
	key string
	err error

	// The kinds that come by the million are in one of these, and the others are in value.
	session      *pb.SessionRecord
	page         *pb.InterestLogPage
	node         *pb.NodeRecord
	contentsHash uint64
	value        []byte
}

// DecodeRecord prepares a record for RestoreDecoded, which reports any error.
func DecodeRecord(key, value []byte) DecodedRecord {
	r := DecodedRecord{key: string(key)}
	if len(key) == 0 {
		r.err = errKey
		return r
	}
	switch kind, rest := r.key[0], r.key[1:]; {
	case kind == kindSession && len(rest) == tokenLen:
		r.session = &pb.SessionRecord{}
		r.err = decode(r.session, value)
	case len(r.key) > len(interestLogKey) && strings.HasPrefix(r.key, interestLogKey):
		r.page = &pb.InterestLogPage{}
		r.err = decode(r.page, value)
	case kind == kindNode && pb.CheckPath(rest) == nil:
		r.node = &pb.NodeRecord{}
		r.err = decode(r.node, value)
	case kind == kindContents:
		r.contentsHash = contentsHash(rest, xxhash.Sum64(value))
	default:
		r.value = bytes.Clone(value)
	}
	return r
}

// Restore adds a saved record to a new state. Records must come in key order, and
// be followed by Restored. It keeps neither slice, and of contents only a hash.
func (s *State) Restore(key, value []byte) error { return s.RestoreDecoded(DecodeRecord(key, value)) }

// RestoreDecoded is the part of Restore that DecodeRecord leaves.
func (s *State) RestoreDecoded(r DecodedRecord) error {
	err := r.err
	if err == nil {
		err = s.restore(r)
	}
	if err != nil {
		return fmt.Errorf("record %q: %w", r.key, err)
	}
	return nil
}

func (s *State) restore(r DecodedRecord) error {
	switch kind, rest := r.key[0], r.key[1:]; {
	case kind == kindCell:
		err := s.meta.restore(r.value)
		s.Contents.takenRevision, s.Contents.savedRevision = s.meta.revision, s.meta.revision
		return err
	case r.session != nil:
		s.Sessions.restore(rest, r.session)
		return nil
	case kind == kindSession && len(rest) == tokenLen+1:
		return s.Sessions.restoreLanePage(rest, r.value)
	case r.page != nil:
		return s.Interests.restorePage(r.key[len(interestLogKey):], r.page)
	case r.key == interestLogKey:
		return s.Interests.log.restore(r.value)
	case kind == kindInterest:
		return s.Interests.restoreLegacy(r.key, r.value)
	case r.node != nil:
		return s.restoreNode(rest, r.node)
	case kind == kindContents:
		s.Contents.RestoreHashes(r.contentsHash)
		return nil
	case kind == kindLock:
		return s.Locks.restore(rest, r.value)
	case kind == kindQuota:
		return s.Accounts.restoreQuota(rest, r.value)
	}
	return errKey
}

func (s *State) restoreNode(path string, r *pb.NodeRecord) error {
	if r.Owner != 0 && s.Session(r.Owner) == nil {
		return errOrphan
	}
	if r.ExternalSize != 0 {
		s.Contents.expect(path, r.Checksum)
	}
	n := &node{
		dir: r.Dir, owner: r.Owner, instance: r.Instance, generation: r.Generation, aclGeneration: r.AclGeneration,
		listing: r.Listing, count: uint32(r.Children) + r.ExternalSize, checksum: r.Checksum,
		acl: s.tree.sharedACL(path, r.Acl), writer: s.Accounts.account(r.Writer),
	}
	n.shareContents(r.Contents)
	s.tree.verifyContents(path, n)
	s.replace(path, s.tree.nodes[path], n)
	s.Locks.restoreFromNode(path, r.Lock)
	return nil
}

// Restored ends a series of Restores. It fails with ErrBadContents unless every
// file had its contents among them, and there were no others. It fails with ErrCorrupt
// unless the rest add up to the sum that was saved with them.
func (s *State) Restored() error {
	if s.Contents.hashBalance != 0 {
		return fmt.Errorf("%w, for at least one file", ErrBadContents)
	}
	s.verifyLoaded()
	return s.Damage()
}

package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/pb"
)

// ErrUnknownEntry means that a later release wrote an entry of the log.
var ErrUnknownEntry = errors.New("unknown kind of log entry")

// An Entry is a committed entry of the log.
type Entry struct {
	Index, Term uint64
	// Data is what was proposed, or nil in an entry of consensus's own. It may
	// be kept, but must not be changed.
	Data []byte
	// Altered, unless nil, says that it must not be applied: this replica's log or memory is damaged.
	Altered error

	members membership
}

// Voters returns those who were voters at this entry. By the time that it is
// handed out, Node.Position may be past later changes.
func (e Entry) Voters() []Member {
	return slices.DeleteFunc(slices.Clone(e.members), func(m Member) bool { return m.Learner })
}

// The first byte of a normal entry says what the rest is. An entry with no
// bytes at all opens a term.
const (
	tagData        = 1 // the caller's, from below cell version 3
	tagLease       = 2 // a pb.PeerLease
	tagAdmission   = 3 // a pb.PeerAdmission
	tagChecksummed = 4 // as tagData, and then a checksum
	tagStamp       = 5 // a pb.PeerStamp
)

// after returns the Position that follows p once e is applied, and the
// caller's data if e holds any.
func (p Position) after(e *raftpb.Entry) (next Position, data []byte, err error) {
	next = p
	next.Index, next.Term = e.GetIndex(), e.GetTerm()
	switch {
	case changesMembers(e):
		next.members, err = decodeMembership(e.Data)
		next.admissions, next.grownTo = p.admissions.of(next.members), p.grownToAfter()
		next.history = p.historyAfter(next)
	case len(e.Data) == 0:
		return next, nil, nil
	case e.Data[0] == tagData:
		return next, e.Data[1:], nil
	case e.Data[0] == tagChecksummed:
		return next, checksummedData(e), nil
	case e.Data[0] == tagLease:
		next.lease, err = decodeLeaseTerms(e.Data[1:])
	case e.Data[0] == tagAdmission:
		next.admissions, err = p.admissions.after(e)
		next.history = p.historyAfter(next)
	case e.Data[0] == tagStamp:
		next.history, err = p.historyAfterStamp(e.Data[1:])
	default:
		err = ErrUnknownEntry
	}
	return next.sealed(p), nil, err
}

func changesMembers(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

func hasTag(e *raftpb.Entry, tag byte) bool {
	return !changesMembers(e) && len(e.Data) > 0 && e.Data[0] == tag
}

// changesElectorate reports whether e is a change of membership, an admission or a stamp.
func changesElectorate(e *raftpb.Entry) bool {
	return changesMembers(e) || hasTag(e, tagAdmission) || hasTag(e, tagStamp)
}

// encodeMembership wraps the whole new membership as a configuration change,
// so that raft holds back elections while it is committed but not applied.
func encodeMembership(term uint64, members membership) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: withChecksumField(term, pb.Encode(members.proto()))}
}

func decodeMembership(b []byte) (membership, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(b, &change); err != nil {
		return nil, err
	}
	var m pb.PeerMembership
	if err := m.UnmarshalVT(change.Context); err != nil {
		return nil, err
	}
	return membershipFrom(&m)
}

func decodeLeaseTerms(b []byte) (leaseTerms, error) {
	var m pb.PeerLease
	if err := m.UnmarshalVT(b); err != nil {
		return leaseTerms{}, err
	}
	return leaseTermsFrom(&m)
}

// checkEntries returns an error unless entries can be applied, and can follow
// the entry at index, of the given term.
func checkEntries(index, term uint64, entries []*raftpb.Entry) error {
	for _, e := range entries {
		if e.GetIndex() != index+1 || e.GetTerm() < max(term, 1) {
			return errors.New("log entries are out of order")
		}
		if _, _, err := (Position{}).after(e); err != nil {
			return err
		}
		index, term = e.GetIndex(), e.GetTerm()
	}
	return nil
}

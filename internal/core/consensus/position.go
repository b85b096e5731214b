package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Position is a place in the log, together with what consensus had learned
// from the entries up to it. The state store saves one atomically with the
// effects of those entries, and one heads every snapshot.
//
// The zero Position is that of an empty store. Positions are immutable, and
// may be shared between goroutines.
type Position struct {
	Index, Term uint64

	founding   founding
	ancestors  []uint64 // see ancestry.go; never changed in place
	members    membership
	grownTo    int // the most voters that an earlier membership had, if that was past the founding's limit; otherwise zero
	admissions admissions
	history    history
	lease      leaseTerms

	seal uint64 // see seal.go
}

// Members returns the cell's replicas as of p, sorted by name.
func (p Position) Members() []Member { return slices.Clone(p.members) }

// ActiveVoterNames returns those of the members that are neither learners nor suspended.
func (p Position) ActiveVoterNames() (names []string) {
	ids := p.activeVoters()
	for _, m := range p.members {
		if slices.Contains(ids, m.ID) {
			names = append(names, m.Name)
		}
	}
	return names
}

// Marshal encodes p for ParsePosition.
func (p Position) Marshal() []byte {
	if p.Index == 0 {
		return nil
	}
	return pb.Encode(&pb.PeerPosition{
		Index: p.Index, Term: p.Term, Founding: p.founding.proto(), Ancestors: p.ancestors,
		Membership: p.members.proto(), GrownTo: uint32(p.grownTo), Admissions: p.admissions.proto(), Lease: p.lease.proto(),
		History: p.history.proto(),
	})
}

// ParsePosition decodes what Marshal returned. No bytes mean the zero Position.
func ParsePosition(b []byte) (Position, error) {
	if len(b) == 0 {
		return Position{}, nil
	}
	var m pb.PeerPosition
	if err := m.UnmarshalVT(b); err != nil {
		return Position{}, fmt.Errorf("malformed log position: %w", err)
	}
	if m.Index == 0 || m.Term == 0 || max(m.Index, m.Term) > maxCounter {
		return Position{}, errors.New("malformed log position: index or term out of range")
	}
	members, membersErr := membershipFrom(m.Membership)
	lease, leaseErr := leaseTermsFrom(m.Lease)
	if err := errors.Join(membersErr, leaseErr); err != nil {
		return Position{}, fmt.Errorf("malformed log position: %w", err)
	}
	at := Position{
		Index: m.Index, Term: m.Term, founding: foundingFrom(m.Founding), ancestors: m.Ancestors,
		members: members, grownTo: int(min(m.GrownTo, maxMembers)), admissions: admissionsFrom(m.Admissions), lease: lease,
		history: historyFrom(m.History),
	}
	if at.founding.cell() == 0 && (at.Index > 1 || len(at.founding.nonces) != len(members)) {
		return Position{}, errors.New("malformed log position: it does not say how its cell was founded")
	}
	return at.sealed(Position{}), nil
}

// leaseTerms is what the log says about the master lease at some entry.
type leaseTerms struct {
	// No lease that rests on this entry or an earlier one runs for longer than
	// length after this entry was proposed.
	length time.Duration
}

func (t leaseTerms) proto() *pb.PeerLease {
	return &pb.PeerLease{Nanos: int64(t.length)}
}

func leaseTermsFrom(m *pb.PeerLease) (leaseTerms, error) {
	t := leaseTerms{length: time.Duration(m.GetNanos())}
	if t.length < 0 || t.length > maxLease {
		return leaseTerms{}, fmt.Errorf("master lease of %v is out of range", t.length)
	}
	return t, nil
}

// HasMember reports whether, as of p, the member of that name has that id.
func (p Position) HasMember(name string, id uint64) bool { return p.members.has(name, id) }

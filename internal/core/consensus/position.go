package consensus

import (
	"errors"
	"fmt"
	"slices"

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
	lease      int64 // the last pb.PeerLease. Nothing rests on it, but a replica of 1c4515cb must come to the same Position.

	seal uint64 // see seal.go
}

// Members returns the cell's replicas as of p, sorted by name.
func (p Position) Members() []Member { return slices.Clone(p.members) }

// Marshal encodes p for ParsePosition.
func (p Position) Marshal() []byte {
	if p.Index == 0 {
		return nil
	}
	return pb.Encode(&pb.PeerPosition{
		Index: p.Index, Term: p.Term, Founding: p.founding.proto(), Ancestors: p.ancestors,
		Membership: p.members.proto(), GrownTo: uint32(p.grownTo), Admissions: p.admissions.proto(), Lease: &pb.PeerLease{Nanos: p.lease},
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
	members, err := membershipFrom(m.Membership)
	if err != nil {
		return Position{}, fmt.Errorf("malformed log position: %w", err)
	}
	at := Position{
		Index: m.Index, Term: m.Term, founding: foundingFrom(m.Founding), ancestors: m.Ancestors,
		members: members, grownTo: int(min(m.GrownTo, maxMembers)), admissions: admissionsFrom(m.Admissions), lease: m.Lease.GetNanos(),
		history: historyFrom(m.History),
	}
	if at.founding.cell() == 0 && (at.Index > 1 || len(at.founding.nonces) != len(members)) {
		return Position{}, errors.New("malformed log position: it does not say how its cell was founded")
	}
	return at.sealed(Position{}), nil
}

// HasMember reports whether, as of p, the member of that name has that id.
func (p Position) HasMember(name string, id uint64) bool { return p.members.has(name, id) }

package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// A founding is how a cell began, and gives the cell its id.
//
// Each of the first members, the founders, draws a random number when its disk is
// prepared. They exchange these before any of them votes, and the cell's id is the
// hash of them all. So two cells differ if even one founder's disk was prepared
// afresh. A token from the operator would not do that, as a script would reuse it.
//
// Every Position has its cell's founding, so that any member can tell a founder
// whose disk has gone back to before the exchange from the founder of another cell.
type founding struct {
	configHash uint64   // a hash of the founders' names and addresses, the first state, and the options
	nonces     []uint64 // in order of name; zero if not yet known; never changed in place
	raised     limit    // the cell's limit, if it was founded with a higher one than the founders' number gives; otherwise zero
	declared   declaration
}

func (f founding) founders() int { return len(f.nonces) }

// limit rounds an even number of founders up, or such a cell would have no room for a replacement.
func (f founding) limit() limit { return max(f.raised, limit(f.founders()/2)) }

func (f founding) requiresProof() bool { return f.raised == unlimited }

// FoundOptions are what a founding may add to its members and contents.
type FoundOptions struct {
	// Date is the time of day, from which this disk expires. It must be zero if an earlier release could run the cell.
	Date time.Time

	// GuardsSoleVoters means that the cell begins at version 9 or later: see sole.go.
	GuardsSoleVoters bool

	// Ancestors is the lineage of the cell that this one replaces, if any: see ancestry.go.
	// All founders must share its first and last ids, which give the id that callers keep.
	Ancestors []uint64

	// RequireProof means that the cell never starts without a majority that is proven or vouched for. All founders must share it.
	//
	// Former members' disks can then do no harm even if wall clocks are wrong, and no change of members needs the
	// operator's word. It is off because the cell then needs an operator after every power cut. Turn it on if clocks
	// may be wrong by more than a day, and waiting is better than any loss. See journal/old-disks.md.
	RequireProof bool

	// BadDisks, unless nil, is the most voters' disks that are ever old, empty or copied at once. All founders must share it.
	//
	// With fewer than the largest minority, the cell restarts from a power cut without some of its voters. It is off because
	// one more bad disk can then lose confirmed writes. Turn it on with seven voters, or if waiting for a person is the
	// greater risk. See journal/bad-disks.md.
	BadDisks *int
}

// Found returns the Position that the store of the founder called self must hold
// before its first start; its log may be empty. The nonce must be random, and
// contents is a hash of what else is in the store.
//
// All founders must be given the same members, options and contents, and all must be up
// for the first election.
func Found(members []Member, self string, nonce, contents uint64) (Position, error) {
	return FoundOptions{}.Found(members, self, nonce, contents)
}

// Found is the function Found with these options.
func (o FoundOptions) Found(members []Member, self string, nonce, contents uint64) (Position, error) {
	sorted := membership(slices.Clone(members))
	slices.SortFunc(sorted, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	for i, m := range sorted {
		sorted[i].ID = founderID(m.Name)
	}
	if err := sorted.check(); err != nil {
		return Position{}, err
	}
	place := sorted.find(self)
	if place < 0 {
		return Position{}, fmt.Errorf("replica %q is not among the founders: add it to the list", self)
	}
	declared, err := o.declaration(len(sorted))
	if err != nil {
		return Position{}, err
	}
	f := founding{nonces: make([]uint64, len(sorted)), declared: declared}
	if o.RequireProof { // mutant:limit-Found
		f.raised = unlimited
	}
	f.configHash = o.hash(f, sorted, contents)
	f.nonces[place] = nonce | 1 // mutant:identity-Found
	// No log holds entry 1, so an empty replica always begins with a snapshot,
	// which tells it who the members are.
	at := Position{Index: 1, Term: 1, founding: f, members: sorted}
	if !o.Date.IsZero() {
		at.history.stamp = o.Date.UnixNano()
		at.history.guarded = o.GuardsSoleVoters && declared.allowsNoBadDisks()
	}
	return at.sealed(Position{}).withAncestors(o.Ancestors), nil
}

// hash covers all that founders must share, but for the cell's name, which every connection checks.
func (o FoundOptions) hash(f founding, members membership, contents uint64) uint64 {
	words := []uint64{contents, uint64(f.declared), uint64(f.raised)}
	for _, m := range members {
		words = append(words, m.ID, xxhash.Sum64String(m.Addr))
	}
	if len(o.Ancestors) > 0 {
		words = append(words, o.Ancestors[0], o.Ancestors[len(o.Ancestors)-1])
	}
	var encoded []byte
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint64(encoded, word)
	}
	return xxhash.Sum64(encoded)
}

func (p Position) withFounding(f founding) Position {
	next := p
	next.founding = f
	return next.sealed(p)
}

// founderID returns a founder's id as a member. That need only be unique within
// the cell, whose later members get random ones.
func founderID(name string) uint64 { return idOf(name) }

// cell returns the cell's id, or zero if a nonce is not yet known.
func (f founding) cell() uint64 {
	if len(f.nonces) == 0 || slices.Contains(f.nonces, 0) {
		return 0
	}
	return xxhash.Sum64(pb.Encode(f.proto())) | 1
}

// agrees reports whether other is the same founding, as far as f knows it.
func (f founding) agrees(other founding) bool {
	return f.configHash == other.configHash && f.raised == other.raised && f.declared == other.declared &&
		slices.EqualFunc(f.nonces, other.nonces, func(known, nonce uint64) bool { return known == 0 || known == nonce })
}

// only returns f with no nonce but that of the founder in one place.
func (f founding) only(place int) founding {
	own := founding{configHash: f.configHash, nonces: make([]uint64, len(f.nonces)), raised: f.raised, declared: f.declared}
	own.nonces[place] = f.nonces[place]
	return own
}

func (f founding) proto() *pb.PeerFounding {
	return &pb.PeerFounding{ConfigHash: f.configHash, Nonces: f.nonces, Limit: uint32(f.raised), TooManyBadDisks: uint32(f.declared)}
}

func foundingFrom(m *pb.PeerFounding) founding {
	return founding{
		configHash: m.GetConfigHash(), nonces: m.GetNonces(), raised: limit(min(m.GetLimit(), uint32(unlimited))),
		declared: declaration(min(m.GetTooManyBadDisks(), maxMembers)),
	}
}

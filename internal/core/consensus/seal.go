package consensus

// A Position stays in memory for as long as its process runs. Every Save writes it out afresh, and each change of members
// is made from it, so a flipped bit would come to be stored by every replica. It therefore carries a checksum, called its seal.

import (
	"errors"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// ErrAlteredPosition means that this replica's memory is damaged.
var ErrAlteredPosition = errors.New("the record of the cell's members fails its checksum")

// Check returns ErrAlteredPosition unless p is as it was made. It allocates nothing.
func (p Position) Check() error {
	if p.seal != p.checksum() {
		return ErrAlteredPosition
	}
	return nil
}

// sealed returns p, which has just been made from an earlier Position, with a seal. That is broken if the earlier one's was.
func (p Position) sealed(earlier Position) Position {
	p.seal = p.checksum() ^ earlier.seal ^ earlier.checksum()
	return p
}

// checksum is zero for the zero Position. It leaves out the index and the term, which each entry replaces.
func (p Position) checksum() uint64 {
	h := wordHash(0).add(p.founding.configHash, uint64(p.founding.raised), uint64(p.founding.declared), uint64(p.grownTo), uint64(p.lease.length))
	h = h.add(p.founding.nonces...).add(p.ancestors...)
	h = h.addMembers(p.members)
	var admitted wordHash // a sum, since a map has no order
	for member, a := range p.admissions {
		admitted += wordHash(0).add(member, a.run, a.index, a.term)
	}
	h = h.add(uint64(admitted), uint64(p.history.stamp)).addFlag(p.history.begun).addFlag(p.history.shrinking).add(p.history.joining...)
	h = h.addFlag(p.history.guarded)
	for _, old := range p.history.pasts {
		h = h.add(uint64(old.left), uint64(old.size)).add(old.voters...)
	}
	return uint64(h)
}

// checksum covers a change of voters, which stays in memory from its announcement until it is proposed.
func (c *voterChange) checksum() uint64 {
	return uint64(wordHash(0).add(c.announcement).addFlag(bool(c.images)).addMembers(c.members))
}

// A wordHash changes with any one of its words, since each step can be undone.
type wordHash uint64

func (h wordHash) add(words ...uint64) wordHash {
	const odd = 0x9e3779b97f4a7c15
	for _, word := range words {
		h = wordHash(bits.RotateLeft64((uint64(h)^word)*odd, 29))
	}
	return h
}

func (h wordHash) addFlag(isSet bool) wordHash {
	if isSet {
		return h.add(1)
	}
	return h.add(0)
}

func (h wordHash) addMembers(members membership) wordHash {
	for _, m := range members {
		h = h.add(xxhash.Sum64String(m.Name), xxhash.Sum64String(m.Addr), xxhash.Sum64String(m.Replaces), m.ID).addFlag(m.Learner)
	}
	return h
}

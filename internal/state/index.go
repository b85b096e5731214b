package state

import "hash/maphash"

const indexShards = 256

// An index finds a slot by the hash of its key: a session's by its token, as
// every KeepAlive must, and a topic's by its name, as every read must. It has no
// keys, so the caller says whether a slot is the one.
//
// Go's map takes several steps through memory, each waiting for the last. Here
// the place is known from the hash alone, so a whole batch can be fetched at
// once (see warm.go). It is in shards so that no growth stops the loop for long.
// As in a map the hash is seeded, for clients have a say in the keys. Nothing
// that can be seen depends on the seed.
type index struct {
	seed   maphash.Seed
	odd    uint64 // drawn from the seed
	shards [indexShards]shard
	len    int
}

// A shard has each hash in the first free cell from its home onward.
type shard struct {
	cells []cell // a power of two, and never full
	used  int
}

type cell struct {
	hash uint32 // 0 if free
	slot int32
}

func newIndex() *index {
	x := &index{seed: maphash.MakeSeed()}
	x.odd = maphash.String(x.seed, "odd") | 1
	for i := range x.shards {
		x.shards[i].cells = make([]cell, 2)
	}
	return x
}

// hashToken need only multiply, since a token is a hash already.
func (x *index) hashToken(token uint64) uint32 { return max(uint32(token*x.odd>>32), 1) }

func (x *index) hashName(name string) uint32 { return max(uint32(maphash.String(x.seed, name)), 1) }

func (x *index) shard(hash uint32) *shard { return &x.shards[hash%indexShards] }

func (s *shard) home(hash uint32) int { return s.wrap(int(hash / indexShards)) }

func (s *shard) wrap(i int) int { return i & (len(s.cells) - 1) }

// find returns the slot that has the hash and is the one wanted.
func (x *index) find(hash uint32, wanted func(slot int32) bool) (slot int32, ok bool) {
	s := x.shard(hash)
	for i := s.home(hash); s.cells[i].hash != 0; i = s.wrap(i + 1) {
		if c := s.cells[i]; c.hash == hash && wanted(c.slot) {
			return c.slot, true
		}
	}
	return 0, false
}

// add takes a slot that is not there.
func (x *index) add(hash uint32, slot int32) {
	s := x.shard(hash)
	if s.used++; s.used*2 > len(s.cells) {
		old := s.cells
		s.cells = make([]cell, 2*len(old))
		for _, c := range old {
			if c.hash != 0 {
				s.place(c)
			}
		}
	}
	s.place(cell{hash, slot})
	x.len++
}

func (s *shard) place(c cell) {
	i := s.home(c.hash)
	for s.cells[i].hash != 0 {
		i = s.wrap(i + 1)
	}
	s.cells[i] = c
}

// remove takes out a slot that is there, and moves back those that had to pass it.
func (x *index) remove(hash uint32, slot int32) {
	s := x.shard(hash)
	hole := s.home(hash)
	for s.cells[hole] != (cell{hash, slot}) {
		hole = s.wrap(hole + 1)
	}
	for i := s.wrap(hole + 1); s.cells[i].hash != 0; i = s.wrap(i + 1) {
		if s.wrap(i-s.home(s.cells[i].hash)) >= s.wrap(i-hole) {
			s.cells[hole], hole = s.cells[i], i
		}
	}
	s.cells[hole] = cell{}
	s.used--
	x.len--
}

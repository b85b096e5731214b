package state

import "hash/maphash"

const tokenShards = 256

// A tokenTable finds a session's slot by its token, as every KeepAlive must.
//
// Go's map takes several steps through memory, each waiting for the last. Here
// the place is known from the token alone, so a whole batch can be fetched at
// once (see warm.go). It is in shards so that no growth stops the loop for long.
// As in a map the hash is seeded, for clients have a say in their tokens. Nothing
// that can be seen depends on the seed.
type tokenTable struct {
	seed   maphash.Seed
	shards [tokenShards]tokenShard
	len    int
}

// A tokenShard has each token in the first free cell from its home onward.
type tokenShard struct {
	cells []tokenCell // a power of two, and never full
	used  int
}

type tokenCell struct {
	token uint64 // 0 if free
	slot  int32
	hash  uint32
}

func newTokenTable() *tokenTable {
	t := &tokenTable{seed: maphash.MakeSeed()}
	for i := range t.shards {
		t.shards[i].cells = make([]tokenCell, 2)
	}
	return t
}

func (t *tokenTable) hash(token uint64) uint32 { return uint32(maphash.Comparable(t.seed, token)) }

func (t *tokenTable) shard(hash uint32) *tokenShard { return &t.shards[hash%tokenShards] }

func (s *tokenShard) home(hash uint32) int { return s.wrap(int(hash / tokenShards)) }

func (s *tokenShard) wrap(i int) int { return i & (len(s.cells) - 1) }

// find returns where a token is, or would be put.
func (s *tokenShard) find(token uint64, hash uint32) int {
	i := s.home(hash)
	for s.cells[i].token != token && s.cells[i].token != 0 {
		i = s.wrap(i + 1)
	}
	return i
}

func (t *tokenTable) get(token uint64, hash uint32) (slot int32, ok bool) {
	s := t.shard(hash)
	c := &s.cells[s.find(token, hash)]
	return c.slot, c.token != 0
}

// add takes a token that is not there.
func (t *tokenTable) add(token uint64, slot int) {
	hash := t.hash(token)
	s := t.shard(hash)
	if s.used++; s.used*4 > len(s.cells)*3 {
		old := s.cells
		s.cells = make([]tokenCell, 2*len(old))
		for _, c := range old {
			if c.token != 0 {
				s.cells[s.find(c.token, c.hash)] = c
			}
		}
	}
	s.cells[s.find(token, hash)] = tokenCell{token, int32(slot), hash}
	t.len++
}

// remove takes out a token that is there, and moves back those that had to pass it.
func (t *tokenTable) remove(token uint64) {
	hash := t.hash(token)
	s := t.shard(hash)
	hole := s.find(token, hash)
	for i := s.wrap(hole + 1); s.cells[i].token != 0; i = s.wrap(i + 1) {
		if s.wrap(i-s.home(s.cells[i].hash)) >= s.wrap(i-hole) {
			s.cells[hole], hole = s.cells[i], i
		}
	}
	s.cells[hole] = tokenCell{}
	s.used--
	t.len--
}

package state

import "hash/maphash"

const (
	indexShards  = 256
	groupBuckets = 8 // fill a line of the processor's cache
)

// A hashIndex finds a slot by the hash of its key: a session's by its token, as
// every KeepAlive must, and a topic's by its name, as every read must. It has no
// keys, so the caller says whether a slot is the one.
//
// Go's map takes several steps through memory, each waiting for the last. Here
// the place is known from the hash alone, so a whole batch can be fetched at
// once (see package prefetch). It is in shards so that no growth stops the loop for long.
// As in a map the hash is seeded, for clients have a say in the keys. Nothing
// that can be seen depends on the seed.
type hashIndex struct {
	corruption *corruption

	seed   maphash.Seed
	odd    uint64    // drawn from the seed
	probes [2]uint32 // see probe
	shards [indexShards]shard
	len    int
}

// A shard has each hash in the first free bucket from its home onward.
type shard struct {
	buckets []bucket // a power of two, and never full
	parity  []uint32 // of the hashes in each group of buckets, to show that one which is not found was never there (S5)
	used    int
}

type bucket struct {
	hash uint32 // 0 if free
	slot int32
}

func newHashIndex(found *corruption) *hashIndex {
	x := &hashIndex{corruption: found, seed: maphash.MakeSeed()}
	x.odd = maphash.String(x.seed, "odd") | 1
	x.probes = x.probe()
	for i := range x.shards {
		x.shards[i].reset(2)
	}
	return x
}

// probe hashes two fixed keys. If the seed were altered, every key would seem absent.
func (x *hashIndex) probe() [2]uint32 { return [2]uint32{x.hashToken(1<<32 + 1), x.hashName("/")} }

// hashToken need only multiply, since a token is a hash already.
func (x *hashIndex) hashToken(token uint64) uint32 { return max(uint32(token*x.odd>>32), 1) }

func (x *hashIndex) hashName(name string) uint32 { return max(uint32(maphash.String(x.seed, name)), 1) }

func (x *hashIndex) shard(hash uint32) *shard { return &x.shards[hash%indexShards] }

func (s *shard) home(hash uint32) int { return s.wrap(int(hash / indexShards)) }

func (s *shard) wrap(i int) int { return i & (len(s.buckets) - 1) }

// find returns the slot that has the hash and is the one wanted.
func (x *hashIndex) find(hash uint32, wanted func(slot int32) bool) (slot int32, ok bool) {
	s := x.shard(hash)
	i := s.home(hash)
	for ; s.buckets[i].hash != 0; i = s.wrap(i + 1) {
		if c := s.buckets[i]; c.hash == hash && wanted(c.slot) {
			return c.slot, true
		}
	}
	if !s.isSound(s.home(hash), i) || x.probe() != x.probes { // mutant:S5-index
		x.reportAltered()
	}
	return 0, false
}

func (x *hashIndex) reportAltered() {
	x.corruption.report("the index of nodes, of sessions or of cached names is altered")
}

// isSound checks the groups of the buckets from one to another.
func (s *shard) isSound(from, to int) bool {
	size := min(groupBuckets, len(s.buckets))
	for i := from &^ (groupBuckets - 1); i <= from+s.wrap(to-from); i += size {
		first := s.wrap(i)
		parity := s.parity[first/groupBuckets]
		for _, c := range s.buckets[first : first+size] {
			parity ^= c.hash
		}
		if parity != 0 {
			return false
		}
	}
	return true
}

// reset gives the shard so many buckets, all free.
func (s *shard) reset(buckets int) {
	s.buckets = make([]bucket, buckets)
	s.parity = make([]uint32, max(buckets/groupBuckets, 1))
}

func (s *shard) set(i int, c bucket) {
	s.parity[i/groupBuckets] ^= s.buckets[i].hash ^ c.hash
	s.buckets[i] = c
}

// add takes a slot that is not there.
func (x *hashIndex) add(hash uint32, slot int32) {
	s := x.shard(hash)
	s.used++
	if s.used*2 > len(s.buckets) {
		if !s.isSound(0, len(s.buckets)-1) {
			x.reportAltered()
		}
		old := s.buckets
		s.reset(2 * len(old))
		for _, c := range old {
			if c.hash != 0 {
				s.place(c)
			}
		}
	}
	s.place(bucket{hash, slot})
	x.len++
}

func (s *shard) place(c bucket) {
	i := s.home(c.hash)
	for s.buckets[i].hash != 0 {
		i = s.wrap(i + 1)
	}
	s.set(i, c)
}

// remove takes out a slot that is there, and moves back those that had to pass it.
func (x *hashIndex) remove(hash uint32, slot int32) {
	s := x.shard(hash)
	hole := s.home(hash)
	for s.buckets[hole] != (bucket{hash, slot}) {
		if s.buckets[hole].hash == 0 {
			x.reportAltered()
			return
		}
		hole = s.wrap(hole + 1)
	}
	i := s.wrap(hole + 1)
	for ; s.buckets[i].hash != 0; i = s.wrap(i + 1) {
		if s.wrap(i-s.home(s.buckets[i].hash)) >= s.wrap(i-hole) {
			s.set(hole, s.buckets[i])
			hole = i
		}
	}
	s.set(hole, bucket{})
	// A search for one that was altered may now end before the group that shows it.
	if !s.isSound(s.home(hash), i) { // mutant:S5-remove
		x.reportAltered()
	}
	s.used--
	x.len--
}

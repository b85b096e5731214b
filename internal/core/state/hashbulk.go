package state

// What a hashIndex does for many slots at once, and for those that move.

import "math/bits"

// fillJobs is how many parts fill divides its work into. Each reads all the hashes.
const fillJobs = 8

// A hashRun has the hashes of consecutive slots. Zero stands for one that is free.
type hashRun struct {
	first  int32
	hashes []uint32
}

// fill puts slots in an index that is empty. Each shard is made once, at the size that it needs.
func (x *hashIndex) fill(runs []hashRun, parallel Parallel) {
	for _, run := range runs {
		for _, hash := range run.hashes {
			if hash != 0 {
				x.shard(hash).used++
				x.len++
			}
		}
	}
	parallel(fillJobs, func(job int) {
		for i := job; i < indexShards; i += fillJobs {
			if s := &x.shards[i]; 2*s.used > len(s.buckets) {
				s.reset(1 << bits.Len(uint(2*s.used-1)))
			}
		}
		var mine []bucket
		for _, run := range runs {
			mine = mine[:0]
			for i, hash := range run.hashes {
				if int(hash%fillJobs) == job && hash != 0 {
					mine = append(mine, bucket{hash, run.first + int32(i)})
				}
			}
			for _, c := range mine {
				x.shard(c.hash).place(c)
			}
		}
	})
}

// hashNames returns the hashes of so many names.
func (x *hashIndex) hashNames(n int, name func(int) string, parallel Parallel) []uint32 {
	hashes := make([]uint32, n)
	parallel.each(n, topicsPerJob, func(i int) { hashes[i] = x.hashName(name(i)) })
	return hashes
}

// move changes a slot that is there.
func (x *hashIndex) move(hash uint32, from, to int32) {
	s := x.shard(hash)
	for i := s.home(hash); s.buckets[i].hash != 0; i = s.wrap(i + 1) {
		if s.buckets[i] == (bucket{hash, from}) {
			s.buckets[i].slot = to
			return
		}
	}
	x.reportAltered()
}

// touch loads what a find will need first.
func (x *hashIndex) touch(hash uint32) int {
	s := x.shard(hash)
	return int(s.buckets[s.home(hash)].hash + s.parity[s.home(hash)/groupBuckets])
}

// likely returns the first slot that has a hash, whatever its key is, or -1. Nothing may rest on it but speed.
func (x *hashIndex) likely(hash uint32) int32 {
	s := x.shard(hash)
	for i := s.home(hash); s.buckets[i].hash != 0; i = s.wrap(i + 1) {
		if s.buckets[i].hash == hash {
			return s.buckets[i].slot
		}
	}
	return -1
}

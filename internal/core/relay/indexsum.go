package relay

// A cacher that the index had lost would never be told of a change. So each name's leaves to cache have a sum, which
// is kept apart from them, and they are held to it at each wide invalidation (S4). A fault then costs only time.

// sum is an interest's part in its name's sum. No change to just one of its terms leaves it the same.
func (in *interest) sum() uint64 {
	const odd = 0x9e3779b97f4a7c15
	if in.leaveAt == 0 {
		return 0
	}
	return uint64(in.client.id)*odd + uint64(in.leaveAt)
}

// setLeave is the one way to change an interest's leaveAt.
func (x *interestIndex) setLeave(key uint64, in *interest, at event) {
	others := x.sums[key] - in.sum()
	in.leaveAt = at
	x.setSum(key, others+in.sum())
}

func (x *interestIndex) setSum(key, sum uint64) {
	if sum == 0 {
		delete(x.sums, key)
		return
	}
	if x.sums == nil {
		x.sums = map[uint64]uint64{}
	}
	x.sums[key] = sum
}

// checkIndex takes a name that is being invalidated. If its cachers fail their sum, anybody may be one.
// So every client is sent a summary with its next renewal, and the leases that are running are waited out.
func (r *Relay) checkIndex(key uint64) {
	sum := uint64(0)
	for _, in := range r.interests.byKey[key] {
		sum += in.sum()
	}
	if sum == r.interests.sums[key] { // mutant:S4-checkIndex
		return
	}
	r.interests.setSum(key, sum)
	r.wide.untrackedAt = r.latest
	for _, c := range r.lists.all {
		c.cache.summaryAt = r.nextEvent()
	}
}

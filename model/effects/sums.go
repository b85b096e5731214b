package main

// This stands for node/sums.go, state/sum.go and state/basis.go.
//
// The log is given: consensus is left out. Any replica may be master at any time, and any may copy any other's store.
// A sum that has been given may be counted at any later time, by any replica, or never. So it does not matter
// whom a master polls, or when. All wrong results are the same wrong result, and no checksums collide.
//
// There are two records. Odd entries rewrite record 1 from its old value. Even ones overwrite record 0, which mends it.

import (
	"cmp"
	"slices"
)

const records, maxEntries = 2, 3

type value uint8

const (
	right value = iota
	wrong
	missing
)

// A sum has a bit for each record whose checksum is that of a wrong value, and one for the chain. The right sum is zero.
type sum uint8

const chainIsWrong sum = 1 << records

// A mark is a sum at an index.
type mark struct {
	index uint8
	sum   sum
}

// A view is a state, in memory or in a store.
type view struct {
	mark
	values [records]value
}

func (v view) passesChecksum(k int) bool { return v.values[k] == value(v.sum>>k&1) }

// mayUse reports whether a record passes the checks that come before any use.
func (v view) mayUse(k int) bool {
	if v.values[k] == missing {
		return broken("AbsenceUnchecked")
	}
	return v.passesChecksum(k) || broken("NoRecordChecksums")
}

// mayLoad reports whether a store's bytes give the sum that was saved with them.
func (v view) mayLoad() bool {
	for k, value := range v.values {
		if !v.passesChecksum(k) && (value != missing || !broken("LoadUnchecked")) {
			return false
		}
	}
	return true
}

// write goes through the code that keeps the checksum and the sum.
func (v *view) write(k int, to value) {
	v.values[k] = to
	v.sum = v.sum&^(1<<k) | sum(to)<<k
}

type replica struct {
	state, store view
	applied      sum  // as it was after the last entry
	held         view // from which answers and a Save have been made, that wait
	heldUntil    uint8
	isHolding    bool

	witness, expected mark
	given             [maxEntries + 1]uint8 // by index, the set of sums that it has ever given

	faulty, upgraded bool
}

// apply reports false if a check stops the replica.
func (r *replica) apply(mistaken bool) bool {
	v := &r.state
	k := int(v.index+1) % records
	if v.values[k] != missing && !v.mayUse(k) {
		return false
	}
	if v.sum != 0 && !broken("NoChain") {
		v.sum |= chainIsWrong
	}
	v.index++
	result := right
	if inherited, differs := k == 1 && v.values[k] != right, r.upgraded && v.index == 1; mistaken || inherited || differs {
		result = wrong
	}
	v.write(k, result)
	r.applied = v.sum
	if v.mark == r.expected {
		r.expected = mark{}
	}
	return true
}

func (r *replica) give() bool {
	if r.expected != (mark{}) {
		return false
	}
	r.given[r.state.index] |= 1 << r.applied
	if *careless && !broken("NoWitness") {
		r.witness = mark{r.state.index, r.applied}
	}
	return true
}

func (r *replica) hold() bool {
	r.held = r.state
	r.heldUntil = r.state.index
	r.isHolding = true
	if r.state.sum != r.applied && !broken("OnlyEntriesChange") {
		r.heldUntil++
	}
	return true
}

// load starts the replica from a store.
func (r *replica) load(store view) {
	*r = replica{
		state: store, store: store, applied: store.sum,
		witness: r.witness, given: r.given, faulty: r.faulty, upgraded: r.upgraded,
	}
	if r.witness.index > store.index {
		r.expected = r.witness
	}
}

type cell struct {
	replicas [maxVoters]replica
	faults   uint8

	// With -careless:
	logged   mark    // a confirmed sum that a committed entry carries
	answered [2]bool // whether each result of entry 1 has been given out
}

func firstCell() (c cell) {
	for i := range *voters {
		c.replicas[i].give()
	}
	return c
}

// confirms reports whether a majority, the replica among them, have given the sum that it had after its last entry.
func (c *cell) confirms(r *replica) bool {
	gave := func(other *replica) bool { return other.given[r.state.index]&(1<<r.applied) != 0 }
	count := 0
	for i := range *voters {
		if gave(&c.replicas[i]) {
			count++
		}
	}
	// A master has applied every committed entry, and so compared the sum that one carries.
	contradictsLog := c.logged.index > 0 && r.state.index > 0 && (c.logged.sum == 0) != (r.applied == 0)
	if contradictsLog && !broken("NotLogged") {
		return false
	}
	return count >= majority() && gave(r) && r.expected == mark{}
}

func (c *cell) mayFail(i int) bool {
	faulty := 1
	for j, r := range c.replicas {
		if r.faulty && j != i {
			faulty++
		}
	}
	return (faulty < majority() || broken("MajorityFaulty")) && int(c.faults) < *faults && !*careless
}

// expand yields each successor, and returns a violation if there is one.
func (c cell) expand(yield func(cell)) string {
	for i := range *voters {
		step := func(change func(*cell, *replica) bool) {
			if next := c; change(&next, &next.replicas[i]) {
				slices.SortFunc(next.replicas[:*voters], compareReplicas)
				yield(next)
			}
		}
		c.work(i, step)
		c.fail(i, step)
		if violation := cmp.Or(c.propose(i), c.release(i, step), c.restart(step)); violation != "" {
			return violation
		}
	}
	return ""
}

// A stepper yields the successor in which one replica has made a change, unless that reports false.
type stepper func(change func(*cell, *replica) bool)

func (c *cell) work(i int, step stepper) {
	// A sum that is given need never be counted, so only the witness makes it matter whether one is.
	if *careless {
		step(func(_ *cell, r *replica) bool { return r.give() })
	}
	step(func(_ *cell, r *replica) bool {
		return int(r.state.index) < *entries && r.apply(false) && (*careless || r.give())
	})
	// Held views do not bear on one another, so one at a time will do.
	if !slices.ContainsFunc(c.replicas[:], func(r replica) bool { return r.isHolding }) || c.replicas[i].isHolding {
		step(func(_ *cell, r *replica) bool { return r.hold() })
	}
}

func (c *cell) fail(i int, step stepper) {
	if !c.mayFail(i) {
		return
	}
	fault := func(change func(*replica) bool) {
		step(func(c *cell, r *replica) bool {
			c.faults++
			r.faulty = true
			return change(r)
		})
	}
	fault(func(r *replica) bool { return int(r.state.index) < *entries && r.apply(true) && r.give() })
	for k := range records {
		fault(func(r *replica) bool { r.state.values[k] = wrong; return true })   // bad memory
		fault(func(r *replica) bool { r.state.values[k] = missing; return true }) // an index drops it
		fault(func(r *replica) bool { r.state.write(k, wrong); return true })     // a bug writes it outside the log
	}
}

// propose has a master decide on an entry from its state, which nobody has confirmed.
func (c *cell) propose(i int) string {
	v := c.replicas[i].state
	hasEffect := v.sum == 0 || broken("NoBasis")
	for k, value := range v.values {
		if value != right && v.mayUse(k) && hasEffect {
			return "a wrong decision takes effect on the right replicas"
		}
	}
	return ""
}

// release lets out the answers and the Save that a replica holds.
func (c *cell) release(i int, step stepper) string {
	r := &c.replicas[i]
	if !r.isHolding {
		return ""
	}
	confirmed := r.state.index >= r.heldUntil && c.confirms(r)
	for k, value := range r.held.values {
		if value == right || !r.held.mayUse(k) || !confirmed && r.mustWait(k) {
			continue
		}
		if !*careless || broken("CarelessIsWrong") {
			return "a wrong answer is given"
		}
	}
	if c.answered == [2]bool{true, true} {
		return "an acknowledged result is undone"
	}
	if confirmed || broken("SavesDoNotWait") {
		step(func(c *cell, r *replica) bool { c.save(r); return true })
	}
	if confirmed && *careless && r.held.index > 0 {
		step(func(c *cell, r *replica) bool {
			c.logged = r.held.mark
			c.save(r)
			return true
		})
		step(func(c *cell, r *replica) bool { // the store is not flushed
			c.answered[r.held.values[1]] = true
			return true
		})
	}
	return ""
}

func (c *cell) save(r *replica) {
	if *careless && r.held.index > 0 {
		c.answered[r.held.values[1]] = true
	}
	r.store = r.held
	r.held, r.heldUntil, r.isHolding = view{}, 0, false
}

// mustWait reports whether an answer about a record must wait for a confirmation.
func (r *replica) mustWait(k int) bool {
	isResult := r.held.index > 0 && k == int(r.held.index)%records
	switch {
	case broken("ReadsDoNotWait"):
		return isResult
	case broken("OldRecordsDoNotWait"):
		return r.held.index > r.store.index+1 || r.held.index > r.store.index && isResult
	}
	return !broken("AnswersDoNotWait")
}

// restart has a replica load any store, its own or another's. With -careless it may change its release, and lose its witness.
func (c *cell) restart(step stepper) string {
	for _, from := range c.replicas[:*voters] {
		if !from.store.mayLoad() {
			continue
		}
		if !*careless && from.store.values != [records]value{} {
			return "a wrong state is copied"
		}
		step(func(_ *cell, r *replica) bool { r.load(from.store); return true })
		step(func(_ *cell, r *replica) bool {
			r.upgraded = !r.upgraded
			r.load(from.store)
			return *careless
		})
		step(func(c *cell, r *replica) bool {
			r.witness = mark{}
			r.load(from.store)
			return c.logged.index > 0 || broken("PowerCutBeforeLogged")
		})
	}
	return ""
}

// compareReplicas need not be a total order: it only makes most states that differ by a renaming one.
func compareReplicas(a, b replica) int {
	key := func(r replica) (key uint64) {
		for _, v := range [...]view{r.state, r.store} {
			key = key<<9 | uint64(v.index)<<7 | uint64(v.sum)<<4 | uint64(v.values[0])<<2 | uint64(v.values[1])
		}
		for _, flag := range [...]bool{r.faulty, r.upgraded, r.isHolding} {
			if key <<= 1; flag {
				key++
			}
		}
		for _, set := range r.given {
			key = key<<8 | uint64(set)
		}
		return key<<5 | uint64(r.witness.index)<<3 | uint64(r.witness.sum)
	}
	return cmp.Compare(key(a), key(b))
}

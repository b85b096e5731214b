package session

// A cached name costs the cell an entry in its log, and memory on every replica for as long as the interest lasts.
// That is wasted on a name that is read once. So a read of a name with no entry must be admitted to the cache,
// and otherwise goes as a Fetch does, with no interest. This is only policy: no answer's freshness rests on it.
//
// A name is admitted if it was missed lately, as by TinyLFU's doorkeeper. Any other is admitted on credit, which a
// session earns by reading names again. One that has few names, or comes back to them, never runs out. One that
// scans does, and then gives back the entries that had no hit. journal/first-reads.md compares other policies.

import (
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	initialCredit  = 16 // names
	creditPerReuse = 4  // so all are admitted while one in four is read again
	maxCredit      = creditPerReuse * sparsestSample

	sampleLength   = 64
	sparsestSample = 1024 // it reaches back further than the cache has entries

	// A session that has no credit keeps an entry for at least this long without a hit.
	probation = time.Minute
)

// Each sample has one in so many misses. The sparse ones notice a loop that is too long for the first.
var sampleRates = [...]uint32{1, 32, sparsestSample}

// A doorkeeper decides which names get an entry when they are read.
type doorkeeper struct {
	credit     int32
	misses     uint32
	samples    [len(sampleRates)][]uint32 // fingerprints of misses, oldest first
	giveBackAt clock.Instant              // Never, unless a name has been refused since the last time
}

func newDoorkeeper() doorkeeper {
	return doorkeeper{credit: initialCredit, giveBackAt: clock.Never}
}

// admit notes a read of a name that has no entry, and reports whether it is to have one.
func (d *doorkeeper) admit(name string, statOnly bool) bool {
	hash := fnv.New32a()
	hash.Write([]byte(name))
	fingerprint := hash.Sum32()
	if statOnly {
		fingerprint++ // a scan that asks for each name's metadata and then its contents is still a scan
	}
	reuses := d.estimateReuses(fingerprint)
	d.sample(fingerprint)
	switch {
	case reuses > 0:
		d.earn(reuses)
	case d.credit > 0:
		d.credit--
	default:
		return false
	}
	return true
}

// estimateReuses returns how many repeated misses this one stands for, or zero if no sample has it.
func (d *doorkeeper) estimateReuses(fingerprint uint32) int32 {
	for i, sample := range d.samples {
		if slices.Contains(sample, fingerprint) {
			return int32(sampleRates[i])
		}
	}
	return 0
}

func (d *doorkeeper) sample(fingerprint uint32) {
	d.misses++
	// Multiples of the golden ratio are evenly spread, and fall in step with no loop.
	draw := d.misses * 0x9E3779B9
	for i, rate := range sampleRates {
		if draw > math.MaxUint32/rate {
			return
		}
		if len(d.samples[i]) == sampleLength {
			d.samples[i] = slices.Delete(d.samples[i], 0, 1)
		}
		d.samples[i] = append(d.samples[i], fingerprint)
	}
}

func (d *doorkeeper) earn(reuses int32) { d.credit = min(d.credit+creditPerReuse*reuses, maxCredit) }

// admit reports whether a name that has no entry is to have one. A refusal has those on probation given back later.
func (r *reader) admit(name string, statOnly bool) bool {
	d := &r.doorkeeper
	if d.admit(name, statOnly) {
		return true
	}
	if d.giveBackAt == clock.Never {
		d.giveBackAt = r.lease.now.Add(jitter(r.cache.rand, 2*probation)) // a fleet that started together should not do it together
	}
	return false
}

// giveBackIfDue drops the entries that have failed their probation, unless the session has found a use for its cache since the refusal.
func (r *reader) giveBackIfDue() {
	d := &r.doorkeeper
	if r.lease.now < d.giveBackAt {
		return
	}
	d.giveBackAt = clock.Never
	if d.credit == 0 {
		r.cache.dropOnProbation(r.lease.now, r.calls.lastID)
	}
}

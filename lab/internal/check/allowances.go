package check

import "github.com/tallowmere/bastion/lab/internal/history"

// Allowances are the promises of Bastion's that another system does not make.
// The zero value allows nothing.
type Allowances struct {
	// LaggingReads lets caches and watchers be behind. What they show must
	// still have been true once, and a history.Fetch must be current.
	LaggingReads bool
	// LaggingChecks lets the check of a sequencer be behind, but not the guard of a write.
	LaggingChecks bool
	// QueuedLocks says that a grant's number is its place in a queue, taken
	// while the last holder may still act, and that a lock may be busy with
	// others' attempts.
	QueuedLocks bool
	// ReusedVersions lets a swap succeed on a file that was deleted and made again.
	ReusedVersions bool
}

func (c *checker) mayLag(a *history.Answer) bool {
	return c.allow.LaggingReads && a.Source != history.Fetch
}

// outOfDate reports something that was true once: as a violation, unless it may lag.
func (c *checker) outOfDate(mayLag bool, kind Kind, path, format string, args ...any) {
	if mayLag {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.StaleReads++
	} else {
		c.violation(kind, path, format, args...)
	}
}

// mayBeRecreated reports whether a swap may have met a later life of the file that it expected.
func (c *checker) mayBeRecreated(f *file, expected uint64, swap *history.Change) bool {
	if !c.allow.ReusedVersions || expected == 0 {
		return false
	}
	for i := f.at(expected) + 1; i < f.at(swap.Revision); i++ {
		if f.versions[i].Delete {
			return true
		}
	}
	return !c.before(swap.End, f.mayVanish)
}

package guard

// A process's place in the tree is lost when its parents die, or if it is orphaned in another's PID namespace.
// Its resource limits stay with it through fork and exec, and anybody may read them. So a mark is a random
// number, too large ever to be reached, in place of a soft limit that was unlimited.
//
// A process can drop its mark, as sudo does when it resets the limits. So the lack of one never spares a process.

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// markLimits has room for the marks of three nested locks. Linux enforces only the second, for real-time threads.
var markLimits = []int{unix.RLIMIT_LOCKS, unix.RLIMIT_RTTIME, unix.RLIMIT_RSS}

// jobMarkBit is the highest bit of every mark. It is not 2^63, since some programs take a limit for a signed number.
const jobMarkBit = 1 << 62

func newJobMark() mark { return mark(jobMarkBit | rand.Uint64N(jobMarkBit)) }

// put marks a process, and so its future descendants, if we are permitted to and it has a limit to spare.
func (m mark) put(pid int) {
	for _, resource := range markLimits {
		var limit unix.Rlimit
		if unix.Prlimit(pid, resource, nil, &limit) != nil || limit.Cur == uint64(m) {
			return
		}
		if limit.Cur == unix.RLIM_INFINITY {
			limit.Cur = uint64(m)
			_ = unix.Prlimit(pid, resource, &limit, nil)
			return
		}
	}
}

// isOn reports whether a process has the mark. It reports false for one that has gone, or that we may not signal.
func (m mark) isOn(pid int) bool { return m.search(pid, false) }

// isPlainlyOn is asked about every process of the machine while the lease runs out.
// So it makes one call for most of them, and relies on put's using the first free limit.
func (m mark) isPlainlyOn(pid int) bool { return m.search(pid, true) }

func (m mark) search(pid int, stopAtFree bool) bool {
	if m == noMark {
		return false
	}
	for _, resource := range markLimits {
		var limit unix.Rlimit
		err := unix.Prlimit(pid, resource, nil, &limit)
		switch {
		case errors.Is(err, syscall.ESRCH):
			return false
		case err != nil:
			return syscall.Kill(pid, 0) == nil && m.isListedFor(pid)
		case limit.Cur == uint64(m):
			return true
		case stopAtFree && limit.Cur == unix.RLIM_INFINITY:
			return false
		}
	}
	return false
}

// isNestedOn reports whether a process has another job's mark after this one, and so belongs to a nested lock.
func (m mark) isNestedOn(pid int) bool {
	found := false
	for _, resource := range markLimits {
		var limit unix.Rlimit
		if unix.Prlimit(pid, resource, nil, &limit) != nil {
			return false
		}
		if found && limit.Cur/jobMarkBit == 1 {
			return true
		}
		found = found || (m != noMark && limit.Cur == uint64(m))
	}
	return false
}

// isListedFor is slower than prlimit(2), but needs no privilege for another user's process.
func (m mark) isListedFor(pid int) bool {
	p := process{pid: pid}
	return slices.Contains(strings.Fields(p.file("limits")), strconv.FormatUint(uint64(m), 10))
}

//go:build !race

package hugepage

import (
	"bytes"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

func reserve(size uint64) {
	var machine unix.Sysinfo_t
	if !says("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || // we get them anyway, or the operator wants none
		says("/proc/sys/vm/overcommit_memory", "2") || limited(unix.RLIMIT_AS) || limited(unix.RLIMIT_DATA) || // addresses are not free
		unix.Sysinfo(&machine) != nil {
		return
	}
	// The advice is lost on memory that Go maps later. So have it map all of it
	// now, untouched, and then let go of it for the heap to grow into.
	size = min(size, uint64(machine.Totalram)*uint64(machine.Unit)/2, uint64(^uint(0)/4)) //nolint:unconvert // the types vary by platform
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)                              // it is only advice
	debug.FreeOSMemory()
}

func says(file, text string) bool {
	setting, _ := os.ReadFile(file) // one that is missing says nothing
	return bytes.Contains(setting, []byte(text))
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}

//go:build !race

package tuning

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const page = 2 << 20

func reserve(size uint64) {
	var machine unix.Sysinfo_t
	if !fileContains("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || // we get them anyway, or the operator wants none
		fileContains("/proc/sys/vm/overcommit_memory", "2") || limited(unix.RLIMIT_AS) || limited(unix.RLIMIT_DATA) || // addresses are not free
		unix.Sysinfo(&machine) != nil {
		return
	}
	// The advice is lost on memory that Go maps later. So have it map all of it
	// now, untouched, and then let go of it for the heap to grow into.
	size = min(size, uint64(machine.Totalram)*uint64(machine.Unit)/2, uint64(^uint(0)/4)) //nolint:unconvert // the types vary by platform
	room := allocateUntouched(size)
	start := uintptr(unsafe.Pointer(unsafe.SliceData(room)))
	advised := unix.Madvise(room, unix.MADV_HUGEPAGE) == nil
	if debug.FreeOSMemory(); advised {
		go prefault(start, size)
	}
}

// allocateUntouched allocates addresses that the heap has never used. If an allocation begins
// in used pages at the heap's end, Go zeroes the whole of it, which for gigabytes takes many
// seconds. So a smaller one, too large for any gap in a young heap, takes those pages first.
func allocateUntouched(size uint64) []byte {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection would use pages just after the plug
	plug := make([]byte, 16<<20)
	defer runtime.KeepAlive(plug)
	return make([]byte, size)
}

// prefault has the pages just ahead of the heap made ready, for as long as the
// process lives. To make one takes up to milliseconds in a virtual machine, and
// would stop every thread that came to it.
func prefault(start uintptr, size uint64) {
	const (
		every = 50 * time.Millisecond
		small = 64 << 20 // heaps are left alone
		most  = 32 << 20
	)
	var heap []metrics.Sample
	for _, class := range []string{"objects", "unused", "free", "stacks"} {
		heap = append(heap, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	var last uint64
	for range time.Tick(every) {
		metrics.Read(heap)
		var used uint64 // Go takes the lowest addresses first, so this is about where it has got to
		for _, class := range heap {
			used += class.Value.Uint64()
		}
		if used > max(last, small) {
			ahead := max(min(used/16, most), min(4*(used-last), used/4, 8*most)) // the second is for a state that is loading
			// Go gives back only pages that it has used, so any beyond its goal would stay for good.
			metrics.Read(goal)
			end := min(used+ahead, goal[0].Value.Uint64(), size)
			populate(start+uintptr(used&^(page-1)), start+uintptr(end), most)
		}
		last = used
	}
}

// populate makes the pages between two addresses ready, with a thread for each so many bytes.
func populate(from, to, perThread uintptr) {
	var threads sync.WaitGroup
	for part := from; part < to; part += perThread {
		threads.Go(func() {
			for at := part; at+page <= min(part+perThread, to); at += page {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, page, unix.MADV_POPULATE_WRITE) // it changes no contents
			}
		})
	}
	threads.Wait()
}

func fileContains(file, text string) bool {
	setting, _ := os.ReadFile(file) // one that is missing says nothing
	return bytes.Contains(setting, []byte(text))
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}

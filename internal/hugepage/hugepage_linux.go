// Package hugepage asks the kernel to back the Go heap with huge pages.
//
// A replica's work is mostly to follow pointers into gigabytes. With small
// pages each such step also misses the processor's table of addresses, which in
// a virtual machine costs more than the fetch. Most distributions give huge
// pages only to a program that asks, and Go does not.
package hugepage

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	every = 100 * time.Millisecond
	// small heaps are left alone, since huge pages would be mostly waste.
	small = 128 << 20
	page  = 2 << 20
)

// Keep follows the heap as it grows, until ctx ends. It is only advice: where
// the kernel cannot or will not take it, nothing changes.
func Keep(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(setting, []byte("[madvise]")) {
		return // we get them anyway, or the operator wants none
	}
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	var done uintptr // the heap grows upward, and has been advised up to here
	for last := uint64(small); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if metrics.Read(mapped); mapped[0].Value.Uint64() >= last+page {
			last = mapped[0].Value.Uint64()
			maps, _ := os.ReadFile("/proc/self/maps") // if it cannot be read there is no heap in it
			start, end := around(maps, uintptr(unsafe.Pointer(unsafe.SliceData(maps))))
			advise(max(start, done), end)
			done = end
		}
	}
}

// around returns the run of writable mappings that has an address in it.
func around(maps []byte, addr uintptr) (start, end uintptr) {
	for line := range bytes.Lines(maps) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(string(line), "%x-%x rw-p", &from, &to); n != 2 || !bytes.Contains(line, []byte(" rw-p ")) {
			continue
		}
		if from != end {
			if start <= addr && addr < end {
				break
			}
			start = from
		}
		end = to
	}
	if addr < start || end <= addr {
		return 0, 0
	}
	return start, end
}

// advise also gathers the small pages that are there already, one huge page at
// a time, so as never to hold up the process's page faults for long.
func advise(start, end uintptr) {
	if start >= end {
		return
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
	for at := (start + page - 1) &^ (page - 1); at+page <= end; at += page {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, page, unix.MADV_COLLAPSE)
	}
}

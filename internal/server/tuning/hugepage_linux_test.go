//go:build !race

package tuning

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

var kept []byte

// This rests on how Go's allocator reuses addresses, which a new release may change.
func TestHeapGrowsIntoTheAdvisedRange(t *testing.T) {
	if !fileContains("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || fileContains("/proc/sys/vm/overcommit_memory", "2") {
		t.Skip("this system needs no advice, or takes none")
	}
	ReserveHugePages(256 << 20)
	kept = make([]byte, 64<<20)
	middle := uintptr(unsafe.Pointer(&kept[len(kept)/2]))
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	inside := false
	for line := range strings.Lines(string(smaps)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= middle && middle < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Error("a later allocation is not in memory that was advised")
}

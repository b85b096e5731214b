package tuning

import (
	"math"
	"runtime/debug"
	"testing"
)

func TestMemoryIsTheLeastOfTheLimits(t *testing.T) {
	const machine = "MemTotal:        8 kB\nMemFree: 1 kB\n"
	for want, files := range map[int64]map[string]string{
		math.MaxInt64: {},
		8192:          {"/proc/meminfo": machine, "/proc/self/cgroup": "0::/a\n", "/sys/fs/cgroup/a/memory.max": "max\n"},
		100:           {"/proc/meminfo": machine, "/proc/self/cgroup": "0::/a/b\n", "/sys/fs/cgroup/a/memory.max": "100\n", "/sys/fs/cgroup/a/b/memory.max": "200\n"},
		50:            {"/proc/meminfo": machine, "/proc/self/cgroup": "0::/a\n", "/sys/fs/cgroup/a/memory.max": "100\n", "/sys/fs/cgroup/a/memory.high": "50\n"},
		300:           {"/proc/meminfo": machine, "/proc/self/cgroup": "3:cpu:/\n2:memory:/docker/c\n", "/sys/fs/cgroup/memory/memory.limit_in_bytes": "300\n"},
	} {
		if got := systemMemory(func(name string) ([]byte, error) { return []byte(files[name]), nil }); got != want {
			t.Errorf("%v gives %d, want %d", files, got, want)
		}
	}
}

func TestGarbageIsLimitedAndTheMemoryStaysTheSame(t *testing.T) {
	if givenLimit != math.MaxInt64 {
		t.Skip("GOMEMLIMIT is set")
	}
	defer debug.SetMemoryLimit(givenLimit)
	before := Memory()
	limitGarbage(1 << 30)
	if limit := debug.SetMemoryLimit(-1); limit != 896<<20 || Memory() != before {
		t.Errorf("Go's limit is %d, and the memory went from %d to %d", limit, before, Memory())
	}
}

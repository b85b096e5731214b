package tuning

import (
	"fmt"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
)

// givenLimit is GOMEMLIMIT, before Start can have set another.
var givenLimit = debug.SetMemoryLimit(-1)

// limitGarbage has Go collect sooner as the process nears the end of its memory. The budgets
// bound only what is live, and garbage may otherwise be more than as much again.
func limitGarbage(memory int) {
	if memory != 0 {
		debug.SetMemoryLimit(int64(memory / 8 * 7)) // the rest is for what Go does not count
	}
}

// Memory returns the least of the machine's memory, the limits of the process's control
// group and of those above it, and GOMEMLIMIT. It returns 0 if it can learn none of them.
func Memory() int {
	limit := min(givenLimit, systemMemory(os.ReadFile))
	if limit == math.MaxInt64 {
		return 0
	}
	return int(limit)
}

// systemMemory reads what Linux says. A file that is missing, or says "max", sets no limit.
func systemMemory(readFile func(string) ([]byte, error)) int64 {
	read := func(name string) string {
		data, _ := readFile(name)
		return strings.TrimSpace(string(data))
	}
	limit := int64(math.MaxInt64)
	var kib int64
	if _, err := fmt.Sscanf(read("/proc/meminfo"), "MemTotal: %d kB", &kib); err == nil {
		limit = kib << 10
	}
	for line := range strings.Lines(read("/proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		for group, more := path.Join("/", fields[2]), true; more; group, more = path.Dir(group), group != "/" {
			for _, name := range []string{"memory.high", "memory.max", "memory.limit_in_bytes"} { // the last is version 1's
				if bytes, err := strconv.ParseInt(read(path.Join("/sys/fs/cgroup", fields[1], group, name)), 10, 64); err == nil {
					limit = min(limit, bytes)
				}
			}
		}
	}
	return limit
}

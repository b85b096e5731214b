package guard

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
)

const threadsArg = "threads"

// printSpacePerThread prints the KiB of address space that a spare thread takes.
// It starts so many that a step in the growth of Go's heap makes little difference.
func printSpacePerThread() {
	const threads = 100
	size := func() (pages int) {
		fmt.Sscan(readProcess(os.Getpid()).file("statm"), &pages)
		return pages
	}
	before := size()
	reserveThreads(threads)
	fmt.Println((size() - before) * (os.Getpagesize() >> 10) / threads)
}

func TestSpareThreadsTakeLittleAddressSpace(t *testing.T) {
	cmd := exec.Command(os.Args[0], threadsArg)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if size, err := strconv.Atoi(strings.TrimSpace(string(output))); err != nil || size > 7<<10 {
		t.Errorf("each thread takes %s KiB, want less than the usual stack", output)
	}
}

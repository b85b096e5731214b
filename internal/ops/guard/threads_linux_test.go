package guard

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

const threadsArg, countArg = "threads", "count-threads"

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

func printThreadCount() {
	reserveThreads(holderThreads)
	threads, _ := numberedEntries("/proc/self/task")
	fmt.Println(len(threads))
}

// How many threads the runtime starts is up to the scheduler, so one start in many is enough to show the bug.
func TestKnownIssueThreadsGrowWithTheProcessors(t *testing.T) {
	knownbug.Expect(t, func() error {
		for range 100 {
			cmd := exec.Command(os.Args[0], countArg)
			cmd.Env = append(os.Environ(), "GOMAXPROCS=512", "GOGC=100", "GORACE=atexit_sleep_ms=0")
			output, err := cmd.Output()
			if err != nil {
				t.Fatal(err)
			}
			if threads, _ := strconv.Atoi(strings.TrimSpace(string(output))); threads > 2*holderThreads {
				return fmt.Errorf("a holder has %d threads", threads)
			}
		}
		return nil
	})
}

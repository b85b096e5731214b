package testcell

import (
	"os"
	"testing"
)

// InMemory puts the test's cells in a tmpfs, if there is one, so that a slow disk cannot use up its limits.
// The test cannot be parallel.
func InMemory(t testing.TB) {
	const tmpfs = "/dev/shm"
	if _, err := os.Stat(tmpfs); err == nil {
		t.Setenv("TMPDIR", tmpfs)
	}
}

//go:build unix

package fence

import (
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// A child has a copy of every descriptor between its fork and its exec.
func TestCloseFreesTheDirectoryThoughAChildHasItsDescriptor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	guard := expect.That(Durable("/lock", dir, nil)).OK(t)
	copied := expect.That(syscall.Dup(int(guard.disk.dir.Fd()))).OK(t)
	expect.Is(t, guard.Close(), nil)
	expect.Is(t, expect.That(Durable("/lock", dir, nil)).OK(t).Close(), nil)
	expect.Is(t, syscall.Close(copied), nil)
}

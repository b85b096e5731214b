package fence_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestSuccessorsAreAdmittedOnAFullDisk(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=256k"); err != nil {
		t.Skipf("cannot mount a small disk: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
	dir := filepath.Join(disk, "fence")
	g := durable(t, dir, nil)
	for n := uint64(2); n < 7; n++ {
		if err := os.WriteFile(filepath.Join(disk, "data"), make([]byte, 1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk: %v", err)
		}
		expect.Is(t, g.Write(t.Context(), exclusive(n), nothing), nil)
		if n%2 == 0 {
			expect.Is(t, g.Close(), nil)
			g = durable(t, dir, nil)
		}
		expect.Is(t, g.Write(t.Context(), exclusive(n-1), nothing), bastion.ErrStale)
	}
}

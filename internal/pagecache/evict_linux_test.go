package pagecache

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEvictSaysWhetherPagesStay(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	check(err)
	defer file.Close()
	var fs unix.Statfs_t
	if check(unix.Fstatfs(int(file.Fd()), &fs)); fs.Type != unix.EXT4_SUPER_MAGIC && fs.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("the temporary directory is on neither ext4 nor XFS")
	}
	_, err = file.Write(make([]byte, 100_001))
	check(err)
	check(file.Sync())

	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	check(err)
	if gone, err := Evict(file.Fd()); gone || err != nil {
		t.Errorf("with a page mapped, Evict returns %v, %v", gone, err)
	}
	check(unix.Munmap(mapping))
	if gone, err := Evict(file.Fd()); !gone || err != nil {
		t.Errorf("with no page mapped, Evict returns %v, %v", gone, err)
	}
}

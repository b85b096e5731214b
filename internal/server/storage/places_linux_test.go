package storage

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/pagecache"
)

func TestReadCachedLeavesTheDiskAlone(t *testing.T) {
	path := t.TempDir()
	d := must(OpenDir(path, testID, Options{PlacedFrom: "c"}))
	defer func() { check(d.Close()) }()
	check(d.Format())
	s := &placedStore{Store: must(d.OpenStore(0)), want: map[string][]byte{}}
	defer func() { check(s.Close()) }()
	s.write(1)
	s.awaitPlaces(t)
	blob := must(os.OpenFile(must(filepath.Glob(filepath.Join(path, "*", "*"+blobSuffix)))[0], os.O_RDWR, 0))
	defer blob.Close()
	if _, err := unix.Preadv2(int(blob.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); err != nil {
		t.Skipf("this file system cannot read without waiting: %v", err)
	}
	if countPlaced(t, s.ReadCached, s.want) != 1 {
		t.Error("it did not read what the kernel has")
	}
	var fs unix.Statfs_t
	check(unix.Fstatfs(int(blob.Fd()), &fs))
	if fs.Type == unix.TMPFS_MAGIC {
		return
	}
	// The kernel begins to read a page that it lacks, and a quick disk may have it in time.
	for range 100 {
		if must(pagecache.Evict(blob.Fd())) && countPlaced(t, s.ReadCached, s.want) == 0 {
			return
		}
	}
	t.Error("it waited for the disk")
}

package fence

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Pages that the kernel keeps may be ones that it has failed to write, and will never write.
func TestMarksAreNotWrittenToPagesThatStayCached(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store, _, err := openMarks(t.TempDir(), "/lock")
	check(err)
	defer store.close()
	spare, err := os.Open(store.sparePath())
	check(err)
	defer spare.Close()
	var fs unix.Statfs_t
	if check(unix.Fstatfs(int(spare.Fd()), &fs)); fs.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is in memory")
	}
	page, err := unix.Mmap(int(spare.Fd()), 0, len(marksFormat), unix.PROT_READ, unix.MAP_SHARED)
	check(err)
	defer func() { check(unix.Munmap(page)) }()

	before := string(page)
	check(store.save(marks{exclusive: 7}))
	if string(page) != before {
		t.Errorf("the page that was kept now has %q", page)
	}
}

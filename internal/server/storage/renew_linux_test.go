package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLogThatIsASymbolicLinkStaysWhereItIs(t *testing.T) {
	path, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "log")
	d := must(OpenDir(path, testID, Options{}))
	link := filepath.Join(path, logName)
	check(errors.Join(d.Format(), os.Rename(link, elsewhere), os.Symlink(elsewhere, link)))
	log, _, err := d.OpenLog()
	check(err)
	check(errors.Join(log.Close(), d.Close()))
	if target, err := os.Readlink(link); target != elsewhere {
		t.Errorf("after a start the link leads to %q: %v", target, err)
	}
}

func TestFolderIsRenewedOnlyWithoutAJournal(t *testing.T) {
	inMemory := must(os.MkdirTemp("/dev/shm", "renew"))
	defer os.RemoveAll(inMemory)
	for path, want := range map[string]bool{inMemory: false, t.TempDir(): !hasJournal(os.TempDir())} {
		root := folder{vfs.Default, path}
		live := root.sub(logName)
		check(errors.Join(live.create(), live.write("f", []byte("kept"))))
		before := must(os.Stat(live.path))
		check(root.renew(logName, "f"))
		if isRenewed := !os.SameFile(before, must(os.Stat(live.path))); isRenewed != want {
			t.Errorf("in %s, renewed: %v", path, isRenewed)
		}
		if data, names := must(live.read("f")), must(root.list()); string(data) != "kept" || len(names) != 1 {
			t.Errorf("it has %q, in %q", data, names)
		}
	}
}

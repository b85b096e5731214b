package authority

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A disk models what a power cut leaves of a directory: a file has the contents
// that it had when it was last synced, and a directory has the entries.
type disk struct {
	t        *testing.T
	root     string
	contents map[uint64][]byte        // by inode
	entries  map[uint64][]fs.FileInfo // by inode
	cuts     []fstest.MapFS           // what a cut would have left at each moment so far
}

func newDisk(t *testing.T) *disk {
	d := &disk{t: t, root: t.TempDir(), contents: map[uint64][]byte{}, entries: map[uint64][]fs.FileInfo{}}
	original := syncFile
	syncFile = d.sync
	t.Cleanup(func() { syncFile = original })
	return d
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *disk) sync(f *os.File) error {
	if !strings.HasPrefix(f.Name(), d.root) {
		return nil
	}
	kept := expect.That(os.Open(f.Name())).OK(d.t) // so that no other file is given its inode
	d.t.Cleanup(func() { kept.Close() })
	info := expect.That(kept.Stat()).OK(d.t)
	if info.IsDir() {
		d.entries[inode(info)] = expect.That(kept.Readdir(0)).OK(d.t)
	} else {
		d.contents[inode(info)] = expect.That(os.ReadFile(f.Name())).OK(d.t)
	}
	d.cuts = append(d.cuts, d.cut())
	return nil
}

func (d *disk) cut() fstest.MapFS {
	left := fstest.MapFS{}
	var add func(path string, info fs.FileInfo)
	add = func(path string, info fs.FileInfo) {
		if !info.IsDir() {
			left[path] = &fstest.MapFile{Data: d.contents[inode(info)]}
		}
		for _, entry := range d.entries[inode(info)] {
			add(filepath.Join(path, entry.Name()), entry)
		}
	}
	add(".", expect.That(os.Stat(d.root)).OK(d.t))
	return left
}

// wantAllSynced checks that a cut would now lose nothing.
func (d *disk) wantAllSynced() {
	d.t.Helper()
	left, live := d.cut(), os.DirFS(d.root)
	fs.WalkDir(live, ".", func(path string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() && (left[path] == nil || string(left[path].Data) != string(expect.That(fs.ReadFile(live, path)).OK(d.t))) {
			d.t.Errorf("a power cut would lose %s", path)
		}
		return nil
	})
}

// afterEachCut restores what each cut so far would have left, and then forgets those.
func (d *disk) afterEachCut(check func(dir string)) {
	for _, left := range d.cuts {
		restored := d.t.TempDir()
		expect.Is(d.t, os.CopyFS(restored, left), nil)
		check(filepath.Join(restored, certsDir))
	}
	d.cuts = nil
}

const certsDir = "new/certs"

func TestPowerCutLosesNothingThatWasReported(t *testing.T) {
	d := newDisk(t)
	a := expect.That(Create(filepath.Join(d.root, certsDir), "prod")).OK(t)
	d.wantAllSynced()
	for _, name := range []string{"r1", "r2", "r1"} {
		expect.That(a.Issue(Request{Role: "replica", Name: name, Lifetime: DefaultLifetime})).OK(t)
		d.wantAllSynced()
	}
	expect.That(a.Revoke("r2")).OK(t)
	d.wantAllSynced()
}

func TestCreateCanBeRepeatedOrIsWholeAfterAPowerCut(t *testing.T) {
	d := newDisk(t)
	dir := filepath.Join(d.root, certsDir)
	expect.Is(t, write(filepath.Join(dir, home)), nil) // so that a cut keeps the directory
	expect.That(Create(dir, "prod")).OK(t)
	d.afterEachCut(func(dir string) {
		a, err := Create(dir, "prod")
		if err != nil {
			a = expect.That(Open(dir)).OK(t)
		}
		expect.That(a.Issue(Request{Role: "replica", Name: "r1", Lifetime: DefaultLifetime})).OK(t)
	})
}

func TestUnfinishedRecordDoesNotPreventARevocation(t *testing.T) {
	a := expect.That(Create(newDisk(t).root, "prod")).OK(t)
	expect.That(a.Issue(Request{Name: "intern", Lifetime: DefaultLifetime})).OK(t)
	expect.Is(t, os.WriteFile(filepath.Join(a.own(issuedDir), "intern", "1f.new"), nil, 0o600), nil)
	expect.Equal(t, len(expect.That(a.Revoke("intern")).OK(t)), 1)
}

func TestCredentialsLoadWhereverARenewalIsCutShort(t *testing.T) {
	d := newDisk(t)
	a := expect.That(Create(filepath.Join(d.root, certsDir), "prod")).OK(t)
	request := Request{Role: "replica", Name: "r1", Lifetime: DefaultLifetime}
	expect.That(a.Issue(request)).OK(t)
	d.cuts = nil
	expect.That(a.Issue(request)).OK(t)
	d.afterEachCut(func(dir string) {
		expect.That(trust.Load(filepath.Join(dir, "r1"))).OK(t)
	})
}

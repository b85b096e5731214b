package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A witnessSite is a folder in tmpfs and a data directory, whose witness file holds a 7.
type witnessSite struct {
	t                  *testing.T
	folder, data, file string
}

func newWitnessSite(t *testing.T) *witnessSite {
	parent, err := os.MkdirTemp("/dev/shm", "bastion-test-")
	if err != nil {
		t.Skip("there is no tmpfs:", err)
	}
	s := &witnessSite{t: t, folder: filepath.Join(parent, "witnesses"), data: t.TempDir()}
	t.Cleanup(func() { s.must(os.RemoveAll(parent)) })
	s.file, err = WitnessPath(s.folder, s.data)
	s.must(err)
	w := s.open(s.data)
	w.Store(3, 7)
	s.must(w.Close())
	return s
}

func (s *witnessSite) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *witnessSite) open(data string) *WitnessFile {
	s.t.Helper()
	w, err := OpenWitness(s.folder, data, 4)
	s.must(err)
	w.noteDataTree() // as when its directory names it
	return w
}

func (s *witnessSite) read() []byte {
	contents, err := os.ReadFile(s.file)
	s.must(err)
	return contents
}

// unsealedSize is that of a file that has four words and a data tree.
const unsealedSize = witnessLabelSize + 8*(4+sealSlot)

// putBack writes over the file, a tick of the kernel's clock later, and restores its mtime.
func (s *witnessSite) putBack(contents []byte) {
	info, err := os.Stat(s.file)
	s.must(err)
	time.Sleep(20 * time.Millisecond)
	s.must(errors.Join(os.WriteFile(s.file, contents, 0o600), os.Chtimes(s.file, info.ModTime(), info.ModTime())))
}

func TestWitnessFileStaysSealedWhileItIsUsed(t *testing.T) {
	const words = labelledWords + 8
	s := newWitnessSite(t)
	for run := range uint64(3) {
		w, err := OpenWitness(s.folder, s.data, words)
		s.must(err)
		time.Sleep(20 * time.Millisecond)
		s.must(unix.Madvise(w.mapping, unix.MADV_DONTNEED)) // which unmaps the pages, as swapping does
		w.noteDataTree()
		for word := range words {
			if got, want := w.Load(word), run*uint64(word); got != want {
				t.Fatalf("run %d finds %d in word %d, want %d", run, got, word, want)
			}
			w.Store(word, (run+1)*uint64(word))
		}
		s.must(w.Close())
	}
}

func TestWitnessFileThatIsWrittenOverInUseIsNotInPlace(t *testing.T) {
	s := newWitnessSite(t)
	old := s.read()
	w := s.open(s.data)
	w.Store(3, 8)
	s.putBack(old)
	if w.InPlace() || w.Load(3) != 8 {
		t.Errorf("in place: %v; the word is %d, want 8", w.InPlace(), w.Load(3))
	}
	s.must(w.Close())
}

func TestWitnessFileKeepsItsWordsOnlyOnItsOwnMachine(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*witnessSite)
		want   uint64
	}{
		"untouched": {func(*witnessSite) {}, 7},
		"from another start of the kernel": {func(s *witnessSite) {
			id, err := os.ReadFile(bootIDPath)
			s.must(err)
			id = bytes.TrimSpace(id)
			s.must(os.WriteFile(s.file, bytes.Replace(s.read(), id, bytes.Repeat([]byte("0"), len(id)), 1), 0o600))
		}, 0},
		"a copy": {func(s *witnessSite) {
			s.must(errors.Join(os.WriteFile(s.file+".copy", s.read(), 0o600), os.Rename(s.file+".copy", s.file)))
		}, 0},
		// That has the inode's number, as a copy in a new tmpfs may.
		"a copy that was written over it": {func(s *witnessSite) { s.putBack(s.read()) }, 0},
		"an earlier release's":            {func(s *witnessSite) { s.must(os.Truncate(s.file, unsealedSize)) }, 7},
		"a copy of an earlier release's":  {func(s *witnessSite) { s.putBack(s.read()[:unsealedSize]) }, 0},
		"cut short":                       {func(s *witnessSite) { s.must(os.Truncate(s.file, 10)) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWitnessSite(t)
			test.change(s)
			w := s.open(s.data)
			if got := w.Load(3); got != test.want {
				t.Errorf("the word is %d, want %d", got, test.want)
			}
			s.must(w.Close())
		})
	}
}

func TestWitnessFileThatOthersCouldUseIsRefused(t *testing.T) {
	giveAway := func(s *witnessSite, path string) {
		if err := os.Chown(path, os.Geteuid()+1, -1); err != nil {
			s.t.Skip("only root can give a file away")
		}
	}
	link := func(s *witnessSite, path string) {
		s.must(errors.Join(os.Rename(path, path+".real"), os.Symlink(path+".real", path)))
	}
	for name, test := range map[string]struct {
		change func(*witnessSite)
		want   string
	}{
		"another's folder": {func(s *witnessSite) { giveAway(s, s.folder) }, "another user"},
		"another's file":   {func(s *witnessSite) { giveAway(s, s.file) }, "another user"},
		"open folder":      {func(s *witnessSite) { s.must(os.Chmod(s.folder, 0o777)) }, "other users"},
		"open file":        {func(s *witnessSite) { s.must(os.Chmod(s.file, 0o660)) }, "other users"},
		"linked folder":    {func(s *witnessSite) { link(s, s.folder) }, "not a directory"},
		"linked file":      {func(s *witnessSite) { link(s, s.file) }, "symbolic links"},
		"in use": {func(s *witnessSite) {
			w := s.open(s.data)
			s.t.Cleanup(func() { s.must(w.Close()) })
		}, "another process"},
		"on a disk": {func(s *witnessSite) {
			var fs unix.Statfs_t
			if unix.Statfs(s.data, &fs) != nil || fs.Type == unix.TMPFS_MAGIC {
				s.t.Skip("the temporary directory is in memory")
			}
			s.folder = filepath.Join(s.data, "witnesses")
		}, "not in a tmpfs"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWitnessSite(t)
			test.change(s)
			if _, err := OpenWitness(s.folder, s.data, 4); err == nil || !strings.Contains(err.Error(), test.want) {
				t.Errorf("got %v, want an error about %q", err, test.want)
			}
		})
	}
}

func TestWitnessFilesGoWithTheirDataDirectories(t *testing.T) {
	s := newWitnessSite(t)
	gone, goneButRunning := t.TempDir(), t.TempDir()
	s.must(s.open(gone).Close())
	running := s.open(goneButRunning)
	s.must(errors.Join(os.Remove(gone), os.Remove(goneButRunning)))
	s.must(s.open(t.TempDir()).Close())
	for data, want := range map[string]bool{s.data: true, gone: false, goneButRunning: true} {
		path, _ := WitnessPath(s.folder, data)
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("the witness file of %s exists: %v, want %v", data, err == nil, want)
		}
	}
	s.must(running.Close())
}

// The path leads to the directory only for the process that made the file, as it would in another container.
func TestWitnessFileOfADirectoryThatCannotBeSeenIsKept(t *testing.T) {
	s := newWitnessSite(t)
	seenAs, volume := filepath.Join(filepath.Dir(s.folder), "data"), t.TempDir()
	here, hereErr := treeOf(seenAs)
	there, thereErr := treeOf(volume)
	s.must(errors.Join(hereErr, thereErr))
	if here == there {
		t.Skip("temporary directories are in the same tmpfs")
	}
	s.must(os.Symlink(volume, seenAs))
	s.must(s.open(seenAs).Close())
	s.must(os.Remove(seenAs))
	s.must(s.open(s.data).Close())
	path, _ := WitnessPath(s.folder, seenAs)
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
}

func TestTruncatedWitnessIsSurvivedAndNotBelieved(t *testing.T) {
	for _, size := range []int64{0, witnessLabelSize, witnessLabelSize + 8} {
		s := newWitnessSite(t)
		w := s.open(s.data)
		w.Store(0, 7)
		s.must(os.Truncate(s.file, size))
		if w.InPlace() {
			t.Errorf("at %d bytes it is said to be in place", size)
		}
		w.Store(3, 8)
		if w.Load(0) != 7 || w.Load(3) != 8 {
			t.Errorf("at %d bytes its process has lost a word", size)
		}
		s.must(w.Close())

		next := s.open(s.data)
		if next.Load(0) != 0 {
			t.Errorf("at %d bytes the next process believes what is left", size)
		}
		s.must(next.Close())
	}
}

func TestKnownIssueChownCostsAWitnessItsProof(t *testing.T) {
	s := newWitnessSite(t)
	w := s.open(s.data)
	w.Store(0, 7)
	s.must(w.Close())
	time.Sleep(20 * time.Millisecond) // a tick of the kernel's clock
	s.must(os.Chown(s.file, os.Geteuid(), os.Getegid()))
	w = s.open(s.data)
	defer func() { s.must(w.Close()) }()
	knownbug.Expect(t, func() error {
		if w.Load(0) != 7 {
			return errors.New("its words were discarded, though none had changed")
		}
		return nil
	})
}

// A dead process's files are closed before its memory is freed: see package crash.
func TestWitnessFileIsNotKeptLockedByItsMapping(t *testing.T) {
	s := newWitnessSite(t)
	w := s.open(s.data)
	s.must(w.file.Close())
	s.must(s.open(s.data).Close())
	_ = w.Close() // its file is closed already
}

package storage

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMarkedWitnessIsErasedOrShownToBeGone(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*witnessSite, *witnessMark)
		fails, stays bool
	}{
		"it is there":        {change: func(*witnessSite, *witnessMark) {}},
		"it was deleted":     {change: func(s *witnessSite, _ *witnessMark) { s.must(os.Remove(s.file)) }},
		"its folder is gone": {change: func(s *witnessSite, _ *witnessMark) { s.must(os.RemoveAll(s.folder)) }},
		"the machine has restarted": {
			change: func(_ *witnessSite, m *witnessMark) { m.BootID, m.Tree.Device = "earlier", m.Tree.Device+1 }, stays: true,
		},
		"it is in another container's tmpfs": {
			change: func(s *witnessSite, m *witnessMark) {
				m.Tree.Device++
				s.must(os.Remove(s.file))
			},
			fails: true,
		},
		"it is in another part of this tmpfs": {
			change: func(_ *witnessSite, m *witnessMark) { m.Tree.Root, m.Inode = m.Tree.Root+1, m.Inode+1 }, fails: true, stays: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWitnessSite(t)
			dir, err := OpenDir(s.data, Identity{"cell", "r1"}, Options{})
			s.must(err)
			defer func() { s.must(dir.Close()) }()
			w := s.open(s.data)
			s.must(w.Close())
			test.change(s, &w.mark)
			s.must(dir.MarkWitness(w))

			err = dir.EraseOtherWitness(nil)
			if _, statErr := os.Stat(s.file); (err != nil) != test.fails || (statErr == nil) != test.stays {
				t.Errorf("got %v, and of the file %v", err, statErr)
			}
			s.must(dir.MarkWitness(nil))
			s.must(dir.EraseOtherWitness(nil))
		})
	}
}

// bind mounts a folder at path, for the test's own thread, which ends with the test.
func (s *witnessSite) bind(path, folder string) {
	runtime.LockOSThread()
	s.must(os.MkdirAll(path, 0o700))
	err := inOrder(
		func() error { return unix.Unshare(unix.CLONE_NEWNS) },
		func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") },
		func() error { return unix.Mount(folder, path, "", unix.MS_BIND, "") },
	)
	if err != nil {
		s.t.Skip("cannot mount:", err)
	}
	s.t.Cleanup(func() { s.must(unix.Unmount(path, unix.MNT_DETACH)) })
	if !isMountPoint(path) {
		s.t.Skip("this kernel does not tell of bind mounts")
	}
}

// The same --witness-dir comes to lead to another folder of the same tmpfs. That no file is there does not show that the old one is gone.
func TestWitnessIsNotTakenForDeletedWhenItsPathLeadsElsewhere(t *testing.T) {
	for name, lead := range map[string]func(s *witnessSite, path, to string){
		"a symbolic link": func(s *witnessSite, path, to string) { s.must(errors.Join(os.RemoveAll(path), os.Symlink(to, path))) },
		"a bind mount":    (*witnessSite).bind,
	} {
		t.Run(name, func(t *testing.T) {
			s := newWitnessSite(t)
			top := filepath.Dir(s.folder)
			first, second, current := filepath.Join(top, "first"), filepath.Join(top, "second"), filepath.Join(top, "current")
			s.must(errors.Join(os.Mkdir(first, 0o700), os.Mkdir(second, 0o700)))
			s.folder = filepath.Join(current, "witnesses")
			dir, err := OpenDir(s.data, Identity{"cell", "r1"}, Options{})
			s.must(err)
			defer func() { s.must(dir.Close()) }()
			lead(s, current, first)
			old := s.open(s.data)
			s.must(errors.Join(dir.MarkWitness(old), old.Close()))

			lead(s, current, second)
			own := s.open(s.data)
			defer func() { s.must(own.Close()) }()
			err = dir.EraseOtherWitness(own)
			if _, statErr := os.Stat(filepath.Join(first, "witnesses", filepath.Base(s.file))); err == nil && statErr == nil {
				t.Error("the old witness is still there, and the replica is not stranded")
			}
		})
	}
}

// A service sees its folder through a bind mount, and a process that is started by hand does not.
func TestWitnessThatIsInSightIsErasedWhateverIsMounted(t *testing.T) {
	s := newWitnessSite(t)
	w := s.open(s.data)
	s.must(w.Close())
	w.mark.Tree.Root++
	s.must(w.mark.erase())
	if _, err := os.Stat(s.file); err == nil {
		t.Error("the file is still there")
	}
}

func TestOnlyAnotherDirectorysWitnessIsVacated(t *testing.T) {
	for name, test := range map[string]struct {
		mark           func(*witnessMark) // nil if the directory has none
		earlierRelease bool               // has made the file
		stays          bool
	}{
		"its own":                           {mark: func(*witnessMark) {}, stays: true},
		"no mark":                           {},
		"an earlier file at this path":      {mark: func(m *witnessMark) { m.Inode++ }},
		"a mark from before a reboot":       {mark: func(m *witnessMark) { m.BootID = "earlier" }},
		"the first start after an upgrade":  {earlierRelease: true, stays: true},
		"a downgrade, a reboot, an upgrade": {mark: func(m *witnessMark) { m.BootID = "earlier" }, earlierRelease: true, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWitnessSite(t)
			dir, err := OpenDir(s.data, Identity{"cell", "r1"}, Options{})
			s.must(err)
			defer func() { s.must(dir.Close()) }()
			w := s.open(s.data)
			s.must(w.Close())
			if test.earlierRelease {
				s.must(os.Truncate(s.file, witnessLabelSize+8*4))
			}
			if test.mark != nil {
				test.mark(&w.mark)
				s.must(dir.MarkWitness(w))
			}
			s.must(dir.VacateWitness(s.file))
			if _, err := os.Stat(s.file); (err == nil) != test.stays {
				t.Errorf("of the file: %v", err)
			}
		})
	}
}

// The first start of this release ends before it has written its mark, as a standby on a full disk does.
func TestEarlierReleasesWitnessIsKeptUntilADirectoryHasNamedIt(t *testing.T) {
	s := newWitnessSite(t)
	s.must(os.Truncate(s.file, witnessLabelSize+8*4))
	dir, err := OpenDir(s.data, Identity{"cell", "r1"}, Options{})
	s.must(err)
	defer func() { s.must(dir.Close()) }()
	for start, marks := range []bool{false, false, true, true} {
		s.must(dir.VacateWitness(s.file))
		w, err := OpenWitness(s.folder, s.data, 4)
		s.must(err)
		if w.Load(3) != 7 {
			t.Errorf("start %d finds no proof", start)
		}
		if marks {
			s.must(dir.MarkWitness(w))
		}
		s.must(w.Close())
	}
	s.must(dir.MarkWitness(nil)) // it is now like another directory at that path
	s.must(dir.VacateWitness(s.file))
	if _, err := os.Stat(s.file); err == nil {
		t.Error("a file that a directory has named is left to another")
	}
}

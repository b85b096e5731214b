package fence

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pagecache"
)

// marks are what a Guard remembers of the grants that it has seen.
//
// A later grant proves that an earlier one has ended, unless both are shared.
// Numbers rise across a restore from backup too, so marks outlive that. They do
// not outlive founding a new cell, whose numbers start again.
type marks struct {
	latest    bastion.Sequencer // the one with the highest number, whole, since a number alone is easy to forge
	exclusive uint64            // the highest number of an exclusive grant
}

// outrank reports whether the marks prove that s is of no grant that still stands.
func (m marks) outrank(s bastion.Sequencer) bool {
	switch {
	case s.Number == m.latest.Number:
		return s != m.latest // the cell gives a number to one grant only
	case s.Mode == bastion.ModeShared:
		return s.Number <= m.exclusive
	}
	return s.Number < m.latest.Number
}

// after returns the marks once s, which they do not outrank, has been seen.
func (m marks) after(s bastion.Sequencer) marks {
	if s.Mode != bastion.ModeShared {
		m.exclusive = max(m.exclusive, s.Number)
	}
	if s.Number > m.latest.Number {
		m.latest = s
	}
	return m
}

func (m marks) stale(s bastion.Sequencer) error {
	if s.Number == m.latest.Number {
		return fmt.Errorf("%w: it is not the sequencer that was issued as number %d of %s", bastion.ErrStale, s.Number, s.Path)
	}
	return fmt.Errorf("%w: number %d of %s has been followed by %d", bastion.ErrStale, s.Number, s.Path, m.latest.Number)
}

const (
	marksFile   = "marks"
	claimFile   = "lock" // what Java's fence locks, since it cannot lock a directory
	marksFormat = "bastion fence 2: exclusive %d latest %q of %q "
)

// A markStore is a directory with one small file, which is replaced whole.
//
// A full disk must not keep out the holder that would make room. So the file that was
// replaced is kept as a spare, and the next marks are written over the space that it has.
type markStore struct {
	dir  *os.File // locked, since two processes would each lower the other's marks
	lock string
	// claim is the locked claimFile, if the directory had no marks.
	claim *os.File
}

// makeDurableDir makes a directory and its absent parents, and syncs the name of each. A crash that lost one would lose the marks.
func makeDurableDir(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := makeDurableDir(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncPath(parent)
}

func openMarks(dir, lock string) (*markStore, marks, error) {
	if err := makeDurableDir(filepath.Clean(dir)); err != nil {
		return nil, marks{}, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, marks{}, err
	}
	store := &markStore{dir: f, lock: lock}
	m, err := store.load()
	if err != nil {
		return nil, marks{}, errors.Join(err, store.close())
	}
	store.reserve(m)
	return store, m, nil
}

// reserve gets space for the file and its spare, unless they have it. If it
// cannot, the guard still serves the holder that it knows, and each save tries again.
func (s *markStore) reserve(m marks) {
	for range 2 {
		if spare, err := os.Stat(s.sparePath()); err != nil || spare.Size() == 0 {
			_ = s.save(m)
		}
	}
}

func (s *markStore) path() string { return filepath.Join(s.dir.Name(), marksFile) }

func (s *markStore) sparePath() string { return s.path() + ".next" }

func (s *markStore) encode(m marks) string {
	latest := m.latest.String()
	if strings.HasPrefix(latest, "%") { // this format holds a path as it is
		latest, _ = url.QueryUnescape(latest)
	}
	text := fmt.Sprintf(marksFormat, m.exclusive, latest, s.lock)
	return fmt.Sprintf("%s%08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

func (s *markStore) load() (m marks, err error) {
	if err := lockFile(s.dir); err != nil {
		return m, fmt.Errorf("fence: cannot lock %s (%w); is another guard using it?", s.dir.Name(), err)
	}
	// Once there are marks, their format keeps each language out of the other's directory.
	if _, err := os.Stat(s.path()); errors.Is(err, fs.ErrNotExist) {
		if err := s.excludeJava(); err != nil {
			return m, fmt.Errorf("fence: cannot lock %s (%w); is a fence in Java using it?", s.dir.Name(), err)
		}
	}
	text, err := os.ReadFile(s.path())
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return m, err
	}
	// The errors of parsing are left to the comparison: what does not parse cannot encode as it was.
	var latest string
	_, _ = fmt.Sscanf(string(text), marksFormat, &m.exclusive, &latest, new(string))
	m.latest, _ = bastion.ParseSequencer(latest)
	if s.encode(m) != string(text) {
		return m, fmt.Errorf("fence: %s is damaged, or not of the lock %s; delete it only once every former holder has stopped", s.path(), s.lock)
	}
	// The last process may have died between its rename and its sync.
	return m, s.dir.Sync()
}

func (s *markStore) excludeJava() (err error) {
	if s.claim, err = os.OpenFile(filepath.Join(s.dir.Name(), claimFile), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	return lockRecords(s.claim)
}

func (s *markStore) save(m marks) error {
	replaced := s.path() + ".old"
	_ = os.Remove(replaced) // which a crash may have left
	if err := evictOrRemove(s.sparePath()); err != nil {
		return err
	}
	if err := overwrite(s.sparePath(), s.encode(m)); err != nil {
		return err
	}
	// A second name keeps the replaced file's space. Without hard links there is just no spare.
	_ = os.Link(s.path(), replaced)
	if err := os.Rename(s.sparePath(), s.path()); err != nil {
		return err
	}
	if err := s.dir.Sync(); err != nil {
		return err
	}
	_ = os.Rename(replaced, s.sparePath()) // only now is it safe to write over
	return nil
}

// evictOrRemove is for a file that is about to be overwritten. If a sync of it has ever failed,
// in any process, what is written to its cached pages may never reach the disk.
func evictOrRemove(path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	gone, err := pagecache.Evict(f.Fd())
	if err := errors.Join(err, f.Close()); err != nil || gone {
		return err
	}
	return os.Remove(path)
}

// overwrite gives a file new contents, and syncs it, without first giving up its space.
func overwrite(path, text string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err := f.WriteString(text); err != nil {
		return errors.Join(err, f.Close())
	}
	return errors.Join(f.Truncate(int64(len(text))), f.Sync(), f.Close())
}

func (s *markStore) close() (err error) {
	if s.claim != nil {
		err = s.claim.Close()
	}
	return errors.Join(err, unlockFile(s.dir), s.dir.Close())
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

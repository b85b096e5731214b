package driver

import (
	"fmt"
	"path"

	"github.com/tallowmere/bastion/lab/internal/workload"
)

// locksPerDir spreads a lockset's locks, and their holders' addresses.
const locksPerDir = 1000

// A layout gives every item of a workload its path, once, so that no operation
// has to build one.
type layout struct {
	files     map[string][]string // by fileset
	fileDirs  map[string][]string // by fileset
	locks     map[string][]string // by lockset
	addresses map[string][]string // by lockset: where each lock's holder writes
	groupDirs map[string][]string // by group: where its ephemeral files are
	dirs      []string            // all that have anything in them
}

func newLayout(w *workload.Workload, root string) *layout {
	l := &layout{
		files: map[string][]string{}, fileDirs: map[string][]string{}, groupDirs: map[string][]string{},
		locks: map[string][]string{}, addresses: map[string][]string{},
	}
	for name, f := range w.Filesets {
		l.fileDirs[name] = l.addDirs(path.Join(root, "files", name), f.Dirs())
		l.files[name] = spread(l.fileDirs[name], f.Count, f.PerDir)
	}
	for name, set := range w.Locksets {
		dirs := (set.Count + locksPerDir - 1) / locksPerDir
		l.locks[name] = spread(l.addDirs(path.Join(root, "locks", name), dirs), set.Count, locksPerDir)
		l.addresses[name] = spread(l.addDirs(path.Join(root, "leaders", name), dirs), set.Count, locksPerDir)
	}
	for name, g := range w.Groups {
		if g.Ephemeral != nil {
			l.groupDirs[name] = l.addDirs(path.Join(root, "groups", name), g.Ephemeral.Dirs)
		}
	}
	return l
}

// Paths returns where the files of a fileset are, by item.
func Paths(w *workload.Workload, root, fileset string) []string {
	return newLayout(w, root).files[fileset]
}

func (l *layout) addDirs(parent string, n int) []string {
	dirs := make([]string, n)
	for i := range dirs {
		dirs[i] = fmt.Sprintf("%s/d%d", parent, i)
	}
	l.dirs = append(l.dirs, dirs...)
	return dirs
}

func spread(dirs []string, count, perDir int) []string {
	paths := make([]string, count)
	for i := range paths {
		paths[i] = fmt.Sprintf("%s/%d", dirs[i/perDir], i)
	}
	return paths
}

// targets returns the paths of the items that a stream chooses among.
func (l *layout) targets(s *workload.Stream) []string {
	switch s.Op {
	case workload.List:
		if dirs := l.fileDirs[s.On]; dirs != nil {
			return dirs
		}
		return l.groupDirs[s.On]
	case workload.Lock, workload.Check:
		return l.locks[s.On]
	case workload.Leader:
		return l.addresses[s.On]
	default:
		return l.files[s.On]
	}
}

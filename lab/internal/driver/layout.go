package driver

import (
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/workload"
)

// locksPerDir spreads a lockset's locks, and their holders' addresses.
const locksPerDir = 1000

// A layout gives every item of a workload its path.
type layout struct {
	files     map[string]pathSet  // by fileset
	fileDirs  map[string][]string // by fileset
	locks     map[string]pathSet  // by lockset
	addresses map[string]pathSet  // by lockset: where each lock's holder writes
	groupDirs map[string][]string // by group: where its ephemeral files are
	dirs      []string            // all that have anything in them
}

// A pathSet has the paths of some numbered items. It builds each when asked:
// kept, ten million would take half a gigabyte in every driver.
type pathSet struct {
	dirs   []string
	count  int
	perDir int // 0 if the items are the directories themselves
}

func (p pathSet) at(item int) string {
	if p.perDir == 0 {
		return p.dirs[item]
	}
	return p.dirs[item/p.perDir] + "/" + strconv.Itoa(item)
}

// find returns the item that has a path, in a set of files.
func (p pathSet) find(path string) (item int, found bool) {
	item, err := strconv.Atoi(path[strings.LastIndexByte(path, '/')+1:])
	return item, err == nil && item >= 0 && item < p.count && p.at(item) == path
}

func newLayout(w *workload.Workload, root string) *layout {
	l := &layout{
		files: map[string]pathSet{}, fileDirs: map[string][]string{}, groupDirs: map[string][]string{},
		locks: map[string]pathSet{}, addresses: map[string]pathSet{},
	}
	for name, f := range w.Filesets {
		l.fileDirs[name] = l.addDirs(path.Join(root, "files", name), f.Dirs())
		l.files[name] = pathSet{l.fileDirs[name], f.Count, f.PerDir}
	}
	for name, set := range w.Locksets {
		dirs := (set.Count + locksPerDir - 1) / locksPerDir
		l.locks[name] = pathSet{l.addDirs(path.Join(root, "locks", name), dirs), set.Count, locksPerDir}
		l.addresses[name] = pathSet{l.addDirs(path.Join(root, "leaders", name), dirs), set.Count, locksPerDir}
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
	set := newLayout(w, root).files[fileset]
	paths := make([]string, set.count)
	for i := range paths {
		paths[i] = set.at(i)
	}
	return paths
}

func (l *layout) addDirs(parent string, n int) []string {
	dirs := make([]string, n)
	for i := range dirs {
		dirs[i] = fmt.Sprintf("%s/d%d", parent, i)
	}
	l.dirs = append(l.dirs, dirs...)
	return dirs
}

// targets returns the paths of the items that a stream chooses among.
func (l *layout) targets(s *workload.Stream) pathSet {
	switch s.Op {
	case workload.List:
		dirs := l.fileDirs[s.On]
		if dirs == nil {
			dirs = l.groupDirs[s.On]
		}
		return pathSet{dirs: dirs, count: len(dirs)}
	case workload.Lock, workload.Check:
		return l.locks[s.On]
	case workload.Leader:
		return l.addresses[s.On]
	default:
		return l.files[s.On]
	}
}

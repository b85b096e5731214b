package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxTrimBytes     = 128 << 10 // in a file
	trimSummaryBytes = 1 << 10   // in memory, for each file
	trimOverhead     = 24
)

// A trimSet says which paths have lost events, and between which revisions. It may say too much, but never too little.
type trimSet map[trimmed]revisions

type trimmed struct {
	path  string
	scope pb.HistoryBlock_Trim_Scope
}

type revisions struct{ from, until uint64 }

func newTrimSet(list []*pb.HistoryBlock_Trim) trimSet {
	ts := trimSet{}
	ts.addAll(list)
	return ts
}

func (ts trimSet) addAll(list []*pb.HistoryBlock_Trim) {
	for _, t := range list {
		ts.add(trimmed{t.Path, t.Scope}, revisions{t.From, t.Until})
	}
}

func (ts trimSet) add(t trimmed, r revisions) {
	if old, ok := ts[t]; ok {
		r = revisions{min(r.from, old.from), max(r.until, old.until)}
	}
	ts[t] = r
}

func mayBeTrimmed(op pb.HistoryEvent_Op) bool {
	return op != pb.HistoryEvent_PURGE && op != pb.HistoryEvent_ADMIN
}

// addRecord notes that one has been dropped.
func (ts trimSet) addRecord(r *record) {
	t := trimmed{strings.Clone(r.path), pb.HistoryBlock_Trim_PATH}
	if r.op == pb.HistoryEvent_IMPORT {
		t.scope = pb.HistoryBlock_Trim_IMPORT
	}
	ts.add(t, revisions{r.at.Revision, r.at.Revision})
}

// A trimGatherer adds many records to a set. Once that is over its limit, fit will put the crowded
// directories in place of their files. So it does that at once, which spares an entry for each file of a bulk load.
type trimGatherer struct {
	set  trimSet
	room int // bytes
	dirs map[string]*gatheredDir
}

type gatheredDir struct {
	files  int       // that have entries of their own
	others revisions // of the records that have none; it is from > until while there are none
}

// crowdedDir is how many of a directory's files have entries before it counts as crowded.
const crowdedDir = 32

func newTrimGatherer(set trimSet, limit int) *trimGatherer {
	return &trimGatherer{set: set, room: limit - set.bytes(), dirs: map[string]*gatheredDir{}}
}

// add keeps the record's path until finish.
func (g *trimGatherer) add(r *record) {
	parent := parentOf(r.path)
	dir := g.dirs[parent]
	if dir == nil {
		dir = &gatheredDir{others: revisions{from: math.MaxUint64}}
		g.dirs[parent] = dir
	}
	if g.room < 0 && dir.files >= crowdedDir && !r.reachesBelow() {
		dir.others = revisions{min(dir.others.from, r.at.Revision), max(dir.others.until, r.at.Revision)}
		return
	}
	entries := len(g.set)
	g.set.addRecord(r)
	if len(g.set) > entries {
		dir.files++
		g.room -= trimOverhead + len(r.path)
	}
}

func (g *trimGatherer) finish() {
	for path, dir := range g.dirs {
		if dir.others.from <= dir.others.until {
			g.set.add(trimmed{strings.Clone(path), pb.HistoryBlock_Trim_CHILDREN}, dir.others) // mutant:H1-gathered
		}
	}
}

func (ts trimSet) list() (list []*pb.HistoryBlock_Trim) {
	for t, r := range ts {
		list = append(list, &pb.HistoryBlock_Trim{Path: t.path, Scope: t.scope, From: r.from, Until: r.until})
	}
	return list
}

// concerns reports whether the query could have had one of the events that were dropped.
func (t trimmed) concerns(q *pb.HistoryQuery) bool {
	switch t.scope {
	case pb.HistoryBlock_Trim_PATH:
		return q.Covers(t.path)
	case pb.HistoryBlock_Trim_CHILDREN:
		return q.Recursive && name.IsWithin(t.path, q.Path) || parentOf(q.Path) == t.path
	}
	return q.Covers(t.path) || name.IsWithin(q.Path, t.path)
}

func (ts trimSet) concerns(q *pb.HistoryQuery) bool {
	for t := range ts {
		if t.concerns(q) {
			return true
		}
	}
	return false
}

func parentOf(path string) string {
	if path == name.Root {
		return path
	}
	dir, _ := name.Split(path)
	return dir
}

func depthOf(path string) int {
	if path == name.Root {
		return 0
	}
	return strings.Count(path, "/")
}

func (ts trimSet) bytes() (total int) {
	for t := range ts {
		total += trimOverhead + len(t.path)
	}
	return total
}

// fit has the set say at least as much as it did, in about so many bytes. It
// puts directories in place of what is in them, beginning where the paths are most crowded.
func (ts trimSet) fit(limit int) {
	const rootOnly = 4 * (trimOverhead + len(name.Root))
	for size := ts.bytes(); size > max(limit, rootOnly); size = ts.bytes() {
		for _, siblings := range ts.deepestSiblings() {
			if size <= limit {
				break
			}
			size -= ts.join(siblings)
		}
	}
}

// deepestSiblings returns the deepest entries of the smallest subtree that has most of the set, by directory, and the largest group first.
func (ts trimSet) deepestSiblings() [][]trimmed {
	crowd := slices.Collect(maps.Keys(ts))
	for depth := 1; ; depth++ {
		branch := commonestBranch(crowd, depth)
		inBranch := slices.DeleteFunc(slices.Clone(crowd), func(t trimmed) bool { return t.path == branch || !name.IsWithin(t.path, branch) })
		if branch == "" || 2*len(inBranch) <= len(ts) {
			break
		}
		crowd = inBranch
	}
	deepest := depthOf(slices.MaxFunc(crowd, func(a, b trimmed) int { return depthOf(a.path) - depthOf(b.path) }).path)
	byDir := map[string][]trimmed{}
	for _, t := range crowd {
		if depthOf(t.path) == deepest {
			byDir[parentOf(t.path)] = append(byDir[parentOf(t.path)], t)
		}
	}
	return slices.SortedFunc(maps.Values(byDir), func(a, b []trimmed) int { return cmp.Compare(len(b), len(a)) })
}

// commonestBranch returns the directory at a depth that most of the deeper entries are below, if any is. It is Boyer and Moore's vote.
func commonestBranch(entries []trimmed, depth int) (branch string) {
	lead := 0
	for _, t := range entries {
		switch own := ancestorAt(t.path, depth); {
		case own == t.path:
		case own == branch:
			lead++
		case lead == 0:
			branch, lead = own, 1
		default:
			lead--
		}
	}
	return branch
}

// ancestorAt returns the path itself if that is no deeper.
func ancestorAt(path string, depth int) string {
	end := 0
	for range depth {
		next := strings.IndexByte(path[end+1:], '/')
		if next < 0 {
			return path
		}
		end += 1 + next
	}
	return path[:max(end, len(name.Root))]
}

// summary returns a few subtrees, as deep as can be, that have all the set's paths. It has no revisions.
func (ts trimSet) summary() (summary trimSet) {
	for depth := range maxDepth {
		deeper, bytes := trimSet{}, 0
		for t := range ts {
			subtree := trimmed{ancestorAt(t.path, depth), pb.HistoryBlock_Trim_SUBTREE}
			if _, ok := deeper[subtree]; !ok {
				deeper[subtree] = revisions{}
				bytes += trimOverhead + len(subtree.path)
			}
			if bytes > trimSummaryBytes {
				return summary
			}
		}
		summary = deeper
	}
	return summary
}

// join puts one entry for their directory in place of some, and returns about how many bytes that saves.
func (ts trimSet) join(siblings []trimmed) (saved int) {
	joined := trimmed{parentOf(siblings[0].path), pb.HistoryBlock_Trim_CHILDREN}
	all := revisions{from: math.MaxUint64}
	for _, t := range siblings {
		if t.scope != pb.HistoryBlock_Trim_PATH {
			joined.scope = max(joined.scope, t.scope, pb.HistoryBlock_Trim_SUBTREE)
		}
		own := ts[t]
		all = revisions{min(all.from, own.from), max(all.until, own.until)}
		delete(ts, t)
		saved += trimOverhead + len(t.path)
	}
	ts.add(joined, all)
	return saved - trimOverhead - len(joined.path)
}

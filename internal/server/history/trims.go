package history

import (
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

func (r revisions) union(other revisions) revisions {
	return revisions{min(r.from, other.from), max(r.until, other.until)}
}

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
		r = r.union(old)
	}
	ts[t] = r
}

func mayBeTrimmed(op pb.HistoryEvent_Op) bool {
	return op != pb.HistoryEvent_PURGE && op != pb.HistoryEvent_ADMIN
}

// trimOf returns what tells that a record has been dropped. It shares the record's path.
func trimOf(r *record) trim {
	t := trim{trimmed{r.path, pb.HistoryBlock_Trim_PATH}, revisions{r.at.Revision, r.at.Revision}}
	if r.op == pb.HistoryEvent_IMPORT {
		t.scope = pb.HistoryBlock_Trim_IMPORT
	}
	return t
}

// A trimGatherer adds many records to a set. It fits them first, since most would have an entry only to be joined.
// Once they are sure to be over the limit, it joins a crowded directory's at once, which spares an entry for each file of a bulk load.
type trimGatherer struct {
	set   trimSet
	limit int // bytes
	added trimList

	seen    [1 << 10]uint64 // a bit for each path's hash, so a path whose bit is clear is a new one
	room    int             // the limit, less the bytes of the set and of the new paths
	dirs    map[string]*gatheredDir
	lastDir *gatheredDir
}

type gatheredDir struct {
	path   string
	files  int // new paths
	joined int // the place among those added of the entry for its other files, plus one, or zero
}

// crowdedDir is how many of a directory's files have entries before it counts as crowded.
const crowdedDir = 32

func newTrimGatherer(set trimSet, limit int) *trimGatherer {
	limit = max(limit, trimSummaryBytes)
	return &trimGatherer{set: set, limit: limit, room: limit - set.bytes(), dirs: map[string]*gatheredDir{}, lastDir: &gatheredDir{}}
}

// add keeps the record's path until finish.
func (g *trimGatherer) add(r *record) {
	t, dir := trimOf(r), g.dirOf(r.path)
	switch isJoined := g.room < 0 && dir.files >= crowdedDir && !r.reachesBelow(); {
	case isJoined && dir.joined > 0:
		joined := &g.added[dir.joined-1]
		joined.revisions = joined.union(t.revisions) // mutant:H1-joined
	case isJoined:
		g.added = append(g.added, trim{trimmed{dir.path, pb.HistoryBlock_Trim_CHILDREN}, t.revisions})
		dir.joined = len(g.added)
	default:
		g.added = append(g.added, t)
		hash := uint64(keyOf(r.path))
		if word, bit := &g.seen[hash/64%uint64(len(g.seen))], uint64(1)<<(hash%64); *word&bit == 0 {
			*word |= bit
			dir.files++
			g.room -= trimOverhead + len(r.path)
		}
	}
}

func (g *trimGatherer) dirOf(path string) *gatheredDir {
	if parent := parentOf(path); parent != g.lastDir.path {
		if g.lastDir = g.dirs[parent]; g.lastDir == nil {
			g.lastDir = &gatheredDir{path: parent}
			g.dirs[parent] = g.lastDir
		}
	}
	return g.lastDir
}

func (g *trimGatherer) finish() {
	g.set.fitWith(g.added, g.limit) // mutant:H1-gathered
}

// fit has the set say at least as much as it did, in about so many bytes.
func (ts trimSet) fit(limit int) { ts.fitWith(nil, limit) }

// fitWith is fit for the set and some more entries, which it spoils.
func (ts trimSet) fitWith(more trimList, limit int) {
	if len(more) == 0 && ts.bytes() <= limit {
		return
	}
	for t, r := range ts {
		more = append(more, trim{t, r})
	}
	clear(ts)
	for _, t := range more.fit(limit) {
		ts[trimmed{strings.Clone(t.path), t.scope}] = t.revisions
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

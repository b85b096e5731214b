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
type trimGatherer struct {
	set   trimSet
	limit int // bytes
	added trimList
}

func newTrimGatherer(set trimSet, limit int) *trimGatherer {
	return &trimGatherer{set: set, limit: max(limit, trimSummaryBytes)}
}

// add keeps the record's path until finish.
func (g *trimGatherer) add(r *record) { g.added = append(g.added, trimOf(r)) }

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

package history

// An event is shown to a principal who could read its node when it happened, and can now. As in a feed, that takes
// the right to each directory from the query's root down, too. A node that has gone is judged by the nearest above it,
// and by what today's lists make of its old ACL. That holds even if another node has its name now, since anybody may have made that.
//
// Past rights come from the history itself: a list's or a directory's old versions are in the events that
// replaced them. Each says from when it was current, so a gap can hide a right, but can never grant one.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxLookUps is how many paths the replica's loop is asked for at once.
const maxLookUps = 128

// A viewer is a principal who is no administrator, for one page. A nil viewer may see everything.
type viewer struct {
	ctx       context.Context
	history   *History
	principal string
	query     *pb.HistoryQuery

	guards   map[string]state.Guard
	revision uint64 // no guard is later
	pasts    map[pastKey][]version
	err      error // once it is set, all that the viewer says is void
}

// A pastKey names the past of a path's ACL, or of a list's members.
type pastKey struct {
	path   string
	isList bool
}

// A version was current from one revision until another replaced it.
type version struct {
	revisions
	readers      string
	hasPrincipal bool
	deleted      uint64 // the node's instance, if this was its last version
}

func newViewer(ctx context.Context, h *History, principal string, q *pb.HistoryQuery) *viewer {
	return &viewer{ctx: ctx, history: h, principal: principal, query: q, guards: map[string]state.Guard{}, pasts: map[pastKey][]version{}}
}

func (v *viewer) refusal() error {
	if v.query.AsOf == 0 {
		return pb.Errorf(pb.Code_PERMISSION, "%s may not read the history of %s; see 'bastion acl --help'", v.principal, v.query.Path)
	}
	return pb.Errorf(pb.Code_PERMISSION, "%s may not read %s as it was at revision %d: that takes the right to read all of it, both then and now",
		v.principal, v.query.Path, v.query.AsOf)
}

// permitRoot refuses a query that could otherwise learn that nothing has happened.
func (v *viewer) permitRoot() error {
	if v == nil {
		return nil
	}
	path, asOf := v.query.Path, v.query.AsOf
	isPermitted := v.mayReadNear(path)
	if isPermitted && asOf != 0 {
		readers, ok := v.readersAt(path, asOf)
		for !ok && path != name.Root {
			path = parentOf(path)
			readers, ok = v.readersAt(path, asOf)
		}
		isPermitted = v.wasReader(readers, asOf)
	}
	if v.err == nil && !isPermitted {
		return v.refusal()
	}
	return v.err
}

// sees takes an event that the query is for.
func (v *viewer) sees(e *pb.HistoryEvent) (bool, error) {
	if v == nil || !v.query.Covers(e.Path) { // an import or a purge above the root
		return true, nil
	}
	readers, then := string(e.Readers), e.Revision
	if asOf := v.query.AsOf; asOf != 0 && e.Old != nil {
		then = asOf
		if e.Old.AclGeneration > asOf {
			readers, _ = v.readersAt(e.Path, asOf)
		}
	}
	ok := v.wasReader(readers, then) // mutant:H2-then
	ok = ok && v.mayStillRead(e)     // mutant:H2-now
	for dir := e.Path; ok && dir != v.query.Path; {
		dir = parentOf(dir)
		readers, _ := v.readersAt(dir, then)
		ok = v.wasReader(readers, then) && v.mayReadNear(dir)
	}
	return ok, v.err
}

func (v *viewer) mayStillRead(e *pb.HistoryEvent) bool {
	instance := cmp.Or(e.Old.GetInstance(), e.Revision)
	if g := v.guard(e.Path); g.Exists && g.Instance <= instance { // mutant:H2-instance
		return v.isReader(g.Readers)
	}
	if !v.isReader(string(e.Readers)) || !v.mayReadNear(e.Path) {
		return false
	}
	if v.query.AsOf == 0 || e.Old == nil || e.Op == pb.HistoryEvent_DELETE {
		return true
	}
	past := v.past(pastKey{path: e.Path}) // contents stay closed to one who had been shut out before they were deleted
	last := slices.IndexFunc(past, func(one version) bool { return one.deleted == instance })
	return last >= 0 && v.isReader(past[last].readers)
}

func (v *viewer) mayReadNear(path string) bool {
	for !v.guard(path).Exists && path != name.Root {
		path = parentOf(path)
	}
	return v.isReader(v.guard(path).Readers)
}

func (v *viewer) isReader(readers string) bool {
	list, mayInclude := state.ListOf(readers, v.principal)
	return mayInclude && (list == "" || v.guard(list).HasPrincipal)
}

func (v *viewer) wasReader(readers string, revision uint64) bool {
	list, mayInclude := state.ListOf(readers, v.principal)
	if !mayInclude || list == "" {
		return mayInclude
	}
	if g := v.guard(list); g.Exists && g.Generation <= revision {
		return g.HasPrincipal
	}
	then, _ := v.versionAt(pastKey{list, true}, revision)
	return then.hasPrincipal
}

// readersAt returns a path's, if it is known to have had a node at a revision.
func (v *viewer) readersAt(path string, revision uint64) (readers string, ok bool) {
	if g := v.guard(path); g.Exists && g.ACLGeneration <= revision {
		return g.Readers, true
	}
	then, ok := v.versionAt(pastKey{path: path}, revision)
	return then.readers, ok
}

// versionAt returns the last that was current during a revision, which may be one that this replaced.
// But a query for the nodes of a revision is about the moment after it.
func (v *viewer) versionAt(key pastKey, revision uint64) (version, bool) {
	past := v.past(key)
	next, _ := slices.BinarySearchFunc(past, revision, func(one version, revision uint64) int {
		if one.from <= revision {
			return -1
		}
		return 1
	})
	if next == 0 || past[next-1].until < revision {
		return version{}, false
	}
	if revision == v.query.AsOf && past[next-1].until == revision { // mutant:H2-replaced
		return version{}, false
	}
	return past[next-1], true
}

func (v *viewer) past(key pastKey) []version {
	past, ok := v.pasts[key]
	if ok || v.err != nil {
		return past
	}
	h := v.history
	hasCaughtUp := func() bool {
		end := h.files.end()
		return end.Revision > v.revision || end.Revision == v.revision && end.WholeIndex() == end.Index()
	}
	if !h.hurry(v.ctx, hasCaughtUp) { // or the version that a guard has replaced is nowhere
		v.err = overloaded("this replica's history is behind")
		return nil
	}
	wants := func(b *block) bool { return b.mayHave(key.path, false) }
	for _, s := range h.snapshot().segments {
		if v.err == nil && slices.ContainsFunc(s.blocks, func(b block) bool { return wants(&b) }) {
			v.err = h.read(s, func(f segmentFile) error {
				return f.eachBlock(wants, func(b *block, records []record) (err error) {
					records = slices.DeleteFunc(records, func(r record) bool { return r.path != key.path })
					if key.isList {
						err = b.loadContents(f, records)
					}
					for i := 0; i < len(records) && err == nil; i++ {
						past, err = v.extend(past, key, &records[i])
					}
					return err
				})
			})
		}
	}
	v.pasts[key] = past
	return past
}

// extend adds to a past the version that a record has, if any.
func (v *viewer) extend(past []version, key pastKey, r *record) ([]version, error) {
	e, err := r.event()
	if err != nil || e.Old == nil || key.isList && !e.Old.HasContents {
		return past, err
	}
	next := version{revisions: revisions{e.Old.AclGeneration, e.Revision}, readers: string(e.Readers)}
	if e.Op == pb.HistoryEvent_DELETE {
		next.deleted = e.Old.Instance
	}
	if key.isList {
		next.from = e.Old.Generation
		next.hasPrincipal = state.ListHas(e.Old.Contents, v.principal)
	}
	if len(past) > 0 && past[len(past)-1].from == next.from {
		past = past[:len(past)-1]
	}
	return append(past, next), nil
}

func (v *viewer) guard(path string) state.Guard {
	if _, ok := v.guards[path]; !ok {
		v.lookUp([]string{path})
	}
	return v.guards[path]
}

// lookAhead fetches together the guards that a block's records will need.
func (v *viewer) lookAhead(records []record) {
	if v == nil {
		return
	}
	var paths []string
	for i := range records {
		for _, path := range []string{records[i].path, parentOf(records[i].path)} {
			if _, ok := v.guards[path]; !ok {
				paths = append(paths, strings.Clone(path))
			}
		}
	}
	slices.Sort(paths)
	for some := range slices.Chunk(slices.Compact(paths), maxLookUps) {
		v.lookUp(some)
	}
}

func (v *viewer) lookUp(paths []string) {
	recorded := v.history.snapshot().end().Revision
	guards, revision := v.history.cell.Guards(paths, v.principal)
	switch {
	case len(guards) < len(paths):
		v.err = overloaded("this replica is stopping")
		return
	case revision < recorded: // mutant:H2-replaying
		v.err = overloaded("this replica is replaying its log")
		return
	}
	v.revision = max(v.revision, revision)
	for i, path := range paths {
		v.guards[path] = guards[i]
	}
}

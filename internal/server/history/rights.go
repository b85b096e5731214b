package history

// An event is shown to a principal who could read its node when it happened, and can now. As in a feed, that takes
// the right to each directory from the query's root down, too. A node that has gone is judged by the nearest above it,
// and by what today's lists make of its old ACL. That holds even if another node has its name now, since anybody may have made that.
//
// Past rights come from the history itself: a list's or a directory's old versions are in the events that
// replaced them. Each says from when it was current, so a gap can hide a right, but can never grant one.
// A right that is hidden is unknown, and not refused: its event becomes a gap, and its contents are MISSED.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxLookUps is how many paths the replica's loop is asked for at once.
const maxLookUps = 128

// A verdict says whether something holds. The verdict on several conditions is the least of theirs.
type verdict int8

const (
	no verdict = iota
	unknown
	yes
)

func verdictOf(holds bool) verdict {
	if holds {
		return yes
	}
	return no
}

// A viewer is a principal who is no administrator, for one page. A nil viewer may see everything.
type viewer struct {
	ctx       context.Context
	history   *History
	principal string
	query     *pb.HistoryQuery

	guards   map[string]state.Guard
	revision uint64 // no guard is later
	pasts    map[pastKey]*past
	err      error // once it is set, all that the viewer says is void
}

// A pastKey names the past of a path's ACL, or of a list's members.
type pastKey struct {
	path   string
	isList bool
}

// A past is what the history has of one.
type past struct {
	versions []version   // in order
	lost     []revisions // in which it may lack events that replaced others
}

// A version was current from one revision until another replaced it.
type version struct {
	revisions
	readers      string
	hasPrincipal verdict
	deleted      uint64 // the node's instance, if this was its last version
}

func newViewer(ctx context.Context, h *History, principal string, q *pb.HistoryQuery) *viewer {
	return &viewer{ctx: ctx, history: h, principal: principal, query: q, guards: map[string]state.Guard{}, pasts: map[pastKey]*past{}}
}

func (v *viewer) refusal() error {
	if v.query.AsOf == 0 {
		return pb.Errorf(pb.Code_PERMISSION, "%s may not read the history of %s; see 'bastion acl --help'", v.principal, v.query.Path)
	}
	return pb.Errorf(pb.Code_PERMISSION, "%s may not read %s as it was at revision %d: that takes the right to read all of it, both then and now",
		v.principal, v.query.Path, v.query.AsOf)
}

func (v *viewer) doubt() error {
	return missed(v.query, "the history no longer has the lists or ACLs that say whether %s could read it then; an administrator needs none", v.principal)
}

// permitRoot refuses a query that could otherwise learn that nothing has happened.
func (v *viewer) permitRoot() error {
	if v == nil {
		return nil
	}
	return v.require(verdictOf(v.mayReadNear(v.query.Path)))
}

// permitRootThen is permitRoot for the revision that a query is for, if any.
func (v *viewer) permitRootThen() error {
	if v == nil || v.query.AsOf == 0 {
		return nil
	}
	return v.require(v.couldReadNear(v.query.Path, v.query.AsOf))
}

func (v *viewer) require(right verdict) error {
	switch {
	case v.err != nil || right == yes:
		return v.err
	case right == unknown:
		return v.doubt()
	}
	return v.refusal()
}

// sees takes an event that the query is for.
func (v *viewer) sees(e *pb.HistoryEvent) (verdict, error) {
	if v == nil || !v.query.Covers(e.Path) { // an import or a purge above the root
		return yes, nil
	}
	readers, then, existed := string(e.Readers), e.Revision, yes
	if asOf := v.query.AsOf; asOf != 0 && e.Old != nil {
		then = asOf
		if e.Old.AclGeneration > asOf {
			readers, existed = v.readersAt(e.Path, asOf)
		}
	}
	right := existed
	if right == yes {
		right = v.wasReader(readers, then) // mutant:H2-then
	}
	if right != no {
		right = min(right, v.mayStillRead(e)) // mutant:H2-now
	}
	for dir := e.Path; right != no && dir != v.query.Path; {
		dir = parentOf(dir)
		right = min(right, v.couldReadNear(dir, then), verdictOf(v.mayReadNear(dir)))
	}
	return right, v.err
}

func (v *viewer) mayStillRead(e *pb.HistoryEvent) verdict {
	instance := cmp.Or(e.Old.GetInstance(), e.Revision)
	if g := v.guard(e.Path); g.Exists && g.Instance <= instance { // mutant:H2-instance
		return v.isReader(g.Readers)
	}
	right := min(v.isReader(string(e.Readers)), verdictOf(v.mayReadNear(e.Path)))
	if right == no || v.query.AsOf == 0 || e.Old == nil || e.Op == pb.HistoryEvent_DELETE {
		return right
	}
	versions := v.past(pastKey{path: e.Path}).versions // contents stay closed to one who had been shut out before they were deleted
	last := slices.IndexFunc(versions, func(one version) bool { return one.deleted == instance })
	if last < 0 {
		return unknown
	}
	return min(right, v.isReader(versions[last].readers))
}

func (v *viewer) mayReadNear(path string) bool {
	for !v.guard(path).Exists && path != name.Root {
		path = parentOf(path)
	}
	return v.isReader(v.guard(path).Readers) == yes
}

// couldReadNear judges by the node that a path had at a revision, or else by the nearest above it.
func (v *viewer) couldReadNear(path string, revision uint64) verdict {
	readers, existed := v.readersAt(path, revision)
	switch {
	case existed == yes:
		return v.wasReader(readers, revision)
	case existed == no && path != name.Root:
		return v.couldReadNear(parentOf(path), revision)
	}
	return existed
}

func (v *viewer) isReader(readers string) verdict {
	if readers == state.UnknownReaders {
		return unknown
	}
	list, mayInclude := state.ListOf(readers, v.principal)
	return verdictOf(mayInclude && (list == "" || v.guard(list).HasPrincipal))
}

func (v *viewer) wasReader(readers string, revision uint64) verdict {
	list, _ := state.ListOf(readers, v.principal)
	if list == "" {
		return v.isReader(readers)
	}
	if g := v.guard(list); g.Exists && g.Generation <= revision {
		return verdictOf(g.HasPrincipal)
	}
	then, existed := v.versionAt(pastKey{list, true}, revision)
	if existed != yes {
		return existed
	}
	return then.hasPrincipal
}

// readersAt returns a path's, if it had a node at a revision.
func (v *viewer) readersAt(path string, revision uint64) (readers string, existed verdict) {
	if g := v.guard(path); g.Exists && g.ACLGeneration <= revision {
		return g.Readers, yes
	}
	then, existed := v.versionAt(pastKey{path: path}, revision)
	return then.readers, existed
}

// versionAt returns the last that was current during a revision, which may be one that this replaced.
// But a query for the nodes of a revision is about the moment after it.
func (v *viewer) versionAt(key pastKey, revision uint64) (_ version, existed verdict) {
	past := v.past(key)
	next := sort.Search(len(past.versions), func(i int) bool { return past.versions[i].from > revision })
	replacedFrom := revision
	if revision == v.query.AsOf { // mutant:H2-replaced
		replacedFrom++
	}
	if next > 0 && past.versions[next-1].until >= replacedFrom {
		return past.versions[next-1], yes
	}
	replacedBy := uint64(math.MaxUint64) // if there was one
	if next < len(past.versions) {
		replacedBy = past.versions[next].from
	}
	if slices.ContainsFunc(past.lost, func(r revisions) bool { return r.from <= replacedBy && r.until >= replacedFrom }) { // mutant:H2-unknown
		return version{}, unknown
	}
	return version{}, no
}

func (v *viewer) past(key pastKey) *past {
	p := v.pasts[key]
	if p == nil {
		p = &past{}
		v.pasts[key] = p
		if v.err == nil {
			v.err = v.readPast(p, key)
		}
	}
	return p
}

func (v *viewer) readPast(p *past, key pastKey) error {
	h := v.history
	hasCaughtUp := func() bool {
		end := h.files.end()
		return end.Revision > v.revision || end.Revision == v.revision && end.WholeIndex() == end.Index()
	}
	if !h.hurry(v.ctx, hasCaughtUp) { // or the version that a guard has replaced is nowhere
		return overloaded("this replica's history is behind")
	}
	files, own := h.snapshot(), &pb.HistoryQuery{Path: key.path}
	for _, hole := range files.holes(pb.Position{}) {
		p.lost = append(p.lost, revisions{hole.after.Revision, hole.through.Revision})
	}
	wants := func(b *block) bool { return b.mayHave(key.path, false) }
	for _, s := range files.segments {
		isTrimmed := s.trims.concerns(own)
		if !isTrimmed && !slices.ContainsFunc(s.blocks, func(b block) bool { return wants(&b) }) {
			continue
		}
		err := h.read(s, func(f segmentFile) error {
			if isTrimmed {
				if err := p.addLosses(f, own); err != nil {
					return err
				}
			}
			return f.eachBlock(wants, func(b *block, records []record) (err error) {
				records = slices.DeleteFunc(records, func(r record) bool { return r.path != key.path })
				if key.isList {
					err = b.loadContents(f, records)
				}
				for i := 0; i < len(records) && err == nil; i++ {
					p.versions, err = v.extend(p.versions, key, &records[i])
				}
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addLosses adds those of a segment's trims that concern a query.
func (p *past) addLosses(f segmentFile, q *pb.HistoryQuery) error {
	trims, err := f.readTrims()
	for _, t := range trims {
		if (trimmed{t.Path, t.Scope}).concerns(q) {
			p.lost = append(p.lost, revisions{t.From, t.Until})
		}
	}
	return err
}

// extend adds to a past the version that a record has, if any.
func (v *viewer) extend(past []version, key pastKey, r *record) ([]version, error) {
	e, err := r.event()
	if err != nil || e.Old == nil {
		return past, err
	}
	next := version{revisions: revisions{e.Old.AclGeneration, e.Revision}, readers: string(e.Readers)}
	if e.Op == pb.HistoryEvent_DELETE {
		next.deleted = e.Old.Instance
	}
	if key.isList {
		next.from = e.Old.Generation
		next.hasPrincipal = unknown // its contents have been purged, or the event left them in place
		if e.Old.HasContents || e.Old.Dir {
			next.hasPrincipal = verdictOf(state.ListHas(e.Old.Contents, v.principal))
		}
	}
	if len(past) > 0 && past[len(past)-1].from == next.from && past[len(past)-1].deleted == 0 {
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

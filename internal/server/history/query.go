package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A page ends at either of these, however few events it has.
	pageBytes = 512 << 10
	pageTime  = beat / 4
	// searchTime is how long one call looks for the last events.
	searchTime = beat / 2
)

// A pager makes one page.
type pager struct {
	history *History
	files   snapshot
	query   *pb.HistoryQuery
	viewer  *viewer // nil for an administrator

	after    pb.Position
	since    pb.Position // the query's time leaves out all through this
	reached  pb.Position // all through this has been looked at
	events   []*pb.HistoryEvent
	bytes    int
	deadline time.Time

	unjudged *pb.HistoryEvent // the gap for events whose rights are unknown, until another event follows
	nextTrim *pb.HistoryEvent // the first trim that does not begin the page, and so ends it
}

// scan makes the page that follows a position.
func (h *History) scan(ctx context.Context, q *pb.HistoryQuery, after pb.Position, who *pb.Principal) (page *pb.HistoryPage, err error) {
	if q.AsOf != 0 {
		after = later(after, pb.EndOfRevision(q.AsOf))
	}
	err = h.scans.run(ctx, who.GetName(), func() error {
		return againIfReplaced(ctx, func() (err error) {
			p := &pager{history: h, files: h.snapshot(), query: q, after: after, deadline: time.Now().Add(pageTime)}
			if who.GetRole() != pb.Principal_ADMIN {
				p.viewer = newViewer(ctx, h, who.GetName(), q)
			}
			page, err = p.page()
			return err
		})
	})
	return page, err
}

func (p *pager) page() (*pb.HistoryPage, error) {
	if err := p.viewer.permitRoot(); err != nil {
		return nil, err
	}
	if err := p.skipToTime(); err != nil {
		return nil, err
	}
	if search, err := p.skipToLast(); err != nil || search != nil {
		return p.unfinished(search), err
	}
	if err := p.checkWhole(); err != nil {
		return nil, err
	}
	if err := p.viewer.permitRootThen(); err != nil { // only now, since this replica may be copying what says so
		return nil, err
	}
	p.reached = p.after
	if err := p.addSegments(); err != nil && !errors.Is(err, errPageIsFull) {
		return nil, err
	}
	if p.nextTrim != nil {
		p.reached = earlier(p.reached, p.nextTrim.Position())
	}
	events := slices.DeleteFunc(p.events, func(e *pb.HistoryEvent) bool { return p.reached.Before(e.Position()) })
	slices.SortStableFunc(events, func(a, b *pb.HistoryEvent) int { return a.Position().Compare(b.Position()) })
	return &pb.HistoryPage{Events: events, Through: p.reached.Proto(), More: p.reached.Before(p.files.end())}, nil
}

// checkWhole refuses what this replica cannot answer.
func (p *pager) checkWhole() error {
	q := p.query
	needed := p.after
	if q.AsOf != 0 {
		needed = pb.EndOfRevision(q.AsOf)
	}
	holes := p.files.holes(needed)
	if len(holes) > 0 && !p.history.hasGivenUp(p.files, needed) {
		return overloaded("this replica is still copying its history from the others")
	}
	if q.AsOf == 0 {
		return nil
	}
	if len(holes) > 0 { // mutant:H1-gap
		return missed(q, "the history has a gap that ends at revision %d", holes[len(holes)-1].through.Revision)
	}
	if !p.history.cell.HasIssued(q.AsOf) {
		return missed(q, "this cell has had no such revision")
	}
	for _, purge := range slices.Backward(p.files.purges) {
		if q.AsOf < purge.at.Revision && (q.Covers(purge.path) || name.IsWithin(q.Path, purge.path)) { // mutant:H2-purged
			return missed(q, "an administrator has purged what came before revision %d", purge.at.Revision)
		}
	}
	return nil
}

func missed(q *pb.HistoryQuery, why string, args ...any) *pb.Error {
	return pb.Errorf(pb.Code_MISSED, "%s cannot be given as it was at revision %d: "+why, append([]any{q.Path, q.AsOf}, args...)...)
}

// hasGivenUp reports whether no peer can fill any of a snapshot's holes after a position.
func (h *History) hasGivenUp(files snapshot, after pb.Position) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !slices.ContainsFunc(files.holes(h.floor), func(hole span) bool { return after.Before(hole.through) && h.searchOf(hole).failedAt.IsZero() })
}

func (p *pager) wantsBlock(b *block) bool {
	return later(p.after, p.since).Before(b.Through.Value()) && (b.HasSubtreeEvents || b.mayHave(p.query.Path, p.query.Recursive))
}

func (p *pager) wantsRecord(r *record) bool {
	return later(p.after, p.since).Before(r.at) && (p.query.Covers(r.path) || r.reachesBelow() && name.IsWithin(p.query.Path, r.path))
}

// skipToLast counts events back from the end, if the query wants only the last few. It counts
// only those that the viewer sees. If the others take too long to pass, it returns how far it has come.
func (p *pager) skipToLast() (unfinished *pb.HistorySearch, _ error) {
	search := &pb.HistorySearch{Before: p.files.end().Proto()}
	if p.query.Search != nil {
		search = proto.CloneOf(p.query.Search)
	}
	isLate, giveUpAt := false, time.Now().Add(searchTime)
	for _, s := range slices.Backward(p.files.segments) {
		for i := len(s.blocks) - 1; i >= 0 && search.Found < p.query.Last; i-- {
			b, before := &s.blocks[i], search.Before.Value()
			if !b.After.Value().Before(before) || !p.wantsBlock(b) {
				continue
			}
			if isLate {
				return search, nil
			}
			records, err := p.seenRecords(s, b)
			if err != nil {
				return nil, err
			}
			records = slices.DeleteFunc(records, func(r record) bool { return before.Before(r.at) })
			if left := int(p.query.Last - search.Found); left <= len(records) {
				first := records[len(records)-left].at
				p.after = pb.Position{Revision: first.Revision, Number: first.Number - 1}
			}
			search.Found += uint32(len(records))
			search.Before = b.After
			isLate = time.Now().After(giveUpAt)
		}
	}
	return nil, nil
}

// unfinished returns the page for a search that is to go on, or nil. A client that cannot go on with it is shown a gap.
func (p *pager) unfinished(search *pb.HistorySearch) *pb.HistoryPage {
	if search == nil {
		return nil
	}
	gap := &pb.HistoryEvent{
		Op: pb.HistoryEvent_TRIMMED, Path: p.query.Path, Revision: p.after.Revision, Number: p.after.Number, Until: search.Before.Revision, Time: timeOfDay(),
	}
	return &pb.HistoryPage{Events: []*pb.HistoryEvent{gap}, Through: search.Before, More: true, Search: search}
}

// seenRecords returns those of a block that the query is for, but for those that the viewer is known not to see.
func (p *pager) seenRecords(s *segment, b *block) (seen []record, err error) {
	var records []record
	if err := p.history.read(s, func(f segmentFile) (err error) { records, err = b.readRecords(f, new(blockRoom)); return err }); err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(r record) bool { return !p.wantsRecord(&r) })
	if p.viewer == nil { // mutant:H2-last
		return records, nil
	}
	p.viewer.lookAhead(records)
	for _, r := range records {
		e, err := r.event()
		if err != nil {
			return nil, err
		}
		right, err := p.viewer.sees(e)
		if err != nil {
			return nil, err
		}
		if right != no {
			seen = append(seen, r)
		}
	}
	return seen, nil
}

func (p *pager) addSegments() error {
	for _, s := range p.files.segments {
		if !p.reached.Before(s.through) {
			continue
		}
		if p.reached.Before(s.after) {
			if p.after.Before(p.reached) { // a gap only begins a page, so that the proxy can ask others for that
				return errPageIsFull
			}
			p.events = append(p.events, p.gap(pb.HistoryEvent_GAP, revisions{p.reached.Revision, s.after.Revision}, s.oldest))
			p.reached = s.after
		}
		if s.trims.concerns(p.query) || slices.ContainsFunc(s.blocks, func(b block) bool { return p.wantsBlock(&b) }) {
			if err := p.history.read(s, p.addSegment); err != nil {
				return err
			}
		}
		if p.reached = s.through; p.nextTrim != nil {
			return errPageIsFull
		}
	}
	return nil
}

func (p *pager) gap(op pb.HistoryEvent_Op, missing revisions, time uint64) *pb.HistoryEvent {
	at := later(p.reached, pb.Position{Revision: missing.from})
	return &pb.HistoryEvent{Op: op, Path: p.query.Path, Revision: at.Revision, Number: at.Number, Until: missing.until, Time: time}
}

func (p *pager) addSegment(f segmentFile) error {
	if err := p.addTrims(f); err != nil {
		return err
	}
	return f.eachBlock(p.wantsBlock, func(b *block, records []record) error {
		records = slices.DeleteFunc(records, func(r record) bool { return !p.wantsRecord(&r) })
		p.viewer.lookAhead(records)
		for i := range records {
			if p.nextTrim != nil && p.nextTrim.Position().Before(records[i].at) {
				p.reached = p.nextTrim.Position()
				return errPageIsFull
			}
			load := func() (_ []byte, err error) {
				if r := &records[i]; len(r.contents) < r.size && p.query.Recursive { // the next are likely to be wanted too
					err = b.loadContents(f, records[i:])
				} else if len(r.contents) < r.size {
					err = b.loadContents(f, records[i:i+1])
				}
				return records[i].contents, err
			}
			if err := p.addRecord(&records[i], load); err != nil {
				return err
			}
			if p.reached = records[i].at; p.viewer != nil && time.Now().After(p.deadline) {
				return errPageIsFull
			}
		}
		if p.reached = later(p.reached, b.Through.Value()); time.Now().After(p.deadline) {
			return errPageIsFull
		}
		return nil
	})
}

// addTrims adds one event for all of a segment's that concern the query.
func (p *pager) addTrims(f segmentFile) error {
	if !f.trims.concerns(p.query) {
		return nil
	}
	trims, err := f.readTrims()
	var all revisions
	for _, t := range trims {
		if !p.after.Before(pb.EndOfRevision(t.Until)) || !(trimmed{t.Path, t.Scope}).concerns(p.query) {
			continue
		}
		if t.Scope == pb.HistoryBlock_Trim_IMPORT && p.query.AsOf != 0 {
			return missed(p.query, "an import may have been trimmed from the history")
		}
		if all.until == 0 {
			all.from = t.From
		}
		all = revisions{min(all.from, t.From), max(all.until, t.Until)}
	}
	if all.until == 0 {
		return err
	}
	gap := p.gap(pb.HistoryEvent_TRIMMED, revisions{min(all.from, f.through.Revision), all.until}, f.oldest)
	if p.after.Before(gap.Position()) { // like a hole, it only begins a page
		p.nextTrim = gap
	} else {
		p.events = append(p.events, gap)
	}
	return err
}

// addUnjudged shows a gap in place of an event that the viewer may have had the right to.
func (p *pager) addUnjudged(e *pb.HistoryEvent) {
	if p.unjudged == nil {
		p.unjudged = &pb.HistoryEvent{
			Op: pb.HistoryEvent_TRIMMED, Path: p.query.Path, Revision: e.Revision, Number: e.Number, Time: e.Time,
			Detail: "the history no longer has the lists or ACLs that say whether you could read these events",
		}
		p.events = append(p.events, p.unjudged)
		p.bytes += p.unjudged.SizeVT()
	}
	p.unjudged.Until = e.Revision
}

func (p *pager) addRecord(r *record, loadContents func() ([]byte, error)) error {
	e, err := r.event()
	q := p.query
	if err != nil {
		return err
	}
	isUndone := e.Old != nil && e.Old.Generation <= q.AsOf
	if q.AsOf != 0 && !isUndone && e.Op != pb.HistoryEvent_IMPORT && e.Detail != pb.ZooKeeperDetail {
		return nil
	}
	right, err := p.viewer.sees(e)
	switch {
	case err != nil:
		return err
	case right != yes && q.AsOf != 0:
		return p.viewer.require(right)
	case right == unknown:
		p.addUnjudged(e)
		return nil
	case right == no:
		return nil
	}
	p.unjudged = nil
	e.Readers, e.Act = nil, 0
	if isUndone {
		e.Old.Contents, err = loadContents()
	} else if e.Old != nil {
		e.Old.Contents, e.Old.Checksum = nil, 0
	}
	size := e.SizeVT()
	if p.bytes > 0 && p.bytes+size > pageBytes {
		return errPageIsFull
	}
	p.bytes += size
	p.events = append(p.events, e)
	if err == nil && isUndone && e.Old.HasContents && !q.Recursive { // one file's later events, which may be millions, say no more
		p.reached = r.at
		return errPageIsFull
	}
	return err
}

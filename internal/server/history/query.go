package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A page ends at either of these, however few events it has.
	pageBytes = 512 << 10
	pageTime  = beat / 4
)

// A pager makes one page.
type pager struct {
	history *History
	files   snapshot
	query   *pb.HistoryQuery
	viewer  *viewer // nil for an administrator

	after    pb.Position
	reached  pb.Position // all through this has been looked at
	events   []*pb.HistoryEvent
	bytes    int
	deadline time.Time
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
	if err := p.begin(); err != nil {
		return nil, err
	}
	p.reached = p.after
	if err := p.addSegments(); err != nil && !errors.Is(err, errPageIsFull) {
		return nil, err
	}
	events := slices.DeleteFunc(p.events, func(e *pb.HistoryEvent) bool { return p.reached.Before(e.Position()) }) // trims that lie ahead
	slices.SortStableFunc(events, func(a, b *pb.HistoryEvent) int { return a.Position().Compare(b.Position()) })
	return &pb.HistoryPage{Events: events, Through: p.reached.Proto(), More: p.reached.Before(p.files.end())}, nil
}

// begin moves the page's start as far on as the query allows, and refuses what this replica cannot answer.
func (p *pager) begin() error {
	q := p.query
	for _, s := range p.files.segments {
		if s.newest >= q.SinceTime {
			break
		}
		p.after = later(p.after, s.through)
	}
	if err := p.skipToLast(); err != nil {
		return err
	}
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
	return !slices.ContainsFunc(files.holes(h.floor), func(hole span) bool { return after.Before(hole.through) && !slices.Contains(h.lost, hole) })
}

func (p *pager) wantsBlock(b *block) bool {
	return p.after.Before(b.Through.Value()) && b.Newest >= p.query.SinceTime && (b.HasSubtreeEvents || b.mayHave(p.query.Path, p.query.Recursive))
}

func (p *pager) wantsRecord(r *record) bool {
	return p.after.Before(r.at) && (p.query.Covers(r.path) || r.reachesBelow() && name.IsWithin(p.query.Path, r.path))
}

// skipToLast counts events back from the end, if the query wants only the last few. It counts
// only those that the viewer sees, and makes do with fewer if the others take too long to pass.
func (p *pager) skipToLast() error {
	left, giveUpAt := int(p.query.Last), time.Now().Add(beat)
	for _, s := range slices.Backward(p.files.segments) {
		for i := len(s.blocks) - 1; i >= 0 && left > 0; i-- {
			b := &s.blocks[i]
			if !p.wantsBlock(b) {
				continue
			}
			if p.viewer != nil && time.Now().After(giveUpAt) {
				p.after = b.Through.Value()
				return nil
			}
			records, err := p.seenRecords(s, b)
			if err != nil {
				return err
			}
			if left <= len(records) {
				first := records[len(records)-left].at
				p.after = pb.Position{Revision: first.Revision, Number: first.Number - 1}
			}
			left -= len(records)
		}
	}
	return nil
}

// seenRecords returns those of a block that the query is for, and the viewer may see.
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
		isSeen, err := p.viewer.sees(e)
		if err != nil {
			return nil, err
		}
		if isSeen {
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
			p.addGap(pb.HistoryEvent_GAP, revisions{p.reached.Revision, s.after.Revision}, s.oldest)
			p.reached = s.after
		}
		if s.trims.concerns(p.query) || slices.ContainsFunc(s.blocks, func(b block) bool { return p.wantsBlock(&b) }) {
			if err := p.history.read(s, p.addSegment); err != nil {
				return err
			}
		}
		p.reached = s.through
	}
	return nil
}

func (p *pager) addGap(op pb.HistoryEvent_Op, missing revisions, time uint64) {
	at := later(p.reached, pb.Position{Revision: missing.from})
	p.events = append(p.events, &pb.HistoryEvent{Op: op, Path: p.query.Path, Revision: at.Revision, Number: at.Number, Until: missing.until, Time: time})
}

func (p *pager) addSegment(f segmentFile) error {
	if err := p.addTrims(f); err != nil {
		return err
	}
	return f.eachBlock(p.wantsBlock, func(b *block, records []record) error {
		records = slices.DeleteFunc(records, func(r record) bool { return !p.wantsRecord(&r) })
		p.viewer.lookAhead(records)
		for i := range records {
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
	if all.until != 0 {
		p.addGap(pb.HistoryEvent_TRIMMED, revisions{min(all.from, f.through.Revision), all.until}, f.oldest)
	}
	return err
}

func (p *pager) addRecord(r *record, loadContents func() ([]byte, error)) error {
	e, err := r.event()
	q := p.query
	if err != nil || e.Time < q.SinceTime {
		return err
	}
	isUndone := e.Old != nil && e.Old.Generation <= q.AsOf
	if q.AsOf != 0 && !isUndone && e.Op != pb.HistoryEvent_IMPORT && e.Detail != pb.ZooKeeperDetail {
		return nil
	}
	isSeen, err := p.viewer.sees(e)
	switch {
	case err != nil:
		return err
	case !isSeen && q.AsOf != 0:
		return p.viewer.refusal()
	case !isSeen:
		return nil
	}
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

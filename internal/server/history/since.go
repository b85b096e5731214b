package history

// A query's time is a place to begin, and no filter: a master whose clock is behind dates later events earlier.

import (
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// An event that is dated more than farAhead from now begins no answer if older ones follow it, or it would begin every answer until that date.
const farAhead = 24 * time.Hour

var errFound = errors.New("it has been found")

// skipToTime finds the first event, at any path, that is no older than the query's time.
func (p *pager) skipToTime() error {
	if p.query.SinceTime == 0 {
		return nil
	}
	since := p.query.SinceTime
	horizon := max(since, timeOfDay()) + uint64(farAhead.Milliseconds())
	hasBegun := false // with events that are far ahead
	passOld := func(through pb.Position) { p.since, hasBegun = through, false }
	search := func(f segmentFile) error {
		for i := range f.blocks {
			b := &f.blocks[i]
			switch {
			case b.recordBytes == 0:
			case b.Newest < since:
				passOld(b.Through.Value())
			case b.Oldest > horizon:
				hasBegun = true
			default:
				records, err := b.readRecords(f, new(blockRoom))
				if err != nil {
					return err
				}
				for _, r := range records {
					switch e, err := r.event(); {
					case err != nil:
						return err
					case e.Time < since:
						passOld(r.at)
					case e.Time <= horizon:
						return errFound
					default:
						hasBegun = true
					}
				}
			}
		}
		return nil
	}
	for _, s := range p.files.segments {
		if s.newest < since {
			if s.hasEvents() || !hasBegun {
				passOld(s.through)
				p.after = later(p.after, s.through) // and so passes the gaps before it
			}
		} else if err := p.history.read(s, search); errors.Is(err, errFound) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

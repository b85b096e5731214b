package history

// A query's time is a place to begin, and no filter: a master whose clock is behind dates later events earlier.

import "errors"

var errFound = errors.New("it has been found")

// skipToTime finds the first event, at any path, that is no older than the query's time. One from
// the future counts too, since it may be this replica's clock that is behind: it is better to begin too early.
func (p *pager) skipToTime() error {
	if p.query.SinceTime == 0 {
		return nil
	}
	since := p.query.SinceTime
	search := func(f segmentFile) error {
		for i := range f.blocks {
			b := &f.blocks[i]
			switch {
			case b.recordBytes == 0:
			case b.Newest < since:
				p.since = b.Through.Value()
			default:
				records, err := b.readRecords(f, new(blockRoom))
				if err != nil {
					return err
				}
				for _, r := range records {
					switch e, err := r.event(); {
					case err != nil:
						return err
					case e.Time >= since:
						return errFound
					}
					p.since = r.at
				}
			}
		}
		return nil
	}
	for _, s := range p.files.segments {
		if s.newest < since {
			p.since = s.through
			p.after = later(p.after, s.through) // and so passes the gaps before it
		} else if err := p.history.read(s, search); errors.Is(err, errFound) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

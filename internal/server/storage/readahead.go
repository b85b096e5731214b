package storage

import (
	"iter"
	"runtime"
	"sync"
)

// maxReadAhead bounds the segments that are being read at once.
const maxReadAhead = 8

// A parsedSegment holds a segment's changes, up to the first frame that is broken or ends it.
type parsedSegment struct {
	segmentImage
	changes []change
	end     int64 // of the last of those
	ended   bool  // the Log goes on in the next segment
	err     error
}

// parsedSegments yields the segments from the oldest on, for as long as the caller wants them.
// It reads several at once, since a log that is kept for a laggard can have gigabytes.
func (r *recovery) parsedSegments() iter.Seq[parsedSegment] {
	return func(yield func(parsedSegment) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		var coming []chan parsedSegment
		window := min(runtime.GOMAXPROCS(0), maxReadAhead)
		for next := r.oldest; ; coming = coming[1:] {
			for ; len(coming) == 0 || len(coming) < window && next <= r.newest; next++ {
				id, parsed := next, make(chan parsedSegment, 1)
				readers.Go(func() { parsed <- r.parse(id) })
				coming = append(coming, parsed)
			}
			if !yield(<-coming[0]) {
				return
			}
		}
	}
}

func (r *recovery) parse(id segmentID) (s parsedSegment) {
	if s.segmentImage, s.err = r.read(id); s.err != nil {
		return s
	}
	for {
		payload, ok := s.frame(s.end)
		if !ok {
			return s
		}
		c, ok := parseChange(payload)
		if !ok {
			s.err = damaged("%s has a malformed frame at offset %d", r.dir.join(id.name()), s.end)
			return s
		}
		if s.ended = c.flags&endsSegment != 0; s.ended {
			return s
		}
		s.changes = append(s.changes, c)
		s.end += frameHeaderLen + int64(len(payload))
	}
}

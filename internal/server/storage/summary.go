package storage

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A logSummary is all that a Log remembers of itself: everything but the entries.
// Writing and recovery both build it with apply, so they cannot disagree.
type logSummary struct {
	hard  hardState
	meta  []byte
	start logStart
	last  uint64    // the last entry's index, or start.index if there is none
	terms []termRun // rising; covers the entries after start.index
	// segments are those not yet given up, oldest first. The last is being written.
	segments []segmentSpan
}

// A termRun says that entries from index on have this term, until the next run.
type termRun struct{ index, term uint64 }

type segmentSpan struct {
	id      segmentID
	highest uint64 // no entry in the segment that still counts has a higher index
}

func (s *logSummary) current() *segmentSpan { return &s.segments[len(s.segments)-1] }

func (s *logSummary) apply(c *change) {
	if c.flags&setsHard != 0 {
		s.hard = c.hard
	}
	if c.flags&setsMeta != 0 {
		s.meta = c.meta
	}
	if c.flags&dropsEntries != 0 {
		s.last, s.terms = 0, nil
		for i := range s.segments {
			s.segments[i].highest = 0
		}
	}
	if c.flags&setsStart != 0 {
		s.start, s.last = c.start, max(s.last, c.start.index)
		for len(s.terms) > 1 && s.terms[1].index <= s.start.index {
			s.terms = s.terms[1:]
		}
	}
	if len(c.entries) > 0 {
		s.extend(c.entries)
	}
}

func (s *logSummary) extend(entries []*raftpb.Entry) {
	for len(s.terms) > 0 && s.terms[len(s.terms)-1].index >= entries[0].GetIndex() {
		s.terms = s.terms[:len(s.terms)-1]
	}
	for _, e := range entries {
		if n := len(s.terms); n == 0 || s.terms[n-1].term != e.GetTerm() {
			s.terms = append(s.terms, termRun{e.GetIndex(), e.GetTerm()})
		}
		s.last = e.GetIndex()
	}
	s.current().highest = max(s.current().highest, s.last)
}

// termAt and has take an entry after the start.
func (s *logSummary) termAt(index uint64) (term uint64) {
	for _, run := range s.terms {
		if run.index <= index {
			term = run.term
		}
	}
	return term
}

func (s *logSummary) has(e *raftpb.Entry) bool {
	return e.GetIndex() <= s.last && e.GetTerm() == s.termAt(e.GetIndex())
}

// startAfter returns where the Log would begin if entries up to index were dropped.
func (s *logSummary) startAfter(index uint64) logStart {
	start := logStart{index: index, term: s.termAt(index), segment: s.current().id}
	if i := slices.IndexFunc(s.segments, func(span segmentSpan) bool { return span.highest > index }); i >= 0 {
		start.segment = max(s.segments[i].id, s.start.segment)
	}
	return start
}

// segmentHeader is the first change of a segment. It frees the Log from needing
// older segments for anything but their entries.
func (s *logSummary) segmentHeader() *change {
	c := &change{flags: setsHard | setsStart, hard: s.hard, meta: s.meta, start: s.start}
	if s.meta != nil {
		c.flags |= setsMeta
	}
	return c
}

// takeUnneeded removes and returns the segments before the start.
func (s *logSummary) takeUnneeded() (ids []segmentID) {
	for s.segments[0].id < s.start.segment {
		ids = append(ids, s.segments[0].id)
		s.segments = s.segments[1:]
	}
	return ids
}

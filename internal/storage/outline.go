package storage

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// An outline is all that a Log remembers of itself: everything but the entries.
// Writing and recovery both build it with apply, so they cannot disagree.
type outline struct {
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

func (o *outline) current() *segmentSpan { return &o.segments[len(o.segments)-1] }

func (o *outline) apply(c *change) {
	if c.flags&setsHard != 0 {
		o.hard = c.hard
	}
	if c.flags&setsMeta != 0 {
		o.meta = c.meta
	}
	if c.flags&dropsEntries != 0 {
		o.last, o.terms = 0, nil
		for i := range o.segments {
			o.segments[i].highest = 0
		}
	}
	if c.flags&setsStart != 0 {
		o.start, o.last = c.start, max(o.last, c.start.index)
		for len(o.terms) > 1 && o.terms[1].index <= o.start.index {
			o.terms = o.terms[1:]
		}
	}
	if len(c.entries) > 0 {
		o.extend(c.entries)
	}
}

func (o *outline) extend(entries []*raftpb.Entry) {
	for len(o.terms) > 0 && o.terms[len(o.terms)-1].index >= entries[0].GetIndex() {
		o.terms = o.terms[:len(o.terms)-1]
	}
	for _, e := range entries {
		if n := len(o.terms); n == 0 || o.terms[n-1].term != e.GetTerm() {
			o.terms = append(o.terms, termRun{e.GetIndex(), e.GetTerm()})
		}
		o.last = e.GetIndex()
	}
	o.current().highest = max(o.current().highest, o.last)
}

// startAfter returns where the Log would begin if entries up to index were dropped.
func (o *outline) startAfter(index uint64) logStart {
	start := logStart{index: index, segment: o.current().id}
	for _, run := range o.terms {
		if run.index <= index {
			start.term = run.term
		}
	}
	if i := slices.IndexFunc(o.segments, func(s segmentSpan) bool { return s.highest > index }); i >= 0 {
		start.segment = max(o.segments[i].id, o.start.segment)
	}
	return start
}

// restatement is the first change of a segment. It frees the Log from needing
// older segments for anything but their entries.
func (o *outline) restatement() *change {
	c := &change{flags: setsHard | setsStart, hard: o.hard, meta: o.meta, start: o.start}
	if o.meta != nil {
		c.flags |= setsMeta
	}
	return c
}

// takeUnneeded removes and returns the segments before the start.
func (o *outline) takeUnneeded() (ids []segmentID) {
	for o.segments[0].id < o.start.segment {
		ids = append(ids, o.segments[0].id)
		o.segments = o.segments[1:]
	}
	return ids
}

package state

// Each incarnation has a range of revisions to itself, and those of higher incarnations are higher. Revisions
// stay below 2^63, as ZooKeeper's zxids must. The width of a range decides how fast its revisions may be drawn (R2).
//
// Below cell version 8 every range was narrow: an incarnation was the top 16 bits of its revisions. Now the first 1,024
// are wide, and the others share what is left. No range starts lower than it did. So a cell that is upgraded goes
// on counting from its old start, and has room up to where the next incarnation would now begin.
// It keeps the long tick until it needs the short one. Until then even 1c4515cb can show that its disks were rolled back.

import "time"

// WideRangeVersion is the first cell version that has wide ranges, and saves its incarnation.
const WideRangeVersion = 8

const (
	narrowBits     = 48
	maxIncarnation = 1<<(63-narrowBits) - 1

	wideRange        = 1 << 52
	wideIncarnations = 1024
	remainingRange   = (1<<63 - wideIncarnations*wideRange) / (maxIncarnation + 1 - wideIncarnations)
)

// An incarnation is one life of a cell, from its founding or from a restore.
type incarnation struct {
	number uint64
	start  uint64 // its revisions are this or higher
}

// newIncarnation returns the incarnation that a restore at a cell version begins.
func newIncarnation(number uint64, cellVersion uint32) incarnation {
	switch {
	case cellVersion < WideRangeVersion:
		return incarnation{number, number << narrowBits}
	case number <= wideIncarnations:
		return incarnation{number, number * wideRange} // mutant:R2-start
	}
	return incarnation{number, wideIncarnations*wideRange + (number-wideIncarnations)*remainingRange}
}

// A Numbering says which revision stands for each time of day.
type Numbering struct {
	start, width uint64
	// Tick is the time that one revision stands for. A master draws them no faster, on average.
	Tick time.Duration
}

var firstTick = time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC)

// Numbering returns the fastest that this incarnation may use at a cell version.
func (s *View) Numbering(cellVersion uint32) Numbering {
	own := s.meta.incarnation
	width := newIncarnation(own.number+1, WideRangeVersion).start - own.start
	if cellVersion < WideRangeVersion {
		width = min(width, 1<<narrowBits)
	}
	if width < wideRange { // mutant:R2-width
		return Numbering{start: own.start, width: width, Tick: time.Second >> 16}
	}
	return Numbering{start: own.start, width: wideRange, Tick: time.Second >> 20}
}

// maxClockError is far more than two masters' wall clocks should differ by. The short tick is decades ahead of the long one.
const maxClockError = 7 * 24 * time.Hour

// NumberingInUse returns that with which a master begins at a time of day.
func (s *View) NumberingInUse(cellVersion uint32, timeOfDay time.Time) Numbering {
	narrow := s.Numbering(WideRangeVersion - 1)
	isUnused := s.meta.revision <= s.meta.incarnation.start+rootRevision
	if isUnused || s.meta.revision > narrow.RevisionAt(timeOfDay.Add(maxClockError)) { // mutant:R2-inUse
		return s.Numbering(cellVersion)
	}
	return narrow
}

// RevisionAt returns the revision that stands for a time of day. However wrong a clock is, that leaves half
// of the range. A wide range reaches its half in 2092, and the narrowest in 2059.
func (n Numbering) RevisionAt(timeOfDay time.Time) uint64 {
	ticks := uint64(max(timeOfDay.Sub(firstTick)/n.Tick, 0))
	return n.start + min(ticks, n.width/2)
}

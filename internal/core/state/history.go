package state

// Every number that a cell issues is a revision: generations, and so ETags, sequencers' numbers and sessions' ids.
// If every cell counted from the same start, one cell's would pass at another. So would those that a cell had
// issued before all its disks were put back to old images. So each master begins by skipping to
// a revision that stands for the time of day, and the state remembers the gap that this leaves (R2).
//
// If a cell goes back in time, all that it issued in the past that it lost then lies in its next master's gap. Whoever
// has seen one of those revisions can tell, however far the cell has since gone on: see relay/past.go.
//
// No promise rests on the time of day. Revisions rise whatever it is, and a master whose clock is behind skips nothing.

import "github.com/tallowmere/bastion/internal/pb"

// SkipVersion is the first cell version whose entries may skip revisions.
const SkipVersion = 4

// WouldSkip reports whether an entry that skips to a revision would have any effect.
func (s *View) WouldSkip(to uint64) bool { return s.meta.wouldSkip(to) }

// History returns what the state has issued, and what it has skipped or is about to, if its next entry skips to a revision.
func (s *View) History(skipTo uint64) *pb.History {
	if s.meta.version < SkipVersion {
		return &pb.History{Revision: s.meta.revision}
	}
	return &pb.History{Revision: s.meta.revision, Gaps: s.meta.gapsAfterSkip(skipTo)}
}

func (m *cellMeta) wouldSkip(to uint64) bool { return to > m.revision+1 }

// gapsAfterSkip leaves the revision to which it skips out of the gap, since answers will rest on that one.
func (m *cellMeta) gapsAfterSkip(to uint64) pb.Gaps {
	if !m.wouldSkip(to) {
		return m.gaps
	}
	return m.gaps.With(m.revision, to-1) // mutant:R2-gap
}

func (m *cellMeta) skip(to uint64) {
	if m.wouldSkip(to) { // mutant:R2-skip
		m.gaps = m.gapsAfterSkip(to)
		m.revision = to
		m.changes.mark(cellKey)
	}
}

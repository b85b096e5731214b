package storage

// Recovery stops at the first damage in a Log. Salvage reads on: most of a Log is
// history that the Store already holds, so the entries that matter often lie beyond.
//
// The danger is that a lost frame may have overwritten entries before it. Entries on
// the two sides of a gap may then have consecutive indexes and yet belong to different
// histories. So they are joined only if they share a term, for then one master made both.

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// logFragments is every frame of a Log that can still be read.
type logFragments struct {
	format frameFormat

	runs  [][]*raftpb.Entry // in the order written; each is consecutive, and not empty
	start logStart          // the last that was read
	gap   bool              // frames may be missing since the last entries

	lostEnd   bool // they are: a later frame has been read
	continues bool // the last frame that was read says that the Log goes on in the next segment

	readErr error // the first, if a segment could not be read whole
}

func (f *logFragments) read(dir folder) error {
	names, err := dir.list()
	if err != nil {
		return err
	}
	var segments []segmentImage
	for _, name := range names {
		id, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		data, err := dir.readIntactBlocks(name)
		if errors.Is(err, os.ErrPermission) || IsShortage(err) {
			return err
		}
		f.readErr = cmp.Or(f.readErr, err)
		segments = append(segments, segmentImage{id: id, data: data})
	}
	secret, ok := f.findSecret(segments)
	for i := 0; ok && i < len(segments); i++ {
		segment := segments[i]
		segment.tag = f.format.tag(secret, segment.id)
		f.gap = f.gap || i > 0 && segments[i-1].id+1 != segment.id
		f.readSegment(segment)
	}
	return nil
}

// maxRenumbering bounds the search for the number that a spare had when it was written.
const maxRenumbering = 1024

// findSecret reads the secret from the first frame of any file, a spare if need be.
func (f *logFragments) findSecret(segments []segmentImage) (logSecret, bool) {
	for earlier := range segmentID(maxRenumbering) {
		for _, s := range segments {
			if secret, ok := f.format.readSecret(s.id-min(earlier, s.id), s.data); ok {
				return secret, true
			}
		}
	}
	return 0, false
}

func (f *logFragments) readSegment(segment segmentImage) {
	var next int64 // where the next frame should be
	for offset := range segment.headerOffsets(0) {
		payload, whole := segment.frame(offset)
		if !whole {
			continue
		}
		c, ok := parseChange(payload)
		if !ok {
			continue
		}
		if c.flags == beginsSegment { // which does not show that the one before was ended
			f.continues = f.continues && f.gap
			next = begunLen
			continue
		}
		f.gap = f.gap || offset != next
		f.lostEnd, f.continues = f.gap, c.flags&endsSegment != 0
		if f.continues {
			return // what lies beyond is a torn tail that recovery cut off
		}
		f.apply(&c)
		next = offset + frameHeaderLen + int64(len(payload))
	}
	f.gap = true
}

func (f *logFragments) apply(c *change) {
	if c.flags&dropsEntries != 0 {
		f.runs, f.gap, f.lostEnd = nil, false, false
	}
	if c.flags&setsStart != 0 {
		f.start = c.start
	}
	if len(c.entries) == 0 {
		return
	}
	if keep, ok := f.joins(c.entries[0]); ok {
		last := len(f.runs) - 1
		f.runs[last] = append(f.runs[last][:keep], c.entries...)
	} else {
		f.runs = append(f.runs, c.entries)
	}
	f.gap, f.lostEnd = false, false
}

// joins reports whether e belongs in the last run, and how many entries come before it there.
func (f *logFragments) joins(e *raftpb.Entry) (keep uint64, ok bool) {
	if len(f.runs) == 0 {
		return 0, false
	}
	run := f.runs[len(f.runs)-1]
	if e.GetIndex() < run[0].GetIndex() || e.GetIndex() > run[len(run)-1].GetIndex()+1 {
		return 0, false
	}
	keep = e.GetIndex() - run[0].GetIndex()
	return keep, !f.gap || keep > 0 && run[keep-1].GetTerm() == e.GetTerm() // mutant:S2-joins
}

func (f *logFragments) after(index, term uint64) (best []*raftpb.Entry) {
	for _, run := range f.runs {
		rest := f.suffixAfter(run, index, term)
		if len(rest) > 0 && (best == nil || compareEnds(rest, best) > 0) {
			best = rest
		}
	}
	return slices.Clone(best)
}

// suffixAfter returns the part of a run that follows an entry, or nil if none certainly does.
func (f *logFragments) suffixAfter(run []*raftpb.Entry, index, term uint64) []*raftpb.Entry {
	first := run[0]
	if first.GetIndex() == index+1 {
		isBase := f.start.index == index && f.start.term == term
		if first.GetTerm() == term || isBase && first.GetTerm() > term {
			return run
		}
	} else if i := index - first.GetIndex(); i < uint64(len(run)) && run[i].GetTerm() == term {
		return run[i+1:]
	}
	return nil
}

// compareEnds orders runs as raft orders logs: by their last term, and then by their last index.
func compareEnds(a, b []*raftpb.Entry) int {
	x, y := a[len(a)-1], b[len(b)-1]
	return cmp.Or(cmp.Compare(x.GetTerm(), y.GetTerm()), cmp.Compare(x.GetIndex(), y.GetIndex()))
}

func (f *logFragments) last() *raftpb.Entry {
	if len(f.runs) == 0 {
		return nil
	}
	run := f.runs[len(f.runs)-1]
	return run[len(run)-1]
}

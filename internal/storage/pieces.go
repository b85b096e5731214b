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

// logPieces is every frame of a Log that can still be read.
type logPieces struct {
	runs  [][]*raftpb.Entry // in the order written; each is consecutive, and not empty
	start logStart          // the last that was read
	gap   bool              // frames may be missing since the last entries
}

func (p *logPieces) read(dir folder) error {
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
		data, err := dir.readSoundBlocks(name)
		if errors.Is(err, os.ErrPermission) {
			return err
		}
		segments = append(segments, segmentImage{id: id, data: data})
	}
	secret, ok := findSecret(segments)
	for i := 0; ok && i < len(segments); i++ {
		segment := segments[i]
		segment.tag = secret.tag(segment.id)
		p.gap = p.gap || i > 0 && segments[i-1].id+1 != segment.id
		p.readSegment(segment)
	}
	return nil
}

// maxRenumbering bounds the search for the number that a spare had when it was written.
const maxRenumbering = 1024

// findSecret reads the secret from the first frame of any file, a spare if need be.
func findSecret(segments []segmentImage) (logSecret, bool) {
	for earlier := range segmentID(maxRenumbering) {
		for _, s := range segments {
			if secret, ok := readLogSecret(s.id-min(earlier, s.id), s.data); ok {
				return secret, true
			}
		}
	}
	return 0, false
}

func (p *logPieces) readSegment(segment segmentImage) {
	var next int64 // where the next frame should be
	for offset := range segment.heads(0) {
		payload, whole := segment.frame(offset)
		if !whole {
			continue
		}
		c, ok := parseChange(payload)
		if !ok {
			continue
		}
		p.gap = p.gap || offset != next
		if c.flags&endsSegment != 0 {
			return // what lies beyond is a torn tail that recovery cut off
		}
		p.apply(&c)
		next = offset + frameHeadLen + int64(len(payload))
	}
	p.gap = true
}

func (p *logPieces) apply(c *change) {
	if c.flags&dropsEntries != 0 {
		p.runs = nil
	}
	if c.flags&setsStart != 0 {
		p.start = c.start
	}
	if len(c.entries) == 0 {
		return
	}
	if keep, ok := p.joins(c.entries[0]); ok {
		last := len(p.runs) - 1
		p.runs[last] = append(p.runs[last][:keep], c.entries...)
	} else {
		p.runs = append(p.runs, c.entries)
	}
	p.gap = false
}

// joins reports whether e belongs in the last run, and how many entries come before it there.
func (p *logPieces) joins(e *raftpb.Entry) (keep uint64, ok bool) {
	if len(p.runs) == 0 {
		return 0, false
	}
	run := p.runs[len(p.runs)-1]
	if e.GetIndex() < run[0].GetIndex() || e.GetIndex() > run[len(run)-1].GetIndex()+1 {
		return 0, false
	}
	keep = e.GetIndex() - run[0].GetIndex()
	return keep, !p.gap || keep > 0 && run[keep-1].GetTerm() == e.GetTerm()
}

func (p *logPieces) after(index, term uint64) (best []*raftpb.Entry) {
	for _, run := range p.runs {
		rest := p.restOf(run, index, term)
		if len(rest) > 0 && (best == nil || compareEnds(rest, best) > 0) {
			best = rest
		}
	}
	return slices.Clone(best)
}

// restOf returns the part of a run that follows an entry, or nil if none certainly does.
func (p *logPieces) restOf(run []*raftpb.Entry, index, term uint64) []*raftpb.Entry {
	first := run[0]
	if first.GetIndex() == index+1 {
		isBase := p.start.index == index && p.start.term == term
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

func (p *logPieces) last() *raftpb.Entry {
	if len(p.runs) == 0 {
		return nil
	}
	run := p.runs[len(p.runs)-1]
	return run[len(run)-1]
}

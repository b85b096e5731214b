package storage

// A segment is begun before the one before it is ended: it is given a first frame that says nothing
// else, and that is synced. So an ended segment that no frame follows shows damage, and never a mere power cut.

// begunVersion is the first cell version whose segments are begun. Releases that lack it
// take a frame beyond a segment that is not ended for damage.
const begunVersion = 4

// begunLen is the size of the frame that begins a segment.
const begunLen = frameHeaderLen + 1

func (tag frameTag) begunFrame() []byte {
	return tag.appendFrame(nil, 0, 0, &change{flags: beginsSegment})
}

// afterBegun returns the offset of the first frame that would show the segment to be in use.
func (s segmentImage) afterBegun() int64 {
	if payload, ok := s.frame(0); ok {
		if c, ok := parseChange(payload); ok && c.flags == beginsSegment {
			return begunLen
		}
	}
	return 0
}

// beginsSegments reports whether the directory's version allows that. It may be called beside any other method.
func (d *Dir) beginsSegments() bool {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	return d.version >= begunVersion // mutant:V1-begun
}

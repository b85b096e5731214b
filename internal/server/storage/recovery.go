package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// Recovered is what a Log held when it was opened. All of it is durable.
type Recovered struct {
	// HardState is the last one appended, or empty; never nil. Compact and Reset
	// leave it alone, so its commit index may lie outside the entries.
	HardState *raftpb.HardState
	// Meta is the last one appended, or nil.
	Meta []byte
	// BaseIndex and BaseTerm are those of the entry before Entries[0], as set by
	// Compact or Reset. They are zero in a new Log.
	BaseIndex, BaseTerm uint64
	Entries             []*raftpb.Entry
	// TornTail reports that broken frames were cut off the end. A power cut during
	// a sync does that and loses nothing that was promised. But after a crash,
	// damage to the very last sync looks just the same.
	TornTail bool
}

// OpenLog recovers the Log. It fails with ErrDamaged if a segment is missing or
// anything before the last sync is corrupt. A Log whose end has vanished without
// trace is one that was rolled back: only other replicas can tell.
func (d *Dir) OpenLog() (*Log, *Recovered, error) {
	if d.unusable != nil {
		return nil, nil, d.unusable
	}
	r := recovery{dir: d.root.sub(logName)}
	settle := func() error { return r.settle(d.beginsSegments()) }
	renew := func() error { return d.root.renew(logName, r.lastUsed()...) }                                                          // mutant:S3-renew-log
	if err := inOrder(d.root.finishRenewals, r.list, r.dir.settleNames, settle, r.readSecret, r.replay, r.trim, renew); err != nil { // mutant:S3-log
		return nil, nil, fmt.Errorf("recover raft log: %w", err)
	}
	log, err := r.resume(d.opts, d.beginsSegments, &d.syncs)
	if err != nil {
		return nil, nil, fmt.Errorf("reopen raft log: %w", err)
	}
	hard, start := r.summary.hard, r.summary.start
	return log, &Recovered{
		HardState: &raftpb.HardState{Term: &hard.term, Vote: &hard.vote, Commit: &hard.commit},
		Meta:      slices.Clone(r.summary.meta),
		BaseIndex: start.index,
		BaseTerm:  start.term,
		Entries:   r.entries,
		TornTail:  r.torn,
	}, nil
}

type recovery struct {
	dir            folder
	format         frameFormat
	present        []segmentID // used or spare, in order
	oldest, newest segmentID   // of those
	secret         logSecret
	summary        logSummary
	entries        []*raftpb.Entry // consecutive
	end            int64           // of the last good frame in the current segment
	torn           bool
}

func (r *recovery) list() error {
	names, err := r.dir.list()
	if err != nil {
		return err
	}
	var ids []segmentID
	for _, name := range names {
		if id, ok := parseSegmentName(name); ok {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return damaged("%s has no segments", r.dir.path)
	}
	r.present = ids
	r.oldest, r.newest = slices.Min(ids), slices.Max(ids)
	return nil
}

// settle settles the segments in which a sync may have failed. A process stops at its first failure, so if
// each one has done this at its start, those are the last two that have frames, of which one may be only begun, and the first spare.
// To keep the others in the cache spares a restart from reading the whole Log from the disk.
func (r *recovery) settle(settledAtEachStart bool) error {
	suspects := r.present
	if settledAtEachStart {
		suspects = r.withoutLaterSpares()
	}
	withFrames := 0
	for _, id := range slices.Backward(suspects) {
		if err := r.dir.settle(id.name()); err != nil {
			return err
		}
		if isUsed, _ := r.startsWithFrame(id); isUsed {
			withFrames++
		}
		if withFrames == 2 && settledAtEachStart { // mutant:S3-segments
			break
		}
	}
	return nil
}

// withoutLaterSpares leaves out the spares that cannot have been written since they were made or retired. A spare is opened
// only once the segment before it has a durable frame, which no failed sync can hide. The first may have lost its own since.
func (r *recovery) withoutLaterSpares() []segmentID {
	for i, id := range slices.Backward(r.present) {
		if isUsed, err := r.startsWithFrame(id); isUsed || err != nil {
			return r.present[:min(i+2, len(r.present))] // mutant:S3-later-spares
		}
	}
	return r.present
}

// lastUsed returns the names of the last two segments that were replayed. A sync may have failed as either grew.
func (r *recovery) lastUsed() (names []string) {
	for _, span := range r.summary.segments[max(len(r.summary.segments)-2, 0):] {
		names = append(names, span.id.name())
	}
	return names
}

// startsWithFrame reports false for a spare that has not been begun.
func (r *recovery) startsWithFrame(id segmentID) (bool, error) {
	file, err := r.dir.fs.Open(r.dir.join(id.name()), vfs.RandomReadsOption)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }() // only read
	header := make([]byte, frameHeaderLen)
	n, err := file.ReadAt(header, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	_, ok := r.format.readSecret(id, header[:n])
	return ok, nil
}

// readSecret learns the secret from the oldest file, which is never a spare.
func (r *recovery) readSecret() error {
	data, err := r.dir.read(r.oldest.name())
	if err != nil {
		return err
	}
	var ok bool
	if r.secret, ok = r.format.readSecret(r.oldest, data); !ok {
		return damaged("%s is corrupt at offset 0", r.dir.join(r.oldest.name()))
	}
	return nil
}

func (r *recovery) read(id segmentID) (segmentImage, error) {
	data, err := r.dir.read(id.name())
	return segmentImage{id, r.format.tag(r.secret, id), data}, err
}

// replay follows the chain of segments to its end.
func (r *recovery) replay() error {
	var last segmentImage
	for segment := range r.parsedSegments() {
		if segment.err != nil {
			return segment.err
		}
		r.summary.segments = append(r.summary.segments, segmentSpan{id: segment.id})
		for i := range segment.changes {
			r.summary.apply(&segment.changes[i])
			r.applyToEntries(&segment.changes[i])
		}
		last = segment.segmentImage
		r.end = segment.end
		if !segment.ended {
			break
		}
	}
	return r.checkTail(last)
}

func (r *recovery) applyToEntries(c *change) {
	if c.flags&dropsEntries != 0 {
		r.entries = nil
	}
	if len(c.entries) == 0 {
		return
	}
	// The oldest segments may begin anywhere. A gap that matters is caught by trim.
	keep := uint64(0)
	if len(r.entries) > 0 {
		keep = c.entries[0].GetIndex() - r.entries[0].GetIndex()
	}
	if keep > uint64(len(r.entries)) {
		keep = 0
	}
	r.entries = append(r.entries[:keep], c.entries...)
}

// checkTail decides whether the frames stop because the Log does, or because of damage.
func (r *recovery) checkTail(last segmentImage) error {
	path := r.dir.join(last.id.name())
	var synced int64
	r.torn, synced = last.findTrailingFrames(r.end)
	if synced > r.end {
		return damaged("%s is corrupt at offset %d, though synced up to %d", path, r.end, synced)
	}
	// A segment is used only after the one before has been ended and synced.
	for id := last.id + 1; id <= r.newest; id++ {
		spare, err := r.read(id)
		if err != nil {
			return err
		}
		if used, _ := spare.findTrailingFrames(spare.afterBegun()); used {
			return damaged("%s breaks off at offset %d, though the log goes on in %s", path, r.end, id.name())
		}
	}
	return nil
}

// trim drops the entries up to the base, and checks that none after it is missing.
func (r *recovery) trim() error {
	start := r.summary.start
	if start.segment < r.oldest || start.segment > r.summary.current().id {
		return damaged("%s lacks the start of the log", r.dir.path)
	}
	r.entries = slices.DeleteFunc(r.entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= start.index })
	if start.index+uint64(len(r.entries)) != r.summary.last {
		return damaged("%s lacks entries between %d and %d", r.dir.path, start.index, r.summary.last)
	}
	return nil
}

// resume ends the last segment and opens the Log on the next. Writing on in the
// old one could bring a frame beyond a torn tail back to life.
func (r *recovery) resume(opts Options, begins func() bool, times *syncTimes) (*Log, error) {
	last := r.summary.current().id
	recycler := &segmentRecycler{
		dir: r.dir, secret: r.secret, begins: begins, segmentSize: opts.SegmentSize, inline: opts.InlineMaintenance,
		opened: last, newest: r.newest,
	}
	next, err := recycler.openNext(false)
	if err != nil {
		return nil, err
	}
	file, err := r.dir.fs.OpenReadWrite(r.dir.join(last.name()), anyWrite)
	if err != nil {
		return nil, errors.Join(err, next.Close())
	}
	l := &Log{secret: r.secret, summary: r.summary, recycler: recycler, segmentSize: opts.SegmentSize, times: times, file: file, written: r.end}
	if err := l.commit(next); err != nil {
		return nil, errors.Join(err, l.file.Close())
	}
	return l, nil
}

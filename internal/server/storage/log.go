package storage

// The Log is a chain of segments that is only ever appended to. Overwriting
// entries, compacting and resetting are all frames like any other, which recovery
// replays in order. So after a crash the Log is as it was after some call, no
// earlier than the last Sync.
//
// Sync costs one write and one fdatasync, even when it moves to a new segment.
// Whatever touches the directory is left to the recycler (recycler.go), which has
// the next file ready beforehand; if it is late, the present segment just grows.
// The last frame of a segment says that the next exists, and the newest logStart
// names the oldest one needed, so that the loss of any file is noticed.

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// writeThreshold is how much Append buffers before it sends that to the disk without waiting for Sync.
	writeThreshold = 1 << 20
	// Zeros written ahead halve the time of a small sync, but double the bytes.
	// When syncs average this much it is bytes that the disk is short of.
	largeSync = 48 << 10
	// A segment that has no zeros ahead grows by so much at a time, so that few small syncs must change its length.
	growthStep = 128 << 10
	// maxAppend keeps a frame's length well within its four bytes.
	maxAppend = 1 << 30
)

// A Log is raft's durable state: entries, hard state and the caller's own meta.
// It keeps no entries in memory, and is read only when it is opened or checked.
//
// No change is durable until Sync returns. After any failure every call returns
// that error, since what a failed write or sync left on disk is unknown.
// A Log is not safe for concurrent use.
type Log struct {
	secret      logSecret
	summary     logSummary
	recycler    *segmentRecycler
	segmentSize int64
	times       *syncTimes
	err         error

	file    vfs.File // the current segment
	synced  int64    // synced <= written
	written int64
	length  int64  // the file has at least so many bytes
	syncs   int64  // of this segment
	buf     []byte // frames that belong at written
	dirty   bool   // a caller's change awaits Sync

	extentMu sync.Mutex
	extent   logExtent // for Check
}

// createLog makes an empty Log.
func createLog(dir folder) error {
	frame := newLogSecret().tag(firstSegment).appendFrame(nil, 0, 0, &change{flags: setsStart, start: logStart{segment: firstSegment}})
	return inOrder(dir.create, func() error { return dir.write(firstSegment.name(), frame) }, dir.sync)
}

// Append adds entries, and replaces the hard state and meta unless they are nil,
// as one atomic change. The entries must be consecutive, and begin after the base
// and no later than just past the end; any there or later are overwritten.
// Append keeps none of its arguments.
func (l *Log) Append(hard *raftpb.HardState, entries []*raftpb.Entry, meta []byte) error {
	if l.err != nil {
		return l.err
	}
	l.checkAppend(entries)
	c := change{entries: entries}
	if hard != nil {
		c.flags |= setsHard
		c.hard = hardState{hard.GetTerm(), hard.GetVote(), hard.GetCommit()}
	}
	if meta != nil {
		c.flags |= setsMeta
		c.meta = bytes.Clone(meta)
	}
	if c.flags == 0 && len(entries) == 0 {
		return nil
	}
	return l.record(&c)
}

func (l *Log) checkAppend(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first, size := entries[0].GetIndex(), 0
	if first <= l.summary.start.index || first > l.summary.last+1 {
		panic(fmt.Sprintf("storage: append at %d to a log of (%d, %d]", first, l.summary.start.index, l.summary.last))
	}
	for i, e := range entries {
		if e.GetIndex() != first+uint64(i) {
			panic(fmt.Sprintf("storage: entry %d appended in place of %d", e.GetIndex(), first+uint64(i)))
		}
		size += len(e.GetData())
	}
	if size > maxAppend {
		panic(fmt.Sprintf("storage: append of %d bytes", size))
	}
}

// Reset drops all entries and makes (index, term) the base, as when a snapshot
// has been installed. The hard state and meta stay.
func (l *Log) Reset(index, term uint64) error {
	if l.err != nil {
		return l.err
	}
	return l.record(&change{flags: dropsEntries | setsStart, start: logStart{index, term, l.summary.current().id}})
}

// Compact drops the entries up to and including index, which becomes the base.
// An index beyond the last entry stands for the last entry, and one at or before
// the base does nothing. Space is reclaimed after the next Sync.
func (l *Log) Compact(index uint64) error {
	index = min(index, l.summary.last)
	if l.err != nil || index <= l.summary.start.index {
		return l.err
	}
	return l.record(&change{flags: setsStart, start: l.summary.startAfter(index)})
}

// Sync makes all earlier changes durable.
func (l *Log) Sync() error {
	if l.err != nil || !l.dirty {
		return l.err
	}
	if err := l.recycler.failure(); err != nil {
		return l.fail(err)
	}
	var next *nextSegment
	if l.size() >= l.segmentSize {
		next = l.recycler.takeNext()
	}
	if err := l.commit(next); err != nil {
		return l.fail(err)
	}
	// Asking only at half full spares a small cell from ever preparing a segment.
	l.recycler.request(l.summary.takeUnneeded(), l.size() >= l.segmentSize/2, l.size() < l.syncs*largeSync)
	return nil
}

// Close syncs the Log and releases its files.
func (l *Log) Close() error {
	if errors.Is(l.err, ErrClosed) {
		return l.err
	}
	// An empty frame after the last sync is its witness: damage to the last
	// changes will not pass for a torn tail.
	err := inOrder(l.Sync, func() error { return l.record(&change{}) }, func() error { return l.commit(nil) })
	l.err = ErrClosed
	return errors.Join(err, l.recycler.close(), l.file.Close())
}

func (l *Log) size() int64 { return l.written + int64(len(l.buf)) }

func (l *Log) buffer(c *change) {
	l.buf = l.secret.tag(l.summary.current().id).appendFrame(l.buf, l.size(), l.synced, c)
}

func (l *Log) record(c *change) error {
	l.buffer(c)
	l.summary.apply(c)
	l.dirty = true
	if len(l.buf) < writeThreshold {
		return nil
	}
	if err := inOrder(l.write, func() error { return startWriteBack(l.file, l.written) }); err != nil {
		return l.fail(err)
	}
	return nil
}

func (l *Log) write() error {
	if _, err := l.file.WriteAt(l.withZerosAhead(), l.written); err != nil {
		return err
	}
	l.written += int64(len(l.buf))
	l.buf = l.buf[:0]
	if cap(l.buf) > 8*writeThreshold {
		l.buf = nil
	}
	return nil
}

// withZerosAhead returns the buffer, and if that would lengthen a segment whose syncs are small, zeros up to the next growthStep.
func (l *Log) withZerosAhead() []byte {
	const fewSyncs = 64 // say nothing of their size
	end := l.size()
	if end <= l.length || l.syncs < fewSyncs || end >= min(l.syncs*growthStep/8, l.segmentSize) {
		return l.buf
	}
	l.length = min(end-end%growthStep+growthStep, l.segmentSize)
	return append(l.buf, make([]byte, l.length-end)...)
}

// commit makes the buffered frames durable. Given the next segment's file, it
// also ends the current segment and moves on to that one.
func (l *Log) commit(next *nextSegment) error {
	if next != nil {
		l.buffer(&change{flags: endsSegment})
	}
	l.times.begin(clock.Now())
	err := inOrder(l.write, l.file.SyncData)
	l.times.finish(clock.Now())
	l.synced, l.dirty, l.syncs = l.written, false, l.syncs+1
	if err == nil {
		defer l.noteExtent()
	}
	if next == nil {
		return err
	}
	err = errors.Join(err, l.file.Close())
	l.file, l.synced, l.written, l.syncs = next.File, next.synced, next.synced, 0
	l.length = next.length
	l.summary.segments = append(l.summary.segments, segmentSpan{id: l.summary.current().id + 1})
	l.buffer(l.summary.segmentHeader())
	return err
}

func (l *Log) fail(err error) error {
	l.err = fmt.Errorf("write raft log: %w", err)
	return l.err
}

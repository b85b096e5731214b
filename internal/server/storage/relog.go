package storage

// A Log is otherwise read only at a start, when a cell's only voter no longer has another copy of it in memory.
// So that replica reads its Log and labels again while it runs, and writes them afresh if they are damaged (S5).

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A logExtent is what a Log has made durable: the segments from first to last, and so many bytes of the last.
type logExtent struct {
	first, last segmentID
	synced      int64
}

func (l *Log) durableExtent() logExtent {
	l.extentMu.Lock()
	defer l.extentMu.Unlock()
	return l.extent
}

// noteExtent must follow each sync, and come before any segment is given to the recycler.
func (l *Log) noteExtent() {
	l.extentMu.Lock()
	defer l.extentMu.Unlock()
	l.extent = logExtent{l.summary.start.segment, l.summary.current().id, l.synced}
}

// Check reads the Log's files from the disk, and fails with ErrDamaged if they lack anything that was synced.
// It may be called beside any other method, and after Close.
func (l *Log) Check(ctx context.Context) error {
	r, extent := recovery{dir: l.recycler.dir.direct(noPause), secret: l.secret}, l.durableExtent()
	if err := r.list(); err != nil {
		return err
	}
	for id := extent.first; id <= max(extent.last, r.newest) && ctx.Err() == nil; id++ {
		// A segment that is no longer needed may have been recycled meanwhile.
		if err := r.checkSegment(id, extent); err != nil && id >= l.durableExtent().first {
			return err
		}
	}
	return ctx.Err()
}

// checkSegment asks of a spare only that it can be read, as a start does.
func (r *recovery) checkSegment(id segmentID, extent logExtent) error {
	s := r.parse(id)
	isShort := id < extent.last || id == extent.last && s.end < extent.synced
	if s.err == nil && !s.ended && isShort {
		return damaged("%s is corrupt at offset %d", r.dir.join(id.name()), s.end)
	}
	return s.err
}

// Rewrite replaces all the files of a Log that has been closed. The new Log has the same hard state, meta and last
// entry, and begins where the Store is durable. entries must be consecutive, and include all after that.
// A crash meanwhile leaves the old Log, the new one, or one that is damaged, and never one that is shorter.
func (l *Log) Rewrite(storeDurable uint64, entries []*raftpb.Entry) error {
	whole := l.summary.segmentHeader()
	if base := min(storeDurable, l.summary.last); base > whole.start.index {
		whole.start = l.summary.startAfter(base)
	}
	whole.entries = slices.DeleteFunc(slices.Clone(entries), func(e *raftpb.Entry) bool {
		return e.GetIndex() <= whole.start.index || !l.summary.has(e)
	})
	if whole.start.index+uint64(len(whole.entries)) != l.summary.last {
		return fmt.Errorf("memory lacks some of the entries after %d", whole.start.index)
	}
	old := recovery{dir: l.recycler.dir}
	if err := inOrder(old.dir.create, old.list); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	// The gap keeps recovery from joining the new segment to any old one.
	id := max(old.newest, l.recycler.newest) + 2
	whole.start.segment = id
	err := inOrder(
		func() error { return old.dir.write(blankName, l.secret.tag(id).wholeSegment(whole)) },
		func() error { return old.dir.rename(blankName, id.name()) },
	)
	for i := 0; i < len(old.present) && err == nil; i++ {
		err = old.dir.fs.Remove(old.dir.join(old.present[i].name()))
	}
	return errors.Join(err, old.dir.sync())
}

// wholeSegment gives each entry a frame, since one might not hold them all. An empty frame ends them, as after Close.
func (tag frameTag) wholeSegment(c *change) []byte {
	header := *c
	header.entries = nil
	data := tag.appendFrame(nil, 0, 0, &header)
	for entry := range slices.Chunk(c.entries, 1) {
		data = tag.appendFrame(data, int64(len(data)), 0, &change{entries: entry})
	}
	return tag.appendFrame(data, int64(len(data)), int64(len(data)), &change{})
}

// CheckLabels reads from the disk the labels that a start needs. It may be called beside any other method.
func (d *Dir) CheckLabels() error {
	return errors.Join(d.checkLabel(identityName), d.checkLabel(liveStoreName), d.checkLabel(markName))
}

func (d *Dir) checkLabel(name string) error {
	isOptional := name == markName
	if _, err := d.root.fs.Stat(d.root.join(name)); isOptional && errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return d.root.direct(noPause).readLabel(name, new(any))
}

// RewriteLabels writes those again that are damaged, but for the one that MarkWitness writes. Nothing else may use the Store meanwhile.
func (d *Dir) RewriteLabels(s *Store) (err error) {
	for name, value := range map[string]any{
		identityName:  identityLabel{formatVersion, d.version, d.id, d.owner},
		liveStoreName: s.label(),
	} {
		labelErr := d.checkLabel(name)
		if errors.Is(labelErr, ErrDamaged) {
			labelErr = d.root.writeLabel(name, value)
		}
		err = errors.Join(err, labelErr)
	}
	return err
}

func (s *Store) label() liveStoreLabel {
	id, _ := parseStoreName(s.root.fs.PathBase(s.current().dir.path))
	return liveStoreLabel{ID: id}
}

// IsStillLocked reports false if the lock file has been deleted or replaced. The path may then be another replica's.
func (d *Dir) IsStillLocked() bool {
	info, err := os.Stat(d.root.join(lockName))
	return d.lockFile == nil || err == nil && os.SameFile(info, d.lockFile)
}

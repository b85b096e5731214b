package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pagecache"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	segmentSuffix = ".events"
	draftSuffix   = ".tmp"
	// Each so many bytes are sent to the disk as they are written, so that no sync has much to do ahead of the log's.
	writeBackStep = 256 << 10
)

// A segment is a file of blocks, with every event between two positions but those that its trims tell of. It never changes.
type segment struct {
	id             uint64 // it takes the place of any with a lower one that it overlaps
	blocks         []block
	after, through pb.Position
	oldest, newest uint64  // times, as in a block
	trims          trimSet // a summary of those in its last block
	isOpen         bool    // its file is still being appended to
}

func (s *segment) size() int64 {
	if len(s.blocks) == 0 {
		return 0
	}
	return s.blocks[len(s.blocks)-1].end()
}

func (s *segment) hasEvents() bool {
	return slices.ContainsFunc(s.blocks, func(b block) bool { return b.recordBytes > 0 })
}

func (s *segment) addBlock(b block) {
	if len(s.blocks) == 0 {
		s.after, s.oldest = b.After.Value(), b.Oldest
	}
	s.blocks = append(s.blocks, b)
	s.through = b.Through.Value()
	s.oldest = min(s.oldest, b.Oldest)
	s.newest = max(s.newest, b.Newest)
}

// A folder is the directory of the segments.
type folder struct {
	fs   vfs.FS
	path string
}

func (d folder) pathOf(id uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%012d%s", id, segmentSuffix))
}

func (d folder) sync() error {
	f, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// A segmentFile is a segment that is open for reading.
type segmentFile struct {
	*segment
	vfs.File
}

// read fails with os.ErrNotExist if another segment has taken this one's place.
func (d folder) read(s *segment, use func(segmentFile) error) error {
	f, err := d.fs.Open(d.pathOf(s.id), vfs.RandomReadsOption) // or the kernel would read the contents that a search passes over
	if err != nil {
		return err
	}
	defer f.Close()
	return use(segmentFile{s, f})
}

// eachBlock visits the records of those blocks that are wanted. The visit may keep their paths, but not the slice.
func (f segmentFile) eachBlock(wants func(*block) bool, visit func(*block, []record) error) error {
	var room blockRoom
	for i := range f.blocks {
		b := &f.blocks[i]
		if b.recordBytes == 0 || !wants(b) {
			continue
		}
		room.bytes = nil
		records, err := b.readRecords(f, &room)
		if err == nil {
			err = visit(b, records)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func anyBlock(*block) bool { return true }

func (f segmentFile) readTrims() ([]*pb.HistoryBlock_Trim, error) {
	if len(f.trims) == 0 {
		return nil, nil
	}
	last, err := readHead(f, f.blocks[len(f.blocks)-1].offset)
	return last.GetTrims(), err
}

// load returns a cell's segments in order, and the highest id in use. It removes all other files.
func (d folder) load(cell uint64) (segments []*segment, lastID uint64, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, 0, err
	}
	slices.Sort(names)
	for _, file := range slices.Backward(names) {
		var id uint64
		if _, err := fmt.Sscanf(file, "%d", &id); err != nil {
			continue
		}
		lastID = max(lastID, id)
		s := &segment{id: id}
		if strings.HasSuffix(file, segmentSuffix) {
			if err := d.read(s, func(f segmentFile) error { return f.readHeads(cell) }); err != nil {
				return nil, 0, err
			}
		}
		overlaps := func(o *segment) bool { return o.after.Before(s.through) && s.after.Before(o.through) }
		if len(s.blocks) > 0 && !slices.ContainsFunc(segments, overlaps) {
			segments = append(segments, s)
		} else if err := d.fs.Remove(d.fs.PathJoin(d.path, file)); err != nil {
			return nil, 0, err
		}
	}
	sortSegments(segments)
	return segments, lastID, nil
}

func sortSegments(segments []*segment) {
	slices.SortFunc(segments, func(a, b *segment) int { return a.after.Compare(b.after) })
}

// readHeads fills in the segment, as far as its file is whole. A file that was never finished is read in full, since a crash may have torn it.
func (f segmentFile) readHeads(cell uint64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	var blocks []block
	for offset := int64(0); offset < info.Size(); {
		b, err := readHead(f, offset)
		if err != nil || b.Cell != cell || b.end() > info.Size() {
			break
		}
		blocks = append(blocks, b)
		offset = b.end()
	}
	isFinished := len(blocks) > 0 && blocks[len(blocks)-1].IsLast
	if !isFinished && len(blocks) > 0 && blocks[0].IsRewritten { // its trims are lost
		return nil
	}
	for _, b := range blocks {
		if !isFinished && !b.isWhole(f) {
			break
		}
		f.trims = newTrimSet(b.Trims).summary()
		b.Trims = nil
		f.addBlock(b)
	}
	return nil
}

func (b *block) isWhole(f segmentFile) bool {
	records, err := b.readRecords(f, new(blockRoom))
	return err == nil && b.loadContents(f, records) == nil
}

// A segmentWriter makes a segment. After an error it is good only to be discarded.
type segmentWriter struct {
	segment // so far, without the records in the builder
	dir     folder
	file    vfs.File
	cell    uint64
	isDraft bool // it has a name that load ignores, until it is finished

	builder        *blockBuilder
	reached        pb.Position // the builder has every event through this
	oldest, newest uint64      // of the block that is being built
	trims          trimSet
	writtenBack    int64
	err            error
}

func (d folder) create(id, cell uint64, after pb.Position, isDraft bool, builder *blockBuilder) *segmentWriter {
	w := &segmentWriter{dir: d, cell: cell, isDraft: isDraft, builder: builder, reached: after, trims: trimSet{}}
	w.segment = segment{id: id, after: after, through: after, isOpen: true}
	w.file, w.err = d.fs.Create(w.path(), vfs.WriteCategoryUnspecified)
	return w
}

func (w *segmentWriter) path() string {
	if w.isDraft {
		return w.dir.pathOf(w.id) + draftSuffix
	}
	return w.dir.pathOf(w.id)
}

// setTimes gives those of the records that follow.
func (w *segmentWriter) setTimes(oldest, newest uint64) {
	if w.builder.count > 0 {
		oldest, newest = min(oldest, w.oldest), max(newest, w.newest)
	}
	w.oldest, w.newest = oldest, newest
}

// add takes the next record, with its contents. It reports whether that has filled the block.
func (w *segmentWriter) add(r *record, blockBytes int) (isFull bool) {
	w.builder.add(r)
	w.reached = r.at
	return w.builder.count >= maxBlockRecords || w.builder.size() >= blockBytes
}

// endBlock writes the records that have been added, even if there are none.
func (w *segmentWriter) endBlock() { w.writeBlock(&pb.HistoryBlock{}) }

func (w *segmentWriter) writeBlock(head *pb.HistoryBlock) {
	head.Cell, head.IsRewritten = w.cell, w.isDraft
	head.After, head.Through = w.through.Proto(), w.reached.Proto()
	head.Oldest, head.Newest = w.oldest, w.newest
	b, encoded := w.builder.finish(head, w.size())
	if w.err != nil {
		return
	}
	if _, w.err = w.file.Write(encoded); w.err != nil {
		return
	}
	w.addBlock(b)
	if w.size()-w.writtenBack >= writeBackStep {
		w.writtenBack = w.size()
		_, w.err = w.file.SyncTo(w.writtenBack)
	}
}

func (w *segmentWriter) sync() {
	if w.err == nil {
		w.err = w.file.SyncData()
	}
}

// finish makes the segment durable. Its last block, which says that all before it are on the disk, has only the trims.
func (w *segmentWriter) finish(trimBytes int) (*segment, error) {
	if w.builder.count > 0 {
		w.endBlock()
	}
	if !w.isDraft {
		w.sync()
	}
	trims := w.trims
	trims.fit(trimBytes)
	w.writeBlock(&pb.HistoryBlock{IsLast: true, Trims: trims.list()})
	w.sync()
	if w.err != nil {
		return nil, w.err
	}
	if fd := w.file.Fd(); fd != vfs.InvalidFd {
		_, _ = pagecache.Evict(fd) // it is seldom read again, and the store has better uses for that memory
	}
	w.err = w.file.Close()
	w.file = nil
	if w.isDraft && w.err == nil {
		w.err = cmp.Or(w.dir.fs.Rename(w.path(), w.dir.pathOf(w.id)), w.dir.sync())
	}
	s := w.segment
	s.trims = trims.summary()
	s.isOpen = false
	return &s, w.err
}

// discard closes the file, and removes it if it is a draft or has nothing.
func (w *segmentWriter) discard() {
	w.builder.finish(&pb.HistoryBlock{}, 0)
	if w.file != nil {
		_ = w.file.Close() // nothing rests on what it has yet to write
	}
	if w.isDraft || len(w.blocks) == 0 {
		_ = w.dir.fs.Remove(w.path()) // or else the next start does
	}
}

package history

// A block is a prefix, a head (pb.HistoryBlock), its records, and their contents. The prefix has the
// sizes of the other three, and the head's checksum. So a search reads no contents, and decodes only what it finds.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	prefixBytes     = 16
	maxBlockRecords = 512
	maxBlockBytes   = 256 << 10 // but for its last record
	maxPartBytes    = 64 << 20  // no sound block has a larger part
	filterPolicy    = bloom.FilterPolicy(14)
)

var (
	errDamaged = errors.New("a file of the history is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// A record is an event as a block has it. It shares the memory that the block was read into.
type record struct {
	op       pb.HistoryEvent_Op
	at       pb.Position
	path     string
	body     []byte // the rest of the event, less its contents
	size     int    // of the contents
	offset   int    // likewise, among the block's
	contents []byte // nil until they are loaded

	leaf *account // set by usage.findLeaves
}

// recordOf takes an event apart, and so spoils it. The body is in room if it fits.
func recordOf(e *pb.HistoryEvent, room []byte) record {
	r := record{op: e.Op, at: e.Position(), path: e.Path, contents: e.Old.GetContents()}
	r.size = len(r.contents)
	e.Op, e.Revision, e.Number, e.Path = 0, 0, 0, ""
	if e.Old != nil {
		e.Old.Contents = nil
	}
	r.body = append(room[:0], make([]byte, e.SizeVT())...)
	pb.EncodeInto(r.body, e)
	return r
}

func (r *record) event() (*pb.HistoryEvent, error) {
	e := &pb.HistoryEvent{}
	if err := e.UnmarshalVT(r.body); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	e.Op, e.Revision, e.Number, e.Path = r.op, r.at.Revision, r.at.Number, strings.Clone(r.path)
	if e.Old != nil {
		e.Old.Contents = r.contents
	}
	return e, nil
}

// weight is about the bytes that it takes on the disk.
func (r *record) weight() int { return 24 + len(r.path) + len(r.body) + r.size }

func (r *record) reachesBelow() bool {
	return r.op == pb.HistoryEvent_IMPORT || r.op == pb.HistoryEvent_PURGE
}

func (r *record) appendTo(b []byte) []byte {
	for _, n := range [...]uint64{uint64(r.op), r.at.Revision, r.at.Number, uint64(r.size)} {
		b = protowire.AppendVarint(b, n)
	}
	return protowire.AppendBytes(protowire.AppendString(b, r.path), r.body)
}

// appendRecords takes bytes that have passed their checksum.
func appendRecords(records []record, b []byte) []record {
	number := func() uint64 {
		v, n := protowire.ConsumeVarint(b)
		b = b[n:]
		return v
	}
	field := func() []byte {
		v, n := protowire.ConsumeBytes(b)
		b = b[n:]
		return v
	}
	const usualBytes = 96
	records = slices.Grow(records, min(len(b)/usualBytes, maxBlockRecords))
	for offset := 0; len(b) > 0; {
		r := record{op: pb.HistoryEvent_Op(number()), at: pb.Position{Revision: number(), Number: number()}, size: int(number())}
		path := field()
		r.path = unsafe.String(unsafe.SliceData(path), len(path))
		r.body = field()
		r.offset = offset
		offset += r.size
		records = append(records, r)
	}
	return records
}

// A block is what memory keeps of one: its head, less the trims, and where its parts are.
type block struct {
	*pb.HistoryBlock
	offset                                int64
	headBytes, recordBytes, contentsBytes int64
}

func (b *block) end() int64 {
	return b.offset + prefixBytes + b.headBytes + b.recordBytes + b.contentsBytes
}

// readHead returns the block at an offset, trims and all.
func readHead(f io.ReaderAt, offset int64) (block, error) {
	var prefix [prefixBytes]byte
	if _, err := f.ReadAt(prefix[:], offset); err != nil {
		return block{}, fmt.Errorf("%w: %w", errDamaged, err)
	}
	field := func(i int) uint32 { return binary.LittleEndian.Uint32(prefix[4*i:]) }
	b := block{&pb.HistoryBlock{}, offset, int64(field(0)), int64(field(1)), int64(field(2))}
	if b.headBytes == 0 || max(b.headBytes, b.recordBytes, b.contentsBytes) > maxPartBytes {
		return block{}, errDamaged
	}
	head, err := readPart(f, offset+prefixBytes, b.headBytes, field(3))
	if err == nil && b.UnmarshalVT(head) != nil {
		err = errDamaged
	}
	return b, err
}

func readPart(f io.ReaderAt, offset, size int64, sum uint32) ([]byte, error) {
	return readPartInto(make([]byte, size), f, offset, sum)
}

func readPartInto(part []byte, f io.ReaderAt, offset int64, sum uint32) ([]byte, error) {
	if n, err := f.ReadAt(part, offset); n < len(part) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if checksum(part) != sum {
		return nil, errDamaged
	}
	return part, nil
}

// A blockRoom is the memory of a block's records, which the next may use again.
type blockRoom struct {
	bytes   []byte
	records []record
}

func (b *block) readRecords(f io.ReaderAt, room *blockRoom) ([]record, error) {
	room.bytes = slices.Grow(room.bytes[:0], int(b.recordBytes))
	part, err := readPartInto(room.bytes[:b.recordBytes], f, b.offset+prefixBytes+b.headBytes, b.EventsChecksum)
	if err != nil {
		return nil, err
	}
	room.records = appendRecords(room.records[:0], part)
	return room.records, nil
}

// loadContents gives some of the block's records their contents. If those are few, it reads each by itself.
func (b *block) loadContents(f io.ReaderAt, records []record) error {
	const readCost = 8 << 10 // in bytes
	cost := int64(0)
	for i := range records {
		if records[i].size > 0 {
			cost += readCost + int64(records[i].size)
		}
	}
	start := b.end() - b.contentsBytes
	if cost < b.contentsBytes || cost == 0 {
		for i := range records {
			if err := records[i].loadContents(f, start); err != nil {
				return err
			}
		}
		return nil
	}
	part, err := readPart(f, start, b.contentsBytes, b.ContentsChecksum)
	for i := 0; i < len(records) && err == nil; i++ {
		r := &records[i]
		r.contents = part[r.offset:][:r.size:r.size]
	}
	return err
}

// loadContents takes the offset of all its block's, and holds its own to their node's checksum.
func (r *record) loadContents(f io.ReaderAt, start int64) error {
	if r.size == 0 {
		return nil
	}
	e, err := r.event()
	if err != nil {
		return err
	}
	r.contents = make([]byte, r.size)
	if n, _ := f.ReadAt(r.contents, start+int64(r.offset)); n < r.size || xxhash.Sum64(r.contents) != e.Old.GetChecksum() {
		return errDamaged
	}
	return nil
}

// mayHave reports whether the block may have an event at a path or, if so asked, below it.
func (b *block) mayHave(path string, orBelow bool) bool {
	has := func(key string) bool { return filterPolicy.MayContain(pebble.TableFilter, b.Filter, asBytes(key)) }
	return b.recordBytes > 0 && (has(path) || orBelow && (path == name.Root || has(name.Listing(path))))
}

func asBytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// A blockBuilder gathers the records of one block after another.
type blockBuilder struct {
	count             int
	records, contents []byte
	hasSubtreeEvents  bool
	filter            pebble.FilterWriter
	dirs              map[string]struct{} // that are in the filter, each as its listing's name
	encoded           []byte
}

func newBlockBuilder() *blockBuilder {
	return &blockBuilder{filter: filterPolicy.NewWriter(pebble.TableFilter), dirs: map[string]struct{}{}}
}

// add takes a record that has its contents.
func (bb *blockBuilder) add(r *record) {
	bb.count++
	bb.records = r.appendTo(bb.records)
	bb.contents = append(bb.contents, r.contents...)
	bb.hasSubtreeEvents = bb.hasSubtreeEvents || r.reachesBelow()
	bb.filter.AddKey(asBytes(r.path))
	for end := strings.LastIndexByte(r.path, '/'); end > 0; end = strings.LastIndexByte(r.path[:end], '/') {
		dir := r.path[:end+1]
		if _, ok := bb.dirs[dir]; ok {
			break
		}
		bb.dirs[dir] = struct{}{}
		bb.filter.AddKey(asBytes(dir))
	}
}

func (bb *blockBuilder) size() int { return len(bb.records) + len(bb.contents) }

// finish completes a head, and empties the builder. The bytes are good until the next call.
func (bb *blockBuilder) finish(head *pb.HistoryBlock, offset int64) (block, []byte) {
	if bb.count > 0 {
		head.Filter = bb.filter.Finish(nil)
	}
	head.HasSubtreeEvents = bb.hasSubtreeEvents
	head.EventsChecksum = checksum(bb.records)
	head.ContentsChecksum = checksum(bb.contents)
	encodedHead := pb.Encode(head)
	head.Trims = nil
	b := block{head, offset, int64(len(encodedHead)), int64(len(bb.records)), int64(len(bb.contents))}

	out := bb.encoded[:0]
	for _, n := range [...]uint32{uint32(b.headBytes), uint32(b.recordBytes), uint32(b.contentsBytes), checksum(encodedHead)} {
		out = binary.LittleEndian.AppendUint32(out, n)
	}
	bb.encoded = append(append(append(out, encodedHead...), bb.records...), bb.contents...)
	bb.count, bb.hasSubtreeEvents = 0, false
	bb.records, bb.contents = bb.records[:0], bb.contents[:0]
	clear(bb.dirs)
	return b, bb.encoded
}

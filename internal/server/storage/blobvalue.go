package storage

// A value that has been read is seldom read again soon. Pebble would put its block in the cache, which takes longer
// than the reading, and pushes out the filters and keys that every read needs. So values are read here, into
// memory that is used again, from the file as Pebble has it open. journal/follower-cpu.md has the measurements.

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pagecache"
)

// A lendingFS knows which blob files Pebble has open.
type lendingFS struct {
	vfs.FS
	lent *sync.Map // from a file's id to its *lentBlob
}

func (fs lendingFS) Unwrap() vfs.FS { return fs.FS }

func (fs lendingFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, opts...)
	number, isBlob := strings.CutSuffix(fs.PathBase(path), blobSuffix)
	if err != nil || !isBlob {
		return file, err
	}
	b := &lentBlob{File: file, fd: file.Fd(), lent: fs.lent}
	b.id, _ = strconv.ParseUint(number, 10, 64) // Pebble has made the name
	b.blocks = sync.OnceValues(b.readIndex)
	fs.lent.LoadOrStore(b.id, b)
	return b, nil
}

type lentBlob struct {
	vfs.File
	id     uint64
	fd     uintptr
	lent   *sync.Map
	blocks func() ([]block.Handle, error)

	use      sync.RWMutex
	isClosed bool
}

func (b *lentBlob) Close() error {
	b.lent.CompareAndDelete(b.id, b)
	b.use.Lock()
	defer b.use.Unlock()
	b.isClosed = true
	return b.File.Close()
}

func (b *lentBlob) readAt(p []byte, offset int64) bool {
	b.use.RLock()
	defer b.use.RUnlock()
	if b.isClosed {
		return false
	}
	_, err := b.ReadAt(p, offset)
	return err == nil
}

func (b *lentBlob) readIfCached(p []byte, offset int64) bool {
	if !b.use.TryRLock() { // Close may be waiting for a read that is stuck
		return false
	}
	defer b.use.RUnlock()
	return !b.isClosed && pagecache.ReadIfCached(b.fd, p, offset)
}

func (b *lentBlob) blockAt(id blob.BlockID) (at block.Handle, ok bool) {
	b.use.RLock()
	defer b.use.RUnlock()
	if b.isClosed {
		return at, false
	}
	blocks, err := b.blocks()
	if err != nil || int(id) >= len(blocks) {
		return at, false
	}
	return blocks[id], true
}

func (b *lentBlob) readIndex() ([]block.Handle, error) {
	readable, err := sstable.NewSimpleReadable(b.File)
	if err != nil {
		return nil, err
	}
	r := blobReader{readable: readable}
	err = r.readIndex()
	return r.blocks, err
}

// A scan goes through each blob file in order, but through many at once. Pebble would keep the blocks of only five.
const (
	maxScannedBlobs = 128
	// A larger value has its block to itself, so that is not kept.
	maxKeptValue = blockBytes
)

// A valueReader has the last block that it read, and in a scan the last of each file.
type valueReader struct {
	last   valueBlock
	byBlob map[uint64]*valueBlock // nil but in a scan
	key    []byte
}

type valueBlock struct {
	blob   *lentBlob // nil if it has none
	id     blob.BlockID
	buffer []byte
	values colblk.RawBytes
}

// A finder moves an iterator to a key, and reports whether that is there.
type finder func(iter *pebble.Iterator, key []byte) bool

// findAnywhere asks the filter of every level.
func findAnywhere(iter *pebble.Iterator, key []byte) bool { return iter.SeekPrefixGE(key) }

// findNext reads a block of every level for the first key, and then little for those that follow it closely.
func findNext(iter *pebble.Iterator, key []byte) bool {
	if iter.Valid() && iter.Next() && bytes.Equal(iter.Key(), key) {
		return true
	}
	return iter.Error() == nil && iter.SeekGE(key) && bytes.Equal(iter.Key(), key)
}

// get returns a record's value or nil, which is good until it or the iterator is next used.
func (r *valueReader) get(iter *pebble.Iterator, lent *sync.Map, key string, find finder) ([]byte, error) {
	r.key = append(append(r.key[:0], recordPrefix), key...)
	if !find(iter, r.key) {
		return nil, iter.Error()
	}
	return r.value(iter, lent)
}

// value returns the iterator's. It leaves Pebble to open a file, and to say what is wrong with one.
func (r *valueReader) value(iter *pebble.Iterator, lent *sync.Map) ([]byte, error) {
	if id, size := blobOf(iter); id != 0 {
		at, b := blob.DecodeHandleSuffix(iter.LazyValue().ValueOrHandle), r.blockFor(id, size)
		if i := int(at.ValueID); b.read(lent, id, at.BlockID) && i < b.values.Slices() && int64(len(b.values.At(i))) == size {
			return b.values.At(i), nil
		}
	}
	return iter.ValueAndErr()
}

func (r *valueReader) blockFor(file uint64, valueSize int64) *valueBlock {
	if r.byBlob == nil || valueSize > maxKeptValue {
		return &r.last
	}
	if b := r.byBlob[file]; b != nil {
		return b
	}
	b := new(valueBlock)
	if len(r.byBlob) == maxScannedBlobs {
		for other := range r.byBlob { // any will do
			b = r.byBlob[other]
			delete(r.byBlob, other)
			break
		}
	}
	r.byBlob[file] = b
	return b
}

// read reports whether it has a block. Pebble is never asked to rewrite a file (blob.go), so the numbers of its blocks stand.
func (v *valueBlock) read(lent *sync.Map, file uint64, id blob.BlockID) bool {
	found, isOpen := lent.Load(file)
	if !isOpen {
		return false
	}
	b := found.(*lentBlob)
	if v.blob == b && v.id == id {
		return true
	}
	v.blob = nil
	at, ok := b.blockAt(id)
	if !ok {
		return false
	}
	size := int(at.Length) + block.TrailerLen
	v.buffer = slices.Grow(v.buffer[:0], size)[:size]
	if !b.readAt(v.buffer, int64(at.Offset)) || !isSoundBlock(v.buffer) { // mutant:S1-lent
		return false
	}
	v.blob, v.id, v.values = b, id, blobValues(v.buffer[:at.Length])
	return true
}

package storage

// A value that is read by its key is seldom read again soon. Pebble would put its block in the cache, which takes longer
// than the reading, and pushes out the filters and keys that every read needs. So such a value is read here, into
// memory that is used again, from the file as Pebble has it open. journal/follower-cpu.md has the measurements.

import (
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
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
	b := &lentBlob{File: file, lent: fs.lent}
	b.id, _ = strconv.ParseUint(number, 10, 64) // Pebble has made the name
	b.blocks = sync.OnceValues(b.readIndex)
	fs.lent.LoadOrStore(b.id, b)
	return b, nil
}

type lentBlob struct {
	vfs.File
	id     uint64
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

func (b *lentBlob) readIndex() ([]block.Handle, error) {
	readable, err := sstable.NewSimpleReadable(b.File)
	if err != nil {
		return nil, err
	}
	r := blobReader{readable: readable}
	err = r.readIndex()
	return r.blocks, err
}

// A valueReader has the last block that it read.
type valueReader struct {
	blob   *lentBlob // nil if it has none
	block  blob.BlockID
	buffer []byte
	key    []byte
}

// get returns a record's value or nil, which is good until it or the iterator is next used.
// It leaves Pebble to open a file, and to say what is wrong with one.
func (r *valueReader) get(iter *pebble.Iterator, lent *sync.Map, key string) ([]byte, error) {
	r.key = append(append(r.key[:0], recordPrefix), key...)
	if !iter.SeekPrefixGE(r.key) {
		return nil, iter.Error()
	}
	if id, size := blobOf(iter); id != 0 {
		at := blob.DecodeHandleSuffix(iter.LazyValue().ValueOrHandle)
		if b, ok := lent.Load(id); ok && r.read(b.(*lentBlob), at.BlockID) {
			if values, i := blobValues(r.buffer[:len(r.buffer)-block.TrailerLen]), int(at.ValueID); i < values.Slices() && int64(len(values.At(i))) == size {
				return values.At(i), nil
			}
		}
	}
	return iter.ValueAndErr()
}

// read reports whether the buffer has a block. Pebble is never asked to rewrite a file (blob.go), so the numbers of its blocks stand.
func (r *valueReader) read(b *lentBlob, id blob.BlockID) bool {
	if r.blob == b && r.block == id {
		return true
	}
	r.blob = nil
	b.use.RLock()
	defer b.use.RUnlock()
	if b.isClosed {
		return false
	}
	blocks, err := b.blocks()
	if err != nil || int(id) >= len(blocks) {
		return false
	}
	size := int(blocks[id].Length) + block.TrailerLen
	if cap(r.buffer) < size {
		r.buffer = make([]byte, 2*size)
	}
	r.buffer = r.buffer[:size]
	if _, err := b.ReadAt(r.buffer, int64(blocks[id].Offset)); err != nil || !isSoundBlock(r.buffer) { // mutant:S1-lent
		return false
	}
	r.blob, r.block = b, id
	return true
}

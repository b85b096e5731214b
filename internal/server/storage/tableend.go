package storage

// A table ends with its properties, a list of its other blocks, and a footer. Pebble reads no record without those, though
// they hold none. So if they are damaged, a mendingFS finds the table's index by its header and checksum, and makes them anew.
// It leaves out the filter, which only saves time. A Store's tables have no range deletions, and no values in blocks of their own.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The number of columns tells these kinds of block apart.
const (
	indexColumns         = 4
	blobReferenceColumns = 1
)

// hasSoundEnd reports false only for damage. Whoever reads the table meets any other failure again.
func hasSoundEnd(fs vfs.FS, name string) bool {
	readable, err := openReadable(fs, name)
	if err != nil {
		return true
	}
	r, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		_ = readable.Close() // only read
		return !errors.Is(classifyError(err), ErrDamaged)
	}
	_ = r.Close() // only read
	return true
}

// withNewEnd returns a table as it would be with a sound end, or nil if its index cannot be found.
func withNewEnd(file vfs.File) vfs.File {
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	table, err := io.ReadAll(io.NewSectionReader(file, 0, info.Size()))
	if err != nil {
		return nil
	}
	for at := len(table) - 1; at >= 0; at-- {
		if !hasColumns(table[at:], indexColumns) {
			continue
		}
		length := soundLength(table[at:])
		if length == 0 {
			continue
		}
		root := block.Handle{Offset: uint64(at), Length: uint64(length)}
		first, last := handlesIn(slices.Clone(table[at : at+length]))
		if endOf(last) != root.Offset {
			return nil // this is only a part of the index
		}
		hasBlobs := false
		for i := endOf(root); i < uint64(len(table)) && !hasBlobs; i++ {
			hasBlobs = hasColumns(table[i:], blobReferenceColumns)
		}
		return endedTable{file, int64(endOf(root)), newEnd(root, first.Offset != 0, hasBlobs)}
	}
	return nil
}

func endOf(h block.Handle) uint64 { return h.Offset + h.Length + block.TrailerLen }

// hasColumns reports whether data begins with the header of a block of so many columns, whose first follows that at once.
func hasColumns(data []byte, columns int) bool {
	const firstOffsetAt = 8
	size := colblk.HeaderSize(columns, 0)
	return len(data) >= int(size) && data[0] == byte(colblk.Version1) && int(le.Uint16(data[1:])) == columns && le.Uint32(data[firstOffsetAt:]) == size
}

// soundLength returns the length of the sound block with which data begins, or zero.
func soundLength(data []byte) int {
	var sum uint32
	for n := 0; n+block.TrailerLen <= len(data); n++ {
		if sum = crc32.Update(sum, castagnoli, data[n:n+1]); storedSum(sum) == le.Uint32(data[n+1:]) {
			return n
		}
	}
	return 0
}

func storedSum(crc uint32) uint32 { return bits.RotateLeft32(crc, sumRotation) + sumAddend }

// handlesIn takes a sound block of an index. It returns zeros for what that lacks.
func handlesIn(data []byte) (first, last block.Handle) {
	var index colblk.IndexIter
	if index.Init(pebble.DefaultComparer, data, sstable.NoTransforms) != nil || !index.First() {
		return first, last
	}
	a, _ := index.BlockHandleWithProperties() // only a closed iterator fails
	index.Last()
	b, _ := index.BlockHandleWithProperties()
	return a.Handle, b.Handle
}

// newEnd returns what is to follow the root of a table's index. It has only the properties that a reader needs.
func newEnd(root block.Handle, hasTwoLevels, hasBlobs bool) (end []byte) {
	const keysInABundle, twoLevels = 16, 2
	var properties, others colblk.KeyValueBlockWriter
	properties.Init()
	properties.AddKV([]byte("pebble.colblk.schema"), []byte(colblk.DefaultKeySchema(pebble.DefaultComparer, keysInABundle).Name))
	attributes := sstable.AttributePointKeys
	if hasBlobs {
		attributes.Add(sstable.AttributeBlobValues)
		properties.AddKV([]byte("pebble.num.values.in.blob-files"), []byte{1})
	}
	if hasTwoLevels {
		attributes.Add(sstable.AttributeTwoLevelIndex)
		properties.AddKV([]byte("rocksdb.block.based.table.index.type"), le.AppendUint32(nil, twoLevels))
	}
	properties.AddKV([]byte("rocksdb.num.data.blocks"), []byte{1})

	add := func(w *colblk.KeyValueBlockWriter) block.Handle {
		data := append(w.Finish(w.Rows()), 0) // not compressed
		handle := block.Handle{Offset: endOf(root) + uint64(len(end)), Length: uint64(len(data) - 1)}
		end = le.AppendUint32(append(end, data...), storedSum(crc32.Checksum(data, castagnoli)))
		return handle
	}
	others.Init()
	others.AddKV([]byte("rocksdb.properties"), appendHandle(nil, add(&properties)))
	footer := newFooter(add(&others), root, attributes)
	return append(end, footer...)
}

func appendHandle(to []byte, h block.Handle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(to, h.Offset), h.Length)
}

func newFooter(others, root block.Handle, attributes sstable.Attributes) []byte {
	const format, wordBytes = sstable.TableFormatPebblev7, 4
	magic, version := format.AsTuple()
	afterSum := append(le.AppendUint32(nil, version), magic...)
	beforeSum := make([]byte, format.FooterSize()-len(afterSum)-wordBytes)
	copy(beforeSum, appendHandle(appendHandle([]byte{byte(block.ChecksumTypeCRC32c)}, others), root))
	le.PutUint32(beforeSum[len(beforeSum)-wordBytes:], uint32(attributes))
	sum := storedSum(crc32.Checksum(slices.Concat(beforeSum, afterSum), castagnoli))
	return append(le.AppendUint32(beforeSum, sum), afterSum...)
}

// An endedTable is the first bytes of a file, and then a new end. No read of a table spans the two.
type endedTable struct {
	vfs.File
	kept int64
	end  []byte
}

func (t endedTable) ReadAt(p []byte, offset int64) (int, error) {
	if offset < t.kept {
		return t.File.ReadAt(p, offset)
	}
	return bytes.NewReader(t.end).ReadAt(p, offset-t.kept)
}

func (t endedTable) Stat() (vfs.FileInfo, error) {
	info, err := t.File.Stat()
	return resizedInfo{info, t.kept + int64(len(t.end))}, err
}

type resizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i resizedInfo) Size() int64 { return i.size }

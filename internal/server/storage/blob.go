package storage

// Large values go to blob files, which compactions mostly leave where they are.
//
// Pebble v2.1.7 panics, perhaps in a goroutine of its own, when it comes to report
// a blob file that is missing, that has a bad footer, or that it finds corrupt
// while rewriting it. This file keeps it from meeting any of the three.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const blobSuffix = ".blob"

// minBlobValue covers all contents that have a record of their own, so that their keys lie close.
const minBlobValue = 257

// soonerDepth takes the place of the policy's while many values are old.
const soonerDepth = 24

func blobPolicy() pebble.ValueSeparationPolicy {
	return pebble.ValueSeparationPolicy{
		Enabled:     true,
		MinimumSize: minBlobValue,
		// No blob file is rewritten on its own. Space comes back when a compaction
		// finds a table's values spread over this many files, and gathers them.
		TargetGarbageRatio:    1,
		MaxBlobReferenceDepth: 3 * soonerDepth,
	}
}

func checkBlobsExist(dir folder, tables []pebble.SSTableInfo) error {
	for _, table := range tables {
		for _, id := range table.GetBlobReferenceFiles() {
			if _, err := dir.fs.Stat(dir.join(blobName(uint64(id)))); err != nil {
				return err
			}
		}
	}
	return nil
}

// blobCheckingFS checks each blob file as Pebble opens it.
type blobCheckingFS struct{ vfs.FS }

// Open also drops Pebble's hint that reads will be random: a start reads all in order.
func (fs blobCheckingFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, blobSuffix) {
		if err := fs.checkFooter(name); errors.Is(classifyError(err), ErrDamaged) {
			// Only the text goes on, so that Pebble does not recognise the error.
			return nil, fmt.Errorf("unusable blob file %s: %s", name, err.Error())
		}
	}
	return fs.FS.Open(name)
}

func (fs blobCheckingFS) checkFooter(name string) error {
	readable, err := openReadable(fs.FS, name)
	if err != nil {
		return err
	}
	defer func() { _ = readable.Close() }() // only read
	_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	return err
}

// A blobReader reads a blob file by itself, with no table that refers to it. Pebble exports no decoder for that.
type blobReader struct {
	readable objstorage.Readable
	file     *blob.FileReader
	blocks   []block.Handle
}

func openBlob(dir folder, name string) (*blobReader, error) {
	readable, err := openReadable(dir.fs, dir.join(name))
	if err != nil {
		return nil, err
	}
	r := &blobReader{readable: newFailFastReadable(readable)}
	if err := r.readIndex(); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *blobReader) readIndex() (err error) {
	if r.file, err = blob.NewFileReader(context.Background(), r.readable, blob.FileReaderOptions{}); err != nil {
		return err
	}
	index, err := r.file.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// An index has a row for each block, and one offset more.
	const headerSize, offsetsColumn = 4, 1
	rows := colblk.DecodeBlock(index.BlockData(), headerSize)
	offsets := colblk.DecodeColumn(&rows, offsetsColumn, rows.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range rows.Rows() {
		r.blocks = append(r.blocks, block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen})
	}
	return nil
}

// visitBlock visits the values in a block, if that passes its checksum.
func (r *blobReader) visitBlock(i int, visit func(value []byte)) error {
	data, err := r.file.ReadValueBlock(context.Background(), block.NoReadEnv, nil, r.blocks[i])
	if err != nil {
		return err
	}
	defer data.Release()
	values := blobValues(data.BlockData())
	for row := range values.Slices() {
		visit(values.At(row))
	}
	return nil
}

func blobValues(block []byte) colblk.RawBytes {
	const headerSize, valuesColumn = 0, 0
	rows := colblk.DecodeBlock(block, headerSize)
	return rows.RawBytes(valuesColumn)
}

func (r *blobReader) close() { _ = r.readable.Close() } // only read

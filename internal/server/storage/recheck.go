package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// CheckFiles reads the Store's files from the disk, and like a Scan stops the Store if it finds damage.
// It leaves the cache alone, for that may have the last right copy of a block.
func (v *View) CheckFiles(ctx context.Context) error {
	err := inOrder(v.db.checkLiveManifest, func() error { return v.db.checkTables(ctx) })
	if errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) {
		return v.db.fail(err)
	}
	return err // such as a want of descriptors, which is no reason to stop
}

func (db *database) checkTables(ctx context.Context) error {
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	soundBlobs := map[uint64]bool{}
	for _, table := range slices.Concat(levels...) {
		if err := inOrder(ctx.Err, db.err); err != nil {
			return err
		}
		// A table that is newer than the View may have been compacted away meanwhile.
		if err := db.checkFilesOf(table, soundBlobs); err != nil && db.hasTable(table) {
			return classifyError(err)
		}
	}
	return nil
}

func (db *database) checkFilesOf(table pebble.SSTableInfo, soundBlobs map[uint64]bool) error {
	for _, id := range table.GetBlobReferenceFiles() {
		if soundBlobs[uint64(id)] {
			continue
		}
		if err := checkBlob(db.dir, uint64(id)); err != nil {
			return err
		}
		soundBlobs[uint64(id)] = true
	}
	return checkTable(db.dir, table, db.options)
}

func checkBlob(dir folder, id uint64) error {
	readable, err := openReadable(dir.fs, dir.join(blobName(id)))
	if err != nil {
		return err
	}
	defer func() { _ = readable.Close() }() // only read
	r, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := r.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// Pebble does not export the decoder of an index. That has a row for each block, and one offset more.
	const headerSize, offsetsColumn = 4, 1
	rows := colblk.DecodeBlock(index.BlockData(), headerSize)
	offsets := colblk.DecodeColumn(&rows, offsetsColumn, rows.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range rows.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := r.ReadValueBlock(context.Background(), block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// checkLiveManifest checks the newest. Pebble may be appending to that, or may have just replaced it.
func (db *database) checkLiveManifest() error {
	names, err := db.dir.list()
	if err != nil {
		return err
	}
	var newest string
	for _, name := range names {
		isLater := len(name) > len(newest) || len(name) == len(newest) && name > newest
		if strings.HasPrefix(name, "MANIFEST-") && !strings.Contains(name, ".") && isLater {
			newest = name
		}
	}
	if newest == "" { // a listing can miss both the old and the new
		return nil
	}
	data, err := db.dir.readOnce(newest)
	switch {
	case errors.Is(err, ErrDamaged): // it is missing, since it has been replaced
		return nil
	case err == nil && hasBadChunk(data):
		return damaged("%s fails a checksum", newest)
	}
	return err
}

// hasBadChunk reads the format of Pebble's package record, whose own reader cannot tell an unfinished chunk from a bad one.
func hasBadChunk(data []byte) bool {
	const blockSize, headerSize = 32 << 10, 7 // a header has a checksum, a length and a type
	for rest := range slices.Chunk(data, blockSize) {
		for len(rest) >= headerSize {
			end := headerSize + int(binary.LittleEndian.Uint16(rest[4:]))
			if end > len(rest) {
				break
			}
			sum := crc32.Checksum(rest[headerSize-1:end], crc32.MakeTable(crc32.Castagnoli))
			if bits.RotateLeft32(sum, 17)+0xa282ead8 != binary.LittleEndian.Uint32(rest) {
				return true
			}
			rest = rest[end:]
		}
	}
	return false
}

func (db *database) hasTable(table pebble.SSTableInfo) bool {
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return tableName(t) == tableName(table) })
}

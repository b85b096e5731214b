package storage

// After a wrong checksum Pebble tries to flip every bit of the block, only to improve its message. That takes
// seconds for a large one, and comes again for each key in it. So whoever goes on after damage checks each block first.

import (
	"context"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// largeRead is more than any footer. Each such read of a table or a blob file is one block, with its trailer.
const largeRead = 1 << 10

// checkBlock takes what one read has given.
func checkBlock(read []byte) error {
	if len(read) >= largeRead && !isSoundBlock(read) {
		return damaged("a block of %d bytes fails its checksum", len(read)-block.TrailerLen)
	}
	return nil
}

// isSoundBlock takes one with its trailer.
func isSoundBlock(read []byte) bool {
	var crc block.Checksummer
	crc.Init(block.ChecksumTypeCRC32c)
	data, trailer := read[:len(read)-block.TrailerLen], read[len(read)-block.TrailerLen:]
	return crc.Checksum(data, trailer[0]) == le.Uint32(trailer[1:])
}

// A failFastReadable checks blocks so. Nor does it read one again that has failed: that may take the disk seconds.
type failFastReadable struct {
	objstorage.Readable
	failures map[int64]error // by offset
}

func newFailFastReadable(r objstorage.Readable) failFastReadable {
	return failFastReadable{r, map[int64]error{}}
}

func (r failFastReadable) ReadAt(ctx context.Context, p []byte, offset int64) error {
	if err := r.failures[offset]; err != nil {
		return err
	}
	err := inOrder(func() error { return r.Readable.ReadAt(ctx, p, offset) }, func() error { return checkBlock(p) })
	if err != nil {
		r.failures[offset] = err
	}
	return err
}

func (r failFastReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}

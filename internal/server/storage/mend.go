package storage

// A block's checksum can also find one wrong byte, so whoever has no other copy reads a table through a mendingFS.
// Wider damage passes for one wrong byte about once in a thousand. So what is read must be held to the state's sum.

import (
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// footerBytes is the most that a table's footer takes. Each longer read of a table is one block, with its trailer.
const footerBytes = 64

// A mendingFS checks each block of a table before Pebble does (failfast.go). It changes no file.
type mendingFS struct {
	vfs.FS
	mends bool // or else it only checks
}

func (fs mendingFS) Unwrap() vfs.FS { return fs.FS }

func (fs mendingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	return mendingFile{file, fs.mends}, nil
}

type mendingFile struct {
	vfs.File
	mends bool
}

func (f mendingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n < len(p) || n <= footerBytes || isSoundBlock(p) {
		return n, err
	}
	if f.mends && mendBlock(p) {
		return n, err
	}
	return 0, damaged("a block of %d bytes fails its checksum", n-block.TrailerLen)
}

// mendBlock takes one with its trailer, and reports whether a change of one byte has made it sound.
func mendBlock(read []byte) bool {
	const (
		sumBytes = 4
		// Pebble stores a CRC rotated, and with this added.
		rotation, addend = 17, 0xa282ead8
	)
	data, stored := read[:len(read)-sumBytes], read[len(read)-sumBytes:]
	found := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	own := bits.RotateLeft32(found, rotation) + addend
	if wrong := own ^ le.Uint32(stored); wrong>>(bits.TrailingZeros32(wrong)&^7) <= 0xff {
		le.PutUint32(stored, own) // the wrong byte is one of the checksum's
		return true
	}
	// A CRC is linear. So the difference of two, run backwards to the wrong byte, is that byte's error.
	difference := found ^ bits.RotateLeft32(le.Uint32(stored)-addend, -rotation)
	for i := len(data) - 1; i >= 0; i-- {
		for range 8 {
			carry := difference >> 31
			difference = (difference^carry*crc32.Castagnoli)<<1 | carry
		}
		if difference <= 0xff {
			data[i] ^= byte(difference)
			return true
		}
	}
	return false
}

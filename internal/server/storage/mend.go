package storage

// A block's checksum can also find one wrong byte, so whoever has no other copy reads a table through a mendingFS.
// Wider damage passes for one wrong byte about once in a thousand. So what is read must be held to the state's sum.

import (
	"context"
	"errors"
	"hash/crc32"
	"math/bits"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// footerBytes is the most that a table's footer takes. Each longer read of a table is one block, with its trailer.
const footerBytes = 64

// Pebble stores a CRC rotated, and with this added.
const sumRotation, sumAddend = 17, 0xa282ead8

// A mendingFS checks each block of a table before Pebble does (failfast.go). It changes no file.
type mendingFS struct {
	vfs.FS
	mends      bool // or else it only checks
	hasGuessed *atomic.Bool
}

func (fs mendingFS) Unwrap() vfs.FS { return fs.FS }

func (fs mendingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	if !hasSoundEnd(checkingFS{fs.FS}, name) {
		if ended := withNewEnd(file); ended != nil {
			file = ended
			fs.hasGuessed.Store(true)
		}
	}
	return mendingFile{file, fs.mends, fs.hasGuessed}, nil
}

// A checkingFS opens a table whose blocks are checked, and never mended.
type checkingFS struct{ vfs.FS }

func (fs checkingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	return mendingFile{File: file}, err
}

// readGuesses runs a read. Once a table has been mended, Pebble and the caller may be parsing garbage that has
// a sound checksum. So any failure but the disk's then counts as damage, even a panic or a stray address.
func (db *database) readGuesses(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if !db.hasGuessed.Load() {
			return
		}
		_, isRefused := errors.AsType[syscall.Errno](err)
		if cause := recover(); cause != nil {
			err = damaged("a table that seemed to be mended cannot be read: %v", cause)
		} else if err != nil && !isRefused && !errors.Is(err, ErrDamaged) && !errors.Is(err, pebble.ErrNotFound) && !errors.Is(err, context.Canceled) {
			err = damaged("a table that seemed to be mended cannot be read: %s", err.Error())
		}
	}()
	return read()
}

type mendingFile struct {
	vfs.File
	mends      bool
	hasGuessed *atomic.Bool
}

func (f mendingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n < len(p) || n <= footerBytes || isSoundBlock(p) {
		return n, err
	}
	if f.mends && mendBlock(p) {
		f.hasGuessed.Store(true)
		return n, err
	}
	return 0, damaged("a block of %d bytes fails its checksum", n-block.TrailerLen)
}

// mendBlock takes one with its trailer, and reports whether a change of one byte has made it sound.
func mendBlock(read []byte) bool {
	const sumBytes = 4
	data, stored := read[:len(read)-sumBytes], read[len(read)-sumBytes:]
	found := crc32.Checksum(data, castagnoli)
	own := storedSum(found)
	if wrong := own ^ le.Uint32(stored); wrong>>(bits.TrailingZeros32(wrong)&^7) <= 0xff {
		le.PutUint32(stored, own) // the wrong byte is one of the checksum's
		return true
	}
	// A CRC is linear. So the difference of two, run backwards to the wrong byte, is that byte's error.
	difference := found ^ bits.RotateLeft32(le.Uint32(stored)-sumAddend, -sumRotation)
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

package storage

import (
	"bufio"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A gatheringFS writes tables and blob files a whole writeBackStep at a time. Pebble makes two unaligned
// writes for each block, which cost the kernel several times as much. journal/store-cpu.md has the measurements.
type gatheringFS struct{ vfs.FS }

func (fs gatheringFS) Unwrap() vfs.FS { return fs.FS }

func (fs gatheringFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !isDataFile(path) {
		return file, err
	}
	return gatheringFile{file, bufio.NewWriterSize(file, writeBackStep)}, nil
}

// A gatheringFile drops at Close what has not been synced, as a crash would. So a database that has stopped writes nothing more.
type gatheringFile struct {
	vfs.File
	buf *bufio.Writer
}

func (f gatheringFile) Write(p []byte) (int, error) { return f.buf.Write(p) }

func (f gatheringFile) Sync() error     { return inOrder(f.buf.Flush, f.File.Sync) }
func (f gatheringFile) SyncData() error { return inOrder(f.buf.Flush, f.File.SyncData) } // mutant:S1-gathered

// SyncTo is never a full sync, since some bytes are still here.
func (f gatheringFile) SyncTo(length int64) (fullSync bool, _ error) {
	return false, startWriteBack(f.File, length)
}

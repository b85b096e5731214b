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
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const blobSuffix = ".blob"

func blobPolicy() pebble.ValueSeparationPolicy {
	return pebble.ValueSeparationPolicy{
		Enabled:     true,
		MinimumSize: 512,
		// No blob file is rewritten on its own. Space comes back when a compaction
		// finds a table's values spread over this many files, and gathers them.
		TargetGarbageRatio:    1,
		MaxBlobReferenceDepth: 24,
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

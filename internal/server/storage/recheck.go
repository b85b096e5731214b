package storage

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// CheckFiles reads the Store's tables from the disk as a start would, and empties the cache, so that a Scan that follows
// reads the other files from there too. Like a Scan it stops the Store if it finds damage.
func (v *View) CheckFiles(ctx context.Context) error {
	db := v.db
	db.options.Cache.Reserve(int(db.options.Cache.MaxSize()))()
	levels, err := db.pebble.SSTables()
	if err != nil {
		return db.fail(err)
	}
	for _, table := range slices.Concat(levels...) {
		if err := inOrder(ctx.Err, db.err); err != nil {
			return err
		}
		switch err := classifyError(db.checkFilesOf(table)); {
		case err == nil:
		case !db.hasTable(table): // one that is newer than the View may have been compacted away meanwhile
		case errors.Is(err, ErrDamaged), errors.Is(err, syscall.EIO):
			return db.fail(err)
		default:
			return err // such as a want of descriptors, which is no reason to stop
		}
	}
	return nil
}

func (db *database) checkFilesOf(table pebble.SSTableInfo) error {
	for _, id := range table.GetBlobReferenceFiles() {
		if err := (blobCheckingFS{db.dir.fs}).checkFooter(db.dir.join(blobName(uint64(id)))); err != nil {
			return err
		}
	}
	return checkTable(db.dir, table, db.options)
}

func (db *database) hasTable(table pebble.SSTableInfo) bool {
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return tableName(t) == tableName(table) })
}

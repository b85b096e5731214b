package admin

// A file's larger contents are a record of their own, which no log entry reads, and its node has their checksum.
// So if all the other records add up, a salvage can replay the log, and then say just which files are lost.

import (
	"context"
	"errors"
	"io"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A LostFile is one whose contents a backup or a salvage has left out.
type LostFile struct {
	Path string `json:"path"`
	// IsEmptied says that the backup has the node, with no data: it has an ACL of its own, or is ZooKeeper's and has children or is a mount's root.
	IsEmptied bool `json:"emptied"`
}

// SalvageSoundFiles is Salvage of the whole log, but leaves out the files whose contents are damaged, and lists them.
func SalvageSoundFiles(ctx context.Context, dir string, file string, progress Progress) (Salvaged, error) {
	return salvager{skipsDamage: true}.run(ctx, dir, 0, file, progress)
}

// leaveOutDamage must follow the last entry, since it changes the sum.
func (r *replay) leaveOutDamage(ctx context.Context, source *storage.Salvage) (lost []LostFile, err error) {
	if !r.skipsDamage {
		return nil, nil
	}
	paths, err := storage.ReadEach(r.state.Contents.Spilled(), func(path string) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		_, err := r.fetch(source, path)
		if errors.Is(err, state.ErrBadContents) {
			return errors.Join(storage.ErrDamaged, err)
		}
		return err
	})
	return leaveOut(r.state, paths), err
}

// fetch reads a file's contents, and holds them to its node's checksum.
func (r *replay) fetch(source *storage.Salvage, path string) (f *state.Fetch, err error) {
	f = r.state.Contents.Fetch(path)
	value, err := source.Get(f.Key())
	if err != nil {
		return nil, err
	}
	if len(value) == 0 {
		value = r.found[f.Key()]
	}
	f.SetFound(value)
	return f, r.state.Contents.Verify(f)
}

func (r *replay) writeSnapshot(ctx context.Context, w io.Writer, source *storage.Salvage) error {
	at := storage.Position{Index: r.at.Index, Data: r.at.Marshal()}
	if r.skipsDamage {
		return storage.WriteSnapshotOf(ctx, w, at, r.soundRecords(source), r.changes())
	}
	return storage.WriteSnapshotOf(ctx, w, at, r.withFound(source.Store.Scan), r.changes())
}

// soundRecords returns a scan of the store that reads only those contents which the backup needs.
func (r *replay) soundRecords(source *storage.Salvage) state.Scan {
	return func(visit func(key, value []byte) error) error {
		if err := r.allButContents(source)(visit); err != nil {
			return err
		}
		for _, path := range r.state.Contents.Spilled() {
			var f *state.Fetch
			err := storage.RetryBadReads(func() (err error) {
				f, err = r.fetch(source, path)
				return err
			})
			if err == nil {
				err = visit([]byte(f.Key()), f.Found())
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

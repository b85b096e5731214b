package admin

// A cell of one may have files whose contents it has been unable to read (S6). No backup holds such a file. It must not pass
// for whole, and take the place of an older one that has them. So it fails, unless it is told to leave them out.

import (
	"bytes"
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pagecache"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

func refuseUnread(st *state.State) error {
	if st.Contents.CountUnread() == 0 { // mutant:S6-backup
		return nil
	}
	return pb.Errorf(pb.Code_DAMAGED, "the replica %s", st.Contents.DescribeUnread())
}

// saveSoundFiles is save without the unread files. Their nodes come before their records, so it reads the snapshot twice.
func saveSoundFiles(ctx context.Context, file, cell string, snapshot io.Reader, progress Progress) (Summary, error) {
	dir := filepath.Dir(file)
	if file == Standard {
		dir = os.TempDir()
	}
	spool, err := os.CreateTemp(dir, "bastion-backup-*")
	if err != nil {
		return Summary{}, err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return Summary{}, err
	}
	st := state.New()
	at, err := storage.ReadSnapshot(io.TeeReader(snapshot, pagecache.NewSteadyWriter(spool)), st.Restore)
	if err == nil {
		err = st.Restored()
	}
	if err != nil {
		return Summary{}, err
	}
	lost := leaveOut(st, st.Contents.Unread())
	scan := func(visit func(key, value []byte) error) error {
		_, err := storage.ReadSnapshot(io.NewSectionReader(spool, 0, sizeOf(spool)), visit)
		return err
	}
	summary, err := saveWritten(file, cell, progress, func(w io.Writer) error {
		return storage.WriteSnapshotOf(ctx, w, at, scan, slices.Collect(st.TakeChanges().Records()))
	})
	summary.LeftOut = lost
	return summary, err
}

func leaveOut(st *state.State, paths []string) (lost []LostFile) {
	for _, path := range paths {
		lost = append(lost, LostFile{Path: path, IsEmptied: !st.LeaveOut(path)})
	}
	return lost
}

// searchForUnread looks for the unread contents in the files that the replica has kept.
func (r *replay) searchForUnread(ctx context.Context, source *storage.Salvage) error {
	if r.skipsDamage { // then the load read no contents
		r.state.Contents.FindUnread(func(key string) bool {
			value, err := source.Get(key)
			return err == nil && len(value) == 0
		})
	}
	wanted := r.state.Contents.UnreadKeys()
	r.found = map[string][]byte{}
	if len(wanted) == 0 {
		return nil
	}
	keys := slices.Concat(slices.Collect(maps.Values(wanted))...)
	_ = source.Search().Pass(ctx, keys, func(value []byte) { // the files that it does not find are named
		for _, key := range wanted[state.IDOfContents(value)] {
			r.found[key] = bytes.Clone(value)
		}
	})
	return ctx.Err()
}

// withFound returns a scan of the store that has those contents in their places.
func (r *replay) withFound(scan state.Scan) state.Scan {
	return func(visit func(key, value []byte) error) error {
		return scan(func(key, value []byte) error {
			if len(value) == 0 {
				value = r.found[string(key)]
			}
			return visit(key, value)
		})
	}
}

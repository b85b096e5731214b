package admin

// If a store has lost more than contents, a salvage saves what remains, and says between which names the rest were.
// No replica could serve from that by itself: it would call a lost file absent.

import (
	"context"
	"fmt"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// readRemains leaves r.remains nil if no record is lost.
func (r *replay) readRemains(ctx context.Context, source *storage.Salvage) error {
	records, gaps, err := source.Remains(ctx, state.FirstContentsKey)
	if err != nil || len(gaps) == 0 {
		return err
	}
	r.remains = records
	r.losses = []string{"SUSPECT: Part of the store is lost. So the log's later entries may have had other effects here than they had in the cell."}
	for _, gap := range gaps {
		for _, loss := range r.remains.NoteGap(gap.First, gap.Last) {
			r.losses = append(r.losses, fmt.Sprintf("MISSING: any of the %s.", loss))
		}
	}
	made, err := r.remains.Mend()
	if err != nil {
		return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	for _, path := range made {
		r.losses = append(r.losses, fmt.Sprintf("MISSING: %q is lost. The backup has an empty one in its place, for administrators alone, and keeps its children.", path))
	}
	return nil
}

// allButContents returns a scan of the records before those.
func (r *replay) allButContents(source *storage.Salvage) state.Scan {
	if r.remains != nil {
		return r.remains.Scan
	}
	return func(visit func(key, value []byte) error) error {
		return source.Store.ScanBefore(state.FirstContentsKey, visit)
	}
}

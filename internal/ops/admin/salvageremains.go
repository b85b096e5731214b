package admin

// If a store has lost more than contents, a salvage saves what remains, and says between which names the rest were.
// No replica could serve from that by itself: it would call a lost file absent.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// readRemains leaves r.remains nil if no record is lost.
func (r *replay) readRemains(ctx context.Context, source *storage.Salvage) error {
	records, gaps, err := source.Remains(ctx, state.FirstContentsKey)
	if err != nil || len(gaps) == 0 {
		return err
	}
	r.remains, r.refused = records, map[string]bool{}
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

// expectSessions stops at an entry that cannot be read, which the replay will report.
func (r *replay) expectSessions(entries []*raftpb.Entry) {
	if r.remains == nil {
		return
	}
	var batches []*pb.Batch
	at := r.at
	for _, e := range entries {
		next, entry, err := at.Replay(e)
		if at = next; err != nil {
			break
		}
		if batch, err := state.DecodeEntry(entry.Data); entry.Data != nil && err == nil {
			batches = append(batches, batch)
		}
	}
	r.state.ExpectSessions(batches)
}

// noteRefused keeps the paths of changes that have failed on remains, since the log does not say whether they failed in the cell.
func (r *replay) noteRefused(batch *pb.Batch, outcomes []state.Outcome) {
	for i, c := range batch.Commands {
		if r.remains == nil || c.Refusal != nil || outcomes[i].Reply.GetError() == nil {
			continue
		}
		for _, op := range c.Change.GetTxn().GetOps() {
			r.refused[op.Path] = true
		}
	}
}

func (r *replay) describeRefused() (warnings []string) {
	for _, path := range slices.Sorted(maps.Keys(r.refused)) {
		warnings = append(warnings, fmt.Sprintf("SUSPECT: A change to %q failed here, and may have succeeded in the cell.", path))
	}
	return warnings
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

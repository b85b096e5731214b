package replica

// A replica whose store is damaged sets its data aside, and is repaired by the others. A cell's only voter has
// no others. But its memory is still right, so as it stops it writes a new store from that (S5).
// It does the same for its log and its labels.

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// rebuildStore reports whether it has replaced the store with a sound one. Every goroutine of the replica must have ended.
func (r *Replica) rebuildStore(cause error) bool {
	st, at := r.node.SoleCopy()
	if st == nil {
		return false
	}
	r.cfg.Logger.Error("this replica's store is damaged, and no other can repair it, so it is writing a new one from its memory; look at its disk", "error", cause)
	position := storage.Position{Index: at.Index, Data: at.Marshal()}
	return r.writeOnceThereIsRoom("a new store", func() error { return r.writeNewStore(st, position) })
}

// errLogDamaged stops a replica for rebuildLog.
var errLogDamaged = fmt.Errorf("%w: its log or a label was damaged", ErrStartAgain)

// rebuildLog replaces a sole voter's log and labels if they are damaged, whatever has stopped it. If that fails
// the next start sets the data aside. Every goroutine of the replica must have ended, and the log must be closed.
func (r *Replica) rebuildLog() {
	if !r.node.IsSoleVoter() {
		return
	}
	if err := r.disk.checkLogAndLabels(context.Background()); errors.Is(err, storage.ErrDamaged) {
		r.cfg.Logger.Error("this replica's log or a label is damaged, and no other can repair it, so it is writing a new one from its memory; look at its disk", "error", err)
		r.writeOnceThereIsRoom("a new label", r.disk.rewriteLabels)
		r.writeOnceThereIsRoom("a new log", r.writeNewLog)
	}
}

func (d *disk) rewriteLabels() error {
	err := d.dir.RewriteLabels(d.store, d.marks)
	if d.witness.leftOther { // then only the label knew which witness it named
		return err
	}
	return errors.Join(err, d.dir.MarkWitness(d.witness.file))
}

func (r *Replica) writeNewLog() error {
	if err := r.disk.log.Check(context.Background()); !errors.Is(err, storage.ErrDamaged) {
		return err
	}
	entries, err := r.node.Entries()
	if err != nil {
		return err
	}
	return r.disk.log.Rewrite(r.disk.store.Durable(), entries)
}

const maxRebuildPause = 8 * time.Second

// writeOnceThereIsRoom reports whether write has succeeded.
func (r *Replica) writeOnceThereIsRoom(what string, write func() error) bool {
	for pause := probeEvery; ; pause = min(2*pause, maxRebuildPause) {
		switch err := write(); {
		case err == nil:
			return true
		case !storage.IsFull(err):
			r.cfg.Logger.Error("cannot write "+what, "error", err)
			return false
		}
		r.cfg.Logger.Error("the disk has no room for " + what + "; make room, and do not kill this process, whose memory has the only sound copy")
		time.Sleep(pause)
	}
}

// writeNewStore first frees the garbage, since the new store's buffers may lie outside Go's heap.
func (r *Replica) writeNewStore(st *state.State, at storage.Position) error {
	if err := r.disk.dir.RaiseVersion(st.Version()); err != nil {
		return err
	}
	sum := st.Sum()
	debug.FreeOSMemory()
	return r.disk.store.Rebuild(at, st.Export, func(view *storage.View) error {
		written, err := checkRecords(context.Background(), view)
		if err == nil && written != sum {
			return fmt.Errorf("in the new store %w", state.ErrWrongSum)
		}
		return err
	})
}

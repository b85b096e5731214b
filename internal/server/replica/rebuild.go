package replica

// A replica whose store is damaged sets its data aside, and is repaired by the others. A cell's only voter has
// no others. But its memory is still right, so as it stops it writes a new store from that (S5).
// It does the same for its log and its labels. Contents that it can find in neither are left unread: see unread.go.

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"syscall"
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
	mustWait := isRefusedByDisk
	if !errors.Is(cause, storage.ErrDamaged) { // the disk has failed, and the old store may well be sound
		mustWait = storage.IsFull
	}
	return r.keepWriting("a new store", mustWait, func() error {
		err := r.disk.writeNewStore(r.disk.store, st, position)
		if err == nil || storage.IsFull(err) {
			return err
		}
		r.cfg.Logger.Error("cannot write a store from memory, so it is copying the old one's records", "error", err)
		if copyErr := r.disk.store.Recopy(checkAllRecords); copyErr == nil || storage.IsFull(copyErr) {
			return copyErr
		}
		return err
	})
}

// errLogDamaged stops a replica for rebuildLog.
var errLogDamaged = fmt.Errorf("%w: its log or a label was damaged", ErrStartAgain)

// rebuildLog replaces a sole voter's log and labels if they are damaged, whatever has stopped it. If that fails
// the next start sets the data aside. Every goroutine of the replica must have ended, and the log must be closed.
func (r *Replica) rebuildLog() {
	if !r.node.IsSoleVoter() {
		return
	}
	check := func() error { return r.disk.checkLogAndLabels(context.Background()) }
	if err := r.keepChecking("its log and labels", check); errors.Is(err, storage.ErrDamaged) {
		r.cfg.Logger.Error("this replica's log or a label is damaged, and no other can repair it, so it is writing a new one from its memory; look at its disk", "error", err)
		r.keepWriting("a new label", isRefusedByDisk, r.disk.rewriteLabels)
		r.keepWriting("a new log", isRefusedByDisk, r.writeNewLog)
	}
}

func (d *disk) rewriteLabels() error {
	err := d.dir.RewriteLabels(d.store)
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

// isRefusedByDisk reports whether a failure is one that an operator may be able to mend. To exit would lose the only sound copy.
func isRefusedByDisk(err error) bool {
	errno, isRefusal := errors.AsType[syscall.Errno](err)
	return isRefusal && errno != syscall.ENOENT
}

// keepWriting reports whether write has succeeded. It tries again after each failure that mustWait accepts.
func (r *Replica) keepWriting(what string, mustWait func(error) bool, write func() error) bool {
	for pause := probeEvery; ; pause = min(2*pause, maxRebuildPause) {
		switch err := write(); {
		case err == nil:
			return true
		case storage.IsFull(err):
			r.cfg.Logger.Error("the disk has no room for " + what + "; make room, and do not kill this process, whose memory has the only sound copy")
		case mustWait(err):
			r.cfg.Logger.Error("the disk refuses "+what+"; mend that, and do not kill this process, whose memory has the only sound copy", "error", err)
		default:
			r.cfg.Logger.Error("cannot write "+what, "error", err)
			return false
		}
		time.Sleep(pause)
	}
}

// writeNewStore first frees the garbage, since the new store's buffers may lie outside Go's heap.
func (d *disk) writeNewStore(old *storage.Store, st *state.State, at storage.Position) error {
	if err := d.dir.RaiseVersion(st.Version()); err != nil {
		return err
	}
	sum := st.Sum()
	debug.FreeOSMemory()
	return old.Rebuild(at, st.Export, func(view *storage.View) error {
		written, err := checkRecords(context.Background(), view.Scan)
		if err == nil && written != sum {
			return fmt.Errorf("in the new store %w", state.ErrWrongSum)
		}
		return err
	})
}

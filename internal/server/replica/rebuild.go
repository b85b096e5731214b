package replica

// A replica whose store is damaged sets its data aside, and is repaired by the others. A cell's only voter has
// no others. But its memory is still right, so as it stops it writes a new store from that (S5).
// It does the same for its log and its labels.

import (
	"cmp"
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
	export := givingUpOnBadSectors(st.Export)
	mustWait := func(err error) bool { return isRefusedByDisk(err) && !errors.Is(err, errBadSector) }
	if !errors.Is(cause, storage.ErrDamaged) { // the disk has failed, and the old store may well be sound
		export = st.Export
		mustWait = storage.IsFull
	}
	return r.keepWriting("a new store", mustWait, func() error {
		err := r.writeNewStore(st, position, export)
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

// writeStoreForSalvage follows a rebuild that has failed, since the damage may have taken records that only memory still has.
// Its store has nothing in place of the contents that are lost, so no start accepts it. The caller sets it aside with the old one.
func (r *Replica) writeStoreForSalvage() {
	st, at := r.node.SoleCopy()
	if st == nil {
		return
	}
	export := withoutLostContents(st.Export)
	sum := st.Sum()
	check := func(view *storage.View) error {
		if written, err := checkRecords(context.Background(), view); written != sum {
			return cmp.Or(err, state.ErrWrongSum)
		}
		return nil
	}
	r.keepWriting("a store for a salvage", isRefusedByDisk, func() error {
		return r.disk.store.Rebuild(storage.Position{Index: at.Index, Data: at.Marshal()}, export, check)
	})
}

var errBadSector = errors.New("the disk keeps failing to read the old store")

// givingUpOnBadSectors fails with errBadSector once a read has failed for so long that a start would take it for damage.
func givingUpOnBadSectors(export storage.Exporter) storage.Exporter {
	return func(stored func(string) ([]byte, error), add func(storage.Record) error) error {
		return export(func(key string) (value []byte, err error) {
			err = storage.RetryBadReads(func() (err error) {
				value, err = stored(key)
				return err
			})
			if storage.IsBadRead(err) {
				return nil, fmt.Errorf("%w: %w", errBadSector, err)
			}
			return value, err
		}, add)
	}
}

// withoutLostContents puts nothing in place of contents that are damaged. An export in which the disk fails
// some reads is refused, but first finds which of them keep failing. The next does without those.
func withoutLostContents(export storage.Exporter) storage.Exporter {
	isLost := map[string]bool{}
	return func(stored func(string) ([]byte, error), add func(storage.Record) error) error {
		var unread []string
		var badRead error
		err := export(func(key string) ([]byte, error) {
			if isLost[key] {
				return nil, nil
			}
			value, err := stored(key)
			if storage.IsBadRead(err) {
				unread = append(unread, key)
				badRead = err
			} else if isRefusedByDisk(err) {
				return nil, err
			}
			return value, nil
		}, add)
		if err != nil || badRead == nil {
			return err
		}
		lost, _ := storage.ReadEach(unread, func(key string) error {
			if _, err := stored(key); storage.IsBadRead(err) {
				return err
			}
			return nil // the next export meets any other failure
		})
		for _, key := range lost {
			isLost[key] = true
		}
		return badRead
	}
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
func (r *Replica) writeNewStore(st *state.State, at storage.Position, export storage.Exporter) error {
	if err := r.disk.dir.RaiseVersion(st.Version()); err != nil {
		return err
	}
	sum := st.Sum()
	debug.FreeOSMemory()
	return r.disk.store.Rebuild(at, export, func(view *storage.View) error {
		written, err := checkRecords(context.Background(), view)
		if err == nil && written != sum {
			return fmt.Errorf("in the new store %w", state.ErrWrongSum)
		}
		return err
	})
}

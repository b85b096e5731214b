package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// witnessCheckEvery is how soon a witness file that has been deleted is made again.
const witnessCheckEvery = time.Second

// A witness is a disk's consensus.Witness, with the file that holds its record.
// Once the replica runs only writeLog uses it, but for inPlace and RecordSum.
type witness struct {
	*consensus.Witness
	cfg     Config
	dir     *storage.Dir
	file    *storage.WitnessFile // nil if there can be none
	moving  sync.Mutex           // keeps RecordSum from memory that is being replaced
	inPlace atomic.Bool          // the next process would find the file

	// leftOther means that the directory still names an earlier witness, whose proof could not be erased.
	// It must go on naming it until this run is proven, or a restart would forget that.
	leftOther bool
}

// openWitness gives the disk, which is locked, its witness. If there can be no
// witness file, the witness dies with the process, and the next start is unproven.
func (d *disk) openWitness(cfg Config) error {
	w := &witness{Witness: consensus.NewWitness(new(consensus.PrivateMemory)), cfg: cfg, dir: d.dir}
	d.witness = w
	var markErr error
	path, err := storage.WitnessPath(cfg.WitnessDir, cfg.Dir)
	if err == nil && !cfg.standby {
		markErr = d.dir.VacateWitness(path)
	}
	if w.file, err = storage.OpenWitness(cfg.WitnessDir, cfg.Dir, consensus.WitnessWords); err != nil {
		d.logger.Warn("this replica has no witness, so a restart of its process will count as a restart of its machine; "+
			"give --witness-dir a directory of its own in a tmpfs", "error", err)
	} else if w.file.WasChanged() {
		d.logger.Warn("this replica's witness has been changed since its last run, so this start counts as a restart of its machine; "+
			"see that nothing runs chown or chmod on it, relabels it or writes to it", "witness", path)
	}
	w.inPlace.Store(w.file != nil)
	if cfg.standby { // whose empty disk would erase the real one's proof
		return nil
	}
	if w.file != nil {
		w.Witness = consensus.NewWitness(w.file)
	}
	if markErr == nil { // a mark that cannot be read is waited for only once
		markErr = d.dir.EraseOtherWitness(w.file)
	}
	if errors.Is(markErr, storage.ErrDamaged) {
		// The disk is then a bad one, which may leave a witness behind, as an emptied disk does. The
		// mark is replaced only once the data is gone, so that a crash cannot make the disk look sound.
		if err := d.setAside(markErr); err != nil {
			return err
		}
	} else if markErr != nil {
		d.logger.Warn("cannot erase the witness that this directory had before, so the replica will not count until a master has admitted it", "error", markErr)
		w.leftOther = true
		return nil
	}
	return d.dir.MarkWitness(w.file)
}

// synced is Synced, but first has the directory name this witness if a proof is about to go into it.
func (w *witness) synced() error {
	if w.leftOther && w.IsProving() {
		if err := w.dir.MarkWitness(w.file); err != nil {
			return err
		}
		w.leftOther = false
	}
	w.Synced()
	return nil
}

// RecordSum implements node.Effects.
func (e effects) RecordSum(index, sum uint64) {
	w := e.r.disk.witness
	w.moving.Lock()
	defer w.moving.Unlock()
	w.RecordSum(index, sum)
}

func (w *witness) moveTo(memory consensus.Memory) {
	w.moving.Lock()
	defer w.moving.Unlock()
	w.MoveTo(memory)
}

// keepInPlace makes the file again if it has been deleted, as systemd does in /dev/shm when its user logs out, or changed.
func (w *witness) keepInPlace() error {
	if w.file == nil || w.cfg.standby || w.file.InPlace() {
		return nil
	}
	wasInPlace := w.inPlace.Swap(false)
	w.file.Discard()
	file, err := storage.OpenWitness(w.cfg.WitnessDir, w.cfg.Dir, consensus.WitnessWords)
	if err != nil {
		if wasInPlace {
			w.cfg.Logger.Warn("this replica's witness is gone, so a restart of its process will count as a restart of its machine", "error", err)
		}
		return nil
	}
	// Meanwhile the record is only in this process, so that no file has a proof unless the directory names it.
	w.moveTo(new(consensus.PrivateMemory))
	old := w.file
	w.file = file
	if err := old.Close(); err != nil {
		return err
	}
	if !w.leftOther {
		if err := w.dir.MarkWitness(file); err != nil {
			return err
		}
	}
	w.moveTo(file)
	w.inPlace.Store(true)
	w.cfg.Logger.Warn("this replica's witness was deleted or changed, and has been made again; see that nothing else touches --witness-dir")
	return nil
}

// voidAfter erases the proof after the data directory has failed, unless it was only stopped while it waited for room.
func (w *witness) voidAfter(failure error) {
	if !errors.Is(failure, storage.ErrStoppedWaiting) {
		w.Void()
	}
}

// eraseWitness is for a data directory that failed before its witness was opened.
func eraseWitness(cfg Config) error {
	path, err := storage.WitnessPath(cfg.WitnessDir, cfg.Dir)
	if err != nil {
		return err
	}
	return storage.EraseWitness(path)
}

func (d *disk) closeWitness() error {
	if d.witness == nil || d.witness.file == nil {
		return nil
	}
	return d.witness.file.Close()
}

// HasWitness reports whether a process that follows this one could inherit its proof.
func (r *Replica) HasWitness() bool { return r.disk.witness.inPlace.Load() }

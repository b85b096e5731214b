package replica

import (
	"errors"
	"log/slog"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/loader"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A disk is a replica's open data directory.
type disk struct {
	dir            *storage.Dir
	log            *storage.Log
	store          *storage.Store
	logBase        *uint64 // as the last load found it; nil if that could not open the log
	contentsLimits state.ContentsLimits
	logger         *slog.Logger

	witness *witness // nil until the replica starts
}

func lockDisk(cfg Config) (*disk, error) {
	opts := storage.Options{Logger: cfg.Logger, FS: cfg.fs}
	if cfg.standby {
		opts = storage.InMemory()
	}
	opts.PlacedFrom = state.FirstContentsKey
	dir, err := storage.OpenDir(cfg.Dir, storage.Identity{Cell: cfg.Cell, Replica: cfg.Name}, opts)
	if err != nil {
		return nil, err
	}
	// A Format that ran out of room would leave its pieces to be set aside, at every attempt.
	err = storage.ProbeSpace(cfg.Dir, opts)
	if storage.IsFull(err) && dir.RemoveLeftovers() == nil { // any other trouble shows when the store is opened
		err = storage.ProbeSpace(cfg.Dir, opts)
	}
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return &disk{dir: dir, contentsLimits: cfg.contentsLimits(), logger: cfg.Logger}, nil
}

// recoverWitnessed is recover, with the witness. Opening the data writes and syncs, so a failure costs the proof.
func (d *disk) recoverWitnessed(cfg Config) (found consensus.Disk, st *state.State, err error) {
	if err = d.openWitness(cfg); err == nil {
		found, st, err = d.recover(cfg)
	}
	if err != nil {
		d.witness.voidAfter(err)
	}
	found.Witness, found.LeftWitness = d.witness.Witness, d.witness.leftOther
	return found, st, err
}

// recover loads the disk. If it is damaged, recover sets it aside and starts
// empty, to catch up from the other replicas (P7). A sole voter first tries to repair it.
func (d *disk) recover(cfg Config) (found consensus.Disk, st *state.State, err error) {
	defer d.warnOfQuarantine()
	err = storage.RetryBadReads(func() error { // the store does not try again by itself
		_ = d.unload() // what is loaded has failed already
		found, st, err = d.load()
		return err
	})
	if errors.Is(err, storage.ErrDamaged) {
		if err = d.repairAtStart(err, cfg.Name, len(cfg.Members) == 1); err == nil {
			return d.load()
		}
	}
	if !errors.Is(err, storage.ErrDamaged) {
		return found, st, err
	}
	if err := d.setAside(err); err != nil {
		return found, nil, err
	}
	found, st, err = d.load()
	found.Damaged = true
	return found, st, err
}

// warnOfQuarantine reminds the operator of the copies that were set aside, which nothing else removes.
func (d *disk) warnOfQuarantine() {
	size, err := d.dir.QuarantineBytes()
	if err != nil || size == 0 {
		return
	}
	d.logger.Warn("data that was set aside is kept for salvage; delete it once the cell is known to have lost nothing",
		"path", d.dir.QuarantinePath(), "bytes", size)
}

// setAside is quarantine for damage that is found at a start.
func (d *disk) setAside(cause error) error {
	d.logger.Error("setting the data aside, to catch up from the other replicas", "error", cause)
	return d.quarantine(cause)
}

func (d *disk) quarantine(cause error) error {
	_ = d.unload() // it is damaged already
	return d.dir.Quarantine(cause)
}

func (d *disk) load() (found consensus.Disk, st *state.State, err error) {
	if d.dir.Empty() {
		if err := d.dir.Format(); err != nil {
			return found, nil, err
		}
	}
	var log *storage.Recovered
	d.logBase = nil
	if d.log, log, err = d.dir.OpenLog(); err != nil {
		return found, nil, err
	}
	if log.TornTail {
		d.logger.Info("cut an unfinished write off the end of the log")
	}
	d.logBase = new(log.BaseIndex)
	if d.store, err = d.dir.OpenStore(log.BaseIndex); err != nil {
		return found, nil, err
	}
	at, st, err := d.loadState()
	if err != nil {
		return found, nil, err
	}
	found = consensus.Disk{HardState: log.HardState, Meta: log.Meta, BaseIndex: log.BaseIndex, BaseTerm: log.BaseTerm, Entries: log.Entries}
	for _, owner := range d.dir.QuarantinedOwners() {
		found.SetAside = append(found.SetAside, consensus.MemberID(owner))
	}
	if err := d.recordOwner(log.Meta); err != nil { // an earlier release has not
		return found, nil, err
	}
	found.Position, err = consensus.ParsePosition(at.Data)
	return found, st, err
}

// recordOwner copies the member's id from the log's Meta to the directory's label. A full disk does without.
func (d *disk) recordOwner(meta []byte) error {
	id, ok := consensus.MemberIDIn(meta)
	if !ok {
		return nil
	}
	if err := d.dir.RecordOwner(storage.Owner(id)); !storage.IsFull(err) {
		return err
	}
	return nil
}

// loadState keeps no contents, but checks them all (P7), beside the loading of the rest.
func (d *disk) loadState() (storage.Position, *state.State, error) {
	st := state.NewWith(d.contentsLimits)
	at, err := d.store.Position()
	if err == nil {
		err = loader.FromStore(st, d.store)
	}
	if err != nil {
		return at, nil, ownDamage(err)
	}
	if err := st.Restored(); err != nil { // mutant:S1-loadState
		return at, nil, ownDamage(err)
	}
	return at, st, nil
}

func (d *disk) unload() (err error) {
	if d.log != nil {
		err = d.log.Close()
	}
	if d.store != nil {
		err = errors.Join(err, d.store.Close())
	}
	d.log, d.store = nil, nil
	return err
}

func (d *disk) close() error { return errors.Join(d.unload(), d.closeWitness(), d.dir.Close()) }

package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/version"
)

// foundChunk is how many records are saved at a time.
const foundChunk = 128

// Found prepares the data directory of one of a new cell's first replicas.
// It is a step of its own so that a replica that has lost its disk, and is
// started as before, can never begin a second cell. If it is cut short, it can be repeated.
func Found(cfg Config) error {
	// The cell will start at the newest version. Older releases are shut out from the first, since they keep no limit on its size.
	return FoundWith(cfg, version.Cell.Newest, func(func(state.Record) error) error { return nil })
}

// FoundWith is Found for a cell that begins with the records, of a cell version, that are
// passed to add, which keeps them. They must be the same on every founder, or the cell will not form.
func FoundWith(cfg Config, cellVersion uint32, records func(add func(state.Record) error) error) (err error) {
	if err := cfg.complete(); err != nil {
		return err
	}
	members := make([]consensus.Member, len(cfg.Members))
	for i, m := range cfg.Members {
		members[i] = consensus.Member{Name: m.Name, Addr: m.Addr}
	}
	options := consensus.FoundOptions{
		RequireProof: cfg.RequireProof, BadDisks: cfg.BadDisks, Ancestors: cfg.Ancestors,
		GuardsSoleVoters: cellVersion >= node.SoleVoterVersion,
	}
	if cellVersion >= node.HistoryVersion {
		options.Date = time.Now()
	}
	if _, err := options.Found(members, cfg.Name, 0, 0); err != nil { // to refuse before the disk is touched
		return err
	}
	d, err := lockDisk(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.close()) }()
	if err := d.dir.BeginFounding(); errors.Is(err, storage.ErrNotEmpty) {
		return fmt.Errorf("%s %w; to found a new cell, use a new directory", cfg.Dir, err)
	} else if err != nil {
		return err
	}
	if _, _, err := d.load(); err != nil {
		return err
	}
	if err := d.dir.RaiseVersion(cellVersion); err != nil {
		return err
	}
	if err := d.saveFirstState(records, func(contents uint64) (consensus.Position, error) {
		return options.Found(members, cfg.Name, rand.Uint64(), contents)
	}); err != nil {
		return err
	}
	if err := d.unload(); err != nil { // which makes the store durable
		return err
	}
	if err := d.dir.SetFormerAddrs(cfg.FormerAddrs); err != nil {
		return err
	}
	return d.dir.EndFounding()
}

// saveFirstState saves the records, and then the position that found returns for their hash.
func (d *disk) saveFirstState(records func(add func(state.Record) error) error, found func(contents uint64) (consensus.Position, error)) error {
	return d.store.Fill(func(add func([]storage.Record) error) (storage.Position, error) {
		var chunk []state.Record
		var contents uint64 // the same in any order
		err := records(func(r state.Record) (err error) {
			contents += xxhash.Sum64(r.Key) * (xxhash.Sum64(r.Value) | 1)
			if chunk = append(chunk, r); len(chunk) == foundChunk {
				err, chunk = add(chunk), chunk[:0]
			}
			return err
		})
		if err != nil {
			return storage.Position{}, err
		}
		at, err := found(contents)
		if err != nil {
			return storage.Position{}, err
		}
		return storage.Position{Index: at.Index, Data: at.Marshal()}, add(chunk)
	})
}

// checkFounded returns an error if the directory holds what is left of a Found that was cut short.
func (d *disk) checkFounded(path string) error {
	unfinished, err := d.dir.FoundingIsUnfinished()
	if unfinished {
		return fmt.Errorf("'bastion init' or 'bastion restore' did not finish in %s: run it again, or empty the directory to join a cell that exists", path)
	}
	return err
}

package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/node"
	"github.com/tallowmere/bastion/internal/storage"
)

// writeLog commits in groups: one sync serves every Write that arrived during
// the last. After a failure nobody can say what is on disk, so the replica stops.
func (r *Replica) writeLog() {
	for {
		var group []consensus.Write
		select {
		case w := <-r.writes:
			group = append(group, w)
		case <-r.ctx.Done():
			return
		}
		for len(r.writes) > 0 {
			group = append(group, <-r.writes)
		}
		began := clock.Now()
		if err := r.writeGroup(group); err != nil {
			if !errors.Is(err, storage.ErrStoppedWaiting) {
				r.disk.witness.Void()
			}
			r.stop(fmt.Errorf("cannot write the log in %s: %w", r.cfg.Dir, err))
			return
		}
		took := clock.Now().Sub(began)
		r.post(r.urgent, func(now clock.Instant) {
			r.logWrites.Observe(took)
			for _, w := range group {
				r.node.Written(now, w)
			}
		})
	}
}

func (r *Replica) writeGroup(group []consensus.Write) error {
	sync := false
	for _, w := range group {
		r.disk.witness.Begin(w)
		if err := r.write(w); err != nil {
			return err
		}
		sync = sync || w.Sync
	}
	if !sync {
		return nil
	}
	if err := r.disk.log.Sync(); err != nil {
		return err
	}
	r.disk.witness.Synced()
	return nil
}

func (r *Replica) write(w consensus.Write) (err error) {
	log := r.disk.log
	if w.Install {
		r.saving.Wait() // no older state may follow the snapshot into the store
		err = (<-r.staged).Install()
	}
	if err == nil && w.Reset != nil {
		err = log.Reset(w.Reset.Index, w.Reset.Term)
	}
	if err == nil && (w.HardState != nil || len(w.Entries) > 0 || w.Meta != nil) {
		err = log.Append(w.HardState, w.Entries, w.Meta)
	}
	if err == nil && w.Compact != 0 {
		err = log.Compact(w.Compact)
	}
	return err
}

// writeStore does the Saves, apart from the log so as never to delay a commit.
// It goes on until the loop has ended, since write may be waiting for one.
func (r *Replica) writeStore() {
	for s := range r.saves {
		err := r.save(s)
		r.saving.Done()
		if err != nil {
			r.stop(fmt.Errorf("cannot write the store in %s: %w", r.cfg.Dir, err))
		}
		r.post(r.urgent, func(clock.Instant) { r.node.Saved() })
	}
}

func (r *Replica) save(s node.Save) error {
	if err := r.disk.dir.RaiseVersion(s.Version); err != nil {
		return err
	}
	err := r.disk.store.Save(s.Position.Marshal(), s.Position.Index, slices.Collect(s.Changes.Records()))
	if err == nil && s.Flush {
		r.disk.store.Flush()
	}
	return err
}

// fetch reports through the urgent queue: the reads that wait have had their turn once.
func (r *Replica) fetch(f *node.Fetch) {
	for _, file := range f.Files {
		var err error
		if file.Found, err = r.disk.store.Get(file.Key()); err != nil {
			r.stop(fmt.Errorf("cannot read the store in %s: %w", r.cfg.Dir, err))
			return
		}
	}
	r.post(r.urgent, func(now clock.Instant) { r.node.Fetched(now, f) })
}

package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
)

// writeLog commits in groups: one sync serves every Write that arrived during
// the last. After a failure nobody can say what is on disk, so the replica stops.
func (r *Replica) writeLog() {
	witnessCheck := time.NewTicker(witnessCheckEvery)
	defer witnessCheck.Stop()
	for {
		var group []consensus.Write
		select {
		case w := <-r.writer.writes:
			group = append(group, w)
		case <-witnessCheck.C:
			if err := r.disk.witness.keepInPlace(); err != nil {
				r.stop(fmt.Errorf("cannot record a new witness in %s: %w", r.cfg.Dir, err))
				return
			}
			continue
		case <-r.ctx.Done():
			return
		}
		for len(r.writer.writes) > 0 {
			group = append(group, <-r.writer.writes)
		}
		began := clock.Now()
		if err := r.writer.writeGroup(group); err != nil {
			r.disk.witness.voidAfter(err)
			r.stop(fmt.Errorf("cannot write the log in %s: %w", r.cfg.Dir, err))
			return
		}
		took := clock.Now().Sub(began)
		report := r.runInConsensus
		if len(r.writer.writes) > 0 {
			report = r.postToConsensus
		}
		report(func(now clock.Instant) {
			r.logWrites.Observe(took)
			for _, w := range group {
				r.consensus.Written(now, w)
				if w.Drop {
					signal(r.writer.dropped)
				}
			}
		})
	}
}

// writeStore does the Saves, apart from the log so as never to delay a commit.
// It goes on until the loop has ended, since write may be waiting for one.
func (r *Replica) writeStore() {
	defer r.history.EndRecording()
	for s := range r.writer.saves {
		r.recordHistory(s)
		err := r.writer.save(s)
		r.writer.saving.Done()
		if err != nil {
			r.stop(fmt.Errorf("cannot write the store in %s: %w", r.cfg.Dir, err))
			continue // the state must keep the contents that were not saved, for rebuildStore
		}
		r.inputs.postUrgent(func(clock.Instant) { r.node.Saved() })
	}
}

// fetch reports through the urgent queue: the reads that wait have had their turn once.
func (r *Replica) fetch(f *node.Fetch) {
	files, get := f.Files, r.disk.store.GetNeighbours
	if !f.IsScrub() { // that must find a record that the tables have lost, though its value is in its place
		get = r.disk.store.GetAll
		files = slices.DeleteFunc(slices.Clone(files), func(file *state.Fetch) bool { return file.Try(r.disk.store.ReadPlaced) })
	}
	if err := search(files, get); err != nil {
		r.stop(fmt.Errorf("cannot read the store in %s: %w", r.cfg.Dir, err))
		return
	}
	r.inputs.postUrgent(func(now clock.Instant) { r.node.Fetched(now, f) })
}

func search(files []*state.Fetch, get func(keys []string) ([][]byte, error)) error {
	if len(files) == 0 {
		return nil
	}
	keys := make([]string, len(files))
	for i, file := range files {
		keys[i] = file.Key()
	}
	found, err := get(keys)
	for i, value := range found {
		files[i].SetFound(value)
	}
	return err
}

// Package loader builds a state from its saved records on all the cores: from a
// store at a start, or from a stream such as a snapshot or a backup.
//
// The caller must then ask the state's Restored whether it is sound.
package loader

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// rangesPerCore is enough that the cores finish together.
const rangesPerCore = 6

// FromStore loads a new state. It keeps no contents, but checks them all (P7). It must not run beside a Save or an Install.
func FromStore(st *state.State, store *storage.Store) error {
	parts, err := scan(store, storage.Range{To: state.FirstContentsKey})
	if err != nil {
		return err
	}
	assembled := assemble(st, parts)
	contents, err := scan(store, storage.Range{From: state.FirstContentsKey})
	err = cmp.Or(<-assembled, err)
	st.AddContents(contents)
	return err
}

func scan(store *storage.Store, whole storage.Range) ([]*state.LoadPart, error) {
	ranges, err := store.Ranges(whole, rangesPerCore*runtime.GOMAXPROCS(0))
	if err != nil {
		return nil, err
	}
	w := startWorkers()
	for _, r := range ranges {
		w.give(func(part *state.LoadPart) error { return store.ScanRange(r, part.Add) })
	}
	return w.finish()
}

// assemble works in the background, because that cannot keep every core busy and the contents can.
func assemble(st *state.State, parts []*state.LoadPart) <-chan error {
	done := make(chan error, 1)
	go func() { done <- st.Assemble(parts, parallel) }()
	return done
}

func parallel(jobs int, run func(job int)) {
	var taken atomic.Int64
	var running sync.WaitGroup
	for range min(jobs, runtime.GOMAXPROCS(0)) {
		running.Go(func() {
			for job := int(taken.Add(1)) - 1; job < jobs; job = int(taken.Add(1)) - 1 {
				run(job)
			}
		})
	}
	running.Wait()
}

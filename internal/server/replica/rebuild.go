package replica

// A replica whose store is damaged sets its data aside, and is repaired by the others. A cell's only voter has
// no others. But its memory is still right, so as it stops it writes a new store from that (S5).

import (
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
	for pause := probeEvery; ; pause = min(2*pause, maxRebuildPause) {
		switch err := r.writeNewStore(st, position); {
		case err == nil:
			return true
		case !storage.IsFull(err):
			r.cfg.Logger.Error("cannot write a new store", "error", err)
			return false
		}
		r.cfg.Logger.Error("the disk has no room for a new store; make room, and do not kill this process, whose memory has the only sound copy")
		time.Sleep(pause)
	}
}

const maxRebuildPause = 8 * time.Second

// writeNewStore frees the garbage before each of its steps, since each takes about as much memory as the state.
func (r *Replica) writeNewStore(st *state.State, at storage.Position) error {
	if err := r.disk.dir.RaiseVersion(st.Version()); err != nil {
		return err
	}
	sum := st.Sum()
	debug.FreeOSMemory()
	defer debug.FreeOSMemory()
	return r.disk.store.Rebuild(at, st.Export, func(view *storage.View) error {
		debug.FreeOSMemory()
		loaded, err := loadView(view, func() error { return nil })
		if err == nil && loaded.Sum() != sum {
			return fmt.Errorf("in the new store %w", state.ErrWrongSum)
		}
		return err
	})
}

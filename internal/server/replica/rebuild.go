package replica

// A replica whose store is damaged sets its data aside, and is repaired by the others. A cell's only voter has
// no others. But its memory is still right, so as it stops it writes a new store from that (S5).

import (
	"fmt"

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
	sum := st.Sum()
	err := r.disk.dir.RaiseVersion(st.Version())
	if err == nil {
		err = r.disk.store.Rebuild(storage.Position{Index: at.Index, Data: at.Marshal()}, st.Export, func(view *storage.View) error {
			loaded, err := loadView(view, func() error { return nil })
			if err == nil && loaded.Sum() != sum {
				return fmt.Errorf("in the new store %w", state.ErrWrongSum)
			}
			return err
		})
	}
	if err != nil {
		r.cfg.Logger.Error("cannot write a new store", "error", err)
	}
	return err == nil
}

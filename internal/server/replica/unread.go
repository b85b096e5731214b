package replica

// A sole voter never gives up contents that it has not read (S6). A rebuild leaves them unread, and keeps the old store's
// files. Every run then searches those, while it serves, until each is found, overwritten or deleted.

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A wantedContents has the keys of the unread files, by the contents that each should have.
type wantedContents = map[state.ContentsID][]string

// logUnread names every file that a state lacks as it is loaded, and returns what to search for.
func (r *Replica) logUnread(st *state.State) wantedContents {
	const perLine = 100
	for paths := range slices.Chunk(st.Contents.Unread(), perLine) {
		r.cfg.Logger.Error(`cannot read the contents of some files, and will keep trying; see "Unread files" in docs/runbook.md`, "paths", paths)
	}
	return st.Contents.UnreadKeys()
}

// keepSearching ends once no file is unread, and the kept files have been removed.
func (r *Replica) keepSearching() {
	wanted := r.wanted
	search, hadUnread := r.disk.store.Search(), len(wanted) > 0
	lastFailure := ""
	for pause := probeEvery; ; pause = min(2*pause, maxRebuildPause) {
		if len(wanted) > 0 {
			err := r.searchOnce(search, wanted)
			if err != nil && err.Error() != lastFailure && r.ctx.Err() == nil {
				lastFailure = err.Error()
				r.cfg.Logger.Warn("part of the old store cannot be read", "error", err)
			}
		}
		isWhole := false
		r.inputs.ask(func(clock.Instant) { isWhole = r.node.HasAllContents() })
		if isWhole && r.disk.store.RemoveKept() == nil { // mutant:S6-keepSearching
			if hadUnread {
				r.cfg.Logger.Info("no file is unread any longer")
			}
			return
		}
		if !clock.Sleep(r.ctx, pause) {
			return
		}
	}
}

// searchOnce puts what it finds in the store, and takes it out of wanted.
func (r *Replica) searchOnce(search *storage.Search, wanted wantedContents) error {
	keys := slices.Concat(slices.Collect(maps.Values(wanted))...)
	return search.Pass(r.ctx, keys, func(value []byte) {
		id := state.IDOfContents(value)
		for _, key := range wanted[id] {
			if err := r.disk.store.Refill(key, value); err != nil {
				r.stop(fmt.Errorf("cannot write the store in %s: %w", r.cfg.Dir, err))
				return
			}
			r.inputs.postUrgent(func(clock.Instant) { r.node.Refilled(key) })
		}
		delete(wanted, id)
	})
}

// repairAtStart does for a sole voter's store what rebuildStore would have done, had it been running. It needs every record but
// the contents. If it fails with ErrDamaged, the data is to be set aside. isListedAlone stands in for members that cannot be read.
func (d *disk) repairAtStart(cause error, self string, isListedAlone bool) error {
	_ = d.unload() // it is damaged already
	isSole, failures := isListedAlone, cause
	mayPass := storage.IsBadRead(cause)
	if d.logBase != nil {
		for old, err := range d.dir.DamagedStores(*d.logBase) {
			if err == nil {
				isSole, err = d.rebuildFrom(old, self, cause)
				_ = old.Close() // it has stopped
			}
			switch {
			case err == nil && isSole:
				return nil
			case err == nil:
				return cause
			}
			mayPass = mayPass || isRefusedByDisk(err)
			failures = errors.Join(failures, err)
		}
	}
	if isSole && mayPass { // mutant:S6-start
		// Only the text goes on: this is neither damage, nor a full disk that a standby could wait for.
		return fmt.Errorf("no other replica can repair this one, so its data stays as it is; mend the disk, and start it again: %s", failures.Error())
	}
	return cause
}

func (d *disk) rebuildFrom(old *storage.Store, self string, cause error) (isSole bool, _ error) {
	view, err := old.View()
	if err != nil {
		return false, err
	}
	defer view.Close()
	at, err := consensus.ParsePosition(view.Data)
	voters := slices.DeleteFunc(at.Members(), func(m consensus.Member) bool { return m.Learner })
	if err != nil || len(voters) != 1 || voters[0].Name != self {
		return false, err
	}
	st := state.NewWith(d.contentsLimits)
	if err := view.ScanBefore(state.FirstContentsKey, st.Restore); err != nil {
		return true, err
	}
	if err := st.RestoredWithoutContents(); err != nil {
		return true, err
	}
	d.logger.Error("this replica's store is damaged, and no other can repair it, so it is writing a new one from what it can read; look at its disk", "error", cause)
	return true, d.writeNewStore(old, st, view.Position)
}

package replica

// A replica cannot open its data without writing. If its disk is full when it starts, it runs
// as a standby: a node that is halted from the start, on an empty disk in memory. That takes no
// part in the cell, but status and the metrics say what is wrong, and its proxy serves clients
// from the other replicas. Once there is room it stops, to be started again.

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/server/storage"
)

const probeEvery = 500 * time.Millisecond

// ErrStartAgain is in the Err of a replica that stopped because its disk was full, or that has rebuilt
// its store. It has lost nothing, and Start may be called again at once.
var ErrStartAgain = errors.New("the replica must be started again")

// Start opens the data directory and begins to serve. With an empty directory the replica
// joins the cell and catches up; only Found begins a new one. If the disk is full the
// replica is only a standby, and ends with ErrStartAgain when there is room.
func Start(cfg Config) (*Replica, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	r, err := start(cfg)
	if !storage.IsFull(err) {
		return r, err
	}
	cfg.Logger.Error("cannot open the data", "error", err)
	cfg.standby = true
	return start(cfg)
}

// awaitRoom ends a standby once its disk has room.
func (r *Replica) awaitRoom() {
	for clock.Sleep(r.ctx, probeEvery) {
		if !storage.IsFull(storage.ProbeSpace(r.cfg.Dir, storage.Options{})) {
			r.stop(fmt.Errorf("%w: its disk has room now", ErrStartAgain))
		}
	}
}

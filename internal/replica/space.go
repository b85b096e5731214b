package replica

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/node"
	"github.com/tallowmere/bastion/internal/state"
	"github.com/tallowmere/bastion/internal/storage"
)

const (
	measureEvery = 100 * time.Millisecond
	// memoryDivisor leaves most of the memory for sessions, the log, cached contents and
	// garbage, and for a second copy of the state while a snapshot is received.
	memoryDivisor = 8
	// snapshotRetry is how long after a snapshot did not fit another is tried, unless more room is free before then.
	snapshotRetry = time.Minute

	seeRunbook = `see "The disks are filling" in docs/runbook.md`
)

// DiskVitals describe a replica's disk.
type DiskVitals struct {
	storage.Space
	Room storage.Room
}

// diskWatch holds the latest measurements of a replica's disk. It is safe for concurrent use.
type diskWatch struct {
	latest atomic.Pointer[DiskVitals]     // nil until the disk has been measured
	misfit atomic.Pointer[snapshotMisfit] // nil unless the last snapshot did not fit
}

// A snapshotMisfit says when a snapshot did not fit, and how the disk stood before it.
type snapshotMisfit struct {
	at     clock.Instant
	before storage.Space
}

// noteSnapshot takes the result of receiving one, and the measurement from before it, if there is any.
func (w *diskWatch) noteSnapshot(before *DiskVitals, err error) {
	if before != nil && storage.IsFull(err) {
		w.misfit.Store(&snapshotMisfit{clock.Now(), before.Space})
	} else if err == nil {
		w.misfit.Store(nil)
	}
}

// refusesSnapshot spares the master from sending, again and again, what will not fit.
func (w *diskWatch) refusesSnapshot() bool {
	m := w.misfit.Load()
	return m != nil && clock.Now().Sub(m.at) < snapshotRetry && w.latest.Load().Free < m.before.Free+m.before.Capacity/16
}

// measure returns the first error that it meets, and then leaves the last measurement in place.
func (w *diskWatch) measure(gauge *storage.Gauge, store *storage.Store) error {
	space, err := gauge.Measure()
	if err != nil {
		return err
	}
	room, err := store.Room(space, time.Now())
	if err == nil {
		w.latest.Store(&DiskVitals{space, room})
	}
	return err
}

// space puts the measurements in the node's terms. stuck says that a write is waiting for room.
func (w *diskWatch) space(stuck bool) node.Space {
	s := node.Space{Log: math.MaxInt, Store: math.MaxInt, Stuck: stuck || w.refusesSnapshot()}
	v := w.latest.Load()
	if v != nil {
		s.Cap.Disk, s.Log, s.Store, s.Full = int(v.FileBytes()), int(v.LogBytes()), int(v.Room.Bytes), v.Room.Full
	}
	switch {
	case stuck:
		s.Problem = "its disk is full, and it will go on by itself once there is room; " + seeRunbook
	case s.Stuck:
		s.Problem = "its disk has no room for the snapshot that it needs; " + seeRunbook
	case s.Full:
		s.Problem = fmt.Sprintf("its disk has only %s for it, and its store takes over half of that; %s", state.MiB(int(v.Capacity)), seeRunbook)
	}
	return s
}

// space returns the room that this replica has, and logs any change in what is wrong with it. Only the loop calls it.
func (r *Replica) space() node.Space {
	s := r.watch.space(r.cfg.standby || r.disk.dir.WaitingForRoom())
	s.Cap.Memory = r.cfg.MemoryBytes / memoryDivisor
	isWrong := s.Problem != ""
	if isWrong && !r.diskWasWrong {
		r.cfg.Logger.Error("this replica is short of room: " + s.Problem)
	} else if !isWrong && r.diskWasWrong {
		r.cfg.Logger.Info("this replica has room again")
	}
	r.diskWasWrong = isWrong
	return s
}

// watchDisk measures the disk now, and from then on in a goroutine of its own, since that may have to wait.
func (r *Replica) watchDisk() {
	if r.cfg.standby {
		r.running.Go(r.awaitRoom)
		return
	}
	r.disk.dir.WaitForRoom(r.ctx.Done())
	gauge, failing := r.disk.dir.NewGauge(), false
	measure := func() {
		err := r.watch.measure(gauge, r.disk.store)
		if err != nil && !failing && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot measure the disk", "error", err)
		}
		failing = err != nil
	}
	measure()
	r.running.Go(func() {
		for clock.Sleep(r.ctx, measureEvery) {
			measure()
		}
	})
}

// reclaim keeps the store within its share of the disk.
func (r *Replica) reclaim() {
	space := func() storage.Space { return r.watch.latest.Load().Space }
	for clock.Sleep(r.ctx, measureEvery) {
		if r.watch.latest.Load() == nil {
			continue
		}
		if err := r.disk.store.Reclaim(r.ctx, space, int64(r.Vitals().Size.Footprint.Disk)); err != nil {
			r.stop(fmt.Errorf("cannot use the store in %s: %w", r.cfg.Dir, err))
		}
	}
}

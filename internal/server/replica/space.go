package replica

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

const (
	measureEvery = 100 * time.Millisecond
	// A measurement looks at every file, so it is made less often while there
	// is more room than the replica could use up before the next.
	measureAmpleEvery = 500 * time.Millisecond
	ampleBytes        = 1 << 30

	// memoryDivisor leaves most of the memory for sessions, the log, cached contents and
	// garbage, and for a second copy of the state while a snapshot is received beside it.
	memoryDivisor = 8
	// After a snapshot did not fit, the next is refused for a while, unless more room is free before then.
	// The pause starts short, since something else may have filled the disk for a moment that no measurement saw.
	minSnapshotRetry = time.Second
	maxSnapshotRetry = time.Minute

	seeRunbook = `see "The disks are filling" in docs/runbook.md`
)

// DiskMetrics describe a replica's disk.
type DiskMetrics struct {
	storage.Space
	Room storage.Headroom
}

// diskWatch holds the latest measurements of a replica's disk. Except for report, it is safe for concurrent use.
type diskWatch struct {
	latest    atomic.Pointer[DiskMetrics]       // nil until the disk has been measured
	oversized atomic.Pointer[oversizedSnapshot] // nil unless the last snapshot did not fit

	hadProblem bool // at the last report
}

// An oversizedSnapshot says when a snapshot did not fit, and how the disk stood before it.
type oversizedSnapshot struct {
	at     clock.Instant
	before storage.Space
	pause  time.Duration // for which the next is refused
}

// hasMoreRoom reports whether a disk has markedly more room than it had for that snapshot.
func (o *oversizedSnapshot) hasMoreRoom(disk storage.Space) bool {
	return disk.Free >= o.before.Free+o.before.Capacity/16
}

// noteSnapshot takes the result of receiving one, and the measurement from before it, if there is any.
func (w *diskWatch) noteSnapshot(before *DiskMetrics, err error) {
	if before != nil && storage.IsFull(err) {
		pause := minSnapshotRetry
		if last := w.oversized.Load(); last != nil && !last.hasMoreRoom(before.Space) {
			pause = min(2*last.pause, maxSnapshotRetry)
		}
		w.oversized.Store(&oversizedSnapshot{clock.Now(), before.Space, pause})
	} else if err == nil {
		w.oversized.Store(nil)
	}
}

// refusesSnapshot spares the master from sending, again and again, what will not fit.
func (w *diskWatch) refusesSnapshot() bool {
	m := w.oversized.Load()
	return m != nil && clock.Now().Sub(m.at) < m.pause && !m.hasMoreRoom(w.latest.Load().Space)
}

// hasRoomForShortcut reports whether a snapshot that the replica can do without fits easily beside its state.
func (w *diskWatch) hasRoomForShortcut(bytes uint64, memoryBytes int) bool {
	disk := w.latest.Load()
	return disk != nil && bytes <= uint64(min(int64(memoryBytes/memoryDivisor), disk.Free/2))
}

// measure returns the first error that it meets, and then leaves the last measurement in place.
func (w *diskWatch) measure(gauge *storage.SpaceMeter, store *storage.Store) error {
	space, err := gauge.Measure()
	if err != nil {
		return err
	}
	room, err := store.Headroom(space, time.Now())
	if err == nil {
		w.latest.Store(&DiskMetrics{space, room})
	}
	return err
}

// interval returns how long the next measurement can wait.
func (w *diskWatch) interval() time.Duration {
	if m := w.latest.Load(); m != nil && min(m.Free, m.Room.Bytes) >= ampleBytes {
		return measureAmpleEvery
	}
	return measureEvery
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

// report returns the room that this replica has, and logs any change in what is wrong with it. Only the loop calls it.
func (w *diskWatch) report(stuck bool, memoryBytes int, logger *slog.Logger) node.Space {
	s := w.space(stuck)
	s.Cap.Memory = min(memoryBytes/memoryDivisor, state.MaxMemoryCap)
	hasProblem := s.Problem != ""
	if hasProblem && !w.hadProblem {
		logger.Error("this replica is short of room: " + s.Problem)
	} else if !hasProblem && w.hadProblem {
		logger.Info("this replica has room again")
	}
	w.hadProblem = hasProblem
	return s
}

// watchDisk measures the disk now, and from then on in a goroutine of its own, since that may have to wait.
func (r *Replica) watchDisk() {
	if r.cfg.standby {
		r.running.Go(r.awaitRoom)
		return
	}
	r.disk.dir.WaitForSpace(r.ctx.Done())
	gauge, failing := r.disk.dir.NewSpaceMeter(), false
	measure := func() {
		err := r.watch.measure(gauge, r.disk.store)
		if err != nil && !failing && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot measure the disk", "error", err)
		}
		failing = err != nil
	}
	measure()
	r.running.Go(func() {
		for clock.Sleep(r.ctx, r.watch.interval()) {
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
		size := r.Metrics().Size
		if err := r.disk.store.Reclaim(r.ctx, space, int64(size.Footprint.Disk+size.SessionDisk)); err != nil {
			r.stop(fmt.Errorf("cannot use the store in %s: %w", r.cfg.Dir, err))
		}
	}
}

package replica

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// Forge writes a record to the store of a running replica, behind its back.
func (r *Replica) Forge(record storage.Record) (err error) {
	r.inputs.ask(func(clock.Instant) {
		r.writer.saving.Wait()
		var view *storage.View
		if view, err = r.disk.store.View(); err == nil {
			err = errors.Join(r.disk.store.Save(view.Data, view.Index, []storage.Record{record}), view.Close())
		}
	})
	return err
}

// Stored returns a record's value in the store of a running replica.
func (r *Replica) Stored(key []byte) ([]byte, error) { return r.disk.store.Get(string(key)) }

// Dispute halts a running replica as an audit would.
func (r *Replica) Dispute() {
	r.inputs.ask(func(now clock.Instant) { r.node.Halt(now, node.ErrDisputed) })
}

// Diverge stops a running replica as its node would.
func (r *Replica) Diverge(cause error) { effects{r}.Diverged(cause) }

// SlowClock makes the loop of a running replica wait each time that it reads the clock for its inputs.
func (r *Replica) SlowClock(reading time.Duration) {
	r.inputs.ask(func(clock.Instant) {
		r.inputs.now = func() clock.Instant {
			time.Sleep(reading)
			return clock.Now()
		}
	})
}

// SendBackup answers an operator's request for a backup.
func (r *Replica) SendBackup(conn net.Conn) error { return r.sendBackup(conn, 1) }

// StreamSnapshot is what a master does once its node has allowed a snapshot to begin.
func (r *Replica) StreamSnapshot(to *pb.Address) error {
	return r.streamSnapshot(to, &pb.PeerMessage{From: r.cfg.Name, To: to.Name, Cell: r.cell.Load()})
}

// StartStandby starts a replica as if its disk were full.
func StartStandby(cfg Config) (*Replica, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	cfg.standby = true
	return start(cfg)
}

// MaxTunnels is how many tunnels a follower carries.
const MaxTunnels = maxTunnels

// OnDisk returns cfg for a replica that reaches its data directory through fs.
func OnDisk(cfg Config, fs vfs.FS) Config {
	cfg.fs = fs
	return cfg
}

// Detail returns that of the node's status.
func (r *Replica) Detail() (detail string) {
	r.inputs.ask(func(now clock.Instant) { detail = r.node.Status(now).Detail })
	return detail
}

// DelegateSnapshot is what a master does once its node has chosen a follower to send a snapshot that reaches an index.
func (r *Replica) DelegateSnapshot(via, to string, index uint64) error {
	return r.delegateSnapshot(r.memberAddress(via), &pb.PeerMessage{From: r.cfg.Name, To: to, Cell: r.cell.Load(), Index: index})
}

// CheckState is the node's CheckStore.
func (r *Replica) CheckState() error { return r.checkState() }

// CheckStoreSoon cuts short the rest between two checks of the store.
func (r *Replica) CheckStoreSoon() { r.checkStoreSoon() }

// CheckStore makes one such check.
func (r *Replica) CheckStore() error { return errors.Join(r.checkStore(func() {}), r.checkSoleLog()) }

// FlushUntilStopped keeps making the store durable.
func (r *Replica) FlushUntilStopped(ctx context.Context) {
	for r.ctx.Err() == nil && clock.Sleep(ctx, tick) {
		r.inputs.ask(func(clock.Instant) { r.disk.store.Flush() })
	}
}

// Damage stops a running replica as a check that found its store damaged would.
func (r *Replica) Damage() { r.stop(storage.ErrDamaged) }

// HoldLoop keeps the loop of a running replica from its next pass, as a long step would, until the function is called.
func (r *Replica) HoldLoop() (release func()) {
	r.inputs.owner.Lock()
	return r.inputs.owner.Unlock
}

// Applied returns the index of the last entry that a running replica has applied.
func (r *Replica) Applied() (index uint64) {
	r.inputs.ask(func(now clock.Instant) { index = r.node.Status(now).Applied })
	return index
}

// LogBytes returns the size of the log that a running replica keeps.
func (r *Replica) LogBytes() (bytes uint64) {
	r.inputs.ask(func(now clock.Instant) { bytes = r.node.Status(now).LogBytes })
	return bytes
}

// StateMemory returns the footprint of a running replica's present state.
func (r *Replica) StateMemory() (bytes int) {
	r.inputs.ask(func(now clock.Instant) { bytes = r.node.Metrics(now).Size.Footprint.Memory })
	return bytes
}

// Inspect returns what a start would find on the disk of a stopped replica. It fails if that is damaged.
func Inspect(cfg Config) (consensus.Disk, error) {
	d, err := lockDisk(cfg)
	if err != nil {
		return consensus.Disk{}, err
	}
	found, _, err := d.load()
	return found, errors.Join(err, d.unload(), d.dir.Close())
}

// SnapshotBytes returns how many bytes of snapshots have come.
func (r *Replica) SnapshotBytes() uint64 { return r.snapshots.received.Load() }

// BreakSnapshotAfter closes the connection on which a snapshot is coming, if so many bytes have come.
// It returns the number that names the transfer, or zero, and the bytes so far.
func (r *Replica) BreakSnapshotAfter(bytes uint64) (transfer, received uint64) {
	r.snapshots.mu.Lock()
	defer r.snapshots.mu.Unlock()
	s := r.snapshots.current
	if s != nil { // on crowded cores it would give way for being slow, and begin again
		s.mu.Lock()
		s.restarts = maxSnapshotRestarts
		s.mu.Unlock()
	}
	if s == nil || r.SnapshotBytes() < bytes {
		return 0, 0
	}
	s.segments.mu.Lock()
	defer s.segments.mu.Unlock()
	s.segments.replace(nil)
	return s.transfer, r.SnapshotBytes()
}

// EndStreams does what a replica does when its disk needs the room that they keep.
func (r *Replica) EndStreams() { r.streams.end() }

package replica

// A store that has dropped or altered a record shows it only to whoever reads it all (S5). So a replica
// checks its own now and then, to find that while its memory, and the other replicas' stores, are still right.
//
// If the receiver of a snapshot finds it first it tells the sender, who would otherwise send the same again.
// The fault may be the receiver's own, so the sender checks its store to see for itself.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

const (
	// After a check a replica rests for checkRestFactor times as long as that took, and for minCheckRest at
	// least. It adds up to a quarter, so that the replicas do not all check at once.
	minCheckRest    = time.Minute
	checkRestFactor = 100
	// checkPause follows each read of 256 KiB, and each checkStep of adding up records. At full speed
	// a check would queue ahead of the log's syncs, and take a whole core for seconds.
	checkPause = 8 * time.Millisecond
	checkStep  = checkPause / 4
)

// keepCheckingStore stops the replica if it finds the store damaged, or the log or a label of a sole voter.
func (r *Replica) keepCheckingStore() {
	for rest := minCheckRest; ; {
		select {
		case <-time.After(rest + rand.N(rest/4)):
		case <-r.checkNow:
		case <-r.ctx.Done():
			return
		}
		began := clock.Now()
		pause := func() {
			pausedAt := clock.Now()
			clock.Sleep(r.ctx, checkPause)
			began = began.Add(clock.Now().Sub(pausedAt)) // that is no work to rest from
		}
		// Any other error has only cut the check short, or has stopped the store, which the next Save reports.
		if err := r.checkStore(pause); errors.Is(err, storage.ErrDamaged) {
			r.stop(fmt.Errorf("a check of the store in %s failed: %w", r.cfg.Dir, err))
		} else if err := r.checkSoleLog(); errors.Is(err, storage.ErrDamaged) {
			r.stop(errLogDamaged)
		}
		rest = max(minCheckRest, checkRestFactor*min(clock.Now().Sub(began), minCheckRest)) // a pause of the process counts for little
	}
}

// checkStoreSoon cuts the rest before the next check short.
func (r *Replica) checkStoreSoon() {
	select {
	case r.checkNow <- struct{}{}:
	default:
	}
}

// A canceller lets storeStreams end a snapshot, or a check, which keeps old files too.
type canceller struct{ cancel context.CancelFunc }

func (c *canceller) Close() error {
	c.cancel()
	return nil
}

// checkStore reads the store's files, and holds its records to their sum.
func (r *Replica) checkStore(pause func()) error {
	if err := r.checkState(); err != nil {
		return err // a replica that has halted keeps its data as it is
	}
	if err := r.disk.store.CheckFiles(r.ctx, pause); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer r.streams.add(&canceller{cancel})()
	return r.disk.checkSum(ctx, pause)
}

// checkSoleStore adds to the cause of a sole voter's stop any damage that its store has. Every goroutine of the replica must have ended.
func (r *Replica) checkSoleStore(cause error) error {
	if st, _ := r.node.SoleCopy(); st == nil || errors.Is(cause, storage.ErrDamaged) || !r.disk.dir.IsStillLocked() {
		return cause
	}
	if err := r.keepChecking("its store", r.disk.checkStoreAtStop); errors.Is(err, storage.ErrDamaged) {
		return fmt.Errorf("%w, and a last check of the store in %s failed: %w", cause, r.cfg.Dir, err)
	}
	return cause
}

// checkStoreAtStop also checks a store that a failed call has stopped, since that says nothing of damage elsewhere in it.
func (d *disk) checkStoreAtStop() error {
	err := d.store.CheckFilesAtOnce()
	if err == nil {
		err = d.checkSum(context.Background(), func() {})
	}
	if errors.Is(err, storage.ErrDamaged) || d.store.Err() == nil {
		return err
	}
	return d.store.CheckStopped(checkAllRecords)
}

func checkAllRecords(view *storage.View) error {
	_, err := checkRecords(context.Background(), view.Scan)
	return err
}

// keepChecking returns the result of a sole voter's last check. It waits out any shortage that keeps the check from reading.
func (r *Replica) keepChecking(what string, check func() error) error {
	for pause := probeEvery; ; pause = min(2*pause, maxRebuildPause) {
		err := check()
		if errors.Is(err, storage.ErrDamaged) || !storage.IsShortage(err) {
			return err
		}
		r.cfg.Logger.Error("this replica must check "+what+" before it stops, and is short of descriptors or memory; "+
			"mend that, and do not kill this process, whose memory may have the only sound copy", "error", err)
		time.Sleep(pause)
	}
}

func (d *disk) checkSum(ctx context.Context, pause func()) error {
	view, err := d.store.View()
	if err != nil {
		return err
	}
	defer view.Close()
	_, err = checkRecords(ctx, pacedScan(view.Scan, pause))
	return err
}

// pacedScan calls pause after each checkStep.
func pacedScan(scan state.Scan, pause func()) state.Scan {
	const recordBytes, bytesBetweenLooks = 256, 64 << 10 // to read the clock for each record would take a tenth of the time
	bytes, began := 0, clock.Now()
	return func(visit func(key, value []byte) error) error {
		return scan(func(key, value []byte) error {
			if bytes += recordBytes + len(value); bytes >= bytesBetweenLooks {
				bytes = 0
				if clock.Now().Sub(began) >= checkStep {
					pause()
					began = clock.Now()
				}
			}
			return visit(key, value)
		})
	}
}

// checkRecords returns the sum of the state that a scan of this replica's store gives, if that is sound.
func checkRecords(ctx context.Context, records state.Scan) (sum uint64, err error) {
	scan := func(visit func(key, value []byte) error) error {
		return records(func(key, value []byte) error { return cmp.Or(ctx.Err(), visit(key, value)) })
	}
	sum, err = state.CheckRecords(scan) // mutant:S5-sender
	return sum, ownDamage(err)
}

// checkSoleLog does nothing if there are other voters. They can repair what a start finds, and the reads would slow commits.
func (r *Replica) checkSoleLog() error {
	var isSole atomic.Bool
	r.inputs.ask(func(clock.Instant) { isSole.Store(r.node.IsSoleVoter()) })
	if !isSole.Load() {
		return nil
	}
	return r.disk.checkLogAndLabels(r.ctx)
}

func (d *disk) checkLogAndLabels(ctx context.Context) error {
	if !d.dir.IsStillLocked() {
		return nil // what is there now is not ours to repair
	}
	return errors.Join(d.dir.CheckLabels(), d.log.Check(ctx))
}

func isCorrupt(err error) bool {
	return errors.Is(err, state.ErrCorrupt) || errors.Is(err, state.ErrBadContents)
}

// ownDamage takes the error of loading this replica's own store.
func ownDamage(err error) error {
	if isCorrupt(err) {
		return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	return err
}

// refuseCorruptSnapshot lets the sender go on until it reads that, which may be at its end.
func refuseCorruptSnapshot(conn io.ReadWriter) {
	if _, err := conn.Write([]byte{snapshotCorrupt}); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// checkRefusedSnapshot says whose fault it is that the receiver found a snapshot corrupt.
func (r *Replica) checkRefusedSnapshot(sent *storage.View) error {
	if _, err := checkRecords(r.ctx, sent.Scan); err != nil {
		return err
	}
	return fmt.Errorf("%w, but this replica's store is sound; look at its memory", errSnapshotCorrupt)
}

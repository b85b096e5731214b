package torture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
	"github.com/tallowmere/bastion/lab/internal/torture/nemesis"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	// recoverWithin is far more than a cell needs. It only tells stuck from slow.
	recoverWithin  = time.Minute
	readBackWithin = 5 * time.Minute
	pollPace       = 200 * time.Millisecond
)

// windUp is the last phase. The faults have stopped, and nobody helps the cell.
// Members, unless nil, are the replicas that it should have.
func (r *run) windUp(ctx context.Context, cell string, members []string) {
	r.Report("no more faults: waiting for the cell to recover")
	began := time.Now()
	if !r.step(ctx, "recovery", recoverWithin, func(ctx context.Context) error { return awaitHealth(ctx, cell, members) }) {
		return
	}
	r.result.RecoverySeconds = time.Since(began).Seconds()
	var auditor *load.Auditor
	if !r.step(ctx, "recovery", recoverWithin, func(ctx context.Context) (err error) {
		auditor, err = load.NewAuditor(ctx, cell, r.layout)
		return err
	}) {
		return
	}
	defer auditor.Close()
	for _, p := range r.clients {
		p.Rest()
	}
	// A dead client is owed a lease and the grace period from the last failover.
	expiry := r.Session + r.Grace + recoverWithin
	r.Report("waiting for dead clients' locks and files to go, and for watchers")
	r.step(ctx, "P6", expiry, auditor.AwaitFreeLocks)
	if r.step(ctx, "exit", 2*recoverWithin, r.collectHistories) && r.step(ctx, "P6", expiry, auditor.AwaitNoSessions) {
		r.Report("reading everything back")
		if !r.step(ctx, "P1", readBackWithin, func(ctx context.Context) error { return auditor.ReadBack(ctx, &r.history) }) {
			r.history.Receipts = nil
		}
	}
}

// step reports whether do succeeds in time. If not, that is a violation.
func (r *run) step(ctx context.Context, promise string, limit time.Duration, do func(context.Context) error) bool {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := do(limited)
	if err != nil && ctx.Err() == nil {
		r.result.violate(record.Violation{Promise: promise, What: fmt.Sprintf("with the faults over, and up to %v to wait: %v", limit, err)})
	}
	return err == nil
}

func (r *run) collectHistories(ctx context.Context) error {
	for _, p := range r.clients {
		h, err := p.Finish(ctx)
		if err != nil {
			return err
		}
		r.history.Ops = append(r.history.Ops, h.Ops...)
		r.history.Sessions = append(r.history.Sessions, h.Sessions...)
	}
	return nil
}

// awaitHealth waits for a master, and for every replica to be proven and to
// have applied all that had been when the last of those things came true.
func awaitHealth(ctx context.Context, cell string, members []string) error {
	ctx, cancel := context.WithTimeout(ctx, recoverWithin)
	defer cancel()
	var mark uint64
	last := bastion.ErrUnavailable
	for ok := true; ok; ok = sleep(ctx, pollPace) {
		status, err := bastion.FetchStatus(ctx, cell)
		if err != nil {
			break
		}
		last = fmt.Errorf("the cell is not well: %+v", status)
		if !healthy(status, members) {
			continue
		}
		if mark == 0 {
			for _, r := range status.Replicas {
				mark = max(mark, r.Applied)
			}
		}
		if !slices.ContainsFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Applied < mark }) {
			return nil
		}
	}
	return last
}

func healthy(status bastion.Status, members []string) bool {
	for _, r := range status.Replicas {
		if !nemesis.Proven(r) || members != nil && !slices.Contains(members, r.Name) {
			return false
		}
	}
	return status.Master != "" && len(status.Replicas) >= len(members)
}

// sleep reports whether ctx lives on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

package torture

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/lab/internal/torture/load"
	"github.com/tallowmere/bastion/lab/internal/torture/nemesis"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const readBackWithin = 5 * time.Minute

// finalChecks is the last phase, in a cell that has recovered from its faults.
func (r *run) finalChecks(ctx context.Context, cell string) {
	// No session is open while the histories are collected. Copying those of a long
	// run cannot be preempted, and can stop this process for longer than a lease.
	if r.auditResting(ctx, cell) && r.step(ctx, "exit", 2*nemesis.RecoverWithin, r.collectHistories) {
		r.collected = true
		r.auditRemains(ctx, cell)
	}
}

func (r *run) openAuditor(ctx context.Context, cell string) (auditor *load.Auditor, ok bool) {
	ok = r.step(ctx, "recovery", nemesis.RecoverWithin, func(ctx context.Context) (err error) {
		auditor, err = load.NewAuditor(ctx, cell, r.layout)
		return err
	})
	return auditor, ok
}

// expiryWithin allows for what a dead client is owed: a lease and the grace period from the last failover.
func (r *run) expiryWithin() time.Duration { return r.Session + r.Grace + nemesis.RecoverWithin }

// auditResting stops the clients' work, and reports whether the cell could be audited.
func (r *run) auditResting(ctx context.Context, cell string) bool {
	auditor, ok := r.openAuditor(ctx, cell)
	if !ok {
		return false
	}
	defer auditor.Close()
	for _, p := range r.clients {
		p.Rest()
	}
	if r.hasRecipes() {
		r.history.Recipes = r.recipes.Stop()
		r.step(ctx, "P1", readBackWithin, func(ctx context.Context) error { return auditor.ReadRecipes(ctx, &r.history.Recipes) })
		r.history.ZooKeeper = r.zkUsers.Stop()
		r.step(ctx, "P1", readBackWithin, func(ctx context.Context) error { return auditor.ReadZKLog(ctx, &r.history.ZooKeeper) })
	}
	if r.Rules {
		r.history.Rules = r.ruleUsers.Stop()
	}
	r.Report("waiting for dead clients' locks and files to go, and for watchers")
	r.step(ctx, "P6", r.expiryWithin(), auditor.AwaitFreeLocks)
	return true
}

// auditRemains looks at what the clients have left behind.
func (r *run) auditRemains(ctx context.Context, cell string) {
	deadline := time.Now().Add(r.expiryWithin())
	auditor, ok := r.openAuditor(ctx, cell)
	if !ok {
		return
	}
	defer auditor.Close()
	r.step(ctx, "P6", time.Until(deadline).Truncate(time.Second), auditor.AwaitNoSessions)
	r.Report("reading everything back")
	if r.Rules {
		r.step(ctx, "P1", readBackWithin, func(ctx context.Context) error { return auditor.ReadNodes(ctx, r.history.Rules) })
		r.step(ctx, "P1", readBackWithin, func(ctx context.Context) error { return auditor.ReadUsage(ctx, r.history.Rules) })
	}
	if !r.step(ctx, "P1", readBackWithin, func(ctx context.Context) error { return auditor.ReadBack(ctx, &r.history) }) {
		r.history.Receipts = nil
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
		p.Dismiss()
	}
	for _, p := range r.clients {
		h, err := p.History(ctx)
		if err != nil {
			return err
		}
		r.history.Ops = append(r.history.Ops, h.Ops...)
		r.history.Sessions = append(r.history.Sessions, h.Sessions...)
	}
	return nil
}

// sleep reports whether ctx lives on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

package torture

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// locksBarred is how long after its founding a restored cell surely grants no lock. It is told to wait three minutes.
const locksBarred = 170 * time.Second

// checkTwin judges a cell that has been restored beside the run's own, as a run
// of its own with one client process, whose sessions last from start to finish.
// A change that went to the wrong cell is then missing from the one that it was meant for.
func (r *run) checkTwin(ctx context.Context, cell, dir string, faults func() error) ([]record.Violation, error) {
	cfg := r.Config
	cfg.Report = func(string, ...any) {}
	cfg.Rules = false
	twin := newRun(cfg, dir)
	twin.language = r.language
	twin.language.Servers = ""
	twin.history.LocksBarredUntil = history.Now().Add(locksBarred)
	defer twin.killClients()
	if err := twin.makeLayout(ctx, cell); err != nil {
		return nil, err
	}
	if err := twin.startClients(1, func(int) (string, netip.Addr) { return cell, netip.Addr{} }); err != nil {
		return nil, err
	}
	begin := history.Now()
	if err := faults(); err != nil {
		return nil, err
	}
	twin.history.Faults = []record.Fault{{Kind: "unknown", Begin: begin, End: history.Now(), Silences: true}}
	twin.finalChecks(ctx, cell)
	twin.judge()
	r.result.TwinOps += twin.result.CheckedOps
	if twin.result.Violations == 0 {
		return nil, nil
	}
	return twin.result.ViolationList, errors.Join(ctx.Err(), twin.saveHistory())
}

// Package torture runs real clients against real servers while faults rain on
// both, and then judges what the clients were told. README.md describes it.
//
//	load     the clients, and the audit that follows them
//	nemesis  the faults
//	record   what both write down
//	judge    the checks
package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/judge"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
	"github.com/tallowmere/bastion/lab/internal/torture/nemesis"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	clientProcesses = 4
	searchTimeout   = 30 * time.Second
)

// Config describes a run.
type Config struct {
	Seed     uint64
	Duration time.Duration
	Timing
	// Cell, if set, has the addresses of a cell that is already up, and that
	// something else strikes. Otherwise the run starts one from Program.
	Cell    string
	Program string
	// Clients is a command that calls load.Serve.
	Clients []string
	// Python is the directory of the Python package, and Jar is the Java library, if one of those is to take the Go client's place.
	Python, Jar string
	// Agents has the Java library's calls go through agents.
	Agents bool
	// NoNetwork is why links cannot be cut, or nil if they can.
	NoNetwork error
	// Trials, unless it is empty, means no storms, and only trials of these kinds of fault.
	Trials []string
	// Rules adds clients of quotas, and of ZooKeeper's ACLs, TTLs and containers, to a cell of the run's own.
	Rules bool
	// Dir is where the run makes its temporary directory, "" for the usual
	// place. The logs are left there after a violation or an error, and always with Keep.
	Dir    string
	Keep   bool
	Report func(format string, args ...any)
}

type run struct {
	Config
	dir       string
	layout    load.Layout
	language  load.Language
	clients   []*load.Process
	recipes   load.RecipeUsers
	zkUsers   load.ZKUsers
	ruleUsers load.RuleUsers
	history   record.History
	result    Result

	collected bool // history has all that the clients did
}

func newRun(cfg Config, dir string) *run {
	r := &run{Config: cfg, dir: dir, layout: load.Layout{Root: fmt.Sprintf("/torture/%d-%08x", cfg.Seed, rand.Uint32())}}
	r.history.Leases = cfg.Leases
	r.result = Result{Seed: cfg.Seed, Timing: cfg.Timing.String(), FaultsByKind: map[string]int{}, ViolationsByPromise: map[string]int{}}
	return r
}

// Run returns an error only if it could reach no verdict. It leaves no process behind.
func Run(ctx context.Context, cfg Config) (_ *Result, err error) {
	dir, err := os.MkdirTemp(cfg.Dir, "bastion-torture-")
	if err != nil {
		return nil, err
	}
	r := newRun(cfg, dir)
	r.language = load.Language{Python: cfg.Python, Agents: cfg.Agents}
	if cfg.Jar != "" {
		r.language.Java, err = load.CompileBridge(ctx, cfg.Jar, filepath.Join(dir, "java"))
	}
	switch {
	case err != nil:
	case cfg.Cell != "":
		err = r.againstOtherCell(ctx)
	default:
		err = r.againstOwnCell(ctx)
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		r.judge()
	}
	if hasFailed := r.result.Violations > 0 || err != nil && ctx.Err() == nil; hasFailed || cfg.Keep {
		r.result.Kept = r.dir
		if err != nil {
			err = fmt.Errorf("%w\nlogs are in %s", err, r.dir)
		}
		return &r.result, errors.Join(err, r.listFaults(), r.saveHistory())
	}
	return &r.result, errors.Join(err, os.RemoveAll(r.dir))
}

// againstOtherCell knows nothing of the faults, so allows for any at any time.
func (r *run) againstOtherCell(ctx context.Context) error {
	defer r.killClients()
	if err := nemesis.AwaitHealth(ctx, r.Cell, nil); err != nil {
		return fmt.Errorf("the cell must be well to begin with: %w", err)
	}
	if err := r.makeLayout(ctx, r.Cell); err != nil {
		return err
	}
	if err := r.startClients(clientProcesses, func(int) (string, netip.Addr) { return r.Cell, netip.Addr{} }); err != nil {
		return err
	}
	begin := history.Now()
	r.Report("the load has begun, under %s: faults may start, and must be over in %v", r.layout.Root, r.Duration)
	select {
	case <-time.After(r.Duration):
	case <-ctx.Done():
		return nil
	}
	r.history.Faults = []record.Fault{{Kind: "unknown", Begin: begin, End: history.Now(), Silences: true}}
	r.Report("no more faults: waiting for the cell to recover")
	began := time.Now()
	if err := nemesis.AwaitHealth(ctx, r.Cell, nil); err != nil {
		r.result.violate(record.Violation{Promise: "recovery", What: err.Error()})
		return nil
	}
	r.result.RecoverySeconds = time.Since(began).Seconds()
	r.finalChecks(ctx, r.Cell)
	return nil
}

// makeLayout makes the run's directory, by which its clients know their cell.
func (r *run) makeLayout(ctx context.Context, cell string) error {
	ctx, cancel := context.WithTimeout(ctx, nemesis.RecoverWithin)
	defer cancel()
	auditor, err := load.NewAuditor(ctx, cell, r.layout)
	if err != nil {
		return fmt.Errorf("making %s: %w", r.layout.Root, err)
	}
	auditor.Close()
	return nil
}

// startClients asks place where each process is to dial, and from which address.
func (r *run) startClients(processes int, place func(i int) (cell string, from netip.Addr)) error {
	cfg := load.Config{Layout: r.layout, Start: history.Now(), Language: r.language, Restored: r.history.LocksBarredUntil != 0}
	for i := range processes {
		cfg.Cell, cfg.From = place(i)
		cfg.Seed, cfg.Steady = r.Seed*clientProcesses+uint64(i), i%2 == 0
		if i >= clientProcesses/2 { // so that some stay with a deposed master, or an isolated proxy
			cfg.Placement = bastion.Sticky
		}
		name := fmt.Sprint("c", i+1)
		cfg.Zone = r.zones()[name]
		p, err := load.Start(name, r.Clients, cfg)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, p)
		if r.hasRecipes() {
			if err := r.recipes.Start(cfg); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasRecipes is false for another's cell, which may be too old for them, and for a restored one, which grants no lock.
func (r *run) hasRecipes() bool { return r.Cell == "" && r.history.LocksBarredUntil == 0 }

func (r *run) killClients() {
	r.recipes.Stop()
	r.zkUsers.Stop()
	r.ruleUsers.Stop()
	for _, p := range r.clients {
		p.Kill()
	}
}

// judge needs every client's history, without which there has been a violation already.
func (r *run) judge() {
	if !r.collected {
		return
	}
	r.Report("checking %d operations", len(r.history.Ops))
	r.result.countOps(&r.history, judge.Judge(&r.history, judge.Options{SearchTimeout: searchTimeout, Pages: r.dir}))
}

// listFaults writes them beside the logs, with times to match.
func (r *run) listFaults() error {
	var text strings.Builder
	for _, f := range r.history.Faults {
		fmt.Fprintln(&text, f.Begin, "to", f.End, f.Kind, f.Victims)
	}
	return os.WriteFile(filepath.Join(r.dir, "faults.log"), []byte(text.String()), 0o600)
}

func (r *run) saveHistory() error {
	text, err := json.Marshal(r.history)
	return errors.Join(err, os.WriteFile(filepath.Join(r.dir, "history.json"), text, 0o600))
}

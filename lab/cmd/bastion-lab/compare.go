package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/compare"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/peak"
	"github.com/tallowmere/bastion/lab/internal/workload"
	"github.com/tallowmere/bastion/lab/workloads"
)

var jobNames = []string{string(compare.Main), string(compare.Fanout), string(compare.Peak)}

type compareFlags struct {
	runFlags
	systems, jobs []string
	runs          int
	fanoutScale   float64
	out           string

	configs map[string]local.Config // by system
}

func compareCommand() *cobra.Command {
	var f compareFlags
	cmd := &cobra.Command{
		Use:   "compare FILE --out DIR",
		Short: "Run a workload, fanout and peak on Bastion, etcd and ZooKeeper in turn, and write a table and plots",
		Long: "Run a workload, fanout and peak on Bastion, etcd and ZooKeeper in turn, and write a table and plots.\n" +
			"Runs are added to those already in DIR, so a comparison can be made a piece at a time.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.compare(cmd.Context(), args[0]) },
	}
	f.registerProcesses(cmd)
	flags := cmd.Flags()
	flags.Float64Var(&f.Scale, "scale", 0, "the scale of FILE (default: that of the runs in DIR, or else the most that all are found to hold)")
	flags.Float64Var(&f.fanoutScale, "fanout-scale", 0, "the scale of fanout (default: that of the runs in DIR, or else 1)")
	flags.StringSliceVar(&f.systems, "systems", comparedSystems, "the systems to run")
	flags.StringSliceVar(&f.jobs, "jobs", jobNames, "what to run on each: main is FILE")
	flags.IntVar(&f.runs, "runs", 1, "how many times to run each; 0 only draws")
	flags.StringVar(&f.out, "out", "", "keep the runs, the table and the plots in this `directory`")
	return cmd
}

func (f *compareFlags) compare(ctx context.Context, file string) (err error) {
	if f.out == "" || len(f.systems) == 0 || slices.ContainsFunc(f.jobs, func(job string) bool { return !slices.Contains(jobNames, job) }) {
		return fmt.Errorf("give --out, at least one system, and --jobs from among %s", strings.Join(jobNames, ", "))
	}
	if f.Workload, err = readWorkload(file, 1); err != nil {
		return err
	}
	c, err := compare.Open(f.out)
	if err != nil {
		return err
	}
	f.Scale, f.fanoutScale = cmp.Or(f.Scale, c.Scale(compare.Main)), cmp.Or(f.fanoutScale, c.Scale(compare.Fanout), 1)
	if f.runs > 0 {
		if err := f.prepare(ctx); err != nil {
			return err
		}
	}
	w, err := workload.Parse(f.Workload, cmp.Or(f.Scale, 1))
	if err != nil {
		return err
	}
	fanout, err := workload.Parse(workloads.Fanout, f.fanoutScale)
	if err != nil {
		return err
	}
	if err := errors.Join(c.Admits(compare.Main, w), c.Admits(compare.Fanout, fanout)); err != nil {
		return err
	}
	status := f.runAll(ctx, c)
	fmt.Print(c.Table())
	return cmp.Or(c.Draw(w), status)
}

// prepare sees that every system can be run, and settles the scale.
func (f *compareFlags) prepare(ctx context.Context) (err error) {
	f.configs = map[string]local.Config{}
	anyPeer := false
	for _, name := range f.systems {
		cfg, err := f.configure(systemFlags{name: name})
		if err != nil {
			return err
		}
		if cfg.System.Traits().Peer {
			cfg.Proxies, anyPeer = 0, true
		}
		f.configs[name] = cfg
	}
	if !slices.Contains(f.jobs, string(compare.Main)) {
		return nil
	}
	if err := f.arrangeIsolation(ctx, anyPeer); err != nil || f.Scale != 0 {
		return err
	}
	if f.Scale, err = local.PeerScale(f.Workload); err != nil {
		return err
	}
	f.Scale, err = compare.LargestScale(f.Workload, f.Scale, f.untuned(), func(system string, file []byte, scale float64) (*figures.Result, error) {
		return f.play(ctx, system, file, scale)
	}, report)
	return err
}

// untuned leaves out a tuned system whose defaults are run too. The two differ
// only in how they meet faults.
func (f *compareFlags) untuned() []string {
	return slices.DeleteFunc(slices.Clone(f.systems), func(name string) bool {
		family, tuned := strings.CutSuffix(name, "-tuned")
		return tuned && slices.Contains(f.systems, family)
	})
}

// runAll takes the systems in turn, so that a slow spell of the machine falls
// on all. A run with no result does not stop the rest, and is in the table.
// So are a peer's violations, which are not ours to fail on.
func (f *compareFlags) runAll(ctx context.Context, c *compare.Comparison) error {
	var status exitStatus
	for _, job := range slices.Repeat(f.jobs, max(f.runs, 0)) {
		systems := f.untuned()
		if compare.Job(job) == compare.Main {
			systems = f.systems
		}
		for _, system := range systems {
			run, its := f.runOne(ctx, compare.Job(job), system)
			if err := context.Cause(ctx); err != nil {
				return err
			}
			if err := c.Add(run); err != nil {
				return err
			}
			status = max(status, its)
		}
	}
	if status == 0 {
		return nil
	}
	return status
}

func (f *compareFlags) runOne(ctx context.Context, job compare.Job, system string) (compare.Run, exitStatus) {
	report("%s: %s", system, job)
	run := compare.Run{Job: job, System: system}
	var err error
	switch job {
	case compare.Main:
		run.Result, err = f.play(ctx, system, f.Workload, f.Scale)
	case compare.Fanout:
		run.Result, err = f.play(ctx, system, workloads.Fanout, f.fanoutScale)
	case compare.Peak:
		run.Peak, err = findPeak(ctx, peak.Usual, f.configs[system])
	}
	switch {
	case err != nil:
		report("%s gave no result: %v", system, err)
		return compare.Run{Job: job, System: system, Failure: err.Error()}, trouble
	case f.configs[system].System.Traits().Peer:
	case run.Result != nil && run.Result.Err() != nil, run.Peak != nil && run.Peak.Violations > 0:
		return run, broken
	}
	return run, 0
}

func (f *compareFlags) play(ctx context.Context, system string, file []byte, scale float64) (*figures.Result, error) {
	defer debug.FreeOSMemory() // now, and not during the next run
	cfg := f.configs[system]
	cfg.Workload, cfg.Scale = file, scale
	return local.Run(ctx, cfg)
}

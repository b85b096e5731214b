package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/compare"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

type compareFlags struct {
	runFlags
	systems []string
	runs    int
	out     string
}

func compareCommand() *cobra.Command {
	var f compareFlags
	cmd := &cobra.Command{
		Use:   "compare FILE --out DIR",
		Short: "Run a workload on Bastion, etcd and ZooKeeper in turn, and write a table and plots",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return f.compare(cmd.Context(), args[0]) },
	}
	f.registerProcesses(cmd)
	flags := cmd.Flags()
	flags.Float64Var(&f.Scale, "scale", 0, "multiply sessions, rates and counts by this (default: the most that all can hold)")
	flags.StringSliceVar(&f.systems, "systems", systemNames, "the systems to run")
	flags.IntVar(&f.runs, "runs", 1, "how many times to run each")
	flags.StringVar(&f.out, "out", "", "write the table, the plots and each run's result in this `directory`")
	return cmd
}

func (f *compareFlags) compare(ctx context.Context, file string) (err error) {
	if f.out == "" || f.runs < 1 || len(f.systems) == 0 {
		return errors.New("give --out, and at least one run of one system")
	}
	if f.Workload, err = readWorkload(file, 1); err == nil && f.Scale == 0 {
		f.Scale, err = local.PeerScale(f.Workload)
	}
	if err != nil {
		return err
	}
	w, err := workload.Parse(f.Workload, f.Scale)
	if err != nil {
		return err
	}
	configs, err := f.configureAll()
	if err != nil {
		return err
	}
	if err := f.arrangeIsolation(ctx, slices.ContainsFunc(configs, func(c local.Config) bool { return c.System.Traits().Peer })); err != nil {
		return err
	}
	if err := os.MkdirAll(f.out, 0o777); err != nil {
		return err
	}
	return f.runAll(ctx, compare.New(w, f.systems), configs)
}

func (f *compareFlags) configureAll() (configs []local.Config, err error) {
	for _, name := range f.systems {
		cfg, err := f.configure(systemFlags{name: name})
		if err != nil {
			return nil, err
		}
		if cfg.System.Traits().Peer {
			cfg.Proxies = 0
		}
		configs = append(configs, cfg)
	}
	return configs, nil
}

// runAll takes the systems in turn, so that a slow spell of the machine falls
// on all. A run with no result does not stop the rest, and is in the table.
// So are a peer's violations, which are not ours to fail on.
func (f *compareFlags) runAll(ctx context.Context, c *compare.Comparison, configs []local.Config) (status error) {
	for run := 1; run <= f.runs; run++ {
		for i, name := range f.systems {
			report("%s, run %d of %d", name, run, f.runs)
			result, err := local.Run(ctx, configs[i])
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			c.Add(i, result, err)
			if err != nil {
				report("%s gave no result: %v", name, err)
				status = exitStatus(trouble)
			} else if err := writeJSON(filepath.Join(f.out, fmt.Sprintf("%s-%d.json", name, run)), result); err != nil {
				return err
			} else if result.Err() != nil && !configs[i].System.Traits().Peer && status == nil {
				status = exitStatus(broken)
			}
			if err := c.Save(f.out); err != nil {
				return err
			}
			debug.FreeOSMemory() // now, and not during the next run
		}
	}
	fmt.Print(c.Table())
	return status
}

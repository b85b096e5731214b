package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/peak"
)

type peakFlags struct {
	runFlags
	search peak.Search
}

func peakCommand() *cobra.Command {
	var f peakFlags
	cmd := &cobra.Command{
		Use:   "peak",
		Short: "Find the most 1 KiB writes a second, on skewed keys, with p99 under 100 ms",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return f.peak(cmd.Context()) },
	}
	f.register(cmd)
	return cmd
}

func (f *peakFlags) register(cmd *cobra.Command) {
	f.runFlags.register(cmd)
	flags := cmd.Flags()
	flags.Float64Var(&f.search.From, "from", 10_000, "the first `rate` to try")
	flags.Float64Var(&f.search.To, "to", 1_000_000, "the highest `rate` to try")
	flags.DurationVar(&f.search.Trial, "trial", 8*time.Second, "how long each rate is timed")
}

func (f *peakFlags) peak(ctx context.Context) error {
	cfg, err := f.prepare()
	if err != nil {
		return err
	}
	result, err := f.find(ctx, cfg)
	if err != nil {
		return err
	}
	fmt.Printf("checked_ops   %d\nviolations    %d\np99_ms        %.1f\nwrites_per_s  %.0f\n", result.CheckedOps, result.Violations, result.P99Ms, result.WritesPerS)
	return verdict(f.json, result, result.Violations > 0)
}

func (f *peakFlags) find(ctx context.Context, cfg local.Config) (*peak.Result, error) {
	cfg.Scale, cfg.Report = 1, func(string, ...any) {}
	if cfg.Shards == local.Enough {
		cfg.Shards = peak.Shards
	}
	return f.search.Run(ctx, report, func(workload []byte) (*figures.Result, error) {
		cfg.Workload = workload
		return local.Run(ctx, cfg)
	})
}

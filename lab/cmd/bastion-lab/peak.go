package main

import (
	"context"
	"errors"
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
		Short: "Find the most 1 KiB writes, or uncached reads, a second, on skewed keys, with p99 under 100 ms",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return f.peak(cmd.Context()) },
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&f.search.Reads, "reads", false, "find the most linearizable reads that bypass the cache, in place of writes")
	cmd.Flags().DurationVar(&f.search.Hold, "hold", 0, "report only a rate that has been kept up for this long")
	return cmd
}

func (f *peakFlags) register(cmd *cobra.Command) {
	f.runFlags.register(cmd)
	flags := cmd.Flags()
	flags.Float64Var(&f.search.From, "from", peak.Usual.From, "the first `rate` to try")
	flags.Float64Var(&f.search.To, "to", peak.Usual.To, "the highest `rate` to try")
	flags.DurationVar(&f.search.Trial, "trial", peak.Usual.Trial, "how long each rate is timed")
	flags.DurationVar(&f.search.Slack, "slack", 0, "how much longer than usual to wait for a trial to start and finish")
}

func (f *peakFlags) peak(ctx context.Context) error {
	cfg, err := f.prepare()
	if err != nil {
		return err
	}
	result, err := findPeak(ctx, f.search, cfg)
	if errors.Is(err, peak.ErrNoRate) {
		return errors.Join(err, finish(f.json, result, false)) // the trials say why
	}
	if err != nil {
		return err
	}
	rate := result.WritesPerS
	if f.search.Reads {
		rate = result.ReadsPerS
	}
	fmt.Printf("checked_ops   %d\nviolations    %d\np99_ms        %.1f\n%-13s %.0f\n", result.CheckedOps, result.Violations, result.P99Ms, f.search.Unit()+"_per_s", rate)
	return finish(f.json, result, result.Violations > 0)
}

func findPeak(ctx context.Context, search peak.Search, cfg local.Config) (*peak.Result, error) {
	cfg.Scale, cfg.Report = 1, func(string, ...any) {}
	return search.Run(ctx, report, func(workload []byte, limit time.Duration) (*figures.Result, error) {
		trial, cancel := context.WithTimeoutCause(ctx, limit, peak.ErrBacklog)
		defer cancel()
		cfg.Workload = workload
		return local.Run(trial, cfg)
	})
}

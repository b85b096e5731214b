package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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
	flags := cmd.Flags()
	flags.Float64Var(&f.search.From, "from", 10_000, "the first `rate` to try")
	flags.Float64Var(&f.search.To, "to", 1_000_000, "the highest `rate` to try")
	flags.DurationVar(&f.search.Trial, "trial", 8*time.Second, "how long each rate is timed")
	return cmd
}

func (f *peakFlags) peak(ctx context.Context) error {
	cfg, err := f.configure(f.system)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Dir(f.json)); err != nil {
		return fmt.Errorf("--json: %w", err)
	}
	cfg.Scale, cfg.Report = 1, func(string, ...any) {}
	if cfg.Shards == local.Enough {
		cfg.Shards = peak.Shards
	}
	result, err := f.search.Run(ctx, report, func(workload []byte) (*figures.Result, error) {
		cfg.Workload = workload
		return local.Run(ctx, cfg)
	})
	if err != nil {
		return err
	}
	fmt.Printf("checked_ops   %d\nviolations    %d\np99_ms        %.1f\nwrites_per_s  %.0f\n", result.CheckedOps, result.Violations, result.P99Ms, result.WritesPerS)
	if f.json != "" {
		err = writeJSON(f.json, result)
	}
	if err == nil && result.Violations > 0 {
		return exitStatus(broken)
	}
	return err
}

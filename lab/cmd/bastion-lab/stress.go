package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/stress"
)

// driverGCPercent is for a command that makes load in its own process.
const driverGCPercent = 400

func overloadCommand() *cobra.Command {
	var f peakFlags
	var o stress.Overload
	cmd := &cobra.Command{
		Use:   "overload",
		Short: "Find the peak, offer twice as many writes, and see what becomes of them",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return f.overload(cmd.Context(), o) },
	}
	f.register(cmd)
	cmd.Flags().Float64Var(&o.PeakPerS, "peak", 0, "take this `rate` as the peak, and do not search")
	cmd.Flags().Float64Var(&o.Factor, "factor", 2, "offer this many times the peak")
	cmd.Flags().DurationVar(&o.Deadline, "deadline", time.Second, "how long each caller waits")
	cmd.Flags().IntVar(&o.Offerers, "offerers", 0, "processes that make the offer (default: as many as needed)")
	return cmd
}

// offerCommand is how the lab runs itself as each of overload's offerers.
func offerCommand() *cobra.Command {
	var f driverFlags
	cmd := &cobra.Command{
		Use:    "offer",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := f.clientsSystem()
			if err != nil {
				return err
			}
			return stress.RunOfferer(cmd.Context(), s, os.Stdin, os.Stdout)
		},
	}
	f.register(cmd)
	return cmd
}

func (f *peakFlags) overload(ctx context.Context, o stress.Overload) error {
	if o.Trial = f.search.Trial; o.PeakPerS < 0 || o.Factor <= 0 || o.Deadline <= 0 || o.Offerers < 0 {
		return errors.New("--peak, --factor, --deadline and --offerers must be above zero")
	}
	cfg, err := f.prepare()
	if err != nil {
		return err
	}
	if o.PeakPerS == 0 {
		found, err := findPeak(ctx, f.search, cfg)
		if err != nil {
			return err
		}
		if o.PeakPerS = found.WritesPerS; found.Violations > 0 {
			report("%d violations on the way to the peak: %v", found.Violations, found.ViolationExamples)
			return exitStatus(broken)
		}
	}
	o.Offerer = []string{cfg.Shard[0], "offer", "--system", f.system.name}
	out, err := o.Run(ctx, cfg)
	if err != nil {
		return err
	}
	if out.DriverLagP99Ms > out.DeadlineMs/10 {
		report("the writes were begun too late for these figures to be the servers': try --server-cores, or a quieter machine")
	}
	fmt.Printf("%.0f writes/s wanted and %.0f offered on time, each for %v; driver lag p99 %.1f ms\n\n",
		out.WantedPerS, out.OfferedPerS, o.Deadline, out.DriverLagP99Ms)
	fmt.Printf("%-10s %10s %10s %10s\n", "", "a second", "p50 ms", "p99 ms")
	for i, fate := range []stress.OutcomeStats{out.Completed, out.Refused, out.TimedOut} {
		fmt.Printf("%-10s %10.0f %10.1f %10.1f\n", []string{"completed", "refused", "timed out"}[i], fate.PerS, fate.P50Ms, fate.P99Ms)
	}
	rest := out.Bystanders
	fmt.Printf("\nbystanders: p99 %.1f ms, %d failed operations; %d unprovoked elections\n\n", rest.SteadyP99Ms, rest.Failed(), rest.UnprovokedElections)
	fmt.Printf("violations     %d\nsessions_lost  %d\nshare_of_peak  %.2f\n", rest.Violations, out.SessionsLost, out.ShareOfPeak)
	return finish(f.json, out, rest.Violations+out.SessionsLost > 0)
}

type neighbourFlags struct {
	runFlags
	trial    time.Duration
	rewrites float64
}

func neighboursCommand() *cobra.Command {
	var f neighbourFlags
	cmd := &cobra.Command{
		Use:       "neighbours [flood|bulk|fanout]...",
		Short:     "Time a steady load with and without one client that has no manners",
		ValidArgs: []string{"flood", "bulk", "fanout"},
		Args:      cobra.OnlyValidArgs,
		RunE:      func(cmd *cobra.Command, args []string) error { return f.try(cmd.Context(), args) },
	}
	f.register(cmd)
	cmd.Flags().Float64Var(&f.Scale, "scale", 1, "multiply the sessions, rates and counts of all but the neighbour by this")
	cmd.Flags().DurationVar(&f.trial, "trial", 20*time.Second, "how long each run is timed")
	cmd.Flags().Float64Var(&f.rewrites, "rewrites", 5, "how many times a second fanout's neighbour writes")
	return cmd
}

func (f *neighbourFlags) try(ctx context.Context, chosen []string) error {
	cfg, err := f.prepare()
	if err != nil {
		return err
	}
	debug.SetGCPercent(driverGCPercent)
	var results []*stress.NeighbourResult
	failed := false
	fmt.Printf("%-10s %14s %14s %14s %8s\n", "neighbour", "its writes/s", "p99 alone ms", "p99 beside ms", "ratio")
	for _, n := range stress.Neighbours {
		if len(chosen) > 0 && !slices.Contains(chosen, n.Name) {
			continue
		}
		r, err := n.Try(ctx, cfg, f.trial, f.rewrites)
		if err != nil {
			return err
		}
		if err := errors.Join(r.Alone.Err(), r.Beside.Err()); err != nil {
			report("%s: %v", n.Name, err)
			failed = true
		}
		fmt.Printf("%-10s %14.0f %14.2f %14.2f %8.2f\n", n.Name, r.WritesPerS, r.AloneP99Ms, r.P99Ms, r.Ratio)
		results = append(results, r)
	}
	return finish(f.json, results, failed)
}

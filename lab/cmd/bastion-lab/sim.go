//go:build !against

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/sim"
)

// simGCPercent trades memory, of which a seed needs little, for time.
const simGCPercent = 1600

func simCommand() *cobra.Command {
	var (
		seeds, jsonFile string
		trace           bool
	)
	cmd := &cobra.Command{
		Use:   "sim --seeds A-B",
		Short: "Run the cores on a simulated clock, network and disk, under faults",
		Long:  "Each seed is one cell's life under faults, and replays exactly. Seeds run on all cores, or on GOMAXPROCS of them.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			first, last, err := parseSeeds(seeds)
			if err != nil {
				return err
			}
			if trace && first != last {
				return errors.New("--trace is for one seed: give --seeds N")
			}
			return concludeSim(simulate(cmd.Context(), first, last, trace), cmd.Context().Err(), jsonFile)
		},
	}
	cmd.Flags().StringVar(&seeds, "seeds", "1-1000", "the first and last seed, or just one")
	cmd.Flags().StringVar(&jsonFile, "json", "", "write the result to this `file` too")
	cmd.Flags().BoolVar(&trace, "trace", false, "print all that happens in one seed")
	return cmd
}

func parseSeeds(text string) (first, last uint64, err error) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 63)
	last, lastErr := strconv.ParseUint(to, 10, 63)
	if firstErr != nil || lastErr != nil || first > last {
		return 0, 0, fmt.Errorf("--seeds %q is no range of seeds: give one such as 1-1000", text)
	}
	return first, last, nil
}

func simulate(ctx context.Context, first, last uint64, trace bool) (summary sim.Summary) {
	if !trace {
		debug.SetGCPercent(simGCPercent)
		return sim.Sweep(ctx, first, last, runtime.GOMAXPROCS(0), func(v *sim.Violation) { report("%v", v) })
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	result := sim.Run(first, out)
	if result.Violation != nil {
		fmt.Fprintln(out, result.Violation)
	}
	summary.Add(result)
	return summary
}

// concludeSim prints a summary, even of a sweep that was interrupted.
func concludeSim(summary sim.Summary, interrupted error, jsonFile string) error {
	err := errors.Join(summary.Print(os.Stdout), interrupted)
	if jsonFile != "" {
		text, marshalErr := json.MarshalIndent(summary, "", "  ")
		err = errors.Join(err, marshalErr, os.WriteFile(jsonFile, append(text, '\n'), 0o666))
	}
	if err == nil && summary.Violations > 0 {
		report("to see why: bastion-lab sim --seeds %d --trace", summary.Failures[0].Seed)
		return exitStatus(broken)
	}
	return err
}

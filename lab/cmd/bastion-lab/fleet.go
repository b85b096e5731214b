package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/fleet"
)

// leastFleetScale leaves enough files for a session's interests to be distinct.
const leastFleetScale = 0.001

type fleetFlags struct {
	runFlags
	sessions []int
	window   time.Duration
	svg      string
}

func fleetCommand() *cobra.Command {
	f := fleetFlags{runFlags: runFlags{system: systemFlags{name: "bastion"}}}
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Measure the master and its failover against the size of the fleet, with many sessions to a connection",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return f.measure(cmd.Context()) },
	}
	f.registerProcesses(cmd)
	flags := cmd.Flags()
	flags.Lookup("proxies").Hidden = true // the writers have one, and the sessions their own
	flags.IntSliceVar(&f.sessions, "sessions", []int{10_000, 90_000, 270_000, 1_000_000}, "the sizes of fleet to try")
	flags.Float64Var(&f.Scale, "scale", 1, "multiply the files and the writes by this")
	flags.DurationVar(&f.window, "window", 10*time.Second, "how long the master is watched without writes, and with them")
	flags.StringVar(&f.json, "json", "", "write the result to this `file`")
	flags.StringVar(&f.svg, "svg", "", "plot the result in this `file`")
	return cmd
}

func (f *fleetFlags) measure(ctx context.Context) error {
	if slices.Sort(f.sessions); len(f.sessions) == 0 || f.sessions[0] < 1 || f.window <= 0 || f.Scale < leastFleetScale {
		return fmt.Errorf("give --sessions and a --window above zero, and a --scale of at least %g", leastFleetScale)
	}
	cfg, err := f.prepare()
	if _, svgErr := os.Stat(filepath.Dir(f.svg)); err != nil || svgErr != nil {
		return errors.Join(err, svgErr)
	}
	debug.SetGCPercent(driverGCPercent)
	rep := fleet.Report{Label: fleet.Label}
	for _, n := range f.sessions {
		r, err := fleet.Run(ctx, cfg, n, f.window)
		if err != nil {
			return fmt.Errorf("with %d sessions: %w", n, err)
		}
		rep.Add(r)
	}
	fmt.Print(rep.Table())
	if f.svg != "" {
		if err := os.WriteFile(f.svg, []byte(rep.SVG()), 0o666); err != nil {
			return err
		}
	}
	return finish(f.json, rep, slices.ContainsFunc(rep.Results, (*fleet.Result).Failed))
}

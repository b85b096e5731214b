package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/workload"
	"github.com/tallowmere/bastion/lab/workloads"
)

type runFlags struct {
	local.Config
	system        systemFlags
	program, json string
	// mayPause lets a pause stand in for isolation that the machine forbids.
	mayPause bool
}

func (f *runFlags) register(cmd *cobra.Command) {
	f.system.register(cmd)
	cmd.Flags().StringVar(&f.json, "json", "", "write the result to this `file`")
	f.registerProcesses(cmd)
}

func (f *runFlags) registerProcesses(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.program, "bastion", "", "the bastion `program` (default: the one beside bastion-lab)")
	flags.StringVar(&f.Dir, "dir", "", "put the temporary data under this `directory`, which should be on a real disk")
	flags.BoolVar(&f.Keep, "keep", false, "keep the servers' logs and the drivers' histories")
	flags.IntVar(&f.Proxies, "proxies", local.Enough, "proxy processes; 0 puts the clients on the replicas, -1 is as many as needed")
	flags.IntVar(&f.Shards, "shards", local.Enough, "driver processes; -1 is as many as needed")
	// --server-cores gains drivers that can offer more than the servers' peak; there is no gain in speed to measure. It is off
	// because it takes cores from the servers. Turn it on to study an overload. See journal/overload.md.
	flags.IntVar(&f.ServerCores, "server-cores", 0, "hold the servers to this many cores, and the drivers to the others (default: all share all)")
}

func runCommand() *cobra.Command {
	var f runFlags
	var amendments, without []string
	var rate float64
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Start a cell on this machine, run a workload, and check every answer",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if cmd.Flags().Changed("rate") {
				amendments = append(amendments, "rate: "+strconv.FormatFloat(rate, 'f', -1, 64))
			}
			if f.Workload, err = readWorkload(args[0], f.Scale, amendments...); err != nil {
				return err
			}
			if f.Workload, err = workload.Without(f.Workload, without...); err != nil {
				return err
			}
			f.CountTraffic = true
			return f.run(cmd.Context())
		},
	}
	f.register(cmd)
	cmd.Flags().Float64Var(&f.Scale, "scale", 1, "multiply sessions, rates and counts by this")
	cmd.Flags().Float64Var(&rate, "rate", 1, "multiply every rate by this, and no count")
	// --packed lets 32 cores hold a million sessions, where they hold 250,000 with sockets. It is off because it leaves out what
	// sockets cost clients and proxies. Turn it on to measure the replicas under a large fleet. See journal/packed.md.
	cmd.Flags().BoolVar(&f.Packed, "packed", false, "run the proxies inside the drivers, so that sessions need no sockets")
	cmd.Flags().StringArrayVar(&amendments, "set", nil, "replace a top-level key of the file, as in 'duration: 30m' or 'events: []'")
	cmd.Flags().IntVar(&f.Replicas, "replicas", local.Replicas, "how many the cell has")
	cmd.Flags().StringVar(&f.Profiles, "profiles", "", "save CPU profiles of the 10 s after the warm-up in this `directory`")
	cmd.Flags().StringSliceVar(&without, "without", nil, "leave out the events that do these `actions`, such as slow_disk")
	return cmd
}

func demoCommand() *cobra.Command {
	f := runFlags{mayPause: true}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run the main job at a size that suits this machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.Workload = workloads.Tallowmere
			if f.Scale == 0 {
				f.Scale = local.DemoScale(cmp.Or(f.Dir, os.TempDir()))
			}
			return f.run(cmd.Context())
		},
	}
	f.register(cmd)
	cmd.Flags().Float64Var(&f.Scale, "scale", 0, "multiply sessions, rates and counts by this (default: to suit the machine)")
	return cmd
}

func readWorkload(file string, scale float64, amendments ...string) ([]byte, error) {
	text, err := workload.ReadFile(file)
	if err == nil {
		text, err = workload.Amend(text, amendments...)
	}
	if err != nil {
		return nil, err
	}
	if _, err := workload.Parse(text, scale); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return text, nil
}

func (f *runFlags) run(ctx context.Context) (err error) {
	if f.Config, err = f.prepare(); err != nil {
		return err
	}
	if err := f.arrangeIsolation(ctx, f.System.Traits().Peer); err != nil {
		return err
	}
	result, err := local.Run(ctx, f.Config)
	if err != nil {
		return err
	}
	return conclude(result, f.json)
}

// prepare is configure, once it knows that there will be somewhere to put the result.
func (f *runFlags) prepare() (local.Config, error) {
	if _, err := os.Stat(filepath.Dir(f.json)); err != nil {
		return local.Config{}, fmt.Errorf("--json: %w", err)
	}
	return f.configure(f.system)
}

// configure returns the Config for a system, once it knows that its servers can be run.
func (f *runFlags) configure(choice systemFlags) (local.Config, error) {
	cfg := f.Config
	self, err := os.Executable()
	if err != nil {
		return cfg, err
	}
	if cfg.System, err = choice.system(cmp.Or(f.program, filepath.Join(filepath.Dir(self), "bastion")), self); err != nil {
		return cfg, err
	}
	cfg.Shard, cfg.Report = []string{self, "shard", "--system", choice.name}, report
	cfg.TLS = choice.tls
	return cfg, installed(cfg.System)
}

var errNeedsRoot = errors.New("only root can cut a peer's server off: run as root, or use pause events")

// arrangeIsolation returns nil if the run can go on in this process, and the
// exitStatus of the rerun if it needed a network of its own.
func (f *runFlags) arrangeIsolation(ctx context.Context, ofPeers bool) error {
	w, err := workload.Parse(f.Workload, 1)
	if err != nil || cell.InOwnNetwork() || !w.Has(workload.Isolations...) && !w.Has(workload.LinkFaults...) {
		return err
	}
	if ofPeers && !w.Has(workload.LinkFaults...) && os.Geteuid() != 0 {
		return errNeedsRoot
	}
	switch status, err := cell.RerunInOwnNetwork(ctx); {
	case err == nil:
		return exitStatus(status)
	case !errors.Is(err, cell.ErrNoNetwork):
		return err
	case f.mayPause:
		report("%v, so the master will be paused instead of cut off", err)
		f.PauseToIsolate = true
		return nil
	default:
		return fmt.Errorf("this workload has faults of the network, but %w: run as root, allow user namespaces, or use pause events", err)
	}
}

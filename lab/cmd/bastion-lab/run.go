package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
	"github.com/tallowmere/bastion/lab/workloads"
)

// systemFlags choose the system under test.
type systemFlags struct {
	name string
	tls  bool
}

func (f *systemFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.name, "system", "bastion", "bastion, etcd or zookeeper")
	cmd.Flags().BoolVar(&f.tls, "tls", false, "connect with TLS")
}

type runFlags struct {
	local.Config
	system        systemFlags
	program, json string
	// mayPause lets a pause stand in for isolation that the machine forbids.
	mayPause bool
}

func (f *runFlags) register(cmd *cobra.Command) {
	f.system.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.json, "json", "", "write the result to this `file`")
	flags.StringVar(&f.program, "bastion", "", "the bastion `program` (default: the one beside bastion-lab)")
	flags.StringVar(&f.Dir, "dir", "", "put the temporary data under this `directory`, which should be on a real disk")
	flags.BoolVar(&f.Keep, "keep", false, "keep the servers' logs and the drivers' histories")
	flags.IntVar(&f.Proxies, "proxies", local.Enough, "proxy processes; 0 puts the clients on the replicas, -1 is as many as needed")
	flags.IntVar(&f.Shards, "shards", local.Enough, "driver processes; -1 is as many as needed")
}

func runCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Start a cell on this machine, run a workload, and check every answer",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if f.Workload, err = readWorkload(args[0], f.Scale); err != nil {
				return err
			}
			return f.run(cmd.Context())
		},
	}
	f.register(cmd)
	cmd.Flags().Float64Var(&f.Scale, "scale", 1, "multiply sessions, rates and counts by this")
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

func readWorkload(file string, scale float64) ([]byte, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	if _, err := workload.Parse(text, scale); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return text, nil
}

func (f *runFlags) run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program := cmp.Or(f.program, filepath.Join(filepath.Dir(self), "bastion"))
	if f.System, err = system.New(f.system.name, program, f.system.tls); err != nil {
		return err
	}
	if _, err := exec.LookPath(program); err != nil {
		return fmt.Errorf("%w: run make build, or name the program with --bastion", err)
	}
	if _, err := os.Stat(filepath.Dir(f.json)); err != nil {
		return fmt.Errorf("--json: %w", err)
	}
	if err := f.arrangeIsolation(ctx); err != nil {
		return err
	}
	f.Shard, f.Report = []string{self, "shard", "--system", f.system.name}, report
	result, err := local.Run(ctx, f.Config)
	if err != nil {
		return err
	}
	return conclude(result, f.json)
}

// arrangeIsolation returns nil if the run can go on in this process, and the
// exitStatus of the rerun if it needed a network of its own.
func (f *runFlags) arrangeIsolation(ctx context.Context) error {
	w, err := workload.Parse(f.Workload, f.Scale)
	if err != nil || cell.InOwnNetwork() || !w.Has(workload.IsolateMaster, workload.IsolateReplica) {
		return err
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
		return fmt.Errorf("this workload cuts servers off, but %w: run as root, allow user namespaces, or use pause events", err)
	}
}

//go:build !against

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/torture"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
)

type tortureFlags struct {
	torture.Config
	json string
}

func tortureCommand() *cobra.Command {
	var f tortureFlags
	cmd := &cobra.Command{
		Use:   "torture",
		Short: "Strike real servers and clients with random faults, and check every promise",
		Long: `Strike real servers and clients with random faults, and check every promise.

It starts a cell of its own: with short leases if the seed is odd, and the shipped ones if it is even.
Half of each have zones: those that leave 2 or 3 when divided by 4.
With --cell it only loads and checks one that is already up, and leaves the faults to you. They must
be over when --duration is, and the lease flags must match the cell's.
lab/internal/torture/README.md has more.`,
		Example: "  bastion-lab torture --seed 1 --duration 10m --json result.json",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.Seed, "seed", 1, "chooses the faults and the operations, though real time keeps a run from repeating exactly")
	flags.DurationVar(&f.Duration, "duration", time.Minute, "how long the faults go on")
	flags.StringVar(&f.json, "json", "", "write the result to this `file`")
	flags.StringVar(&f.Cell, "cell", "", "use the cell at these `addresses`, and do no faults")
	flags.StringSliceVar(&f.Trials, "trials", nil, "do no storms, and only trials of P10 under these `kinds` of fault, or all")
	flags.BoolVar(&f.Rules, "rules", false, "also check quotas, and ZooKeeper's ACLs, TTLs and containers")
	flags.StringVar(&f.Program, "bastion", "", "the bastion `program` (default: the one beside bastion-lab)")
	flags.StringVar(&f.Python, "python", "", "use the Python client, from the `directory` that has its package, in place of the Go one")
	flags.StringVar(&f.Jar, "java", "", "use the Java library, from its `jar`, in place of the Go client")
	flags.BoolVar(&f.Agents, "agent", false, "with --java: have its calls go through agents")
	flags.StringVar(&f.Dir, "dir", "", "put the temporary data under this `directory`")
	flags.BoolVar(&f.Keep, "keep", false, "keep the servers' logs and disks (logs are always kept after a failure)")
	flags.DurationVar(&f.Session, "session-lease", 0, "the cell's session lease (default: by the seed, or with --cell as shipped)")
	flags.DurationVar(&f.Cache, "cache-lease", 0, "the cell's cache lease, likewise")
	flags.DurationVar(&f.Grace, "grace", 0, "the cell's grace period, likewise")
	cmd.AddCommand(&cobra.Command{
		Use: "clients", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return load.Serve(os.Stdin, os.Stdout) },
	})
	return cmd
}

func (f *tortureFlags) run(ctx context.Context) error {
	if err := f.complete(); err != nil {
		return err
	}
	if f.Cell == "" && !cell.InOwnNetwork() {
		status, err := cell.RerunInOwnNetwork(ctx)
		if err == nil {
			return exitStatus(status)
		} else if !errors.Is(err, cell.ErrNoNetwork) {
			return err
		}
		f.NoNetwork = err
	}
	result, err := torture.Run(ctx, f.Config)
	if err != nil {
		return err
	}
	fmt.Print(result)
	if f.json != "" {
		text, marshalErr := json.MarshalIndent(result, "", "  ")
		err = errors.Join(marshalErr, os.WriteFile(f.json, append(text, '\n'), 0o666))
	}
	if err == nil && result.Violations > 0 {
		return exitStatus(broken)
	}
	return err
}

// complete fills in the defaults, and says what is wrong with the rest.
func (f *tortureFlags) complete() error {
	if min(f.Session, f.Cache, f.Grace) < 0 || f.Duration <= 0 {
		return errors.New("--duration, the leases and the grace period must be positive")
	}
	if f.Cell != "" && len(f.Trials) > 0 {
		return errors.New("--trials does faults, so it cannot go with --cell")
	}
	if f.Cell != "" && f.Rules {
		return errors.New("--rules sets quotas and needs ZooKeeper's ports, so it cannot go with --cell")
	}
	if f.Jar != "" && (f.Python != "" || f.Cell != "") || f.Jar == "" && f.Agents {
		return errors.New("--java cannot go with --python or --cell, and --agent needs it")
	}
	if _, err := os.Stat(filepath.Dir(f.json)); err != nil {
		return fmt.Errorf("--json: %w", err)
	}
	if _, err := os.Stat(filepath.Join(f.Python, "bastion", "__init__.py")); f.Python != "" && err != nil {
		return fmt.Errorf("--python should be the repository's clients/python: %w", err)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	f.Clients, f.Report = []string{self, "torture", "clients"}, report
	usual := torture.Shipped
	if f.Cell == "" {
		usual = torture.TimingFor(f.Seed)
		f.Program = cmp.Or(f.Program, filepath.Join(filepath.Dir(self), "bastion"))
		if _, err := exec.LookPath(f.Program); err != nil {
			return fmt.Errorf("%w: run make build, or name the program with --bastion", err)
		}
	}
	f.Session, f.Cache, f.Grace = cmp.Or(f.Session, usual.Session), cmp.Or(f.Cache, usual.Cache), cmp.Or(f.Grace, usual.Grace)
	f.ElectionTimeout = usual.ElectionTimeout
	return nil
}

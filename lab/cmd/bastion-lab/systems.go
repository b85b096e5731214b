package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/peer/etcd"
	"github.com/tallowmere/bastion/lab/internal/peer/zookeeper"
	"github.com/tallowmere/bastion/lab/internal/system"
)

var (
	comparedSystems = []string{"bastion", "etcd", "etcd-tuned", "zookeeper", "zookeeper-tuned"}
	systemNames     = slices.Concat(comparedSystems, []string{"bastion-zookeeper"})
)

// systemFlags choose the system under test.
type systemFlags struct {
	name string
	tls  bool
}

func (f *systemFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.name, "system", "bastion", "one of "+strings.Join(systemNames, ", "))
	// --tls gains figures for a cell as it runs in production: a steady p99 of 6.8 to 9.9 ms, against 6.9 in the clear. It is off
	// because the lab runs the other systems only in the clear. Turn it on to measure a change to TLS or ACLs. See journal/tls.md.
	cmd.Flags().BoolVar(&f.tls, "tls", false, "put every connection in mutual TLS, and check every operation against an ACL")
}

// system returns the chosen system. Only its servers need the two programs.
func (f systemFlags) system(bastion, lab string) (system.System, error) {
	if f.tls && f.name != "bastion" {
		return nil, fmt.Errorf("the lab runs only bastion with TLS, not %s: leave out --tls", f.name)
	}
	switch name, tuned := strings.CutSuffix(f.name, "-tuned"); {
	case f.name == "bastion":
		return system.Bastion{Program: bastion}, nil
	case f.name == "bastion-zookeeper":
		return zookeeper.OnBastion{Bastion: system.Bastion{Program: bastion}}, nil
	case name == "etcd":
		return etcd.System{Server: []string{lab, "etcd"}, Tuned: tuned}, nil
	case name == "zookeeper":
		return zookeeper.System{Tuned: tuned}, nil
	}
	return nil, fmt.Errorf("there is no system %q: use one of %s", f.name, strings.Join(systemNames, ", "))
}

func installed(s system.System) error {
	switch s := s.(type) {
	case system.Bastion:
		if _, err := exec.LookPath(s.Program); err != nil {
			return fmt.Errorf("%w: run make build, or name the program with --bastion", err)
		}
	case zookeeper.OnBastion:
		return installed(s.Bastion)
	case zookeeper.System:
		return zookeeper.Installed()
	}
	return nil
}

// etcdCommand is how the lab runs itself as each of etcd's servers.
func etcdCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "etcd DATA ADDR OTHER,OTHER FLAG...",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			return etcd.Serve(args[0], args[1], strings.Split(args[2], ","), args[3:])
		},
	}
}

package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/ops/admin"
)

func (g *globals) roll() *cobra.Command {
	var without []string
	cmd := &cobra.Command{
		Use:   "roll [SERVER...] -- COMMAND [ARG...]",
		Short: "Upgrade or restart a cell's servers, one at a time",
		Long: `Upgrade or restart a cell's servers one at a time, by running COMMAND here for each.

COMMAND finds the server in BASTION_SERVER_NAME, BASTION_SERVER_HOST and BASTION_SERVER_ROLE (replica or proxy).
It is run only while every replica is up and has caught up. No other server is touched if it fails,
if its server has not restarted and served again within --timeout, or if another replica restarts meanwhile.
Proxies must have addresses of their own.
A roll waits for another that is under way, for up to --timeout.

A SERVER is a replica's name, a proxy's address, 'replicas' (the master last) or 'proxies' (those that
'bastion status' lists during the roll). It refuses to begin while one of those is unreachable, from the
cell and from here: start it, or if it is gone for good, run 'bastion retire'.
The command runs twice for a proxy that is cut off, since only its second restart can be seen.
The default is 'replicas proxies'. To undo an upgrade, give 'proxies replicas'.`,
		Example: `  bastion roll --timeout 10m -- sh -c 'ssh root@$BASTION_SERVER_HOST systemctl restart bastion-$BASTION_SERVER_ROLE'`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash < 0 || dash == len(args) {
				return usageError(cmd, "give the command that restarts one server, after --")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			targets := args[:cmd.ArgsLenAtDash()]
			if len(targets) == 0 {
				targets = []string{"replicas", "proxies"}
			}
			return g.rollThrough(targets, without, args[cmd.ArgsLenAtDash():])
		},
	}
	cmd.Flags().StringSliceVar(&without, "without", nil, "the `ADDR,...` of silent proxies to pass over, and leave on the list")
	return cmd
}

func (g *globals) rollThrough(targets, without, command []string) error {
	claim := admin.NewClaim()
	defer claim.Release()
	var roll admin.Roll
	err := g.conn.operate(func(ctx context.Context, cell admin.Cell) (err error) {
		if err := claim.Take(ctx, cell); err != nil {
			return err
		}
		roll, err = cell.PlanRoll(ctx, targets, without...)
		return err
	})
	if err != nil {
		return fmt.Errorf("no server was touched: %w", err)
	}
	for i := 0; i < len(roll.Servers); i++ { //nolint:intrange // the plan can grow
		server := roll.Servers[i]
		err := g.conn.operate(claim.Take)
		if err == nil {
			err = roll.Restart(server, func() error { return g.restart(roll, server, command) })
		}
		if err != nil {
			return fmt.Errorf("stopped at %s %s, with %d of %d done: %w", server.Role, server.Name, i, len(roll.Servers), err)
		}
		if slices.Contains(targets, "proxies") {
			roll.IncludeLateProxies(i + 1)
		}
		done := fmt.Sprintf("%s %s serves again (%d of %d)\n", server.Role, server.Name, i+1, len(roll.Servers))
		if err := g.out.print(map[string]string{"restarted": server.Name, "role": server.Role}, done); err != nil {
			return err
		}
	}
	return nil
}

// restart runs the operator's command for one server, and waits until the cell could spare the next.
func (g *globals) restart(roll admin.Roll, server admin.Server, command []string) error {
	host, _, err := net.SplitHostPort(server.Addr)
	if err != nil {
		return err
	}
	job := exec.Command(command[0], command[1:]...)
	job.Env = append(os.Environ(), "BASTION_SERVER_NAME="+server.Name, "BASTION_SERVER_HOST="+host, "BASTION_SERVER_ROLE="+server.Role)
	job.Stdin = os.Stdin
	job.Stdout = os.Stderr // standard output is for results
	job.Stderr = os.Stderr
	if err := job.Run(); err != nil {
		return exitError{exitNo, fmt.Errorf("%s failed: %w", command[0], err)}
	}
	return g.conn.operate(func(ctx context.Context, cell admin.Cell) error { return cell.AwaitReturn(ctx, roll, server) })
}

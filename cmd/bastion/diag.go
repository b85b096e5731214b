package main

import (
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
)

// diagClient finds the cell, within a --timeout of its own, unless an earlier step has.
func (conn *connector) diagClient() (*diag.Client, error) {
	cell, _, err := conn.dialOptions()
	if err != nil {
		return nil, err
	}
	creds, err := conn.credentials()
	if err != nil {
		return nil, err
	}
	given, _ := address.ParseCell(cell) // dialOptions has checked it
	diagClient := &diag.Client{
		Addrs: given.Addrs, Identity: given.Identity, CellID: conn.cellID, Pinned: conn.pin,
		Dial: creds.ClientDialer(wire.DialerFrom(nil)), LookUp: wire.LookUpServers, Certified: creds != nil,
	}
	if conn.as != "" {
		diagClient.Principal = &pb.Principal{Name: conn.as}
	}
	ctx, cancel := context.WithTimeout(context.Background(), conn.timeout)
	defer cancel()
	err = diagClient.FindCell(ctx)
	conn.cellID = diagClient.CellID
	return diagClient, err
}

// withDiagClient calls use with a diagnostic client, within --timeout.
func withDiagClient[T any](conn *connector, use func(context.Context, *diag.Client) (T, error)) (result T, err error) {
	diagClient, err := conn.diagClient()
	if err != nil {
		return result, err
	}
	defer diagClient.Close()
	ctx, cancel := context.WithTimeout(context.Background(), conn.timeout)
	defer cancel()
	return use(ctx, diagClient)
}

func (conn *connector) ask(q *pb.Question) (*pb.Diagnostics, error) {
	return withDiagClient(conn, func(ctx context.Context, diagClient *diag.Client) (*pb.Diagnostics, error) {
		return diagClient.Ask(ctx, q)
	})
}

func (g *globals) holders() *cobra.Command {
	return &cobra.Command{
		Use:   "holders PATH",
		Short: "Show who holds a lock, and who waits for it",
		Long: `Show who holds a lock, and who waits for it, in order.

An administrator sees each session's principal and address. Others see only its number.`,
		Example: "  bastion holders /storage/primary",
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := pb.CheckPath(args[0]); err != nil { // before the cell is sought
				return err
			}
			lock, err := withDiagClient(g.conn, func(ctx context.Context, diagClient *diag.Client) (*pb.LockClaims, error) {
				return diagClient.Lock(ctx, args[0], func() (bastion.LockInfo, error) {
					return once(g.conn, func(ctx context.Context, c *bastion.Client) (bastion.LockInfo, error) {
						return c.LockInfo(ctx, args[0])
					})
				})
			})
			if err != nil {
				return err
			}
			return g.out.print(diag.JSON(lock), lockText(args[0], lock))
		},
	}
}

func (g *globals) sessions() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sessions [PRINCIPAL]",
		Short:   "List the open sessions, or those of one principal",
		Example: "  bastion sessions indexer --limit 0 --json | jq -r .sessions[].address",
		Args:    argCount(0, 1),
	}
	limit := cmd.Flags().Uint32("limit", 1000, "list no more than `N`; 0 for all")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		diagClient, err := g.conn.diagClient()
		if err != nil {
			return err
		}
		defer diagClient.Close()
		if *limit == 0 {
			*limit = math.MaxInt32
		}
		list, err := diagClient.Sessions(context.Background(), g.conn.timeout, append(args, "")[0], int(*limit))
		if err != nil {
			return err
		}
		return g.out.print(diag.JSON(list), sessionsText(list))
	}
	return cmd
}

// askAbout asks about the session that an argument names.
func (conn *connector) askAbout(cmd *cobra.Command, arg string) (*pb.SessionDetail, error) {
	id, err := strconv.ParseUint(arg, 10, 64)
	if err != nil || id == 0 {
		return nil, usageError(cmd, fmt.Sprintf("%q is not a session's number; 'bastion sessions' lists them", arg))
	}
	found, err := conn.ask(&pb.Question{Session: id})
	return found.GetSession(), err
}

func (g *globals) session() *cobra.Command {
	return &cobra.Command{
		Use:     "session NUMBER",
		Short:   "Show one session's principal, address, locks and files",
		Example: "  bastion session 1042",
		Args:    argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			detail, err := g.conn.askAbout(cmd, args[0])
			if err != nil {
				return err
			}
			return g.out.print(diag.JSON(detail), sessionText(detail))
		},
	}
}

func (g *globals) slow() *cobra.Command {
	return &cobra.Command{
		Use:   "slow",
		Short: "Show why changes were slow, and which sessions are holding them up",
		Long: `Show why changes were slow, and which sessions are holding them up.

A change waits until each session that caches its name has dropped its copy, or that
session's cache lease has lapsed. So one frozen client costs a writer up to a cache lease.

Changes that took 100ms or more are listed with how their time divided:
  failover  for a master that was lost, or for a new one
  refused   to be sent again, since the master had no room or the principal was over a limit
  queue     for the master to take it
  behind    for another change of the same name
  cachers   for copies to be dropped
  share     for its session's or its principal's share of the log
  entry     for earlier entries to make room in the log
  commit    for a majority's disks
  apply     for the master to apply it
  poll      for the followers to confirm the master`,
		Example: "  bastion slow",
		Args:    argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			found, err := g.conn.ask(&pb.Question{SlowWrites: true})
			if err != nil {
				return err
			}
			return g.out.print(diag.JSON(found.SlowWrites), slowWritesText(found.SlowWrites))
		},
	}
}

func (g *globals) top() *cobra.Command {
	return &cobra.Command{
		Use:   "top",
		Short: "Show the busiest files and principals",
		Long: `Show the busiest files and principals, estimated from a sample of about the last ten seconds.

Reads are those that reach the master. A hit in a client's cache does not.`,
		Example: "  watch bastion top",
		Args:    argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			found, err := g.conn.ask(&pb.Question{Busiest: true})
			if err != nil {
				return err
			}
			return g.out.print(diag.JSON(found.Busiest), busiestText(found.Busiest))
		},
	}
}

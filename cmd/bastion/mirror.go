package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/mirror"
)

// runnerLease is a runner's lease and grace period unless others are given. They are how long a dead runner holds up the next.
const runnerLease = 5 * time.Second

func (g *globals) mirror() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mirror",
		Short: "Keep a read-only copy of another cell's subtree",
		Long: `A mirror is a subtree of this cell that is kept like the same path in another, deletions included.
It is always a past state of the source, except while its status says "copying".`,
		Example: `  bastion mirror run /global --from 10.1.0.1:7400,10.1.0.2:7400 --read '*' &
  bastion mirror status /global`,
	}
	cmd.AddCommand(g.mirrorRun(), g.mirrorStatus(), g.mirrorPromote())
	return cmd
}

func (g *globals) mirrorRun() *cobra.Command {
	var from, fromCerts, readers, runners, metricsAddr string
	cmd := &cobra.Command{
		Use:   "run PATH",
		Short: "Keep PATH a copy of another cell's, until stopped",
		Long: `Keep PATH a copy of another cell's, until stopped. Run two or more: they take turns.

PATH must be absent or empty at first. Ephemeral files, locks and ACLs are not copied.
The file PATH~mirror records the source, and how far the copy has got.`,
		Example: `  bastion mirror run /global --from 10.1.0.1:7400 --from-certs west/mirror --certs east/admin --read '*'`,
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			here := *g.conn
			here.lease, here.grace = cmp.Or(here.lease, runnerLease), cmp.Or(here.grace, runnerLease)
			source := here
			source.cell, source.certsDir = from, fromCerts
			if fromCerts != "" {
				source.as = ""
			}
			acl := bastion.ACL{Read: cmp.Or(readers, runners), Write: runners, Change: runners}
			return here.untilInterrupted(func(ctx context.Context, c *bastion.Client) error {
				if metricsAddr != "" {
					stop, err := serveMirrorMetrics(metricsAddr, c, args[0])
					if err != nil {
						return err
					}
					defer stop()
				}
				cell, opts, _ := here.dialOptions() // they have just worked
				status, err := bastion.FetchStatus(wire.WithErrand(ctx, wire.Errand{OnlyID: true}), cell, opts...)
				if err != nil {
					return err
				}
				runner := mirror.Runner{Root: args[0], Destination: c, DestinationID: status.CellID, DialSource: source.dial, ACL: acl, Logger: g.out.logger()}
				return runner.Run(ctx)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&from, "from", "", "the source's `addresses`, as for --cell")
	flags.StringVar(&fromCerts, "from-certs", "", "the `directory` of credentials for the source, if it runs in TLS")
	flags.StringVar(&readers, "read", "", "the ACL `list` that may read the copy, or * (default: administrators, and the --write list)")
	flags.StringVar(&runners, "write", "", "the ACL `list` that has the runners, unless they are administrators")
	// --metrics gains an alert on a stalled mirror, and nothing that can be timed. It is off because it opens a port, to
	// anybody. Turn it on wherever Prometheus runs. See journal/mirror-between-cells.md.
	flags.Var((*listenAddress)(&metricsAddr), "metrics", "`HOST:PORT` for /metrics, in the clear")
	require(cmd, "from")
	return cmd
}

func serveMirrorMetrics(addr string, c *bastion.Client, root string) (stop func(), _ error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics.MirrorHandler(c, root))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
	go func() { _ = server.Serve(l) }() // it ends when it is closed
	return func() { _ = server.Close() }, nil
}

func (g *globals) mirrorStatus() *cobra.Command {
	return &cobra.Command{
		Use:     "status PATH",
		Short:   "Show the revision that a mirror has, and how long ago that was current",
		Example: `  bastion mirror status /global`,
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			r, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (mirror.Record, error) {
				return mirror.Status(ctx, c, args[0])
			})
			if err != nil {
				return err
			}
			return g.out.printMirror(r)
		},
	}
}

func (g *globals) mirrorPromote() *cobra.Command {
	var options mirror.PromoteOptions
	cmd := &cobra.Command{
		Use:   "promote PATH",
		Short: "Stop every runner of a mirror for good, and make it writable",
		Long: `Stop every runner of a mirror for good, even one that is frozen. Then give the copy the
rights to write and change that its directory has. The source need not be reachable.

It refuses if this cell's new sequential files would sort before the copy's, and so go first in a queue.`,
		Example: `  bastion mirror promote /global`,
		Args:    argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.RenameSequential && options.KeepSequential {
				return usageError(cmd, "give --rename-sequential or --keep-sequential, not both")
			}
			r, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (mirror.Record, error) {
				options.Progress = func() { progress("promoting") }
				return mirror.Promote(ctx, c, args[0], options)
			})
			if err != nil {
				return err
			}
			return g.out.printMirror(r)
		},
	}
	cmd.Flags().BoolVar(&options.Partial, "partial", false, "take it even while it is being copied, and so is no one state of its source")
	cmd.Flags().BoolVar(&options.RenameSequential, "rename-sequential", false, "rename sequential files that new ones would sort before")
	cmd.Flags().BoolVar(&options.KeepSequential, "keep-sequential", false, "leave such files as they are, since their order does not matter")
	return cmd
}

func (out *printer) printMirror(r mirror.Record) error {
	confirmed := "never confirmed"
	if !r.Confirmed.IsZero() {
		confirmed = fmt.Sprintf("confirmed %v ago", time.Since(r.Confirmed).Round(100*time.Millisecond))
	}
	return out.print(r, fmt.Sprintf("%s: revision %d of cell %s, %s\n", r.State, r.Revision, r.Source, confirmed))
}

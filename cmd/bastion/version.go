package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/version"
)

// describeProgram is what --version prints.
func describeProgram() string {
	return fmt.Sprintf("%s\ncell versions %v; protocols: client %v, proxy %v, peer %v, admin %v", version.Release(),
		version.Cell, version.ClientProtocol, version.ProxyProtocol, version.PeerProtocol, version.AdminProtocol)
}

// A raiseAfter is a duration, or "never".
type raiseAfter time.Duration

func (r *raiseAfter) Set(text string) error {
	d := duration(node.RaiseNever)
	if text != "never" {
		if err := d.Set(text); err != nil {
			return fmt.Errorf("%w, or never", err)
		}
	}
	*r = raiseAfter(max(d, 1)) // 0 would be the default
	return nil
}

func (r *raiseAfter) String() string {
	if time.Duration(*r) == node.RaiseNever {
		return "never"
	}
	return (*duration)(r).String()
}

func (*raiseAfter) Type() string { return "duration" }

func raiseAfterFlag(flags *pflag.FlagSet, value *time.Duration) {
	flags.Var((*raiseAfter)(value), "raise-after", fmt.Sprintf("for how long after its start this replica keeps the cell at an older version, "+
		"so that an upgrade can be undone; or never, to wait for 'bastion raise-version' (default %v)", node.DefaultRaiseAfter))
}

func (g *globals) raiseVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "raise-version [VERSION]",
		Short: "Finish an upgrade at once, by raising the cell's version",
		Long: `Finish an upgrade, by raising the cell's version to VERSION, or else to the newest that this program supports.
A cell does that by itself once every replica has run the new release for an hour: see 'bastion serve --raise-after'.

Until then upgraded replicas behave as the old release did, and any of them can be put back to it.
Afterwards the new release's features are on, and the old release is refused: the only way back is
to restore an earlier backup. Every member must be up, and must support the version.`,
		Example: "  bastion raise-version",
		Args:    argCount(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			to := version.Cell.Newest
			if len(args) > 0 {
				given, err := strconv.ParseUint(args[0], 10, 32)
				if err != nil || given == 0 {
					return usageError(cmd, fmt.Sprintf("%q is not a cell version, such as %d", args[0], to))
				}
				to = uint32(given)
			}
			return g.conn.operate(func(ctx context.Context, cell admin.Cell) error {
				if len(args) == 0 {
					if err := cell.CheckNewestVersion(ctx, to); err != nil {
						return err
					}
				}
				if err := cell.RaiseVersion(ctx, to); err != nil {
					return err
				}
				return g.out.print(map[string]uint32{"version": to}, fmt.Sprintf("the cell is at version %d\n", to))
			})
		},
	}
}

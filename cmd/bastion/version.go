package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/version"
)

// describeProgram is what --version prints.
func describeProgram() string {
	return fmt.Sprintf("%s\ncell versions %v; protocols: client %v, proxy %v, peer %v, admin %v", version.Release(),
		version.Cell, version.ClientProtocol, version.ProxyProtocol, version.PeerProtocol, version.AdminProtocol)
}

func (g *globals) raiseVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "raise-version [VERSION]",
		Short: "Finish an upgrade, by raising the cell's version",
		Long: `Finish an upgrade, by raising the cell's version to VERSION, or else to the newest that this program supports.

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

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/admin"
	"github.com/tallowmere/bastion/internal/replica"
	"github.com/tallowmere/bastion/internal/storage"
)

func (g *globals) printSummary(file string, s admin.Summary, next string) error {
	return g.print(s, fmt.Sprintf("%s: cell %s, incarnation %d, revision %d: %d nodes, %d bytes\n%s",
		file, s.Cell, s.Incarnation, s.Revision, s.Nodes, s.Bytes, next))
}

func (g *globals) backup() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save everything that the cell has acknowledged so far",
		Long: `Save everything that the cell has acknowledged so far, while it goes on serving.

FILE appears whole and verified, or not at all. --timeout bounds the wait for the first byte.`,
		Example: "  bastion backup prod.backup",
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			return g.operate(func(start context.Context, cell admin.Cell) error {
				summary, err := withProgress(func(p admin.Progress) (admin.Summary, error) {
					cell.Progress = p
					return cell.Backup(untilStopped(), start, args[0])
				})
				if err != nil {
					return err
				}
				return g.printSummary(args[0], summary, "")
			})
		},
	}
}

func (g *globals) verify() *cobra.Command {
	return &cobra.Command{
		Use:     "verify FILE",
		Short:   "Check that a backup can be restored; needs no cell",
		Example: "  bastion verify prod.backup",
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			summary, err := withProgress(func(p admin.Progress) (admin.Summary, error) { return admin.Verify(args[0], p) })
			if errors.Is(err, storage.ErrBadSnapshot) {
				return exitError{exitNo, err}
			} else if err != nil {
				return err
			}
			return g.printSummary(args[0], summary, "")
		},
	}
}

func (g *globals) restore() *cobra.Command {
	var cfg replica.Config
	var incarnation uint64
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Like init, for a new cell that begins with a backup's files",
		Long: `Like init, for a new cell that begins with a backup's files.

Stop the old cell for good first. Then run this on each new replica, with the same file,
incarnation and members, and a cell name that has not been used before.

The incarnation makes every new sequencer and generation higher than any issued before. It must
be above that of the backup and of every earlier restore, which only you can know; keep a record.

No session, lock or ephemeral file survives. The new cell serves reads at once, but waits out the
longest leases that the old cell could have granted: writes wait 8 seconds, and locks 3 minutes.
'bastion status' shows how much is left.`,
		Example: "  bastion restore prod.backup --incarnation 1 " + strings.Replace(exampleIdentity, "prod", "prod2", 1),
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			cfg.Logger = g.logger()
			summary, err := withProgress(func(p admin.Progress) (admin.Summary, error) { return admin.Restore(args[0], incarnation, cfg, p) })
			if err != nil {
				return err
			}
			return g.printSummary(args[0], summary, fmt.Sprintf("%s is ready for replica %s of cell %s; run 'bastion serve'\n", cfg.Dir, cfg.Name, cfg.Cell))
		},
	}
	identityFlags(cmd, &cfg)
	cmd.Flags().Uint64Var(&incarnation, "incarnation", 0, "a `number` above that of the backup and of every earlier restore")
	require(cmd, "incarnation")
	return cmd
}

package main

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// operate runs an operator's task against the cell, within --timeout.
func (conn *connector) operate(task func(context.Context, admin.Cell) error) error {
	cell, err := conn.addresses()
	if err != nil {
		return err
	}
	if conn.as != "" {
		return fmt.Errorf("%w: this is for administrators, and --as %s is not one; leave it out", bastion.ErrPermission, conn.as)
	}
	creds, err := conn.credentials()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), conn.timeout)
	defer cancel()
	return task(ctx, admin.Cell{Addrs: cell, Credentials: creds, Pinned: conn.pin, ID: &conn.cellID})
}

func (g *globals) handover() *cobra.Command {
	return &cobra.Command{
		Use:     "handover [NAME]",
		Short:   "Move the mastership to the replica named, or to any other",
		Example: "  bastion handover r2",
		Args:    argCount(0, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			return g.conn.operate(func(ctx context.Context, cell admin.Cell) error {
				master, err := cell.HandOver(ctx, append(args, "")[0])
				if err != nil {
					return err
				}
				return g.out.print(map[string]string{"master": master}, master+" is master\n")
			})
		},
	}
}

func (g *globals) member() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "member",
		Short: "Add, remove or replace a replica",
		Long: `Add, remove or replace a replica. A cell keeps an odd number of voters.
To grow, add two, one after the other. To shrink, remove two in one command.
A replica that has only lost its disk needs neither: start it again as it was.`,
		Example: "  bastion member replace r3 r6=10.0.0.6:7400 --timeout 5m",
		Args:    argCount(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return usageError(cmd, "say add, remove or replace") },
	}
	cmd.AddCommand(g.memberAdd(), g.memberRemove(), g.memberReplace())
	return cmd
}

func (g *globals) memberAdd() *cobra.Command {
	var imagesDestroyed bool
	cmd := &cobra.Command{
		Use:   "add NAME=HOST:PORT",
		Short: "Add a replica, and wait until it has caught up",
		Long: `Add a replica, and wait until it has caught up.

Start it first, with 'bastion serve' on an empty directory and itself among the --members.
It votes once 'bastion member remove' gives it a voter's place, or a second new replica has
caught up. In a cell with an even number of voters, it votes at once.
It may have the name of a member that was removed, but never that member's data.
If --timeout passes, the catching up goes on; run this again to wait for it.`,
		Example: "  bastion member add r6=10.0.0.6:7400 --timeout 5m",
		Args:    argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			m, err := oneMember(cmd, args[0])
			if err != nil {
				return err
			}
			return g.conn.operate(func(ctx context.Context, cell admin.Cell) error {
				cell.ImagesDestroyed = imagesDestroyed
				votes, err := withProgress(func(p admin.Progress) (bool, error) {
					cell.Progress = p
					return cell.AddMember(ctx, m.Name, m.Addr)
				})
				if err != nil {
					return err
				}
				outcome := " is a voting member"
				if !votes {
					outcome = " has caught up, and will vote once you remove the member that it replaces, or add a second"
				}
				return g.out.print(map[string]any{"added": m.Name, "votes": votes}, m.Name+outcome+"; add it to --members on the others\n")
			})
		},
	}
	imagesDestroyedFlag(cmd, &imagesDestroyed)
	return cmd
}

func (g *globals) memberRemove() *cobra.Command {
	var imagesDestroyed bool
	cmd := &cobra.Command{
		Use:   "remove NAME [NAME]",
		Short: "Remove a replica, or two together; then stop them, and delete their data",
		Long: `Remove a replica, or two together; then stop them, and delete their data.

A removal that would leave an even number of voters is refused, unless the
cell was founded with that number. Either add the replica that is to take the voter's place first,
or name two voters to shrink the cell.`,
		Example: "  bastion member remove r3",
		Args:    argCount(1, 2),
		RunE: func(_ *cobra.Command, names []string) error {
			return g.conn.operate(func(ctx context.Context, cell admin.Cell) error {
				cell.ImagesDestroyed = imagesDestroyed
				if err := cell.RemoveMember(ctx, names...); err != nil {
					return err
				}
				var text strings.Builder
				for _, name := range names {
					text.WriteString(name + " has been removed; stop it, and take it out of --members on the others\n")
				}
				return g.out.print(map[string]string{"removed": strings.Join(names, ",")}, text.String())
			})
		},
	}
	imagesDestroyedFlag(cmd, &imagesDestroyed)
	return cmd
}

func (g *globals) memberReplace() *cobra.Command {
	var imagesDestroyed bool
	cmd := &cobra.Command{
		Use:   "replace OLD NEW=HOST:PORT",
		Short: "Give a replica's place to a new one",
		Long: `Give the place of a replica, which may be dead, to a new one.

Start the new one first, with 'bastion serve' on an empty directory and itself among the --members.
It catches up without a vote, and then the two are swapped in one step. Until then leave the old one
running, if it can. If this is interrupted, or --timeout passes, run it again.`,
		Example: "  bastion member replace r3 r6=10.0.0.6:7400 --timeout 5m",
		Args:    argCount(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			old := args[0]
			m, err := oneMember(cmd, args[1])
			if err != nil {
				return err
			}
			return g.conn.operate(func(ctx context.Context, cell admin.Cell) error {
				cell.ImagesDestroyed = imagesDestroyed
				_, err := withProgress(func(p admin.Progress) (struct{}, error) {
					cell.Progress = p
					return struct{}{}, cell.ReplaceMember(ctx, old, m.Name, m.Addr)
				})
				if err != nil {
					return err
				}
				return g.out.print(map[string]string{"added": m.Name, "removed": old},
					fmt.Sprintf("%s is a member and %s is not; stop %[2]s, and correct --members on the others\n", m.Name, old))
			})
		},
	}
	imagesDestroyedFlag(cmd, &imagesDestroyed)
	return cmd
}

func oneMember(cmd *cobra.Command, arg string) (replica.Member, error) {
	var m members
	if err := m.Set(arg); err != nil || len(m) != 1 {
		return replica.Member{}, usageError(cmd, fmt.Sprintf("%q is not NAME=HOST:PORT", arg))
	}
	return m[0], nil
}

// imagesDestroyedFlag allows changes that are otherwise refused. It is off because only the operator can know that it
// is true, and is for when the refusal asks for it. See journal/old-disks.md.
func imagesDestroyedFlag(cmd *cobra.Command, value *bool) {
	cmd.Flags().BoolVar(value, "images-destroyed", false,
		"give your word that no disk or image which a refusal has named can ever be started; if one is, acknowledged writes may be lost")
}

func (g *globals) vouch() *cobra.Command {
	var empty bool
	cmd := &cobra.Command{
		Use:   "vouch NAME...",
		Short: "Declare that replicas' disks are current, so that a waiting cell can elect",
		Long: `Declare that replicas' disks are current, so that a waiting cell can elect.

A restarted replica cannot know that its disk was not rolled back, so after a restart of the
whole cell an election needs all of them, but for any that had been silent for a minute. If one
will not return, or the cell has been off for over a week, 'bastion status' gives the command to run.
If a disk that you vouch for is in fact an old copy, or a copy of it runs elsewhere, acknowledged
writes may be lost and a lock may be granted twice. Name only the replicas that status does.

A replica on an empty disk cannot know that it has not been removed. If an election depends on
that, status asks for --empty, which says only that the replicas named are still members.
That word goes to the address in the cell's log. For a replica that is elsewhere, give NAME=ADDR.`,
		Example: "  bastion vouch r1 r2 r3",
		Args:    argCount(1, math.MaxInt),
		RunE: func(_ *cobra.Command, names []string) error {
			return g.conn.operate(func(ctx context.Context, cell admin.Cell) error {
				vouch := cell.Vouch
				if empty {
					vouch = cell.VouchEmpty
				}
				if err := vouch(ctx, names...); err != nil {
					return err
				}
				return g.out.print(map[string][]string{"vouched": names}, fmt.Sprintf("vouched for %d of the replicas\n", len(names)))
			})
		},
	}
	cmd.Flags().BoolVar(&empty, "empty", false, "declare instead that these replicas, whose disks are empty, have not been removed from the cell")
	return cmd
}

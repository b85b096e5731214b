package main

// The changes that have a result: put --sequential, and add.

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

func (conn *connector) transact(op bastion.Op) (bastion.Results, error) {
	return once(conn, func(ctx context.Context, c *bastion.Client) (bastion.Results, error) { return c.Transact(ctx, op) })
}

func (g *globals) putSequential(prefix string, value []byte, opts []bastion.WriteOption) error {
	made, err := g.conn.transact(bastion.OpCreateSequential(prefix, value, opts...))
	if err != nil {
		return err
	}
	return g.out.print(changed{made.Paths[0], made.Revision}, made.Paths[0]+"\n")
}

func (g *globals) add() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add PATH [AMOUNT]",
		Short: "Add to the number in a file, atomically, and print the sum",
		Example: `  bastion add /ids/build           # adds 1; an absent file counts as 0
  bastion add /stock/disks -- -5`,
		Args: pathArgs(1, 2),
	}
	guards := guardFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		opts, err := guards()
		if err != nil {
			return err
		}
		amount, err := strconv.ParseInt(strings.TrimSpace(append(args, "1")[1]), 10, 64)
		if err != nil {
			return fmt.Errorf("the amount must be a whole number of 64 bits, not %q", args[1])
		}
		added, err := g.conn.transact(bastion.OpAdd(args[0], amount, append(opts, bastion.Parents())...))
		if err != nil {
			return err
		}
		return g.out.print(struct {
			changed
			Sum int64 `json:"sum"`
		}{changed{args[0], added.Revision}, added.Sums[0]}, fmt.Sprintln(added.Sums[0]))
	}
	return cmd
}

package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/group"
)

func (g *globals) join() *cobra.Command {
	return &cobra.Command{
		Use:   "join PATH ADDRESS",
		Short: "Keep an address in a group, until interrupted",
		Long: `Keep an address in the group at PATH, for 'bastion group' and DNS, until interrupted.

It prints a line once it has joined. If its session expires it exits with 3; run it again.`,
		Example: `  bastion join /services/index 10.0.0.7:9000 &`,
		Args:    pathArgs(2, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			return g.conn.untilInterrupted(func(ctx context.Context, c *bastion.Client) error {
				defer withdraw(c, args[0], args[1])
				if _, err := group.Join(ctx, c, args[0], args[1]); err != nil {
					return err
				}
				if err := g.out.print(map[string]string{"joined": args[0]}, fmt.Sprintf("%s is in %s\n", args[1], args[0])); err != nil {
					return err
				}
				select {
				case <-c.Done():
				case <-ctx.Done():
				}
				return c.Err()
			})
		},
	}
}

func (g *globals) group() *cobra.Command {
	return discovery[[]string]{once: group.Members, watch: group.Watch, show: showMembers}.command(g, &cobra.Command{
		Use:   "group PATH",
		Short: "Print the addresses in a group",
		Example: `  bastion group /services/index
  bastion group --watch /services/index`,
	})
}

func showMembers(members []string, oneLine bool) (result any, text string) {
	result = map[string][]string{"members": append([]string{}, members...)}
	if oneLine {
		return result, strings.Join(members, " ") + "\n"
	}
	return result, table(members...)
}

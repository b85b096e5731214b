package main

import (
	"context"
	"fmt"
	"os"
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

It prints a line each time that it joins. If its session expires it says so, and joins again when it can.`,
		Example: `  bastion join /services/index 10.0.0.7:9000 &`,
		Args:    pathArgs(2, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			return g.conn.untilInterrupted(func(ctx context.Context, c *bastion.Client) error {
				return g.stayInGroup(ctx, c, args[0], args[1])
			})
		},
	}
}

func (g *globals) stayInGroup(ctx context.Context, c *bastion.Client, dir, address string) error {
	defer func() { withdraw(c.Current(ctx), dir, address) }()
	member, err := group.Register(ctx, c, dir, address)
	if err != nil {
		return err
	}
	for {
		changed := member.Changed()
		if why := member.Err(); why != nil {
			fmt.Fprintf(os.Stderr, "bastion: %s may be missing from %s: %v\n", address, dir, why)
		} else if err := g.out.print(map[string]string{"joined": dir}, fmt.Sprintf("%s is in %s\n", address, dir)); err != nil {
			// A script may read only the first line. The service is still alive, so it stays.
			fmt.Fprintf(os.Stderr, "bastion: %s is in %s, but that cannot be printed: %v\n", address, dir, err)
		}
		select {
		case <-changed:
		case <-member.Done():
			return member.Err()
		case <-ctx.Done():
			return nil
		}
	}
}

func (g *globals) group() *cobra.Command {
	return discovery[[]string]{once: group.Members, watch: group.Follow, show: showMembers}.command(g, &cobra.Command{
		Use:   "group PATH",
		Short: "Print the addresses in a group",
		Example: `  bastion group /services/index
  bastion group --watch /services/index`,
	})
}

func showMembers(members []string, oneLine bool) (result any, text string) {
	result = map[string][]string{"members": append([]string{}, members...)}
	items := func(separators string) (items []string) {
		for _, member := range members {
			items = append(items, asOneItem(member, separators))
		}
		return items
	}
	if oneLine {
		return result, strings.Join(items(" \t\n"), " ") + "\n"
	}
	return result, table(items("\n")...)
}

package main

import (
	"context"
	"iter"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

// A discovery is a question about a path that can be asked once, or followed.
type discovery[T any] struct {
	once  func(context.Context, *bastion.Client, string) (T, error)
	watch func(context.Context, *bastion.Client, string) iter.Seq2[T, error]
	show  func(answer T, oneLine bool) (result any, text string)
}

func (d discovery[T]) command(g *globals, cmd *cobra.Command) *cobra.Command {
	watch := cmd.Flags().BoolP("watch", "w", false, `print a line now and at each change, until interrupted; one that begins "?" says why there is no answer`)
	cmd.Args = pathArgs(1, 1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if *watch {
			return g.conn.whileRead(func(ctx context.Context, c *bastion.Client) error { return d.follow(ctx, g, c, args[0]) })
		}
		answer, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (T, error) { return d.once(ctx, c, args[0]) })
		if err != nil {
			return err
		}
		return g.out.print(d.show(answer, false))
	}
	return cmd
}

func (d discovery[T]) follow(ctx context.Context, g *globals, c *bastion.Client, path string) (last error) {
	for answer, err := range d.watch(ctx, c, path) {
		result, text := d.show(answer, true)
		if last = err; err != nil {
			result, text = map[string]string{"error": err.Error()}, "? "+err.Error()+"\n"
		}
		if err := g.out.print(result, text); err != nil {
			return err
		}
	}
	return last
}

// asOneItem quotes an address that would otherwise be read as several, as an error, or as quoted.
func asOneItem(address, separators string) string {
	if strings.ContainsAny(strings.TrimSuffix(address, "\n"), separators) || strings.IndexAny(address, `?"`) == 0 {
		return strconv.Quote(address)
	}
	return strings.TrimSuffix(address, "\n")
}

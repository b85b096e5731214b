package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

// change makes one change. People are told nothing of a success; scripts get
// the revision at which it took effect, which is a written file's generation.
func (g *globals) change(path string, op func(context.Context, *bastion.Client) (uint64, error)) error {
	revision, err := once(g.conn, op)
	if err != nil {
		return err
	}
	return g.out.print(struct {
		Path       string `json:"path"`
		Generation uint64 `json:"generation"`
	}{path, revision}, "")
}

func (g *globals) put() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put PATH [VALUE]",
		Short: "Write a file, from stdin without VALUE, creating its parents",
		Example: `  bastion put /config/limits < limits.yaml
  bastion put /counter 8 --if-generation 41                    # compare and swap
  bastion put /db/owner me --sequencer "$BASTION_SEQUENCER"    # only while the lock is held`,
		Args: pathArgs(1, 2),
	}
	guards := guardFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		opts, err := guards()
		if err != nil {
			return err
		}
		value, err := readValue(args[1:])
		if err != nil {
			return err
		}
		return g.change(args[0], func(ctx context.Context, c *bastion.Client) (uint64, error) {
			return c.Write(ctx, args[0], value, append(opts, bastion.Parents())...)
		})
	}
	return cmd
}

func (g *globals) mkdir() *cobra.Command {
	var parents bool
	cmd := &cobra.Command{
		Use:     "mkdir PATH",
		Short:   "Create a directory",
		Example: `  bastion mkdir -p /services/index/members`,
		Args:    pathArgs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			var opts []bastion.WriteOption
			if parents {
				opts = append(opts, bastion.Parents())
			}
			return g.change(args[0], func(ctx context.Context, c *bastion.Client) (uint64, error) {
				return c.Mkdir(ctx, args[0], opts...)
			})
		},
	}
	cmd.Flags().BoolVarP(&parents, "parents", "p", false, "create its parents too, and accept a directory that exists")
	return cmd
}

func (g *globals) rm() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rm PATH",
		Short:   "Delete a file or an empty directory",
		Example: `  bastion rm /config/limits --if-generation 41`,
		Args:    pathArgs(1, 1),
	}
	guards := guardFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		opts, err := guards()
		if err != nil {
			return err
		}
		return g.change(args[0], func(ctx context.Context, c *bastion.Client) (uint64, error) {
			return c.Delete(ctx, args[0], opts...)
		})
	}
	return cmd
}

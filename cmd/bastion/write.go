package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// change makes one change. People are told nothing of a success; scripts get
// the revision at which it took effect, which is a written file's generation.
func (g *globals) change(path string, op func(context.Context, *bastion.Client) (uint64, error)) error {
	revision, err := once(g.conn, op)
	if err != nil {
		return err
	}
	return g.printChange(path, revision)
}

type changed struct {
	Path       string `json:"path"`
	Generation uint64 `json:"generation"`
}

func (g *globals) printChange(path string, revision uint64) error {
	return g.out.print(changed{path, revision}, "")
}

func (g *globals) put() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put PATH [VALUE]",
		Short: "Write a file, from stdin without VALUE, creating its parents",
		Example: `  bastion put /config/limits < limits.yaml
  bastion put /counter 8 --if-generation 41                    # compare and swap
  bastion put /db/owner me --sequencer "$BASTION_SEQUENCER"    # only while the lock is held
  bastion put --sequential /jobs/job- resize                   # prints the new file's path`,
	}
	sequential := cmd.Flags().Bool("sequential", false, "make a new file whose path begins with PATH and sorts after those made before, and print that path")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *sequential && len(args) > 0 && pb.CheckPrefix(args[0]) == nil {
			args = append([]string{name.Root}, args[1:]...) // a prefix need not be a path
		}
		return pathArgs(1, 2)(cmd, args)
	}
	guards := guardFlags(cmd)
	// --allow-empty has no gain to measure. It is off because a command that fails, or a variable that
	// is not set, gives nothing too. Turn it on where nothing is a value that you mean. See journal/settings.md.
	allowEmpty := cmd.Flags().Bool("allow-empty", false, "store the value even if it is empty; an empty VALUE needs this only to replace contents")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		opts, err := guards()
		if err != nil {
			return err
		}
		value, err := readValue(args[1:])
		if err != nil {
			return err
		}
		mayBeMistake := len(value) == 0 && !*allowEmpty
		if mayBeMistake && len(args) == 1 {
			return fmt.Errorf("standard input is empty, as after a command that failed, so %s is unchanged; to store nothing, give --allow-empty", args[0])
		}
		opts = append(opts, bastion.Parents())
		if *sequential {
			return g.putSequential(args[0], value, opts)
		}
		return g.change(args[0], func(ctx context.Context, c *bastion.Client) (uint64, error) {
			if mayBeMistake {
				return writeOverNothing(ctx, c, args[0], opts, cmd.Flags().Changed("if-generation"))
			}
			return c.Write(ctx, args[0], value, opts...)
		})
	}
	return cmd
}

// writeOverNothing makes an empty file, unless that would take the place of some contents.
func writeOverNothing(ctx context.Context, c *bastion.Client, path string, opts []bastion.WriteOption, hasGeneration bool) (uint64, error) {
	for {
		stat, err := c.Stat(ctx, path)
		unreadable := errors.Is(err, bastion.ErrPermission) // it may still be ours to create
		if err != nil && !unreadable && !errors.Is(err, bastion.ErrNotFound) {
			return 0, err
		}
		if stat.Size > 0 && !stat.Dir {
			return 0, fmt.Errorf("the value is empty, as from a variable that is not set, so %s is unchanged; to empty it, give --allow-empty", path)
		}
		guarded := opts
		if !hasGeneration {
			guarded = append(slices.Clip(opts), bastion.IfGeneration(stat.Generation))
		}
		generation, err := c.Write(ctx, path, nil, guarded...)
		if !errors.Is(err, bastion.ErrConflict) && !errors.Is(err, bastion.ErrExists) {
			return generation, err
		}
		if now, _ := c.Stat(ctx, path); now.Generation == stat.Generation { // so it was not another writer that got in the way
			return 0, err
		}
	}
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
		Short:   "Delete a file, an empty directory, or with -r a subtree",
		Example: `  bastion rm /config/limits --if-generation 41`,
		Args:    pathArgs(1, 1),
	}
	guards := guardFlags(cmd)
	recursive := cmd.Flags().BoolP("recursive", "r", false, "first delete all that is below it, in many transactions")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		opts, err := guards()
		if err != nil {
			return err
		}
		if *recursive {
			return g.removeTree(args[0], opts)
		}
		return g.change(args[0], func(ctx context.Context, c *bastion.Client) (uint64, error) {
			return c.Delete(ctx, args[0], opts...)
		})
	}
	return cmd
}

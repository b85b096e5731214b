package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

func (g *globals) export() *cobra.Command {
	return &cobra.Command{
		Use:   "export PATH",
		Short: "Print a subtree as of one revision, in JSON lines, for import",
		Long: `Print a subtree as of one revision, in JSON lines, with its contents and ACLs.
It leaves out ephemeral files. If there are nodes that you may not read, it prints
the rest, and then fails.`,
		Example: `  bastion export /config > config.jsonl`,
		Args:    pathArgs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			tree, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (bastion.Tree, error) {
				tree, err := readExisting(ctx, c, args[0], progress.ofReading())
				if err != nil {
					return tree, err
				}
				return tree, transfer.Check(ctx, c, args[0], tree)
			})
			if err != nil {
				return err
			}
			leftOut, err := transfer.Write(os.Stdout, args[0], tree)
			if err != nil {
				return exitError{exitUnreachable, fmt.Errorf("the export is cut short: %w", err)}
			}
			if leftOut > 0 {
				fmt.Fprintf(os.Stderr, "bastion: ephemeral files left out: %d\n", leftOut)
			}
			if tree.Unreadable > 0 {
				return fmt.Errorf("%w: nodes left out of the export, with all below them, because you may not read them: %d", bastion.ErrPermission, tree.Unreadable)
			}
			return nil
		},
	}
}

func (g *globals) importCommand() *cobra.Command {
	var options transfer.Options
	var zooKeeper zooKeeperSource
	var list, abort bool
	cmd := &cobra.Command{
		Use:   "import PATH [FILE]",
		Short: "Put an exported subtree at PATH, from stdin without FILE",
		Long: `Put an exported subtree at PATH, with its ACLs. It deletes nothing, and writes nothing
until it has checked all of the export against what is there. New directories appear
whole, in one step, or not at all. Plain files are merged into directories that exist.

If it stops, run it again: that takes the place of any unfinished import to PATH.
Until then nobody else can make PATH. --list finds such imports, and --abort removes them.

With --from-zookeeper it copies a live ZooKeeper's persistent nodes instead, with their
ACLs, times and versions, and the counters of their sequential names.`,
		Example: `  bastion import /config config.jsonl
  bastion export /config | bastion import /staging/config
  bastion import /zookeeper --from-zookeeper zk1:2181`,
		Args: pathArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (list || abort) && (list == abort || len(args) > 1 || zooKeeper.connect != "") {
				return usageError(cmd, "give either --list or --abort, with a PATH and nothing to import")
			}
			if list {
				return g.listImports(args[0])
			}
			if abort {
				return g.abortImports(args[0])
			}
			if zooKeeper.connect != "" || zooKeeper.digestsFile != "" {
				return g.importZooKeeper(cmd, args, zooKeeper, options)
			}
			if len(args) == 1 && term.IsTerminal(int(os.Stdin.Fd())) {
				return usageError(cmd, "give the FILE that export wrote, or pipe it in")
			}
			export, err := readExport(append(args, "-")[1])
			if err != nil {
				return err
			}
			return g.importTree(args[0], export, options)
		},
	}
	// Neither has a gain to measure. They are off so that an import loses no contents, and opens no file to more
	// readers than it had. Turn them on to update a tree, or to adopt its new place's rights. See journal/sequential-names.md.
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace contents and ACLs that differ, instead of refusing")
	cmd.Flags().BoolVar(&options.IgnoreACLs, "ignore-acls", false, "set no ACL, so that new nodes get their directory's, however open that is")
	// It gains a queue's order in a cell whose revisions are lower. It is off because it breaks paths that have been
	// written down. Turn it on when an import is refused, and asks for it. See journal/sequential-names.md.
	cmd.Flags().BoolVar(&options.RenameSequential, "rename-sequential", false, "put zeros before the numbers of sequential files, so that they sort before any that this cell makes")
	cmd.Flags().BoolVar(&list, "list", false, "list the unfinished imports at or below PATH: yours, or everyone's for an administrator")
	cmd.Flags().BoolVar(&abort, "abort", false, "remove those imports, and so stop any that is still running")
	zooKeeper.addFlags(cmd)
	return cmd
}

func readExport(file string) (_ *transfer.Export, err error) {
	from := os.Stdin
	if file != "-" {
		if from, err = os.Open(file); err != nil {
			return nil, err
		}
		defer from.Close()
	}
	export, err := transfer.Read(from)
	if err != nil {
		return nil, fmt.Errorf("nothing was imported from %s: %w", from.Name(), err)
	}
	return export, nil
}

func (g *globals) importTree(root string, export *transfer.Export, options transfer.Options) error {
	written, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (written int, _ error) {
		return export.Import(ctx, c, root, options, progress)
	})
	if err != nil {
		return err
	}
	if sequences := export.Sequences(); options.RenameSequential {
		for _, prefix := range slices.Sorted(maps.Keys(sequences)) {
			fmt.Fprintf(os.Stderr, "bastion: sequential files renamed from %s...: %d\n", prefix, sequences[prefix])
		}
	}
	return g.out.print(map[string]any{"path": root, "written": written}, "")
}

func (g *globals) listImports(within string) error {
	staged, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, _ reportStep) ([]*pb.StagedTree, error) {
		return transfer.Unfinished(ctx, c, within)
	})
	if err != nil {
		return err
	}
	imports := []map[string]string{}
	var text strings.Builder
	for _, tree := range staged {
		imports = append(imports, map[string]string{"path": tree.Path, "principal": tree.Principal})
		fmt.Fprintf(&text, "%s\t%s\n", tree.Path, tree.Principal)
	}
	return g.out.print(map[string]any{"imports": imports}, text.String())
}

func (g *globals) abortImports(within string) error {
	roots, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) ([]string, error) {
		return transfer.Abort(ctx, c, within, func(string) bool { return true }, progress)
	})
	if err != nil {
		return err
	}
	if len(roots) == 0 {
		return pb.Errorf(pb.Code_NOT_FOUND, "there is no unfinished import at or below %s that you may abort", within)
	}
	return g.out.print(map[string]any{"aborted": roots}, "")
}

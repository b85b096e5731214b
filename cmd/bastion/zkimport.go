package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/ops/zkimport"
)

// A zooKeeperSource is the flags by which import names a live ZooKeeper.
type zooKeeperSource struct{ connect, digestsFile, mount string }

func (z *zooKeeperSource) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&z.connect, "from-zookeeper", "", "copy the ZooKeeper at `HOST:PORT[/PATH]` to PATH, which is the mount or below it")
	cmd.Flags().StringVar(&z.mount, "zookeeper-mount", zk.DefaultMount, "the `PATH` that the servers have in their flag of this name")
	cmd.Flags().StringVar(&z.digestsFile, "zookeeper-digests", "", "`FILE` with a USER:PASSWORD for that ZooKeeper on each line")
}

func (z *zooKeeperSource) digests() (digests []string, _ error) {
	if z.digestsFile == "" {
		return nil, nil
	}
	text, err := os.ReadFile(z.digestsFile)
	return strings.FieldsFunc(strings.TrimPrefix(string(text), "\ufeff"), func(r rune) bool { return r == '\r' || r == '\n' }), err
}

// read also returns how many nodes changed meanwhile.
func (z *zooKeeperSource) read(conn *connector) (tree *zkimport.Tree, changed int, _ error) {
	digests, err := z.digests()
	if err != nil {
		return nil, 0, err
	}
	source, err := zkimport.Connect(z.connect, digests, conn.timeout)
	if err != nil {
		return nil, 0, err
	}
	defer source.Close()
	tree, err = withProgress(func(say admin.Progress) (*zkimport.Tree, error) {
		return source.Read(func(nodes int) {
			if say != nil {
				say(fmt.Sprintf("read %d nodes", nodes))
			}
		})
	})
	if err == nil {
		changed, err = source.Changed(tree)
	}
	return tree, changed, err
}

func (g *globals) importZooKeeper(cmd *cobra.Command, args []string, from zooKeeperSource, options transfer.Options) error {
	root := args[0]
	if from.connect == "" {
		return usageError(cmd, "--zookeeper-digests needs --from-zookeeper")
	}
	if len(args) > 1 || !name.IsWithin(root, from.mount) {
		return usageError(cmd, "with --from-zookeeper, give no FILE, and let PATH be the --zookeeper-mount, "+from.mount+", or below it")
	}
	tree, changed, err := from.read(g.conn)
	if errors.Is(err, zkimport.ErrUnreachable) {
		return exitError{exitUnreachable, fmt.Errorf("nothing was imported: %w", err)}
	}
	if err != nil {
		return err
	}
	written, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (int, error) {
		return tree.Import(ctx, c, zkimport.Destination{Options: options, Mount: from.mount, Root: root}, progress)
	})
	if err != nil {
		return err
	}
	if tree.Ephemerals+changed > 0 {
		fmt.Fprintf(os.Stderr, "bastion: the ZooKeeper is still in use (ephemeral nodes left out: %d; nodes that changed meanwhile: %d); once its clients have stopped, delete the copy and import again\n", tree.Ephemerals, changed)
	}
	return g.out.print(map[string]any{"path": root, "written": written, "ephemeral": tree.Ephemerals, "changed": changed}, "")
}

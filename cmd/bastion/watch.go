package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// relistAfter is the pause before a directory that could not be listed is tried again.
const relistAfter = time.Second

func (g *globals) watch() *cobra.Command {
	var children, recursive bool
	cmd := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print a line for the present state of a name, and for each change",
		Long: `Print a line for the present state of a name, and for each change, until it is
interrupted or nobody reads its output.

The name need not exist. While it is a file each line has its contents, and while it is a
directory its children. The generation is the one that --if-generation takes. Changes in quick
succession may be merged, but the last line always comes to show the latest state.
If its session expires it says so, and goes on from the present state when it has another.

With -R it prints a line for each node of the subtree, and then for every change, in order and with none
merged. If it falls too far behind it says so, and prints how the subtree differs from what it has shown.`,
		Example: `  bastion watch /config/limits
  bastion watch --children --json /services/index/members
  bastion watch -R /config`,
		Args: pathArgs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			if recursive {
				return g.conn.whileRead((&treeWatch{out: g.out, path: args[0]}).run)
			}
			return g.conn.whileRead(func(ctx context.Context, c *bastion.Client) error { return g.follow(ctx, c, args[0], children) })
		},
	}
	cmd.Flags().BoolVarP(&children, "children", "c", false, "fail if PATH is a file to begin with")
	cmd.Flags().BoolVarP(&recursive, "recursive", "R", false, "follow PATH and all that is below it")
	cmd.MarkFlagsMutuallyExclusive("children", "recursive")
	return cmd
}

func (g *globals) follow(ctx context.Context, c *bastion.Client, path string, wantDir bool) error {
	follow := func(session *bastion.Client) error {
		return g.followInSession(ctx, session, path, wantDir, session == c)
	}
	return recipe.InEachSession(ctx, c, follow, reportLostSession)
}

func reportLostSession(err error) (goOn bool) {
	fmt.Fprintf(os.Stderr, "bastion: %v; waiting for another session\n", err)
	return true
}

// followInSession watches both the node and its listing, because the name can change from
// a file to a directory and back. The watchers end with the session.
func (g *globals) followInSession(ctx context.Context, c *bastion.Client, path string, wantDir, isFirst bool) error {
	nodes, listings, err := g.conn.startWatchers(ctx, c, path, isFirst)
	if err != nil {
		return err
	}
	node, open := <-nodes.Events()
	isFile := node.Exists && !node.File.Dir
	listsFile := wantDir && isFirst && isFile
	if listsFile {
		if _, err := g.conn.describe(ctx, c, node, true); errors.Is(err, bastion.ErrNotDir) { // a ZooKeeper node can be listed
			return fmt.Errorf("%s: %w; leave out --children", path, bastion.ErrNotDir)
		}
	}
	var last *event
	for open {
		var relist <-chan time.Time
		switch line, err := g.conn.describe(ctx, c, node, listsFile); {
		case errors.Is(err, errReplaced): // the node's next event is on its way
		case err != nil:
			fmt.Fprintln(os.Stderr, "bastion:", err)
			relist = time.After(relistAfter)
		case last == nil || line.Version != last.Version:
			last = &line
			if err := g.out.print(line, line.String()); err != nil {
				return err
			}
		}
		select {
		case node, open = <-nodes.Events():
		case _, open = <-listings.Events():
		case <-relist:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return cmp.Or(nodes.Err(), listings.Err())
}

// startWatchers keeps to --timeout only in the first session. A watch that has begun outlasts any outage.
func (conn *connector) startWatchers(ctx context.Context, c *bastion.Client, path string, isFirst bool) (nodes, listings *bastion.Watcher, err error) {
	if isFirst {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, conn.timeout)
		defer cancel()
	}
	if nodes, err = c.Watch(ctx, path); err != nil {
		return nil, nil, err
	}
	listings, err = c.WatchChildren(ctx, path)
	return nodes, listings, err
}

type event struct {
	Path       string `json:"path"`
	Exists     bool   `json:"exists"`
	Generation uint64 `json:"generation"`
	// Version also rises when the ACL is set, or a directory's children change.
	Version  uint64   `json:"version,omitzero"`
	Children []string `json:"children,omitzero"`
	contents
}

var errReplaced = errors.New("the directory has been deleted or replaced")

// describe returns the line for a node. For a directory it fetches the present children.
func (conn *connector) describe(ctx context.Context, c *bastion.Client, node bastion.Event, listsFile bool) (event, error) {
	e := event{Path: node.Path, Exists: node.Exists, Generation: node.File.Generation, Version: node.Version}
	if !node.Exists {
		return e, nil
	}
	if !node.File.Dir && !listsFile {
		e.contents = contentsOf(node.File.Data)
		return e, nil
	}
	ctx, cancel := context.WithTimeout(ctx, conn.timeout)
	defer cancel()
	listing, listErr := c.List(ctx, node.Path)
	stat, err := c.Stat(ctx, node.Path)
	if errors.Is(err, bastion.ErrNotFound) || err == nil && stat.Instance != node.File.Instance {
		return e, errReplaced
	}
	e.Version, e.Children = listing.Version, append([]string{}, listing.Names()...)
	return e, cmp.Or(listErr, err)
}

func (e event) String() string {
	line := fmt.Sprintf("%s generation %d", e.Path, e.Generation)
	switch {
	case !e.Exists:
		line = e.Path + " absent"
	case e.Children != nil:
		line += fmt.Sprintf(" children %q", e.Children)
	case e.Value != nil:
		line += fmt.Sprintf(" %q", *e.Value)
	case e.Binary != nil:
		line += fmt.Sprintf(" %q", e.Binary)
	}
	return line + "\n"
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

func (g *globals) watch() *cobra.Command {
	var children bool
	cmd := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print a line for the present state of a name, and for each change",
		Long: `Print a line for the present state of a name, and for each change, until interrupted.

The name need not exist. A directory is watched for its children. Changes in quick
succession may be merged, but the last line always comes to show the latest state.`,
		Example: `  bastion watch /config/limits
  bastion watch --children --json /services/index/members`,
		Args: pathArgs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			return g.untilInterrupted(func(ctx context.Context, c *bastion.Client) error { return g.follow(ctx, c, args[0], children) })
		},
	}
	cmd.Flags().BoolVarP(&children, "children", "c", false, "watch for children, even if PATH is not a directory yet")
	return cmd
}

func (g *globals) follow(ctx context.Context, c *bastion.Client, path string, children bool) error {
	w, children, err := g.register(ctx, c, path, children)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, w.Close)()
	for ev := range w.Events() {
		line := eventOf(ev)
		if children && ev.Exists {
			line = g.listingEvent(ctx, c, ev)
		}
		if err := g.print(line, line.String()); err != nil {
			return err
		}
	}
	return w.Err()
}

func (g *globals) register(ctx context.Context, c *bastion.Client, path string, children bool) (w *bastion.Watcher, ofChildren bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	stat, err := c.Stat(ctx, path)
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return nil, false, err
	}
	if children && err == nil && !stat.Dir {
		return nil, false, fmt.Errorf("%s: %w; leave out --children", path, bastion.ErrNotDir)
	}
	if children || stat.Dir {
		w, err = c.WatchChildren(ctx, path)
		return w, true, err
	}
	w, err = c.Watch(ctx, path)
	return w, false, err
}

type event struct {
	Path       string   `json:"path"`
	Exists     bool     `json:"exists"`
	Generation uint64   `json:"generation"`
	Children   []string `json:"children,omitzero"`
	contents
}

func eventOf(ev bastion.Event) event {
	e := event{Path: ev.Path, Exists: ev.Exists, Generation: ev.Version}
	if ev.Exists && !ev.File.Dir {
		e.contents = contentsOf(ev.File.Data)
	}
	return e
}

// listingEvent adds the names to a directory's event. If they cannot be had, it
// still tells of the change.
func (g *globals) listingEvent(ctx context.Context, c *bastion.Client, ev bastion.Event) event {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	listing, err := c.List(ctx, ev.Path)
	switch {
	case errors.Is(err, bastion.ErrNotFound):
		return event{Path: ev.Path}
	case err != nil:
		fmt.Fprintln(os.Stderr, "bastion:", err)
		return event{Path: ev.Path, Exists: true, Generation: ev.Version}
	}
	return event{Path: ev.Path, Exists: true, Generation: listing.Version, Children: append([]string{}, listing.Names()...)}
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

package main

// The commands that take a whole subtree.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A reportStep says that long work has got further, and how far.
type reportStep func(format string, args ...any)

func (progress reportStep) ofReading() bastion.TreeOption {
	return bastion.WithProgress(func(nodes int) { progress("read %d nodes", nodes) })
}

// inLongWork is inPages under a line of progress.
func inLongWork[T any](conn *connector, work func(context.Context, *bastion.Client, reportStep) (T, error)) (T, error) {
	return withProgress(func(say admin.Progress) (T, error) {
		return inPages(conn, func(ctx context.Context, c *bastion.Client, progress func()) (T, error) {
			return work(ctx, c, func(format string, args ...any) {
				progress()
				if say != nil {
					say(fmt.Sprintf(format, args...))
				}
			})
		})
	})
}

// readExisting reads a subtree that must exist.
func readExisting(ctx context.Context, c *bastion.Client, root string, opts ...bastion.TreeOption) (bastion.Tree, error) {
	tree, err := c.ReadTree(ctx, root, opts...)
	if err == nil && tree.Len() == 0 {
		err = fmt.Errorf("%s: %w", root, bastion.ErrNotFound)
	}
	return tree, err
}

func (conn *connector) readTree(root string, opts ...bastion.TreeOption) (bastion.Tree, error) {
	return inLongWork(conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (bastion.Tree, error) {
		return readExisting(ctx, c, root, append(opts, progress.ofReading())...)
	})
}

func (g *globals) listTree(root string, long bool) error {
	tree, err := g.conn.readTree(root, bastion.WithoutContents())
	if err != nil {
		return err
	}
	if top, _ := tree.Get(root); !top.Dir && tree.Len() == 1 { // a ZooKeeper node is a file with children
		return fmt.Errorf("%s: %w", root, bastion.ErrNotDir)
	}
	nodes := make([]metadata, 0, tree.Len())
	var out strings.Builder
	for path, f := range tree.All() {
		if path != root {
			nodes = append(nodes, metadataOf(path, f.Stat))
			out.WriteString(listedLine(path, kindOf(f.Dir, f.Ephemeral), long))
		}
	}
	return g.out.print(struct {
		Path     string     `json:"path"`
		Revision uint64     `json:"revision"`
		Nodes    []metadata `json:"nodes"`
	}{root, tree.Revision, nodes}, out.String())
}

// removeTree deletes what a subtree had at one moment, from the bottom up. It stops at the first node that it cannot delete.
func (g *globals) removeTree(root string, guards []bastion.WriteOption) error {
	if root == name.Root {
		return errors.New("/ cannot be deleted; name what is in it")
	}
	revision, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (uint64, error) {
		tree, err := readExisting(ctx, c, root, bastion.WithoutContents(), progress.ofReading())
		if err != nil {
			return 0, err
		}
		var below []bastion.Op
		for path := range tree.All() {
			if path != root {
				below = append(below, bastion.OpDelete(path))
			}
		}
		slices.Reverse(below)
		deleted := 0
		for ops := range slices.Chunk(below, pb.MaxOps-1) {
			if err := deleteAll(ctx, c, bastion.OpCheck(root, guards...), ops); err != nil {
				return 0, withHidden(fmt.Errorf("%w; part of %s may have been deleted", err, root), tree)
			}
			deleted += len(ops)
			progress("deleted %d of %d", deleted, tree.Len())
		}
		revision, err := c.Delete(ctx, root, guards...)
		if err != nil && deleted > 0 {
			err = fmt.Errorf("%w; part of %s may have been deleted", err, root)
		}
		return revision, withHidden(err, tree)
	})
	if err != nil {
		return err
	}
	return g.printChange(root, revision)
}

// withHidden adds the likely reason why a directory of the tree is not empty.
func withHidden(err error, tree bastion.Tree) error {
	if errors.Is(err, bastion.ErrNotEmpty) && tree.Unreadable > 0 {
		return fmt.Errorf("%w; nodes that you may not read: %d", err, tree.Unreadable)
	}
	return err
}

// deleteAll makes deletions in one transaction. If a node has gone already, or they are too much for one, it makes them singly.
func deleteAll(ctx context.Context, c *bastion.Client, guard bastion.Op, deletions []bastion.Op) error {
	_, err := c.Commit(ctx, append([]bastion.Op{guard}, deletions...)...)
	if !errors.Is(err, bastion.ErrNotFound) && !errors.Is(err, bastion.ErrLimit) {
		return err
	}
	for _, op := range deletions {
		if _, err := c.Commit(ctx, guard, op); err != nil && !errors.Is(err, bastion.ErrNotFound) {
			return err
		}
	}
	return nil
}

// A treeWatch prints a subtree, and then its changes.
type treeWatch struct {
	out      *printer
	path     string
	revision uint64                  // through which it has printed; zero if it must read the subtree
	shown    map[string]bastion.Stat // what its lines add up to
}

func (w *treeWatch) run(ctx context.Context, c *bastion.Client) error {
	w.shown = map[string]bastion.Stat{}
	return recipe.InEachSession(ctx, c, func(session *bastion.Client) error {
		for {
			err := w.follow(ctx, session)
			if !errors.Is(err, bastion.ErrMissed) {
				return err
			}
			w.revision = 0
			fmt.Fprintf(os.Stderr, "bastion: some changes to %s were missed; reading it again\n", w.path)
			if err := w.out.print(map[string]string{"path": w.path, "change": "missed"}, ""); err != nil {
				return err
			}
		}
	}, reportLostSession)
}

func (w *treeWatch) follow(ctx context.Context, c *bastion.Client) error {
	if w.revision == 0 {
		tree, err := c.ReadTree(ctx, w.path)
		if err != nil {
			return err
		}
		if err := w.print(w.stepTo(tree)); err != nil {
			return err
		}
		w.revision = tree.Revision
	}
	for feed := c.Follow(w.path, w.revision); ; {
		commit, err := feed.Next(ctx)
		w.revision = feed.Revision()
		if err != nil {
			return err
		}
		if err := w.print(commit); err != nil {
			return err
		}
	}
}

// stepTo returns how a tree differs from what has been shown.
func (w *treeWatch) stepTo(tree bastion.Tree) bastion.Commit {
	step := bastion.Commit{Revision: tree.Revision}
	for _, path := range slices.Sorted(maps.Keys(w.shown)) {
		if _, ok := tree.Get(path); !ok {
			step.Changes = append(step.Changes, bastion.Change{Kind: bastion.Deleted, Path: path})
		}
	}
	for path, f := range tree.All() {
		change := bastion.Change{Kind: bastion.ACLSet, Path: path, File: f}
		switch old := w.shown[path]; {
		case old == f.Stat:
			continue
		case old.Instance != f.Instance:
			change.Kind = bastion.Created
		case old.Generation != f.Generation:
			change.Kind = bastion.Written
		}
		step.Changes = append(step.Changes, change)
	}
	return step
}

func (w *treeWatch) print(commit bastion.Commit) error {
	for _, c := range commit.Changes {
		line := treeEvent{event{Path: c.Path, Exists: true, Generation: c.File.Generation}, c.File.Dir, c.Kind.String(), commit.Revision, nil, nil}
		if c.Kind != bastion.ACLSet {
			line.Modified = ifRecorded(c.File.Modified, c.File.Modified.String())
			line.Writer = ifRecorded(c.File.Modified, c.File.Writer)
		}
		w.shown[c.Path] = c.File.Stat
		if c.Kind == bastion.Deleted {
			line.Exists = false
			delete(w.shown, c.Path)
		} else if c.Kind != bastion.ACLSet && !c.File.Dir {
			line.contents = contentsOf(c.File.Data)
		}
		if err := w.out.print(line, line.String()); err != nil {
			return err
		}
	}
	return nil
}

type treeEvent struct {
	event
	Dir      bool   `json:"dir"`
	Change   string `json:"change"`
	Revision uint64 `json:"revision"` // the lines of one transaction share it

	Modified *string `json:"modified,omitempty"`
	Writer   *string `json:"writer,omitempty"`
}

func (e treeEvent) String() string {
	line := strings.TrimSuffix(e.event.String(), "\n")
	if e.Dir {
		line += " directory"
	}
	if e.Change == bastion.ACLSet.String() {
		line += " with a new ACL"
	}
	return line + "\n"
}

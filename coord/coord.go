// Package coord has a counter, a queue, a semaphore and a barrier. They outlast failovers of the cell, and work
// together with those of the Python client. Give each a path of its own. They need cell version 5.
//
// Each is a plain value that any number of goroutines may use. What one holds is an ephemeral file, which
// is lost with its session. After [bastion.ErrExpired], make another with the client of [bastion.Client.Recover].
package coord

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion"
)

// checkDir refuses the directory of a struct that was not filled in, whose children would go in the root.
func checkDir(dir string) error {
	if dir == "" || strings.HasSuffix(dir, "/") {
		return fmt.Errorf("%w: the directory %q must not be empty, or end with a slash", bastion.ErrInvalid, dir)
	}
	return nil
}

// list takes an absent directory for an empty one.
func list(ctx context.Context, c *bastion.Client, dir string) (bastion.Listing, error) {
	listing, err := c.List(ctx, dir)
	if errors.Is(err, bastion.ErrNotFound) {
		return bastion.Listing{}, nil
	}
	return listing, err
}

// await calls try now, and after each change to a directory's children, until it is done or fails. It waits out jeopardy.
func await(ctx context.Context, c *bastion.Client, dir string, try func(bastion.Listing) (done bool, _ error)) error {
	look := func() (bool, error) {
		listing, err := list(ctx, c, dir)
		if err != nil {
			return false, err
		}
		return try(listing)
	}
	isOver := func(done bool, err error) bool { return done || err != nil && !errors.Is(err, bastion.ErrJeopardy) }
	if done, err := look(); isOver(done, err) {
		return err // most calls need no watch
	}
	watcher, err := c.WatchChildren(ctx, dir)
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		_, _, leaseChanged := c.Lease()
		if done, err := look(); isOver(done, err) {
			return err
		}
		select {
		case _, open := <-watcher.Events():
			if !open {
				return watcher.Err()
			}
		case <-leaseChanged:
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
}

func gaveUp(ctx context.Context) error {
	return fmt.Errorf("%w: %w", bastion.ErrUnavailable, ctx.Err())
}

// gaveUpInDoubt is for a call that has made a change, or may yet, and has only begun to undo it.
func gaveUpInDoubt(ctx context.Context) error {
	return fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, gaveUp(ctx))
}

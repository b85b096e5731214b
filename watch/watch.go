// Package watch follows a file or a directory for as long as a program runs, from one session to the next.
//
// Each loop yields the present state and then each change. It may merge changes, but never misses the latest.
// An error is a state like any other, and may pass: bastion.ErrNotFound while the name is absent, and
// bastion.ErrJeopardy or bastion.ErrExpired while the client cannot know. A loop ends with its context,
// or after an error that cannot pass: the path is invalid, the client closed, or the cell replaced.
package watch

import (
	"context"
	"iter"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// File yields what [bastion.Client.Read] returns, now and whenever the file is written, made or deleted.
func File(ctx context.Context, c *bastion.Client, path string) iter.Seq2[bastion.File, error] {
	return recipe.View[bastion.File]{
		Path:  path,
		Watch: (*bastion.Client).Watch,
		Read: func(ctx context.Context, c *bastion.Client, path string) (bastion.File, error) {
			return c.Read(ctx, path)
		},
		Same: func(a, b bastion.File) bool { return a.Generation == b.Generation },
	}.Follow(ctx, c)
}

// Children yields what [bastion.Client.List] returns, now and whenever a child comes or goes.
func Children(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[bastion.Listing, error] {
	return recipe.View[bastion.Listing]{
		Path:  dir,
		Watch: (*bastion.Client).WatchChildren,
		Read: func(ctx context.Context, c *bastion.Client, dir string) (bastion.Listing, error) {
			return c.List(ctx, dir)
		},
		Same: func(a, b bastion.Listing) bool { return a.Version == b.Version },
	}.Follow(ctx, c)
}

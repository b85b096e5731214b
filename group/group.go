// Package group keeps a list of the programs that are alive, by their addresses.
//
// A group is a directory, and a member is an empty ephemeral file there named
// ADDRESS@SUFFIX. Since the names say everything, the whole group is one cached
// listing: one moment's view, one interest for each watcher, and one
// invalidation for each change. The suffix lets a restarted program join at
// once, beside the file that its last session has yet to lose.
package group

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

const suffixLen = 10 // of five random bits each

// A Membership lasts until Leave or the end of the session, and outlasts failovers of the cell.
type Membership struct{ file *recipe.EphemeralFile }

// Join adds an address, such as "10.0.0.7:9000", to the group at dir, which it
// makes if need be. If it fails, it leaves no member behind.
func Join(ctx context.Context, c *bastion.Client, dir, address string) (*Membership, error) {
	if address == "" || strings.Contains(address, "/") {
		return nil, fmt.Errorf("%w: address %q must not be empty or hold a slash; give HOST:PORT", bastion.ErrInvalid, address)
	}
	name := address + recipe.MemberSeparator + rand.Text()[:suffixLen]
	m := &Membership{recipe.NewEphemeralFile(c, strings.TrimSuffix(dir, "/")+"/"+name)}
	if err := m.file.Write(ctx, ""); err != nil {
		_ = m.Leave(ctx) // which goes on, if ctx is why we failed
		return nil, err
	}
	return m, nil
}

// Leave ends the membership. Once it returns nil, Members lists it nowhere. If
// ctx ends first the leaving still goes on.
func (m *Membership) Leave(ctx context.Context) error { return m.file.Delete(ctx) }

// Members returns the group's addresses at one moment during the call, sorted
// and each once. It is usually a cache hit. A group that was never made is empty.
func Members(ctx context.Context, c *bastion.Client, dir string) ([]string, error) {
	listing, err := c.List(ctx, dir)
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return nil, err
	}
	return recipe.MembersIn(listing), nil
}

// Watch yields what Members returns, now and whenever that changes, until ctx
// or the session ends. It may merge changes, but never misses the latest.
// bastion.ErrJeopardy is a state like any other, and passes. So may bastion.ErrPermission
// and bastion.ErrLimit. Each slice is the caller's own.
func Watch(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[[]string, error] {
	view := recipe.View[[]string]{
		Client: c, Path: dir, Watch: c.WatchChildren,
		Read: func(ctx context.Context) ([]string, error) { return Members(ctx, c, dir) },
		Same: slices.Equal[[]string],
	}
	return func(yield func([]string, error) bool) {
		for addresses, err := range view.Follow(ctx) {
			if !yield(slices.Clone(addresses), err) { // the view keeps the original, to compare with the next
				return
			}
		}
	}
}

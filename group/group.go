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
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

const suffixLen = 10 // of five random bits each

// A Membership lasts until Leave or the end of the session, and outlasts failovers of the cell.
type Membership struct{ file *recipe.EphemeralFile }

// Join adds an address, such as "10.0.0.7:9000", to the group at dir, which it
// makes if need be. If it fails, it leaves no member behind. The member is lost with
// the session, as a lock is. Most services should call Register, which joins again.
func Join(ctx context.Context, c *bastion.Client, dir, address string) (*Membership, error) {
	name, err := memberName(address)
	if err != nil {
		return nil, err
	}
	return join(ctx, c, dir, name)
}

func memberName(address string) (string, error) {
	if address == "" || strings.Contains(address, "/") {
		return "", fmt.Errorf("%w: address %q must not be empty or hold a slash; give HOST:PORT", bastion.ErrInvalid, address)
	}
	return address + recipe.MemberSeparator + rand.Text()[:suffixLen], nil
}

func memberFile(c *bastion.Client, dir, name string) *recipe.EphemeralFile {
	return recipe.NewEphemeralFile(c, strings.TrimSuffix(dir, "/")+"/"+name)
}

func join(ctx context.Context, c *bastion.Client, dir, name string) (*Membership, error) {
	m := &Membership{memberFile(c, dir, name)}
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
// After an expiry it uses the session of [bastion.Client.Current].
func Members(ctx context.Context, c *bastion.Client, dir string) ([]string, error) {
	listing, err := list(ctx, c.Current(ctx), dir)
	if err != nil {
		return nil, err
	}
	return recipe.MembersIn(listing), nil
}

func list(ctx context.Context, c *bastion.Client, dir string) (bastion.Listing, error) {
	listing, err := c.List(ctx, dir)
	if errors.Is(err, bastion.ErrNotFound) {
		return bastion.Listing{}, nil
	}
	return listing, err
}

package mirror

// ZooKeeper's nodes cannot be copied. A mirror of nothing else would be one plain file, and would say that it was whole.

import (
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// checkOutsideMount refuses a root that is a ZooKeeper node in a cell, or would be below one. Such a node is a file that can be listed.
func checkOutsideMount(ctx context.Context, c *bastion.Client, which, root string) error {
	for path := root; path != name.Root; path, _ = name.Split(path) {
		reply, err := wire.Forward(ctx, c, &pb.Request{Read: &pb.Read{Name: path, StatOnly: true}})
		switch node := reply.GetAnswer().GetStat(); {
		case errors.Is(err, bastion.ErrPermission):
			return nil // the runner is refused later, if it needs that right
		case err != nil:
			return err
		case node == nil:
			continue
		case node.Dir:
			return nil
		}
		reply, err = wire.Forward(ctx, c, &pb.Request{Read: &pb.Read{Name: name.Listing(path)}})
		if listing := reply.GetAnswer(); err != nil || listing.GetVersion() == 0 || listing.NotDir {
			return err
		}
		return pb.Errorf(pb.Code_INVALID, "%s is one of ZooKeeper's nodes in the %s, and those cannot be mirrored; choose a subtree outside the mount", path, which)
	}
	return nil
}

// createsFileAt reports whether the page may have made a path a ZooKeeper node.
func (p page) createsFileAt(path string) bool {
	return slices.ContainsFunc(p.Changes, func(c *pb.FeedChange) bool {
		return c.Path == path && c.Kind == pb.FeedChange_CREATED && !c.Stat.GetDir()
	})
}

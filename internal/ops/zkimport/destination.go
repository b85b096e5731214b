package zkimport

import (
	"context"
	"errors"
	"path"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Destination is a subtree within a mount, and the node above it. It need not be of one moment, since each write is guarded.
type Destination struct {
	mount, root string
	nodes       map[string]*existing
	rehearse    func(...*pb.Op) error
}

type existing struct {
	stat *pb.Stat
	zk   *pb.ZKNodeRecord
}

// Survey reads a Destination. The context bounds the planning too.
func Survey(ctx context.Context, c *bastion.Client, mount, root string, progress func(nodes int)) (*Destination, error) {
	if _, err := c.Usage(ctx, bastion.Everyone); errors.Is(err, bastion.ErrPermission) {
		return nil, pb.Errorf(pb.Code_PERMISSION, "you may not import a ZooKeeper's nodes: only administrators may")
	}
	d := &Destination{mount: mount, root: root, nodes: map[string]*existing{}}
	d.rehearse = func(ops ...*pb.Op) error { return transfer.Rehearse(ctx, c, ops) }
	if root != mount {
		page, err := readPage(ctx, c, path.Dir(root), path.Dir(root))
		if err == nil && len(page.Nodes) > 0 {
			err = d.take(page.Nodes[:1])
		}
		if err != nil {
			return nil, err
		}
	}
	for next := root; next != ""; progress(len(d.nodes)) {
		page, err := readPage(ctx, c, root, next)
		if err == nil {
			err = d.take(page.Nodes)
		}
		if err != nil {
			return nil, err
		}
		next = page.Next
	}
	return d, nil
}

func readPage(ctx context.Context, c *bastion.Client, root, from string) (session.Page, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Feed: &pb.Feed{Path: root, Scan: from, StatOnly: true, ZkRecords: true}})
	if err != nil {
		return session.Page{}, err
	}
	return (&session.Feed{Path: root}).Take(reply.Feed.GetPages())
}

func (d *Destination) take(nodes []*pb.FeedChange) error {
	for _, n := range nodes {
		record := &pb.ZKNodeRecord{}
		if len(n.ZkRecord) == 0 || record.UnmarshalVT(n.ZkRecord) != nil {
			return pb.Errorf(pb.Code_EXISTS, "%s already exists, and is not in a ZooKeeper tree; or else the cell is of an earlier release than this command, and must be upgraded", n.Path)
		}
		d.nodes[n.Path] = &existing{n.Stat, record}
	}
	return nil
}

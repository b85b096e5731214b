package gateway

// An agent's reads. The Go client decides whether its cache may answer (P4, P5), and this only converts what it returns.

import (
	"context"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxCachedPage bounds a listing that is given from the cache, so that it fits in gRPC's usual 4 MiB.
const maxCachedPage = 3 << 20

// entryFraming is the most that an entry of a listing takes when it is encoded, beside its name.
const entryFraming = 10

func (s service) readCached(ctx context.Context, path string) (*api.Node, error) {
	f, err := ask(ctx, s, func(ctx context.Context, c *bastion.Client) (bastion.File, error) { return c.Read(ctx, path) })
	return &api.Node{Version: versionOf(f.Stat), Stat: statOf(f.Stat), Contents: f.Bytes()}, err
}

func (s service) statCached(ctx context.Context, path string) (*api.Node, error) {
	stat, err := ask(ctx, s, func(ctx context.Context, c *bastion.Client) (bastion.Stat, error) { return c.Stat(ctx, path) })
	return &api.Node{Version: versionOf(stat), Stat: statOf(stat)}, err
}

// listCached returns nil if the listing needs pages. Only the master can give a later page at the version of the first.
func (s service) listCached(ctx context.Context, r *api.ListRequest) (*api.Listing, error) {
	l, err := ask(ctx, s, func(ctx context.Context, c *bastion.Client) (bastion.Listing, error) { return c.List(ctx, r.Path) })
	if err != nil {
		return nil, err
	}
	if l.Version == r.Since {
		return &api.Listing{Version: l.Version, Since: r.Since}, nil
	}
	whole := &api.Listing{Version: l.Version}
	size := 0
	for e := range l.All() {
		size += len(e.Name) + entryFraming
		if size > maxCachedPage {
			return nil, nil
		}
		whole.Entries = append(whole.Entries, &pb.DirEntry{Name: e.Name, Dir: e.Dir, Ephemeral: e.Ephemeral})
	}
	return whole, nil
}

// versionOf returns the version of a node, as a watch has it.
func versionOf(s bastion.Stat) uint64 { return max(s.Generation, s.ACLGeneration) }

func statOf(s bastion.Stat) *pb.Stat {
	stat := &pb.Stat{
		Dir: s.Dir, Ephemeral: s.Ephemeral,
		Instance: s.Instance, Generation: s.Generation, AclGeneration: s.ACLGeneration,
		Checksum: s.Checksum, Size: uint32(s.Size),
		Created: uint64(s.Created), Modified: uint64(s.Modified), Writer: s.Writer,
	}
	if s.ACL != (bastion.ACL{}) {
		stat.Acl = &pb.ACL{Read: s.ACL.Read, Write: s.ACL.Write, Change: s.ACL.Change}
	}
	return stat
}

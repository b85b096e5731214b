package gateway_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestContentsThatFailTheirChecksumAreNotStored(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g, checksum := c.gateways[0], xxhash.Sum64String("right")
	write := func(contents string) error {
		return errOf(g.Write(c.ctx, &api.WriteRequest{Path: "/f", Contents: []byte(contents), Checksum: &checksum}))
	}
	commit := func(contents string, checksums ...uint64) error {
		ops := []*pb.Op{{Kind: pb.Op_CHECK, Path: "/g"}, {Kind: pb.Op_WRITE, Path: "/f", Contents: []byte(contents)}}
		return errOf(g.Commit(c.ctx, &api.CommitRequest{Ops: ops, Checksums: checksums}))
	}
	c.ok(write("right"))
	c.ok(commit("right", 0, checksum))
	for _, err := range []error{write("wrong"), write(""), commit("wrong", 0, checksum), commit("wrong", checksum)} {
		c.fails(err, connect.CodeInvalidArgument, pb.Code_INVALID)
	}
	node := must(g.Read(c.ctx, &api.ReadRequest{Path: "/f"}))
	equal(c, string(node.Contents), "right")
	equal(c, node.Stat.Checksum, checksum)
}

package hostile

// The floods of ZooKeeper's port, where a node or a multi may be several times as large as elsewhere.

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

type fields = zkpacket.Fields

var largestZnode = noise(jute.MaxPacket - 64)

// mount makes ZooKeeper's tree with one large node, and gives both the ACL.
func (c *cell) mount(acl bastion.ACL) {
	node := pb.Encode(&pb.ZKImport{Mount: zk.DefaultMount, Data: largestZnode, Acl: []*pb.ZKGrant{{Perms: 31, Scheme: "world", Id: "anyone"}}})
	const large = zk.DefaultMount + "/large"
	for _, op := range []*pb.Op{
		{Kind: pb.Op_IMPORT_ZK, Path: zk.DefaultMount, Contents: node},
		{Kind: pb.Op_IMPORT_ZK, Path: large, Contents: node, Stage: true},
		{Kind: pb.Op_PUBLISH, Path: large},
	} {
		must(wire.Forward(c.ctx, c.root, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{ImportNumber: 1, Ops: []*pb.Op{op}}}}))
	}
	for _, path := range []string{zk.DefaultMount, large} {
		must(c.root.SetACL(c.ctx, path, acl))
	}
}

// checkMountWasWritten sees that the floods were not all refused.
func (c *cell) checkMountWasWritten() {
	if stat := must(c.root.Stat(c.ctx, zk.DefaultMount+"/large")); stat.Generation == stat.Instance {
		c.t.Error("no write of 1 MiB took effect")
	}
}

func zkLargeWrites() []fields { return []fields{{jute.OpSetData, "/large", largestZnode, -1}} }
func zkLargeReads() []fields  { return slices.Repeat([]fields{{jute.OpGetData, "/large", true}}, 4) }

// zkLargeMultis have the most operations that one can, and fire as many events.
func zkLargeMultis() []fields {
	var ops []fields
	for i := range pb.MaxZKOps / 2 {
		path := fmt.Sprint("/", strings.Repeat("m", 150), i)
		ops = append(ops, zkpacket.Create(path, "", 0), fields{jute.OpDelete, path, -1})
	}
	return []fields{{jute.OpAddWatch, "/", 1}, zkpacket.Multi(jute.OpMulti, ops...)}
}

// zkRequests sends the same volley again and again.
func zkRequests(requests func() []fields, readsAnswers bool) func(context.Context, target) {
	volley := sync.OnceValue(func() (packets []byte) {
		for i, request := range requests() {
			packets = append(packets, fields{fields{i + 1, request}.Encode()}.Encode()...)
		}
		return packets
	})
	return func(ctx context.Context, t target) {
		nc, err := openZK(ctx, t)
		if err == nil && readsAnswers {
			go io.Copy(io.Discard, nc)
		}
		for ok := err == nil; ok; ok = err == nil && t.next() {
			_, err = nc.Write(volley())
		}
	}
}

func openZK(ctx context.Context, t target) (net.Conn, error) {
	nc, err := dial(ctx, t.caller.tls(), t.server.ZooKeeper)
	if err == nil {
		_, err = nc.Write(fields{zkpacket.Connect(0, 10*time.Second, 0, "").Encode()}.Encode())
	}
	if err == nil {
		_, err = nc.Read(make([]byte, 1))
	}
	return nc, err
}

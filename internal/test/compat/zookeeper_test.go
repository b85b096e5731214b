package compat

import "github.com/tallowmere/bastion/internal/pb"

// exerciseZooKeeper uses every field of a ZKCall, in an entry of another master's.
func (g *generator) exerciseZooKeeper() {
	if g.version < 5 {
		return
	}
	op := &pb.ZKOp{
		Kind: pb.ZKOp_CREATE, Path: "/a", Data: []byte("x"), Version: 1, Mode: pb.ZKOp_CONTAINER, Ttl: 1, OpenAcl: true, WithNext: true, After: "a",
		Acl: []*pb.ZKGrant{{Perms: 1, Scheme: "world", Id: "anyone"}},
	}
	call := &pb.ZKCall{Mount: "/zk", Attachment: 1, Attach: true, Identities: []*pb.ZKIdentity{{Scheme: "ip", Id: "::1"}}, Ops: []*pb.ZKOp{op}, EventsSince: 1}
	g.propose(&pb.Batch{Epoch: 1, Commands: []*pb.Command{{Change: &pb.Change{Zk: call}}, {Open: &pb.Open{Zookeeper: true}}}})
}

package compat

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkrandom"
)

const zkMount = "/mnt/zk"

// A zkSession proposes a ZooKeeper client's changes, a second apart.
type zkSession struct {
	testSession
	identity   *pb.ZKIdentity
	attachment uint64
}

func (g *generator) openZK(p *pb.Principal, scheme, id string) *zkSession {
	g.propose(&pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: p, Zookeeper: true, Grace: 1}}}})
	return &zkSession{testSession: testSession{g, g.sessions[len(g.sessions)-1]}, identity: &pb.ZKIdentity{Scheme: scheme, Id: id}}
}

func (g *generator) zkTime() time.Time { return time.Unix(int64(g.request), 0) }

func (z *zkSession) call(call *pb.ZKCall) {
	z.request++
	c := &pb.Command{Session: z.sess.Token, Request: z.request, Change: &pb.Change{Zk: call}}
	if !z.oneIn(4) { // or else it may have to be redone, or end early
		c.Invalidated = z.state.Touches(c)
	}
	b := &pb.Batch{Commands: []*pb.Command{c}, Time: state.StampOf(z.zkTime())}
	if z.oneIn(10) {
		b.Commands = append(b.Commands, c)
		b.Audit = &pb.Audit{Sessions: []uint64{z.sess.Token}}
	}
	z.propose(b)
}

func (z *zkSession) attach() {
	z.call(&pb.ZKCall{Mount: zkMount, Attach: true})
	z.attachment = z.state.Revision()
}

func (z *zkSession) write(ops ...*pb.ZKOp) {
	z.call(&pb.ZKCall{Mount: zkMount, Attachment: z.attachment, Identities: []*pb.ZKIdentity{z.identity}, Ops: ops, EventsSince: 1})
}

func (g *generator) exerciseZooKeeper() {
	if g.version < state.ZKVersion {
		return
	}
	super := g.openZK(principals[0], "super", "")
	super.write(&pb.ZKOp{Path: "/"})
	super.call(&pb.ZKCall{Mount: "/rare", Attach: true})
	super.do(txnOf(&pb.Op{Kind: pb.Op_MKDIR, Path: "/mnt"}))
	super.do(txnOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/mnt", Acl: &pb.ACL{Read: "*", Write: "*"}}))
	super.attach()
	super.do(write(&pb.Op{Path: zkMount + "/a/b"}))
	super.do(txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: zkMount + "/zookeeper/quota"}))
	super.attach()
	g.propose(&pb.Batch{AddedInterests: []*pb.Interest{{Session: super.sess.Token, Name: zkMount + "/b/", Number: 1}}})

	clients := []*zkSession{super, g.openZK(&pb.Principal{Name: "zoe"}, "digest", zkrandom.Alice), g.openZK(principals[0], "ip", "127.0.0.1")}
	random := zkrandom.Source{Rand: g.rand, TTL: 15_000}
	for range 600 {
		z := pick(g, clients...)
		switch reap := g.state.Reap(clock.Instant(g.zkTime().UnixNano()), g.zkTime().Add(2*time.Second)); {
		case reap != nil && g.oneIn(2):
			g.propose(&pb.Batch{Commands: []*pb.Command{reap}, Time: state.StampOf(g.zkTime())})
		case g.oneIn(20):
			n := g.rand.Int32N(9)
			node := &pb.ZKImport{Mount: zkMount, Data: random.Write().Data, Stat: &pb.ZKStat{Ctime: 2, Mtime: 3, Version: n, Aversion: 1, Cversion: 2 * n}}
			if g.state.Version() >= 7 {
				node.Awaited = uint32(n / 2)
				node.Origin = uint32(n)
				node.IfAversion = new(n / 6)
			}
			node.Acl = []*pb.ZKGrant{{Perms: 31, Scheme: pick(g, "world", "world", "sasl"), Id: "anyone"}}
			z.do(&pb.Change{Lane: 1, Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_IMPORT_ZK, Path: zkMount + random.Path(), Contents: pb.Encode(node)}}}})
			if g.version >= state.StagingVersion {
				super.importStaged(zkMount+pick(g, "/a", "/b/a", "/c", "/d", "/e"), node)
			}
		case g.oneIn(40):
			z.attach()
			z.call(&pb.ZKCall{Mount: zkMount, Ops: random.Run()})
		default:
			z.write(random.Run()...)
		}
	}
	super.do(&pb.Change{Quota: &pb.Quota{Principal: "zoe", Bytes: 1}})
	clients[1].write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/over", Data: []byte("quota"), OpenAcl: true, After: "ignored"})
	clients[2].passLimits()
	if g.version >= state.FencedCloseVersion {
		clients[2].do(pb.ZKClose(1))
		clients[1].call(&pb.ZKCall{Mount: zkMount, Attachment: clients[1].attachment, Note: []byte("note")})
		clients[1].call(&pb.ZKCall{Mount: zkMount, Attachment: clients[1].attachment, Ops: random.Run(), Room: 1}) // only reads heed it
		clients[1].write(&pb.ZKOp{Kind: pb.ZKOp_CHECK, Path: "/", Version: -1})
		clients[1].attach()
	}
	if g.version >= state.FreeingVersion {
		clients[0].call(&pb.ZKCall{Mount: zkMount, Attachment: clients[0].attachment, Ops: random.Run(), Limit: 1}) // only reads heed it
	}
	clients[2].do(&pb.Change{Close: true})
	if g.version >= state.ZKLimitsVersion {
		clients[2].do(&pb.Change{Close: true}) // for its last node
		g.openZK(principals[0], "super", "").passPathLimits()
	}
	if g.version > state.ZKLimitsVersion {
		g.openZK(&pb.Principal{Name: "yan"}, "super", "").unlockWithoutTheRight(super)
	}
}

// unlockWithoutTheRight deletes the session's own ephemeral node, once an administrator has closed that.
func (z *zkSession) unlockWithoutTheRight(admin *zkSession) {
	z.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/held", Mode: pb.ZKOp_EPHEMERAL, OpenAcl: true, KnownAt: 1})
	admin.do(&pb.Change{Lane: 1, Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_SET_ACL, Path: zkMount + "/held"}}}})
	z.write(&pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: "/held", Version: -1})
}

// passPathLimits makes a path that is too long, and ends with more bytes of paths than one step removes.
func (z *zkSession) passPathLimits() {
	const digits = 10
	longest := "/" + strings.Repeat("n", name.MaxLongPath-len(zkMount)-1-digits)
	op := &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: longest, Mode: pb.ZKOp_EPHEMERAL_SEQUENTIAL, OpenAcl: true}
	z.write(&pb.ZKOp{Kind: op.Kind, Path: longest + "n", Mode: op.Mode, OpenAcl: true})
	z.write(slices.Repeat([]*pb.ZKOp{op}, 129)...)
	z.do(&pb.Change{Close: true})
	z.do(&pb.Change{Close: true})
}

// passLimits makes too many ephemeral nodes, and then has a multi and a run store too many bytes of ACLs.
func (z *zkSession) passLimits() {
	z.write(slices.Repeat([]*pb.ZKOp{{Kind: pb.ZKOp_CREATE, Path: "/e", Mode: pb.ZKOp_EPHEMERAL_SEQUENTIAL, OpenAcl: true}}, 1025)...)
	z.identity = &pb.ZKIdentity{Scheme: "digest", Id: strings.Repeat("u", 4000) + ":x"}
	own := []*pb.ZKGrant{{Perms: 31, Scheme: "auth"}}
	z.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/own", Acl: own})
	z.write(slices.Repeat([]*pb.ZKOp{{Kind: pb.ZKOp_SET_ACL, Path: "/own", Version: -1, Acl: own, WithNext: true}}, 140)...)
	z.write(slices.Repeat([]*pb.ZKOp{{Kind: pb.ZKOp_SET_ACL, Path: "/own", Version: -1, Acl: own}}, 140)...)
}

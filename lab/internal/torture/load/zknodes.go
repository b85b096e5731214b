package load

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	callsPerConnection = 40
	// reapedWithin is how long a cell that is well may take to reap a node that is due.
	reapedWithin = 5 * time.Second

	zkSessionExpired = -112
	zkSessionMoved   = -118
)

var nodeKinds = [...]record.Kind{record.GuardedNode, record.TTLNode, record.ContainerNode}

// A nodeKeeper makes one call at a time to nodes of its own, as their owner or as a stranger, who is mostly at another server.
type nodeKeeper struct {
	users           *RuleUsers
	rng             *rand.Rand
	owner, stranger zkClient
	nodes           [3 * len(nodeKinds)]keptNode
}

type keptNode struct {
	record.NodeState
	kind record.Kind
	path string
}

// useConnections makes one for each of the two, and calls until either fails or it is time to move.
func (k *nodeKeeper) useConnections(ctx context.Context) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	succeeds := func(z *zkClient, request fields) bool {
		code, err := z.askUnrecorded(request)
		return code == 0 && err == nil
	}
	for _, z := range []*zkClient{&k.owner, &k.stranger} {
		if z.connect(ctx) != nil {
			return
		}
		if !succeeds(z, fields{jute.OpExists, zkLog, false}) { // it may have met a restored cell
			z.zkSession = zkSession{}
			return
		}
	}
	ok := succeeds(&k.owner, fields{jute.OpAuth, 0, "digest", "owner:secret"})
	for i := 0; ok && i < callsPerConnection && sleep(ctx, about(k.rng, paces[0])); i++ {
		slot := k.rng.IntN(len(k.nodes))
		if n := &k.nodes[slot]; n.path == "" || n.IsGone || n.IsUnknown {
			*n = keptNode{kind: nodeKinds[slot%len(nodeKinds)], path: "/node-" + cryptorand.Text()}
			ok = k.call(n, record.NodeCreate)
		} else {
			ok = k.call(n, k.nextVerb(n))
		}
	}
}

// nextVerb changes a node that can be reaped so seldom that it often falls due.
func (k *nodeKeeper) nextVerb(n *keptNode) record.NodeVerb {
	if n.kind == record.GuardedNode {
		verbs := []record.NodeVerb{record.NodeShut, record.NodeOpen, record.NodeGet, record.NodeSet, record.StrangerGet, record.StrangerSet}
		return verbs[k.rng.IntN(len(verbs))]
	}
	odds := 8
	if n.kind == record.ContainerNode && n.DueAt() != history.Never {
		odds = 200
	}
	switch {
	case k.rng.IntN(odds) != 0:
		return record.NodeGet
	case n.HasChild:
		return record.NodeDropChild
	case n.kind == record.TTLNode && k.rng.IntN(2) == 0:
		return record.NodeSet
	}
	return record.NodeAddChild
}

// call reports whether it was answered.
func (k *nodeKeeper) call(n *keptNode, verb record.NodeVerb) bool {
	z := &k.owner
	if verb == record.StrangerGet || verb == record.StrangerSet {
		z = &k.stranger
	}
	c := record.NodeCall{Kind: n.kind, Path: n.path, Verb: verb, Call: history.Now()}
	code, err := z.askUnrecorded(n.request(verb))
	if err == nil && code != zkSessionExpired && code != zkSessionMoved {
		c.Code = code
		c.Return = history.Now()
	} else if verb == record.NodeGet || verb == record.StrangerGet {
		return false
	}
	n.Take(c)
	k.users.note(func(r *record.Rules) { r.Nodes = append(r.Nodes, c) })
	return c.Return != 0
}

func (n *keptNode) request(verb record.NodeVerb) fields {
	switch verb {
	case record.NodeCreate:
		return map[record.Kind]fields{
			record.GuardedNode:   zkpacket.Create(n.path, "", 0),
			record.TTLNode:       {jute.OpCreateTTL, n.path, "", zkpacket.OpenACL, int(pb.ZKOp_PERSISTENT_WITH_TTL), uint64(record.NodeTTL.Milliseconds())},
			record.ContainerNode: {jute.OpCreateContainer, n.path, "", zkpacket.OpenACL, int(pb.ZKOp_CONTAINER)},
		}[n.kind]
	case record.NodeSet, record.StrangerSet:
		return fields{jute.OpSetData, n.path, "set", -1}
	case record.NodeAddChild:
		return zkpacket.Create(n.path+"/child", "", 0)
	case record.NodeDropChild:
		return fields{jute.OpDelete, n.path + "/child", -1}
	case record.NodeShut:
		return fields{jute.OpSetACL, n.path, fields{1, 31, "auth", ""}, -1}
	case record.NodeOpen:
		return fields{jute.OpSetACL, n.path, zkpacket.OpenACL, -1}
	default:
		return fields{jute.OpGetData, n.path, false}
	}
}

// ReadNodes adds a last look at each node whose state is known, once it has had time to go if it is to.
func (a *Auditor) ReadNodes(ctx context.Context, r *record.Rules) error {
	began := history.Now()
	nodes := map[string]*keptNode{}
	for _, c := range r.Nodes {
		if c.Verb == record.NodeCreate {
			nodes[c.Path] = &keptNode{kind: c.Kind, path: c.Path}
		}
		nodes[c.Path].Take(c)
	}
	for _, n := range nodes {
		for !n.IsUnknown {
			c := record.NodeCall{Kind: n.kind, Path: n.path, Verb: record.NodeAudit, Call: history.Now()}
			if _, err := a.client.Fetch(ctx, zk.DefaultMount+n.path); errors.Is(err, bastion.ErrNotFound) {
				c.Code = record.ZKNoNode
			} else if err != nil {
				return err
			}
			c.Return = history.Now()
			if c.Code != 0 || n.DueAt() == history.Never || c.Call > max(began, n.DueAt()).Add(reapedWithin) {
				r.Nodes = append(r.Nodes, c)
				break
			}
			sleep(ctx, paces[2])
		}
	}
	return nil
}

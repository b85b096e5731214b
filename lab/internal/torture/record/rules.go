package record

import (
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// The kinds under which what a Rules has is counted.
const (
	Quota         Kind = "quota"
	GuardedNode   Kind = "zookeeper ACL"
	TTLNode       Kind = "zookeeper TTL"
	ContainerNode Kind = "zookeeper container"
)

// The tenant's quota, and the guests'.
const (
	QuotaFiles    = 6
	QuotaBytes    = 6000
	QuotaSessions = 2
)

// How long a childless node must stay: after it was written, or after a container's last child went.
const (
	NodeTTL            = 2 * time.Second
	EmptyContainerLife = 20 * time.Second
)

// Rules is what was told to the clients of quotas, and of ZooKeeper's ACLs, TTLs and containers.
type Rules struct {
	Changes []TenantChange
	Trees   []Holdings // what the tenant had, each at one revision
	// Guests has a time during which each session of one principal was surely open.
	Guests        []Permit
	GuestsRefused int
	// Charged is what the cell counted against the tenant in the end, and Found is what it then had.
	Charged, Found Holdings

	// Nodes has each node's calls in order. They never overlap, and none follows a change that got no answer.
	Nodes []NodeCall
}

// Holdings are what a quota limits.
type Holdings struct{ Files, Bytes int }

// A TenantChange is one that was made, or refused for a limit.
type TenantChange struct{ IsDelete, Refused bool }

// A NodeVerb says what is asked of one of ZooKeeper's nodes.
type NodeVerb string

// A stranger lacks the identity that NodeShut requires. NodeAudit is the last look, once all that is due has had time to go.
const (
	NodeCreate    NodeVerb = "create"
	NodeSet       NodeVerb = "setData"
	NodeGet       NodeVerb = "getData"
	NodeAddChild  NodeVerb = "create a child"
	NodeDropChild NodeVerb = "delete the child"
	NodeShut      NodeVerb = "setACL to the owner"
	NodeOpen      NodeVerb = "setACL to anyone"
	StrangerGet   NodeVerb = "a stranger's getData"
	StrangerSet   NodeVerb = "a stranger's setData"
	NodeAudit     NodeVerb = "audit"
)

// ZooKeeper's codes.
const (
	ZKNoNode = -101
	ZKNoAuth = -102
)

// A NodeCall is one request, and its reply unless Return is zero.
type NodeCall struct {
	Kind         Kind
	Path         string
	Verb         NodeVerb
	Call, Return history.Time
	Code         int
}

// A NodeState is what a node's calls so far have made of it.
type NodeState struct {
	HasChild, IsShut bool
	IsGone           bool // it has been found absent
	IsUnknown        bool // a call got no answer
	dueAt            history.Time
}

// DueAt returns the earliest time at which the node may be reaped, which may be Never.
func (n *NodeState) DueAt() history.Time {
	if n.HasChild || n.dueAt == 0 {
		return history.Never
	}
	return n.dueAt
}

// Take notes the node's next call.
func (n *NodeState) Take(c NodeCall) {
	switch {
	case c.Return == 0:
		n.IsUnknown = true
	case c.Code != 0:
		n.IsGone = n.IsGone || c.Code == ZKNoNode
	case c.Verb == NodeShut || c.Verb == NodeOpen:
		n.IsShut = c.Verb == NodeShut
	case c.Verb == NodeAddChild || c.Verb == NodeDropChild:
		n.HasChild = c.Verb == NodeAddChild
		if c.Kind == ContainerNode {
			n.dueAt = c.Call.Add(EmptyContainerLife)
		}
	case c.Kind == TTLNode && (c.Verb == NodeCreate || c.Verb == NodeSet):
		n.dueAt = c.Call.Add(NodeTTL)
	}
}

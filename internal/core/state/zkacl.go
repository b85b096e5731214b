package state

// ZooKeeper's ACLs are judged beside the cell's own, and an operation must pass both.

import (
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// A zkACL is an encoded pb.ZKGrants. It is empty for the usual one, which gives everyone every right.
type zkACL string

func grantAnyone(perms int32) *pb.ZKGrant {
	return &pb.ZKGrant{Perms: perms, Scheme: "world", Id: "anyone"}
}

func encodeZKACL(grants ...*pb.ZKGrant) zkACL {
	if len(grants) == 1 && grants[0].IsAnyone() && grants[0].Perms == pb.ZKPermAll {
		return ""
	}
	return zkACL(pb.Encode(&pb.ZKGrants{Grants: grants}))
}

func (a zkACL) grants() []*pb.ZKGrant {
	if a == "" {
		return []*pb.ZKGrant{grantAnyone(pb.ZKPermAll)}
	}
	return pb.DecodeZKACL([]byte(a)).Grants
}

func (a zkACL) allows(identities []*pb.ZKIdentity, rights int32) bool {
	return a == "" || pb.DecodeZKACL([]byte(a)).Allow(identities, rights)
}

// resolveZKACL returns the ACL that an operation asks for, with the caller's
// own identities in place of the scheme "auth". It reports whether that is valid.
func resolveZKACL(op *pb.ZKOp, identities []*pb.ZKIdentity) (_ zkACL, ok bool) {
	if op.OpenAcl {
		return "", true
	}
	type grantKey struct {
		perms      int32
		scheme, id string
	}
	var resolved []*pb.ZKGrant
	seen := map[grantKey]bool{}
	size := 0
	for _, asked := range op.Acl {
		key := grantKey{asked.Perms, asked.Scheme, asked.Id}
		if seen[key] {
			continue
		}
		seen[key] = true
		grants := resolveGrant(asked, identities)
		size += (&pb.ZKGrants{Grants: grants}).SizeVT()
		if len(grants) == 0 || size > pb.MaxZKACL {
			return "", false
		}
		resolved = append(resolved, grants...)
	}
	return encodeZKACL(resolved...), len(resolved) > 0
}

// resolveGrant returns none for one that is invalid.
func resolveGrant(g *pb.ZKGrant, identities []*pb.ZKIdentity) (grants []*pb.ZKGrant) {
	var isValid bool
	switch g.Scheme {
	case "auth":
		for _, who := range identities {
			if who.Scheme == "digest" || who.Scheme == "x509" {
				grants = append(grants, &pb.ZKGrant{Perms: g.Perms, Scheme: who.Scheme, Id: who.Id})
			}
		}
	case "world":
		isValid = g.IsAnyone()
	case "digest":
		isValid = strings.Count(strings.TrimRight(g.Id, ":"), ":") == 1
	case "ip":
		isValid = g.Network().IsValid()
	case "x509":
		isValid = g.Id != ""
	}
	if isValid {
		return []*pb.ZKGrant{g}
	}
	return grants
}

// withoutDigests returns the grants for a caller that may read them but not change them.
func (a zkACL) withoutDigests() []*pb.ZKGrant {
	grants := a.grants()
	for _, g := range grants {
		if user, _, _ := strings.Cut(g.Id, ":"); g.Scheme == "digest" {
			g.Id = user + ":x"
		}
	}
	return grants
}

// allowsZK reports whether a call has one of ZooKeeper's rights over a node, and its session the like right of the cell's.
func (ac *AccessControl) allowsZK(sess *Session, call *pb.ZKCall, n *node, rights int32) bool {
	list := n.listFor(rights)
	return ac.allows(sess, list) && n.zk.acl.allows(call.Identities, rights)
}

// listFor returns the name in the cell's ACL of the node that goes with ZooKeeper's rights.
func (n *node) listFor(rights int32) string {
	if rights&pb.ZKPermRead != 0 {
		return n.acl.GetRead()
	}
	return n.acl.GetWrite()
}

package pb

import (
	"net/netip"
	"slices"
)

// The rights in a ZKGrant.
const (
	ZKPermRead int32 = 1 << iota
	ZKPermWrite
	ZKPermCreate
	ZKPermDelete
	ZKPermAdmin

	ZKPermAll = 2*ZKPermAdmin - 1
)

// OmittedZKACL stands in an event for an ACL that its revision had no room for. No ACL is so short, and it grants nothing.
const OmittedZKACL = "?"

// DecodeZKACL takes an ACL as a ZKNodeRecord has it. It returns nil for the empty one, which gives everyone every right.
func DecodeZKACL(encoded []byte) *ZKGrants {
	if len(encoded) == 0 {
		return nil
	}
	acl := &ZKGrants{}
	_ = acl.UnmarshalVT(encoded) // if it is altered, the checksum of its node or page shows that
	return acl
}

// Allow reports whether the grants, which may be nil, give any of the rights to any of the identities.
func (a *ZKGrants) Allow(identities []*ZKIdentity, rights int32) bool {
	if a == nil || slices.ContainsFunc(identities, func(who *ZKIdentity) bool { return who.Scheme == "super" }) {
		return true
	}
	return slices.ContainsFunc(a.Grants, func(g *ZKGrant) bool {
		return g.Perms&rights != 0 && (g.IsAnyone() || slices.ContainsFunc(identities, g.names))
	})
}

// IsAnyone reports whether the grant is to everyone.
func (g *ZKGrant) IsAnyone() bool { return g.Scheme == "world" && g.Id == "anyone" }

func (g *ZKGrant) names(who *ZKIdentity) bool {
	if g.Scheme != "ip" || who.Scheme != "ip" {
		return g.Scheme == who.Scheme && g.Id == who.Id
	}
	addr, err := netip.ParseAddr(who.Id)
	return err == nil && g.Network().Contains(addr.Unmap())
}

// Network takes the id for an address, with or without a number of bits. It returns an invalid Prefix if it is not.
func (g *ZKGrant) Network() netip.Prefix {
	if addr, err := netip.ParseAddr(g.Id); err == nil {
		return netip.PrefixFrom(addr, addr.BitLen())
	}
	network, _ := netip.ParsePrefix(g.Id)
	return network
}

// FillACLs gives each event the ACLs that it has left out.
func (list *ZKEvents) FillACLs() {
	before := &ZKEvent{}
	for _, e := range list.Events {
		if e.Acl == nil {
			e.Acl = before.Acl
		}
		if e.ParentAcl == nil {
			e.ParentAcl = before.ParentAcl
		}
		before = e
	}
}

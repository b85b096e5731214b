package sim

import (
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// linkClaims says which of a replica's links their proxies have given up. A proxy that claims a link gives up those
// that it claimed earlier. What was held up in one of those may still arrive, and the master does not hear it.
//
// This is worked out from the claims, and not from what the master answers, so that
// the oracles still notice a master that ignores a link which is in use.
type linkClaims struct {
	inUse    map[master.LinkID]*pb.LinkClaim // open, and at most one for each proxy
	replaced map[master.LinkID]bool
}

func newLinkClaims() linkClaims {
	return linkClaims{inUse: map[master.LinkID]*pb.LinkClaim{}, replaced: map[master.LinkID]bool{}}
}

// take notes a claim that has arrived by a link. The claims of two links can arrive in either order.
func (c linkClaims) take(link master.LinkID, claim *pb.LinkClaim) {
	if c.replaced[link] {
		return
	}
	c.inUse[link] = claim
	for other, rival := range c.inUse {
		if other == link || rival.Proxy != claim.Proxy {
			continue
		}
		older := other
		if rival.Number > claim.Number {
			older = link
		}
		c.replaced[older] = true
		delete(c.inUse, older)
	}
}

func (c linkClaims) close(link master.LinkID) { delete(c.inUse, link) }

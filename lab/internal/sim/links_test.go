package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyALaterClaimOfItsOwnProxyReplacesALink(t *testing.T) {
	c := newLinkClaims()
	c.take(1, &pb.LinkClaim{Proxy: 7, Number: 1})
	c.take(2, &pb.LinkClaim{Proxy: 8, Number: 5})
	c.take(3, &pb.LinkClaim{Proxy: 7, Number: 3}) // replaces 1
	c.take(4, &pb.LinkClaim{Proxy: 7, Number: 2}) // was held up, and is replaced already
	c.close(2)
	c.take(5, &pb.LinkClaim{Proxy: 8, Number: 4}) // has no open rival
	if got, want := slices.Sorted(maps.Keys(c.replaced)), []master.LinkID{1, 4}; !slices.Equal(got, want) {
		t.Errorf("links %v are replaced, want %v", got, want)
	}
}

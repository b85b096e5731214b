package bastion

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestEveryAddressThatMayBeDialledIsLookedUpAhead(t *testing.T) {
	for _, placement := range []Placement{Spread, Sticky, Pinned} {
		o := newOptions([]Option{WithPlacement(placement)})
		if o.lookUpAhead == nil {
			t.Fatal("by default nothing is looked up ahead")
		}
		var lookedUp []string
		o.lookUpAhead = func(addrs []string) { lookedUp = distinct(lookedUp, addrs) }
		k, err := newConnector("given1:1,given2:1", o)
		if err != nil {
			t.Fatal(err)
		}
		k.book.learn(&pb.Welcome{Replicas: []*pb.Address{{Addr: "replica1:1"}}, Proxies: []string{"proxy:1"}})
		k.book.learnReplicas([]*pb.Address{{Addr: "replica2:1"}})
		slices.Sort(lookedUp)
		if want := slices.Sorted(slices.Values(k.book.round())); !slices.Equal(lookedUp, want) {
			t.Errorf("with placement %d it looked up %v, and may dial %v", placement, lookedUp, want)
		}
	}
}

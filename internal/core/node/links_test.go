package node

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestProxiesThatShareAnAddressAreEachListedOnce(t *testing.T) {
	var links proxyLinks
	for i, run := range []uint64{1, 2, 1} {
		links.add(0, master.LinkID(i))
		links.takeAnnouncement(0, links.find(master.LinkID(i)), &pb.ProxyStatus{Addr: "p:1", Run: run, Clients: uint32(i)})
	}
	if got := links.proxyList(0).Proxies; len(got) != 2 || got[0].Clients != 2 || got[1].Clients != 1 {
		t.Errorf("got %v, want each run as its later link has it", got)
	}
}

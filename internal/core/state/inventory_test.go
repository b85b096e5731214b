package state

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func listProxies(in *pb.Inventory, count int, prefix string, as pb.ListedProxy_State) *pb.Inventory {
	for i := range count {
		in = UpdateInventory(in, &pb.Inventory{Proxies: []*pb.ListedProxy{{Addr: fmt.Sprint(prefix, i), State: as}}})
	}
	return in
}

func TestOnlyStoppedProxiesMakeRoom(t *testing.T) {
	in := listProxies(nil, 2*maxStoppedProxies, "stopped", pb.ListedProxy_STOPPED)
	if len(in.Proxies) != maxStoppedProxies || in.Proxies[0].Addr != fmt.Sprint("stopped", maxStoppedProxies) {
		t.Errorf("%d are listed, from %s", len(in.Proxies), in.Proxies[0].Addr)
	}
	in = listProxies(in, MaxProxies+1, "running", pb.ListedProxy_EXPECTED)
	if len(in.Proxies) != MaxProxies || in.Proxies[0].Addr != "running0" {
		t.Errorf("%d are listed, from %s", len(in.Proxies), in.Proxies[0].Addr)
	}
	if in = listProxies(in, MaxProxies, "running", pb.ListedProxy_RETIRED); len(in.Proxies) != 0 {
		t.Errorf("%d are left", len(in.Proxies))
	}
}

func TestInventoryIsSavedUntilARestore(t *testing.T) {
	c := newSampleCell(t)
	loaded, err := load(c.disk)
	if err != nil || loaded.Inventory().ZoneOf("r1") != "a" || len(loaded.Inventory().GetProxies()) != 1 {
		t.Fatalf("it loads %v, %v", loaded.Inventory(), err)
	}
	if err := loaded.Reincarnate(1); err != nil || loaded.Inventory() != nil {
		t.Errorf("a new cell has %v, %v", loaded.Inventory(), err)
	}
	delete(c.disk, inventoryKey)
	if _, err := load(c.disk); err == nil {
		t.Error("it loads without that record")
	}
}

package state

// The inventory is what the cell remembers of servers that may not be running: each member's zone, and its proxies' addresses.
// Nothing that a client is told depends on it. It has a record of its own, since the cell's is saved with every change.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// InventoryVersion is the first cell version whose entries may change the inventory.
	InventoryVersion = 8
	// MaxProxies bounds those that are listed. When it is reached the stopped make room, and failing that a new one is left out.
	MaxProxies = 1024
	// maxStoppedProxies is lower, since a proxy in a container may never have the same address twice.
	maxStoppedProxies = 256

	inventoryKey = cellKey + "inventory"
)

// Inventory may return nil. The caller must not change it.
func (s *View) Inventory() *pb.Inventory { return s.meta.inventory }

// UpdateInventory returns an inventory with some news, and changes neither. Its proxies are in the order of their last news.
func UpdateInventory(old, news *pb.Inventory) *pb.Inventory {
	next := &pb.Inventory{Zones: old.GetZones(), Proxies: slices.Clone(old.GetProxies())}
	if len(news.Zones) > 0 {
		next.Zones = nil
	}
	for _, z := range news.Zones { // its strings may be parts of a log entry
		next.Zones = append(next.Zones, &pb.MemberZone{Member: strings.Clone(z.Member), Zone: strings.Clone(z.Zone)})
	}
	for _, p := range news.Proxies {
		next.Proxies = slices.DeleteFunc(next.Proxies, func(q *pb.ListedProxy) bool { return q.Addr == p.Addr })
		if p.State != pb.ListedProxy_RETIRED {
			listed := &pb.ListedProxy{Addr: strings.Clone(p.Addr), Zone: strings.Clone(p.Zone), State: p.State}
			next.Proxies = withinBounds(append(next.Proxies, listed))
		}
	}
	return next
}

// withinBounds takes a list that has just gained one proxy.
func withinBounds(proxies []*pb.ListedProxy) []*pb.ListedProxy {
	leaver, stopped := len(proxies)-1, 0
	for i, p := range slices.Backward(proxies) {
		if p.State == pb.ListedProxy_STOPPED {
			leaver = i
			stopped++
		}
	}
	if len(proxies) > MaxProxies || stopped > maxStoppedProxies {
		return slices.Delete(proxies, leaver, leaver+1)
	}
	return proxies
}

func (m *cellMeta) noteInventory(news *pb.Inventory) {
	if news == nil || m.version < InventoryVersion {
		return
	}
	m.verifyInventory()
	m.setInventory(UpdateInventory(m.inventory, news))
	m.changes.mark(inventoryKey)
}

func (m *cellMeta) setInventory(inventory *pb.Inventory) {
	m.inventory = nil
	m.inventorySum = 0
	if inventory.SizeVT() > 0 { // an empty one has no record
		m.inventory = inventory
		m.inventorySum = inventorySum(inventory)
	}
}

func (m *cellMeta) inventoryRecord() pb.Message {
	m.verifyInventory()
	if m.inventory == nil {
		return nil
	}
	return m.inventory
}

func (m *cellMeta) restoreInventory(value []byte) error {
	inventory := &pb.Inventory{}
	err := decode(inventory, value)
	m.setInventory(inventory)
	m.reseal()
	return err
}

func (m *cellMeta) verifyInventory() {
	if m.inventory != nil && inventorySum(m.inventory) != m.inventorySum {
		m.corruption.report("the list of the cell's servers is altered")
	}
}

func inventorySum(inventory *pb.Inventory) uint64 {
	h := cellChecksum.number(uint64(len(inventory.Zones)))
	for _, z := range inventory.Zones {
		h = h.text(z.Member).text(z.Zone)
	}
	for _, p := range inventory.Proxies {
		h = h.text(p.Addr).text(p.Zone).number(uint64(p.State))
	}
	return cmp.Or(h.end(), 1)
}

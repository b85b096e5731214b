package state

import "github.com/tallowmere/bastion/internal/pb"

// maxSharedACLs bounds an aclTable, which no footprint pays for. Further ACLs are kept in each node that has them.
const maxSharedACLs = 512

// An aclTable has one copy of each ACL that nodes share. The zero aclTable is empty.
type aclTable struct {
	bySlot  slotTable[sharedACL]
	byNames map[[3]string]uint32
	latest  uint32 // the slot last shared, which is mostly the next too
}

type sharedACL struct {
	acl   *pb.ACL
	nodes int
}

func namesOf(a *pb.ACL) [3]string { return [3]string{a.Read, a.Write, a.Change} }

// hasRoomFor reports whether an ACL, which must not be empty, may be shared.
func (t *aclTable) hasRoomFor(a *pb.ACL) bool {
	return len(t.byNames) < maxSharedACLs || t.byNames[namesOf(a)] != 0
}

// share counts so many more nodes as having an ACL, which must not be empty, and returns its slot.
func (t *aclTable) share(a *pb.ACL, nodes int) (slot uint32) {
	if !sameACL(t.bySlot.at(t.latest).acl, a) {
		t.latest = t.byNames[namesOf(a)]
	}
	if t.latest == 0 {
		if t.byNames == nil {
			t.byNames = map[[3]string]uint32{}
		}
		t.latest = t.bySlot.add(sharedACL{acl: &pb.ACL{Read: a.Read, Write: a.Write, Change: a.Change}})
		t.byNames[namesOf(a)] = t.latest
	}
	t.bySlot.in(t.latest).nodes += nodes
	return t.latest
}

// release undoes share for one node. It does nothing for slot 0.
func (t *aclTable) release(slot uint32) {
	if slot == 0 {
		return
	}
	shared := t.bySlot.in(slot)
	shared.nodes--
	if shared.nodes == 0 {
		delete(t.byNames, namesOf(shared.acl))
		t.bySlot.remove(slot)
	}
}

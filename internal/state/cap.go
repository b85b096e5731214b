package state

// The cell has a cap on the disk and on the memory that its files take at each replica (B1).
// The master chooses it from what the replicas have, and puts it in each entry. So every
// replica refuses the same changes, and a refusal is remembered like any other result.
//
// The cap refuses only what would add to the footprint. Beyond it lies a reserve, an eighth
// as large, for the small changes that locks and elections need:
//
//   - Directories, empty files, and an administrator's ACLs and lists may go past the cap by a
//     quarter of the reserve. For a principal that has most of the cell's nodes it is an eighth.
//   - Ephemeral files may take all of the reserve, however far over the cap the other files
//     are. A principal may have no more of it than it leaves free, so none can take it all.

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// CapVersion is the first cell version whose entries may carry a cap.
const CapVersion = 2

// These decide what an entry does, so they are fixed for each cell version.
const (
	nodeOverhead   = 256 // a node's fields, and its places in the tree
	residentBytes  = 256 // contents up to this size are always in memory
	listExpansion  = 16  // memory for each byte of a list, whose members are kept in a set
	reserveDivisor = 8
	maxReserveUse  = 8 << 10 // the most disk that a change may add and still use the reserve
)

// A Footprint is the bytes that nodes are reckoned to take at each replica.
type Footprint struct{ Disk, Memory int }

func (f *Footprint) add(g Footprint, sign int) {
	f.Disk += sign * g.Disk
	f.Memory += sign * g.Memory
}

// footprint counts the path twice: it is in two keys on disk, and may be in two strings in memory.
func (n *node) footprint(path string) Footprint {
	if n == nil {
		return Footprint{}
	}
	fixed := nodeOverhead + 2*len(path) + len(n.writer.name) + len(n.acl.GetRead()) + len(n.acl.GetWrite()) + len(n.acl.GetChange())
	size := n.size()
	_, isList := listName(path)
	switch {
	case isList:
		return Footprint{fixed + size, fixed + listExpansion*size}
	case size <= residentBytes:
		return Footprint{fixed + size, fixed + size}
	}
	return Footprint{fixed + size, fixed}
}

// count adds a node, which may be nil, to the footprints or takes it away.
func (t *tree) count(path string, n *node, sign int) {
	if n == nil || path == name.Root {
		return
	}
	f := n.footprint(path)
	t.footprint.add(f, sign)
	if n.owner != 0 {
		t.ephemeral.add(f, sign)
		n.writer.ephemeral.add(f, sign)
	}
}

func capOf(b *pb.Batch) Footprint {
	if b.Version < CapVersion {
		return Footprint{}
	}
	return Footprint{int(b.Cap.GetDisk()), int(b.Cap.GetMemory())}
}

// A reserveRight is how much of the reserve a change may use.
type reserveRight int

const (
	noReserve reserveRight = iota
	quarterOfReserve
	wholeReserve
)

// A demand is what a change asks of one resource, disk or memory.
type demand struct {
	cap, used, added        int
	ephemeral, ownEphemeral int  // the cell's and the principal's, before the change
	hasMostNodes            bool // the principal does
}

func (d demand) fits(right reserveRight) bool {
	over, reserve := d.used+d.added-d.cap, d.cap/reserveDivisor
	switch {
	case d.cap == 0 || d.added <= 0 || over <= 0:
		return true
	case right == noReserve:
		return false
	case over <= reserve/8, over <= reserve/4 && !d.hasMostNodes:
		return true
	}
	taken := min(over, d.ephemeral+d.added)
	return right == wholeReserve && min(taken, d.ownEphemeral+d.added) <= reserve-taken
}

// checkCap refuses a draft, which may be nil, that the cell has no room for.
func (d *draft) checkCap() *pb.Error {
	if d == nil || d.state.cap == (Footprint{}) {
		return nil
	}
	var added Footprint
	for e := range d.edits.made {
		if e.path != name.Root {
			added.add(e.next.footprint(e.path), +1)
			added.add(e.old.footprint(e.path), -1)
		}
	}
	limit, t, own := d.state.cap, &d.state.tree, d.session.account.ephemeral
	most := d.session.account.files > len(t.nodes)/2
	disk := demand{limit.Disk, t.footprint.Disk, added.Disk, t.ephemeral.Disk, own.Disk, most}
	memory := demand{limit.Memory, t.footprint.Memory, added.Memory, t.ephemeral.Memory, own.Memory, most}
	if disk.fits(noReserve) && memory.fits(noReserve) {
		return nil
	}
	right := noReserve
	if added.Disk <= maxReserveUse {
		right = d.reserveRight()
	}
	switch {
	case !disk.fits(right):
		return overCap("disk", limit.Disk, "delete files, or give the replicas larger disks")
	case !memory.fits(right):
		return overCap("memory", limit.Memory, "delete files, or give the replicas more memory")
	}
	return nil
}

// reserveRight returns the least right of any node that the draft makes larger.
func (d *draft) reserveRight() reserveRight {
	right := wholeReserve
	for e := range d.edits.made {
		_, isList := listName(e.path)
		before, after := e.old.footprint(e.path), e.next.footprint(e.path)
		switch n := e.next; {
		case after.Disk <= before.Disk && after.Memory <= before.Memory:
		case n.owner != 0:
		case n.size() == 0, d.session.Admin() && (isList || n.generation != d.revision): // the last is a new ACL
			right = quarterOfReserve
		default:
			return noReserve
		}
	}
	return right
}

func overCap(resource string, limit int, remedy string) *pb.Error {
	return pb.Errorf(pb.Code_LIMIT, "the cell is full: its files would be over its %s cap of %s; %s", resource, MiB(limit), remedy)
}

// MiB words a size for people.
func MiB(bytes int) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20)) }

// NeedsRoom reports whether a change is a write that can wait, or be refused, when the disks are
// short of room. It is false of those that only delete, lock or use the reserve.
func NeedsRoom(c *pb.Change, admin bool) bool {
	size := 0
	for _, op := range c.GetTxn().GetOps() {
		_, isList := listName(op.Path)
		writes := op.Kind == pb.Op_WRITE || op.Kind == pb.Op_CREATE
		if writes && len(op.Contents) > 0 && !op.Ephemeral && (!isList || !admin) {
			return true
		}
		if op.Kind != pb.Op_DELETE && op.Kind != pb.Op_CHECK {
			size += nodeOverhead + len(op.Path) + len(op.Contents)
		}
	}
	return size > maxReserveUse
}

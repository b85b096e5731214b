package state

// The cell has a cap on the disk and on the memory that its files take at each replica (B1).
// The master chooses it from what the replicas have, and puts it in each entry. So every
// replica refuses the same changes, and a refusal is remembered like any other result.
//
// The cap refuses only what would add to the footprint: see freeing.go. Beyond it lies a reserve, up to an eighth
// as large, so that whoever fills the cell cannot stop the others:
//
//   - A principal may make any change that leaves it with no more than is left of the reserve.
//   - Small changes may make directories and empty files, as locks need, while the principal's
//     take no more than a third of what is left. So may an administrator's ACLs and lists.
//   - Small changes may make ephemeral files, as leaders need, however far over the cap the other
//     files are. They have a whole reserve, of which a principal may have as much as it leaves free.
//
// Whatever is borrowed in one of these ways cannot be traded for a class of node that could not have been.
// Nor, from cell version 3, can it be passed to another principal, which would leave the borrower free to borrow again.

import (
	"fmt"
	"sort"

	"github.com/tallowmere/bastion/internal/pb"
)

// CapVersion is the first cell version whose entries may carry a cap.
const CapVersion = 2

// ownGrowthVersion is the cell version from which a draft may keep its files' writers: see checkBorrowing and checkQuota.
const ownGrowthVersion = 3

// These decide what an entry does, so they are fixed for each cell version.
const (
	reserveDivisor = 8
	maxReserve     = 256 << 20 // from CompactVersion
	maxReserveUse  = 8 << 10   // the most disk that a change may add and still use the reserve
)

// A capLimits is a cap as it is enforced, and the size of each of the two reserves beyond it.
type capLimits struct{ cap, reserve Footprint }

// limits takes the cap that an entry carries. That is the same part of a replica in every release, so that they can
// compare theirs. From CompactVersion files have half as much memory again, and whatever a large cell's reserves do not need.
func (m *cellMeta) limits(carried Footprint) capLimits {
	l := capLimits{carried, Footprint{carried.Disk / reserveDivisor, carried.Memory / reserveDivisor}}
	if m.version < CompactVersion {
		return l
	}
	spared := Footprint{max(l.reserve.Disk-maxReserve, 0), max(l.reserve.Memory-maxReserve, 0)}
	l.reserve.add(spared, -1)
	l.cap.add(spared, +2)
	l.cap.Memory += carried.Memory / 2
	return l
}

// FileCap returns the cap that is enforced while entries carry the given one.
func (s *View) FileCap(carried Footprint) Footprint { return s.meta.limits(carried).cap }

// LeastDiskCap returns the least disk cap for entries to carry that leaves these files half of the reserve, so that locks can be made.
func (s *View) LeastDiskCap() int {
	used := s.Size().Footprint.Disk
	return sort.Search(used, func(carried int) bool {
		l := s.meta.limits(Footprint{Disk: carried})
		return l.cap.Disk+l.reserve.Disk/2 >= used
	})
}

// LastCap returns the cap of the last entry that had one, or the zero Footprint if that is not known.
func (s *View) LastCap() Footprint { return s.meta.lastCap }

func capOf(b *pb.Batch) Footprint {
	if b.Version < CapVersion {
		return Footprint{}
	}
	return Footprint{int(b.Cap.GetDisk()), int(b.Cap.GetMemory())}
}

// A demand is what a change asks of one resource, disk or memory.
type demand struct {
	cap, reserve int
	added        int // by the change: see growth
	changed      amounts
	cell, own    amounts // before it; own is its principal's
}

// amounts are footprints in one resource.
type amounts struct{ total, empty, ephemeral int }

func (f *footprints) disk() amounts {
	return amounts{f.total().Disk, f[empty].Disk, f[ephemeral].Disk}
}

func (f *footprints) memory() amounts {
	return amounts{f.total().Memory, f[empty].Memory, f[ephemeral].Memory}
}

// fits takes the class of node whose right to the reserve the change has.
func (d demand) fits(class nodeClass) bool {
	over, reserve := d.cell.total+d.added-d.cap, d.reserve
	switch {
	case d.cap == 0 || d.added <= 0 || over <= 0, d.own.total+d.added <= reserve-over: // mutant:B1-fits
		return true
	case class == ordinary, class == empty && 3*min(over, d.own.empty+d.added) > reserve-over:
		return false
	}
	taken := min(over, d.cell.ephemeral+d.added)
	return d.changed.ephemeral <= 0 || min(taken, d.own.ephemeral+d.added) <= reserve-taken // mutant:B1-fits-2
}

// checkCap refuses a draft, which may be nil, that the cell has no room for.
func (d *draft) checkCap() *pb.Error {
	if d == nil || d.drafter.limits.cap == (Footprint{}) {
		return nil
	}
	limit, by := d.drafter.limits.cap, d.state.meta.reckoning()
	var changed footprints
	for e := range d.edits.made {
		changed.count(e.path, e.next, by, +1)
		changed.count(e.path, e.old, by, -1)
	}
	cell := d.drafter.cellFootprints()
	after := cell.total()
	after.add(changed.total(), +1)
	over := limit.excess(after)
	refusal := d.checkGrowth(limit, &changed)
	switch {
	case refusal == nil && over == (Footprint{}):
		return nil
	case d.state.meta.version >= FreeingVersion && d.onlyFrees():
		d.keepFootprints(over)
		return nil
	case refusal != nil || d.state.meta.version < ownGrowthVersion:
		return refusal
	}
	return d.checkBorrowing(limit, over)
}

// excess takes f for a cap, and returns how far a footprint is over it.
func (f *Footprint) excess(of Footprint) (over Footprint) {
	if f.Disk != 0 {
		over.Disk = max(of.Disk-f.Disk, 0)
	}
	if f.Memory != 0 {
		over.Memory = max(of.Memory-f.Memory, 0)
	}
	return over
}

// checkBorrowing is for a draft that leaves the cell so far over its cap. All that it adds must be its own principal's,
// and nothing of another's that it frees makes up for that. So that overwrites that are no larger
// still go on, it leaves those files with the principal that has them.
func (d *draft) checkBorrowing(limit, over Footprint) *pb.Error {
	d.keepsWriters = true
	d.keepWriters()
	var own, others footprints
	count := func(path string, n *node, sign int) {
		if n != nil && n.writer == d.session.account {
			own.count(path, n, d.state.meta.reckoning(), sign)
		} else {
			others.count(path, n, d.state.meta.reckoning(), sign)
		}
	}
	for e := range d.edits.made {
		count(e.path, e.next, +1)
		count(e.path, e.old, -1)
	}
	switch added := others.growth(); { // only a longer ACL adds to another's node
	case d.session.Admin():
	case over.Disk > 0 && added.Disk > 0:
		return overDiskCap(limit)
	case over.Memory > 0 && added.Memory > 0:
		return overMemoryCap(limit)
	}
	return d.checkGrowth(limit, &own)
}

// keepWriters leaves each file that the draft makes no larger with the principal that is charged for it.
func (d *draft) keepWriters() {
	for e := range d.edits.made {
		if e.old.sameInstance(e.next) && e.next.size() <= e.old.size() {
			e.next.chargeTo(e.old.writer)
		}
	}
}

// checkGrowth refuses a draft that changes the footprints by so much, if there is no room for that.
func (d *draft) checkGrowth(limit Footprint, changed *footprints) *pb.Error {
	reserve, cell := d.drafter.limits.reserve, d.drafter.cellFootprints()
	_, own := d.drafter.usageOf(d.session.account)
	added := changed.growth() // mutant:B1-checkGrowth
	disk := demand{limit.Disk, reserve.Disk, added.Disk, changed.disk(), cell.disk(), own.disk()}
	memory := demand{limit.Memory, reserve.Memory, added.Memory, changed.memory(), cell.memory(), own.memory()}
	if disk.fits(ordinary) && memory.fits(ordinary) {
		return nil
	}
	class := ordinary
	if added.Disk <= maxReserveUse {
		class = d.reserveClass()
	}
	switch {
	case !disk.fits(class):
		return overDiskCap(limit)
	case !memory.fits(class):
		return overMemoryCap(limit)
	}
	return nil
}

// reserveClass returns the lowest class of any node that the draft makes larger, or gives a lower class.
func (d *draft) reserveClass() nodeClass {
	class, by := ephemeral, d.state.meta.reckoning()
	for e := range d.edits.made {
		_, isList := listName(e.path)
		before, after := e.old.footprint(e.path, by), e.next.footprint(e.path, by)
		switch n := e.next; {
		case n == nil:
		case after.Disk <= before.Disk && after.Memory <= before.Memory && n.class() >= e.old.class():
		case n.class() == ordinary && d.session.Admin() && (isList || n.generation != d.revision): // the last is a new ACL
			class = min(class, empty)
		default:
			class = min(class, n.class())
		}
	}
	return class
}

func overDiskCap(limit Footprint) *pb.Error {
	return overCap("disk", limit.Disk, "delete files, or give the replicas larger disks")
}

func overMemoryCap(limit Footprint) *pb.Error {
	return overCap("memory", limit.Memory, "delete files, or give the replicas more memory")
}

func overCap(resource string, limit int, remedy string) *pb.Error {
	return pb.Errorf(pb.Code_LIMIT, "the cell is full: its files would be over its %s cap of %s; %s", resource, MiB(limit), remedy)
}

// MiB words a size for people.
func MiB(bytes int) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20)) }

// NeedsSpace reports whether a change is a write that can wait, or be refused, when the disks are
// short of room. It is false of those that only delete, lock or use the reserve.
func NeedsSpace(c *pb.Change, admin bool) bool {
	if c.GetZk() != nil {
		return zkNeedsSpace(c.Zk)
	}
	size := 0
	for _, op := range c.GetTxn().GetOps() {
		_, isList := listName(op.Path)
		writes := op.Kind == pb.Op_WRITE || op.Kind == pb.Op_CREATE
		if op.Kind == pb.Op_ADD || op.Kind == pb.Op_IMPORT_ZK {
			return true
		}
		if writes && len(op.Contents) > 0 && !op.Ephemeral && (!isList || !admin) {
			return true
		}
		if op.Kind != pb.Op_DELETE && op.Kind != pb.Op_CHECK {
			size += looseOverhead + len(op.Path) + len(op.Contents)
		}
	}
	return size > maxReserveUse
}

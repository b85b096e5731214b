package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// savedCapVersion is the first cell version whose record has the last cap.
const savedCapVersion = 3

// cellMeta is what the state knows of the cell as a whole. All of it but steps is
// saved in one record, which each method that changes it marks as dirty.
type cellMeta struct {
	corruption *corruption
	changes    *changeSet

	version     uint32     // the cell version; 0 until the first entry, and it never falls
	revision    uint64     // the highest number drawn so far
	zkRevision  uint64     // the last that changed a ZooKeeper node
	age         age        // of the last entry
	gaps        pb.Gaps    // the latest runs of revisions that were skipped
	leases      *pb.Leases // the longest that any master may have granted
	auditCursor string     // the path at which the next audit begins
	lastCap     Footprint  // of the last entry that had a cap; it is saved only from savedCapVersion

	incarnation incarnation // it is saved only from WideRangeVersion

	memberCaps MemberCaps // of the last entry that had any
	pageBytes  int        // see SetPageBytes

	// The inventory has a record of its own, and counts in this one's checksum. Neither it nor its parts are changed in place.
	inventory    *pb.Inventory
	inventorySum uint64

	recentEpochs RecentEpochs
	waits        waitTable // like the inventory, it has a record of its own

	// A cell that was restored from a backup grants no lock, and makes no write, until its master unblocks each (R1).
	locksBlocked, writesBlocked bool
	ephemeralsUnblocked         bool // set only while locks are blocked

	savedSum uint64 // the whole state's, as of the last TakeChanges or the records that were loaded; 0 before SumVersion
	sum      uint64 // this record's checksum; each of State's methods that changes the record ends with reseal

	// From SumVersion, these make the sum cover the state's history: see basis.go.
	outcomes   checksum
	recentSums recentSums

	steps StepLimits
}

func newCellMeta(found *corruption, changes *changeSet) cellMeta {
	m := cellMeta{corruption: found, changes: changes, revision: rootRevision, leases: &pb.Leases{}, steps: defaultStepLimits}
	m.reseal()
	return m
}

func (m *cellMeta) reseal() { m.sum = m.computeSum() }

func (m *cellMeta) setSavedSum(sum uint64) {
	if m.version >= SumVersion && sum != m.savedSum {
		m.savedSum = sum
		m.changes.mark(cellKey)
	}
}

// nextRevision draws a number above all earlier ones.
func (m *cellMeta) nextRevision() uint64 {
	m.revision++
	m.changes.mark(cellKey)
	return m.revision
}

func (m *cellMeta) raiseVersion(to uint32) {
	if to > m.version {
		m.version = to
		m.lastCap = Footprint{} // replicas that have restarted may not have had it, and now it may be saved
		m.changes.mark(cellKey)
	}
}

func (m *cellMeta) setLeases(leases *pb.Leases) {
	m.leases = leases
	m.changes.mark(cellKey)
}

func (m *cellMeta) noteCap(limit Footprint) {
	if limit == (Footprint{}) || limit == m.lastCap {
		return
	}
	m.lastCap = limit
	if m.version >= savedCapVersion {
		m.changes.mark(cellKey)
	}
}

func (m *cellMeta) noteMemberCaps(caps []*pb.MemberCap) {
	if len(caps) > 0 {
		m.memberCaps = memberCapsFrom(caps)
		m.changes.mark(cellKey)
	}
}

func (m *cellMeta) setAuditCursor(path string) {
	m.auditCursor = path
	m.changes.mark(cellKey)
}

func (m *cellMeta) unblockLocks() {
	m.locksBlocked = false
	m.ephemeralsUnblocked = false
	m.changes.mark(cellKey)
}

func (m *cellMeta) unblockEphemerals() {
	m.ephemeralsUnblocked = m.locksBlocked
	m.changes.mark(cellKey)
}

func (m *cellMeta) unblockWrites() {
	m.writesBlocked = false
	m.changes.mark(cellKey)
}

// reincarnate moves to the first revision of a later incarnation, with locks and writes blocked.
func (m *cellMeta) reincarnate(number uint64) error {
	next := newIncarnation(number, m.version)
	if old := m.incarnation.number; number <= old || number > maxIncarnation || next.start <= m.revision {
		return fmt.Errorf("the incarnation must be between %d and %d, and above any that this data has been restored as before", old+1, maxIncarnation)
	}
	m.incarnation = next
	m.revision = next.start
	if m.zkRevision != 0 {
		m.zkRevision = m.revision // events can be asked for only since a revision of this incarnation
	}
	m.locksBlocked, m.writesBlocked = true, true
	m.ephemeralsUnblocked = false
	m.recentEpochs = RecentEpochs{}
	m.waits = waitTable{}
	m.setInventory(nil)          // its servers are the old cell's
	m.memberCaps = nil           // a founder's id goes by its name, so a new one would be taken for its namesake
	m.raiseVersion(firstVersion) // every founder keeps the backup's version, whatever it runs
	m.changes.mark(cellKey)
	return nil
}

// boundsWork reports whether the cell's version is one in which every entry's work is bounded.
func (m *cellMeta) boundsWork() bool { return m.version >= 2 }

// stepLimit returns how many things one step may deal with: the limit, or all of them before version 2.
func (m *cellMeta) stepLimit(limit int) int {
	if m.boundsWork() {
		return limit
	}
	return math.MaxInt
}

func (m *cellMeta) record() *pb.CellRecord {
	r := &pb.CellRecord{Version: m.version, Revision: m.revision, Leases: m.leases, LocksBlocked: m.locksBlocked, WritesBlocked: m.writesBlocked, AuditCursor: m.auditCursor}
	r.EphemeralsUnblocked = m.ephemeralsUnblocked
	r.MemberCaps = m.memberCaps.Proto()
	r.Gaps = m.gaps
	r.ZkRevision = m.zkRevision
	r.Age = uint64(m.age)
	r.RecentEpochs = m.recentEpochs.Epochs
	r.ChangedAt = m.recentEpochs.ChangedAt
	r.Sum = m.savedSum
	if m.version >= SumVersion {
		r.Outcomes = uint64(m.outcomes)
		r.RecentSums = slices.Clone(m.recentSums[:])
	}
	if m.version >= WideRangeVersion {
		r.Incarnation = m.incarnation.number
		r.IncarnationStart = m.incarnation.start
	}
	if m.version >= savedCapVersion && m.lastCap != (Footprint{}) {
		r.LastCap = &pb.Footprint{Disk: uint64(m.lastCap.Disk), Memory: uint64(m.lastCap.Memory)}
	}
	return r
}

// restore takes the cell's record. That comes first, so no other record is read unless its version is supported (V2).
func (m *cellMeta) restore(value []byte) error {
	var r pb.CellRecord
	err := decode(&r, value)
	m.version, m.revision, m.leases, m.auditCursor = r.Version, r.Revision, r.Leases, r.AuditCursor
	m.locksBlocked, m.writesBlocked = r.LocksBlocked, r.WritesBlocked
	m.ephemeralsUnblocked = r.EphemeralsUnblocked
	m.lastCap = Footprint{int(r.LastCap.GetDisk()), int(r.LastCap.GetMemory())}
	m.memberCaps = memberCapsFrom(r.MemberCaps)
	m.incarnation = incarnation{r.Incarnation, r.IncarnationStart}
	if r.Version < WideRangeVersion {
		m.incarnation = newIncarnation(r.Revision>>narrowBits, r.Version)
	}
	m.gaps = r.Gaps
	m.zkRevision = r.ZkRevision
	m.age = age(r.Age)
	m.recentEpochs = RecentEpochs{r.RecentEpochs, r.ChangedAt}
	m.savedSum = r.Sum
	m.outcomes = checksum(r.Outcomes)
	copy(m.recentSums[:], r.RecentSums)
	m.reseal()
	return cmp.Or(version.CheckCell(max(r.Version, firstVersion)), err)
}

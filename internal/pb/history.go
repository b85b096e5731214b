package pb

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/name"
)

// HistoryCallTime is the longest that a replica works on a HistoryCall. Its caller should allow a little more.
const HistoryCallTime = 2 * time.Second

// HistoryCopyTime is the longest that a page of a copy may take to cross a narrow link.
const HistoryCopyTime = 150 * HistoryCallTime

// CopyingHistory is in the detail of a replica's status while it lacks events that a peer can give it.
const CopyingHistory = "copying the history"

// ZooKeeperDetail is the detail of an event that makes a ZooKeeper node.
const ZooKeeperDetail = "a ZooKeeper node"

// MirroredDetail is that of an event by which a mirror makes a file with a name like a sequential one's. Release 0.8 gives none.
const MirroredDetail = "copied by a mirror"

// ZooKeeperACLDetail is that of a SET_ACL which changes a node's ZooKeeper ACL.
const ZooKeeperACLDetail = "its ZooKeeper ACL"

// MaxListWrites is how many ACL lists one Txn may write or delete, and MaxListLines how many lines it may write to them.
const (
	MaxListWrites = 16
	MaxListLines  = 1 << 14
)

// placeBits is how many bits of an event's number give its place in its log entry.
const placeBits = 24

// A Position is a HistoryPosition as a value. The zero Position is before a cell's first event.
type Position struct{ Revision, Number uint64 }

// FirstNumberIn returns the number of a log entry's first event.
func FirstNumberIn(index uint64) uint64 { return index << placeBits }

// EndOfEntry returns the position just after a log entry, given the revision that it left.
func EndOfEntry(revision, index uint64) Position {
	if revision <= 1 { // that of a new cell's root, so nothing has happened yet
		return Position{}
	}
	return Position{revision, FirstNumberIn(index+1) - 1}
}

// EndOfRevision returns the position just after all the events that have a revision.
func EndOfRevision(revision uint64) Position { return Position{revision, ^uint64(0)} }

// Index returns that of the position's log entry.
func (p Position) Index() uint64 { return p.Number >> placeBits }

// WholeIndex returns that of the last log entry which has no event after the position.
func (p Position) WholeIndex() uint64 { return max((p.Number+1)>>placeBits, 1) - 1 }

// Compare is as cmp.Compare.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Revision, q.Revision), cmp.Compare(p.Number, q.Number))
}

// Before reports whether p is earlier than q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Proto returns the position as a message.
func (p Position) Proto() *HistoryPosition {
	return &HistoryPosition{Revision: p.Revision, Number: p.Number}
}

// Value takes a message that may be nil.
func (p *HistoryPosition) Value() Position { return Position{p.GetRevision(), p.GetNumber()} }

// Position returns the event's.
func (e *HistoryEvent) Position() Position { return Position{e.Revision, e.Number} }

func (q *HistoryQuery) validate() *Error {
	if err := checkLongPath(q.Path); err != nil {
		return err
	}
	if q.AsOf != 0 && (q.Wait || q.Last != 0 || q.SinceTime != 0 || q.Purge != 0) {
		return Errorf(Code_INVALID, "a query for the nodes of one revision can neither wait, nor purge, nor leave events out")
	}
	return nil
}

// Covers reports whether a path is among those that the query is for.
func (q *HistoryQuery) Covers(path string) bool {
	return path == q.Path || q.Recursive && name.IsWithin(path, q.Path)
}

// PartialPurge is the error of a purge that has not reached the feeds of some replica. It takes the start of a sentence that ends with a release.
// Its code is the only one by which every release's clients understand that something may have changed.
func PartialPurge(replicaRuns string) *Error {
	return Errorf(Code_UNKNOWN_OUTCOME, "the old contents are erased from the history, but %s release 0.8, whose feeds would still give them; "+
		"upgrade every replica, and purge again", replicaRuns)
}

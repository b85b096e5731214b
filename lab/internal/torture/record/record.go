// Package record is what a torture run writes down: all that its clients sent
// and got, and the faults that were done meanwhile.
//
// Clients work in rooms. A room is a directory with a few files, and the lock
// of that directory. No operation spans two rooms, so each can be judged alone,
// and clients move on every few seconds, so no room's history is long.
package record

import (
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// Files are the names in a room, in order. The last is only ever ephemeral.
var Files = [...]string{"a", "b", "c", "e"}

// Ephemeral is the index of the ephemeral file.
const Ephemeral = len(Files) - 1

// A History is all that is known of a run.
type History struct {
	Leases    Leases
	Ops       []Op
	Sessions  []Session
	Faults    []Fault
	Trials    []Trial
	Recipes   Recipes
	ZooKeeper ZKHistory
	Rules     *Rules // nil unless the run had such clients
	// LocksBarredUntil, if not zero, is a time before which a restored cell must grant no lock.
	LocksBarredUntil history.Time
	// Receipts are those found once every session had ended, by path. It is nil if they could not be read.
	Receipts map[string]Receipt
}

// Leases are the lengths that the cell was told to grant.
type Leases struct{ Session, Cache, Grace time.Duration }

// A Receipt is a file that a change writes along with all else, and that
// nothing else touches. It shows whether the change took effect, when, and how
// often, long after its other effects have been overwritten.
type Receipt struct{ First, Last uint64 }

// A Session is the life of one client. A time is zero if that never happened.
type Session struct {
	ID     uint64
	Opened history.Time
	// Lease is what it was granted if it chose its own, and otherwise zero.
	Lease time.Duration
	// SafeUntil is the latest time up to which the client was told it was safe.
	SafeUntil history.Time
	// Closing is when it asked to close, and Closed when the cell said it had.
	Closing, Closed history.Time
	// Expired is when it learned that it had expired.
	Expired history.Time

	CacheHits uint64
}

// A Fault is one thing done to the cell or its clients.
type Fault struct {
	Kind, Victims string
	Begin, End    history.Time
	// Silences says that it may have kept a client from a master that lived on.
	Silences bool
	// Blackout, if not zero, is a moment at which no replica was running.
	Blackout history.Time
}

// A Violation is a broken promise, or a check that could not be finished.
type Violation struct {
	Promise string `json:"promise"`
	What    string `json:"what"`
	Page    string `json:"page,omitempty"` // a file that draws the history
}

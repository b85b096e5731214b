package record

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A Kind is a kind of operation.
type Kind string

// What clients do.
const (
	Read      Kind = "read" // through the cache, as are Stat and List
	Stat      Kind = "stat"
	List      Kind = "list"
	Fetch     Kind = "fetch"
	Change    Kind = "change"
	Acquire   Kind = "acquire"
	Release   Kind = "release"
	Check     Kind = "check"      // asks the cell about a sequencer
	Hold      Kind = "hold"       // asks the client whether it may act as holder
	FileEvent Kind = "file_event" // its Call is that of the watch
	ListEvent Kind = "list_event"
	CatchUp   Kind = "catch_up"   // waits for a watcher to reach the latest state
	Tree      Kind = "tree"       // reads a subtree
	View      Kind = "view"       // of a mirror
	FeedEvent Kind = "feed_event" // a feed's next commit or, with no steps, how far it has come without one
)

// What the cell does when a session ends. No client sees these happen.
const (
	Lapse  Kind = "lapse"  // a grant ends
	Vanish Kind = "vanish" // an ephemeral file goes
)

// An Outcome is how an operation ended.
type Outcome string

// Answers.
const (
	OK        Outcome = "ok"
	NotFound  Outcome = "not found"
	Exists    Outcome = "exists"
	Conflict  Outcome = "conflict"
	Stale     Outcome = "stale"
	Forbidden Outcome = "forbidden"
	Busy      Outcome = "busy"
	Behind    Outcome = "behind" // of CatchUp, or of a feed
	Missed    Outcome = "missed"
)

// No answer.
const (
	NoEffect Outcome = "no effect"
	Unknown  Outcome = "unknown"
	Strange  Outcome = "strange" // an error that the call should never return
)

// An Op is one call and its result.
type Op struct {
	Kind         Kind
	Room         string
	Session      uint64
	Call, Return history.Time
	Outcome      Outcome
	Detail       string // of a Strange or Behind outcome

	File    int    // an index in Files
	Steps   []Step // of a Change or a FeedEvent
	Since   uint64 // the revision that a FeedEvent follows
	Nodes   []Node // of a Tree or a View, one for each of Files
	Receipt string // of a Change
	Watcher int    // numbered within the session
	Shared  bool
	Delay   time.Duration // the lock-delay

	// Revision is that of a change, a file's generation, a listing's version,
	// or the number of the grant in question.
	Revision uint64
	Instance uint64
	Sum      uint64 // of a file's contents
	Names    string // in a listing, joined
	// Unconfirmed says that the client had no lease from Call to Return.
	Unconfirmed bool
}

// A Node is a file as it was read. It is zero if the file was absent.
type Node struct{ Generation, Instance, Sum uint64 }

func (n Node) String() string { return fmt.Sprint("@", n.Generation) }

// A Verb is what a Step does.
type Verb string

// The verbs.
const (
	Write  Verb = "write"
	Create Verb = "create"
	Delete Verb = "delete"
)

// A Step is one part of an atomic change. No two have the same file.
type Step struct {
	Verb Verb
	File int
	Sum  uint64
	// With Swap, the file must be at Expected, or absent if that is 0.
	Swap     bool
	Expected uint64
	IfHeld   uint64 // a grant's number, or 0
}

func (s Step) String() string {
	text := fmt.Sprint(s.Verb, " ", Files[s.File])
	if s.Swap {
		text += fmt.Sprint(" if at ", s.Expected)
	}
	if s.IfHeld != 0 {
		text += fmt.Sprint(" if held ", s.IfHeld)
	}
	return text
}

// String says what was asked and answered.
func (op *Op) String() string {
	asked := string(op.Kind)
	switch op.Kind {
	case Read, Stat, Fetch, FileEvent, Vanish:
		asked += " " + Files[op.File]
	case Change:
		asked = fmt.Sprint(op.Steps)
	case FeedEvent:
		asked += fmt.Sprint(" ", op.Steps)
	case Tree, View:
		asked += fmt.Sprint(" ", op.Nodes)
	case Acquire:
		if op.Shared {
			asked += " shared"
		}
	}
	text := asked + ": " + string(op.Outcome)
	if op.Revision != 0 {
		text += fmt.Sprint(" @", op.Revision)
	}
	return strings.TrimSpace(text + " " + op.Names + op.Detail)
}

// Describe is String, and by whom, where and when.
func (op *Op) Describe() string {
	return fmt.Sprintf("%q by session %d in room %s from %v to %v", op.String(), op.Session, op.Room, op.Call, op.Return)
}

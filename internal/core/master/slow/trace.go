// Package slow records why changes were slow, for operators. No decision depends on it.
//
//	Trace     trace.go     travels with a change, and divides its time among causes
//	Refusals  refusals.go  remembers when a change that must be sent again first came
//	Replies   replies.go   judges each change as its reply leaves
//	Log       log.go       keeps the latest and the worst, which replicas tell one another
//
// A quick change costs a few additions, and no allocation.
package slow

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Threshold is from how long a change or an invalidation is remembered. Either is over sooner than anybody can ask about it.
const Threshold = 100 * time.Millisecond

// maxStated is the most that a client is believed to have waited on earlier connections.
const maxStated = time.Minute

// A Cause is something that a change waits for.
type Cause int

// The causes, in the order in which a change meets them.
const (
	Failover Cause = iota // for a master or a connection that was lost, or for a new one
	Refused               // to be sent again, since the master had no room for it
	Queue                 // for the master to take it
	Behind                // for another change of the same name
	Cachers               // for copies to be dropped (C2)
	Share                 // for its session's or its principal's share of the log
	Entry                 // for its entry to be proposed
	Commit                // for a majority to have that
	Apply                 // for the master to apply it
	Poll                  // for the followers to confirm the master and its state (L1, V4)

	Causes // how many there are
)

var causeNames = [Causes]string{"failover", "refused", "queue", "behind", "cachers", "share", "entry", "commit", "apply", "poll"}

func (c Cause) String() string { return causeNames[c] }

// A Trace is the time that one change has taken so far.
type Trace struct {
	began, lapped clock.Instant
	micros        [Causes]uint32

	session      uint64
	principal    string
	invalidation *pb.SlowWrite
	isBehind     bool // another change was waiting for that invalidation before it
	refusal      *pb.Error
}

// Start takes the call that brought the change.
func (t *Trace) Start(call *pb.Call) {
	t.add(Failover, min(time.Duration(call.Request.GetWaitedMillis())*time.Millisecond, maxStated))
	t.add(Failover, time.Duration(call.EarlierMillis)*time.Millisecond)
	t.add(Queue, time.Duration(call.QueuedMillis)*time.Millisecond)
}

// Arrive says when that call reached the replica.
func (t *Trace) Arrive(at clock.Instant) {
	t.began = at.Add(-t.spent(Failover) - t.spent(Queue))
	t.lapped = at
}

// Take says that the master has turned to it, and gives its session's public ID and principal. It stands in for an Arrive that was left out.
func (t *Trace) Take(now clock.Instant, session uint64, principal string) {
	if t.lapped == 0 {
		t.Arrive(now)
	}
	t.Lap(now, Queue)
	t.session = session
	t.principal = principal
}

// Lap puts the time since the last lap down to a cause.
func (t *Trace) Lap(now clock.Instant, cause Cause) {
	if now > t.lapped {
		t.add(cause, now.Sub(t.lapped))
		t.lapped = now
	}
}

// WaitedFor notes a slow invalidation that has just ended, and whether another change was waiting for it first.
func (t *Trace) WaitedFor(invalidation *pb.SlowWrite, isBehind bool) {
	t.invalidation = invalidation
	t.isBehind = isBehind
}

// LapInvalidation is Lap for a change that now waits for no cacher.
func (t *Trace) LapInvalidation(now clock.Instant) {
	if t.isBehind {
		t.Lap(now, Behind)
	} else {
		t.Lap(now, Cachers)
	}
	t.isBehind = false
}

func (t *Trace) add(cause Cause, d time.Duration) {
	t.micros[cause] = uint32(min(int64(t.micros[cause])+d.Microseconds(), math.MaxUint32))
}

func (t *Trace) spent(cause Cause) time.Duration {
	return time.Duration(t.micros[cause]) * time.Microsecond
}

func (t *Trace) total() time.Duration { return t.lapped.Sub(t.began) }

// mainCause returns that of the longest part.
func (t *Trace) mainCause() (longest Cause) {
	for cause := range Causes {
		if t.micros[cause] > t.micros[longest] {
			longest = cause
		}
	}
	return longest
}

// Seconds returns a duration as operators are told it.
func Seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

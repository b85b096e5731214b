package share

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// CallingFor is how long after its last call a principal counts as calling.
	CallingFor = 100 * time.Millisecond

	// While the cell is contended, floods run for WorkFor and then rest for RestFor, at all proxies together.
	// A rest is the longer, since the calls that were in flight take up its start.
	WorkFor = 100 * time.Millisecond
	RestFor = 130 * time.Millisecond
	// If a commit takes this long with no queue, a short queue leaves a hurried writer more than rests would.
	slowCommit = 40 * time.Millisecond
	// A caller is remembered through a whole rest, or a whole turn of a flood's, though it could make few calls then.
	rememberedFor = 2 * (WorkFor + RestFor)
	// The queue stays short for so long after a light principal's call, so that its next finds it so.
	shortQueueFor = 2 * time.Second
)

// A Demand says what a call shows of its caller. The zero Demand has the most claim to be spared another's queue.
type Demand struct {
	Unhurried bool // its connection does not make one call as soon as the last is answered, so a wait does not lower its rate
	Quiet     bool // its principal makes so few calls that to hold them back would spare nobody
	Heavy     bool // its principal asks so much that it would lose more than it gained if all were held back
	Bytes     int  // the most that its principal has lately had unanswered; zero if it is unhurried or heavy
}

// Contention knows what busy principals owe to the others who are calling.
//
// Any light principal is owed a short queue, which costs them little. A hurried one's rate is the inverse of its wait, and
// no queue that keeps the cell efficient is short enough for that. So it is owed half of the time, with no queue at all.
type Contention struct {
	busy        Recent[string]
	shortUntil  clock.Instant
	hurried     RecentMinimum[int] // one more than their Demand.Bytes
	smallCommit time.Duration
}

// Note takes a principal's call.
func (c *Contention) Note(now clock.Instant, principal string, d Demand) {
	if !d.Quiet {
		c.busy.Note(principal, now.Add(rememberedFor))
	}
	if !d.Heavy && c.busy.Besides(now, principal) {
		c.shortUntil = now.Add(shortQueueFor)
	}
	if !d.Unhurried && !d.Heavy {
		c.hurried.Note(now, d.Bytes+1, rememberedFor)
	}
}

// NoteSmallCommit takes the time for which a small entry was in the log. The longer that is the more it counts, since such samples are fewer.
func (c *Contention) NoteSmallCommit(took time.Duration) {
	weight := min(max(float64(took)/float64(WorkFor), 1.0/8), 1.0/2)
	c.smallCommit += time.Duration(weight * float64(took-c.smallCommit))
}

// Terms are what a master asks of its proxies, for the sake of light principals. The zero Terms ask nothing.
type Terms struct {
	ShortQueue  bool
	SmallCommit time.Duration // what disks and the network take, however short the queue is
	// SparedBytes is zero unless the cell is contended. Then the lightest hurried principal has about so much unanswered,
	// and those that have far more should send nothing for Rest.
	SparedBytes int
	Rest        time.Duration
}

// IsContended reports whether a hurried principal is calling beside another busy one.
func (t Terms) IsContended() bool { return t.SparedBytes > 0 }

// Terms returns those of the present.
func (c *Contention) Terms(now clock.Instant) Terms {
	t := Terms{ShortQueue: now < c.shortUntil, SmallCommit: c.smallCommit}
	if c.busy.Several(now) {
		t.SparedBytes = c.hurried.Least(now)
	}
	if left := WorkFor + RestFor - time.Duration(now)%(WorkFor+RestFor); t.IsContended() && left <= RestFor && c.smallCommit < slowCommit {
		t.Rest = left
	}
	return t
}

// A RecentMinimum is the least of the positive numbers that it has been given in the present period and the one before.
// It is zero if there has been none for a whole period.
type RecentMinimum[T ~int | ~int64] struct {
	current, last        T
	periodEnds, forgetAt clock.Instant
}

// Note adds a number.
func (r *RecentMinimum[T]) Note(now clock.Instant, n T, period time.Duration) {
	if now >= r.forgetAt {
		r.current = 0
	}
	if now >= r.periodEnds {
		r.last = cmp.Or(r.current, n)
		r.current = n
		r.periodEnds = now.Add(period)
	}
	r.current = min(r.current, n)
	r.forgetAt = max(r.forgetAt, now.Add(period))
}

// Least returns it.
func (r *RecentMinimum[T]) Least(now clock.Instant) T {
	if now >= r.forgetAt {
		return 0
	}
	return min(r.current, r.last)
}

package session

import (
	"cmp"
	"container/list"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/backlog"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxReads is how many reads may be in flight for the application, and how many
	// for watches. All their answers together must fit in the proxy's queue.
	maxReads = 128
	// frameBytes is where one frame ends and the next begins.
	frameBytes = 64 << 10

	// maxCongestedMoves bounds how often one call leaves a congested proxy. If every link is too narrow, it must finish on one.
	maxCongestedMoves = 2

	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
)

// ErrUnknownOutcome is wrapped by the error of a Txn that was sent and never answered (P8).
var ErrUnknownOutcome = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the change may or may not take effect")

// ErrOverloaded says that a Txn could not have been done in time, and has had no effect.
var ErrOverloaded = pb.Errorf(pb.Code_OVERLOADED, "the cell is overloaded; send less, or try again later")

// An Overload is ErrOverloaded, with how long to leave before another try.
type Overload struct{ RetryAfter time.Duration }

// overload never says to try again at once, however little time its caller had.
func overload(retryAfter time.Duration) Overload { return Overload{max(retryAfter, minBackoff)} }

func (Overload) Error() string { return ErrOverloaded.Error() }
func (Overload) Unwrap() error { return ErrOverloaded }

// A Call is a request that is sent, on one connection after another, until it
// is answered or cancelled.
type Call struct {
	request    *pb.Request
	done       func(*pb.Reply, error) // called once
	window     *window                // nil if it need not wait its turn
	deadline   clock.Instant          // zero if it has none; only a change has one
	timeout    time.Duration          // what was left until then when it was submitted
	mayBlock   bool                   // it may rightly go unanswered for long
	generation uint64                 // for a read: its entry's, from before it was sent (C4)
	known      *Answer                // for a read: the answer that it says it has, if any
	listing    *listingRead           // for the read of a listing

	phase      phase
	place      *list.Element // while queued
	size       int
	lane       uint32
	sends      int  // how often it has been sent
	turnedAway int  // how many of those sendings are known to have gone no further than a proxy
	moves      int  // how many connections have ended with it in flight
	unanswered bool // it was sent on this connection, and that has not been answered
	backoff    time.Duration

	submittedAt  clock.Instant // only if it is in the backlog
	dispatchedAt clock.Instant
	among        int  // changes that were on their way then
	hasMoved     bool // since it was last sent
}

// mayHaveArrived reports whether any sending of the call may have reached a master, and so may yet take effect (P8).
func (c *Call) mayHaveArrived() bool { return c.sends > c.turnedAway }

type phase int

const (
	queued phase = iota // for room in its window
	joined              // behind another read of its name
	inFlight
	finished
)

// A callTable has every call from when it is submitted until it finishes. It
// numbers calls, packs them into frames, matches replies to them, and sends them
// again after a refusal or on a new connection. It knows nothing of what they are for.
type callTable struct {
	lease    *lease // only read
	rand     *rand.Rand
	newFrame func() *pb.ClientFrame

	lastID      uint64
	inFlight    callIndex
	repliesDue  int      // how many of them may not block
	unsent      []*Call  // for the next flush; some may have finished since
	firstUnsent [1]*Call // its memory, while it has only one

	reads, changes window
	// The polls of watches have windows of their own, and jeopardy does not fail them.
	// The master may hold back those in longPolls, which must not delay the others.
	polls, longPolls window
	// abandoned has the reads that were cancelled while they were unanswered. The cell
	// still holds each and will send its answer, so it keeps its place in its window until then.
	abandoned callIndex

	refused   []*Call // by an overloaded cell; all go again at retryAt
	retryAt   clock.Instant
	shedLimit shedLimit
	trip      tripMeter
	backlog   *backlog.Queue // of the changes that may be shed and have no deadline; nil until there has been one
}

func newCallTable(l *lease, r *rand.Rand) callTable {
	return callTable{
		lease:     l,
		rand:      r,
		newFrame:  newFrame,
		reads:     window{limit: maxReads},
		polls:     window{limit: maxReads / 2},
		longPolls: window{limit: maxReads / 2},
		changes:   window{limit: pb.MaxLanes},
		retryAt:   clock.Never,
	}
}

// nextID returns a number above all earlier ones. Requests and interests share the sequence.
func (t *callTable) nextID() uint64 {
	t.lastID++
	return t.lastID
}

// submit enqueues a call on the application's behalf, or fails it if the session may not make it.
func (t *callTable) submit(c *Call) *Call {
	err := c.request.Validate().Err()
	if err == nil && (t.lease.state != Jeopardy || c.window == &t.reads) {
		err = t.lease.err()
	}
	if err == nil {
		err = t.admit(c)
	}
	if err != nil {
		c.phase = finished
		c.done(nil, err)
		return c
	}
	t.enqueue(c)
	return c
}

// admit returns why a change must be turned away unsent, or nil. It counts one that may be shed in the backlog.
func (t *callTable) admit(c *Call) error {
	if !t.shedLimit.admit(t.lease.now, c.deadline, t.changes.taken()) {
		return overload(t.shedLimit.timeout / 2)
	}
	if c.deadline != 0 {
		c.timeout = max(c.deadline.Sub(t.lease.now), 1)
		if expected := t.trip.expected(t.lease.now, t.changes.taken()); c.timeout < expected {
			return overload(expected)
		}
	}
	if !c.request.MayShed {
		return nil
	}
	if t.backlog == nil {
		t.backlog = &backlog.Queue{}
	}
	if after := t.backlog.Admit(t.lease.now); after > 0 {
		return overload(after)
	}
	c.submittedAt = t.lease.now
	return nil
}

// enqueue has a call sent as soon as its window has room, whatever the session's state.
func (t *callTable) enqueue(c *Call) {
	c.size = c.request.SizeVT()
	if c.window == nil {
		t.dispatch(c)
		return
	}
	if c.window.admit(c) {
		t.dispatch(c)
		return
	}
	c.phase = queued
	c.window.push(c)
	t.fill(c.window)
}

// fill dispatches the calls for which a window has room, and sheds those for which that has come too late.
func (t *callTable) fill(w *window) {
	for w.hasNext() {
		if c := w.first(); t.trip.isTooLate(t.lease.now, c) {
			t.finish(c, nil, overload(c.timeout-c.deadline.Sub(t.lease.now)))
		} else {
			t.dispatch(w.takeFirst())
		}
	}
}

// dispatch puts a call in flight. It is numbered only now, so that the numbers in each lane rise.
func (t *callTable) dispatch(c *Call) {
	c.request.Id, c.phase = t.nextID(), inFlight
	c.dispatchedAt = t.lease.now
	if c.deadline != 0 {
		c.request.Timeout = max(int64(c.deadline.Sub(t.lease.now)), 1)
	}
	if c.request.Change != nil {
		c.request.Change.Lane = c.lane
		c.among = t.changes.taken() + t.trip.givenUp
	}
	c.request.Checksum = c.request.ComputeChecksum() // mutant:S4-dispatch
	if c.window != nil {
		c.window.bytes += c.size
	}
	if !c.mayBlock {
		t.repliesDue++
	}
	t.inFlight.add(c)
	if t.unsent == nil {
		t.unsent = t.firstUnsent[:0]
	}
	t.unsent = append(t.unsent, c)
}

// flush sends the calls that are unsent. Unless it is nil, the frame f goes first, and is urgent.
// It reports whether it sent a call that may not block, to which a reply is therefore due.
func (t *callTable) flush(f *pb.ClientFrame, send func(f *pb.ClientFrame, urgent bool)) (replyDue bool) {
	urgent, size := f != nil, f.SizeVT()
	for _, c := range t.unsent {
		if c.phase != inFlight {
			continue
		}
		if size > 0 && size+c.size > frameBytes || len(f.GetRequests()) == pb.MaxFrameRequests {
			send(f, urgent)
			f, urgent, size = nil, false, 0
		}
		if f == nil {
			f = t.newFrame()
		}
		if c.request.Change != nil {
			c.updateTimes(t.lease.now)
		}
		f.Requests = append(f.Requests, c.request)
		size += c.size
		c.sends++
		c.unanswered = true
		replyDue = replyDue || !c.mayBlock
	}
	if f != nil {
		send(f, urgent)
	}
	t.dropUnsent()
	return replyDue
}

// updateTimes takes a change that is about to be sent. Its earlier request may still be in a frame, so that is left as it is.
func (c *Call) updateTimes(now clock.Instant) {
	r := c.request
	timeout, waited := r.Timeout, uint32(0)
	if c.deadline != 0 && c.sends > 0 && !c.mayHaveArrived() { // the proxy sheds it by the time that is left now
		timeout = max(int64(c.deadline.Sub(now)), 1)
	}
	if c.hasMoved {
		waited = uint32(min(now.Sub(c.dispatchedAt), time.Hour).Milliseconds())
	}
	c.hasMoved = false
	if timeout != r.Timeout || waited != r.WaitedMillis {
		c.request = &pb.Request{Id: r.Id, Change: r.Change, Checksum: r.Checksum, Timeout: timeout, WaitedMillis: waited, MayShed: r.MayShed}
	}
}

// dropUnsent is flush while there is no connection. The calls stay in flight, for resend.
func (t *callTable) dropUnsent() {
	t.unsent = nil
	t.firstUnsent[0] = nil
}

// receive takes a reply, and the frame that it came in. If that says that the session has expired, it only reports so.
func (t *callTable) receive(r *pb.Reply, f *pb.ServerFrame) (expired bool) {
	c := t.inFlight.get(r.Id)
	if c == nil { // cancelled, or answered already
		if read := t.abandoned.get(r.Id); read != nil {
			t.freeLane(read)
		} else {
			t.trip.noteLateReply(t.lease.now)
		}
		t.shedLimit.noteLateReply(t.lease.now, t.changes.taken())
		return false
	}
	if c.unanswered && (r.Error.GetShed() || f.NoRoom) {
		c.turnedAway++
	}
	c.unanswered = false
	r = c.verified(r)
	retryAfter := time.Duration(f.RetryAfterMillis) * time.Millisecond
	switch code := r.Error.GetCode(); {
	case code == pb.Code_EXPIRED:
		return true
	case r.Error.GetShed() && (c.request.Timeout > 0 || c.request.MayShed) && !c.mayHaveArrived(): // mutant:F3-shed
		t.shed(c, retryAfter)
	case code == pb.Code_OVERLOADED, (r.Feed != nil || r.History != nil) && t.lease.state == Jeopardy: // no read is answered then (P5)
		c.backoff = min(max(2*c.backoff, minBackoff, retryAfter), maxBackoff)
		t.retryLater(c)
	case c.listing != nil && r.Answer != nil:
		t.takeListing(c, r.Answer)
	default:
		t.shedLimit.noteAnswered(t.lease.now, c)
		t.trip.noteAnswered(t.lease.now, c)
		if c.request.MayShed {
			t.backlog.NoteServed(t.lease.now, t.lease.now.Sub(c.submittedAt))
		}
		if c.backoff > 0 && c.request.Change != nil {
			t.retryNextChange()
		}
		t.finish(c, r, r.Error.Err())
	}
	return false
}

// retryLater has a refused call sent again after its backoff. But if it has never got past a proxy, and would
// by then have waited for half of its time, it is shed as it would be in the proxy's queue.
func (t *callTable) retryLater(c *Call) {
	at := t.lease.now.Add(jitter(t.rand, c.backoff))
	if c.deadline != 0 && !c.mayHaveArrived() && c.deadline.Sub(at) < c.timeout/2 {
		t.shed(c, c.backoff)
		return
	}
	t.refused = append(t.refused, c)
	t.retryAt = min(t.retryAt, at)
}

// shed fails a change that is sure to have had no effect.
func (t *callTable) shed(c *Call, retryAfter time.Duration) {
	t.finish(c, nil, overload(cmp.Or(retryAfter, c.timeout/2)))
	if c.deadline != 0 {
		t.shedLimit.noteShed(t.lease.now, c, t.changes.taken())
	}
}

// retryNextChange sends the oldest refused change again at once, now that another has got through.
// A cell that takes one change at a time would otherwise take only one in each backoff.
func (t *callTable) retryNextChange() {
	i := slices.IndexFunc(t.refused, func(c *Call) bool { return c.phase == inFlight && c.request.Change != nil })
	if i >= 0 {
		t.unsent = append(t.unsent, t.refused[i])
		t.refused = slices.Delete(t.refused, i, i+1)
	}
}

// finish gives a call its result, in whatever phase it is, unless it has had one.
func (t *callTable) finish(c *Call, r *pb.Reply, err error) {
	switch c.phase {
	case finished:
		return
	case joined:
		c.phase = finished
	case queued:
		c.window.remove(c)
		c.phase = finished
	case inFlight:
		t.untrack(c)
		if c.unanswered && c.request.Read != nil {
			t.abandoned.add(c)
		} else {
			t.freeLane(c)
		}
	}
	if c.request.MayShed {
		t.backlog.Remove()
	}
	c.done(r, err)
}

// untrack takes a call out of flight. Its lane is still taken.
func (t *callTable) untrack(c *Call) {
	t.inFlight.remove(c.request.Id)
	if c.window != nil {
		c.window.bytes -= c.size
	}
	if !c.mayBlock {
		t.repliesDue--
	}
	c.phase = finished
}

func (t *callTable) freeLane(c *Call) {
	t.abandoned.remove(c.request.Id)
	if w := c.window; w != nil {
		w.release(c.lane)
		t.fill(w)
	}
}

// supersede fails a call in flight for the given cause, and dispatches the next in the same lane.
func (t *callTable) supersede(c, next *Call, cause error) {
	t.untrack(c)
	next.lane = c.lane
	t.dispatch(next)
	c.done(nil, cause)
}

// cancel fails a call for the given cause. A change that has been sent may still take effect (P8).
func (t *callTable) cancel(c *Call, cause error) {
	if c.deadline != 0 {
		t.shedLimit.noteCancelled(t.lease.now, c)
	}
	if c.phase == inFlight && c.unanswered && c.request.Change != nil {
		t.trip.givenUp++
	}
	if change := c.request.Change; c.mayHaveArrived() && (change.GetTxn() != nil || change.GetQuota() != nil || change.GetRelease() != 0) {
		cause = fmt.Errorf("%w: %w", ErrUnknownOutcome, cause)
	}
	t.finish(c, nil, cause)
}

// cancelReads cancels the calls in the application's window of reads.
func (t *callTable) cancelReads(cause error) {
	for _, c := range t.all() {
		if c.window == &t.reads {
			t.cancel(c, cause)
		}
	}
}

func (t *callTable) cancelAll(cause error) {
	for _, c := range t.all() {
		t.cancel(c, cause)
	}
}

// all returns the calls in the order in which to cancel them: first those that are
// queued, lest they be dispatched into the lanes that the others free.
func (t *callTable) all() []*Call {
	return slices.Concat(t.reads.queued(), t.polls.queued(), t.longPolls.queued(), t.changes.queued(), t.inFlight.sorted())
}

// resend has all that is in flight sent again, on a new connection.
func (t *callTable) resend() {
	for _, c := range t.abandoned.sorted() {
		t.freeLane(c) // its answer went with the old connection
	}
	t.trip.givenUp = 0
	t.unsent = t.inFlight.sorted()
	for _, c := range t.unsent {
		c.unanswered = false
		c.moves++
		c.hasMoved = true
	}
	t.refused, t.retryAt = nil, clock.Never
}

// keepsMoving reports whether some call has been started again so often that the next proxy is unlikely to do better.
func (t *callTable) keepsMoving() bool {
	for c := range t.inFlight.all() {
		if !c.mayBlock && c.moves >= maxCongestedMoves {
			return true
		}
	}
	return false
}

func (t *callTable) retryIfDue() {
	if t.lease.now >= t.retryAt {
		t.unsent = append(t.unsent, t.refused...)
		t.refused, t.retryAt = nil, clock.Never
	}
}

package session

import (
	"cmp"
	"container/list"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxReads is how many reads may be in flight for the application, and how many
	// for watches. All their answers together must fit in the proxy's queue.
	maxReads    = 128
	windowBytes = 16 << 20 // of requests in flight

	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
)

// ErrUnknownOutcome is wrapped by the error of a Txn that was sent and never answered (P8).
var ErrUnknownOutcome = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the change may or may not take effect")

// ErrOverloaded says that a Txn could not have been done by its deadline, and has had no effect.
var ErrOverloaded = pb.Errorf(pb.Code_OVERLOADED, "the cell is overloaded; send less, or try again later")

// A Call is a request that is sent, on one connection after another, until it
// is answered or cancelled.
type Call struct {
	request  *pb.Request
	done     func(*pb.Reply, error) // called once
	window   *window                // nil if it need not wait its turn
	deadline clock.Instant          // zero if it has none
	patient  bool                   // it may rightly go unanswered for long
	doubt    uint64                 // for a read: its entry's, from before it was sent (C4)

	phase   phase
	place   *list.Element // while waiting
	size    int
	lane    uint32
	sent    int  // times
	out     bool // it was sent on this connection, and that has not been answered
	backoff time.Duration
}

type phase int

const (
	waiting phase = iota // for room in its window
	joined               // behind another read of its name
	launched
	finished
)

// A window bounds the calls of one kind in flight, and gives each a lane.
type window struct {
	limit   int
	lanes   uint32   // ever used
	free    []uint32 // of those, highest first
	bytes   int
	waiting list.List // of *Call; any may be cancelled
}

func (w *window) taken() int { return int(w.lanes) - len(w.free) }
func (w *window) full() bool { return w.taken() >= w.limit || w.bytes >= windowBytes }

// release frees a lane. The lowest is taken first, since a cell that is short
// of memory accepts changes only in the lanes that it already remembers.
func (w *window) release(lane uint32) {
	at, _ := slices.BinarySearchFunc(w.free, lane, func(a, b uint32) int { return cmp.Compare(b, a) })
	w.free = slices.Insert(w.free, at, lane)
}

type calls struct {
	lastID         uint64
	launched       map[uint64]*Call // by id
	prompt         int              // how many of them are not patient
	reads, changes window
	// The polls of watches have windows of their own, and jeopardy does not fail them.
	// The master may hold back those in longPolls, which must not delay the others.
	polls, longPolls window
	unsent           []*Call
	// abandoned has, by id, the reads that were cancelled while they were out. The cell
	// still holds each and will send its answer, so it keeps its place in its window until then.
	abandoned map[uint64]*Call

	refused []*Call // by an overloaded cell; all go again at retryAt
	retryAt clock.Instant
	ceiling ceiling
}

func newCalls() calls {
	return calls{
		launched:  map[uint64]*Call{},
		abandoned: map[uint64]*Call{},
		reads:     window{limit: maxReads},
		polls:     window{limit: maxReads / 2},
		longPolls: window{limit: maxReads / 2},
		changes:   window{limit: pb.MaxLanes},
		retryAt:   clock.Never,
	}
}

// Change sends a Txn, which takes effect at most once. In jeopardy it waits.
func (s *Session) Change(now clock.Instant, txn *pb.Txn, done func(*pb.Reply, error)) *Call {
	return s.ChangeBy(now, 0, txn, done)
}

// ChangeBy is Change for a caller who will cancel it at a deadline, unless that is zero.
func (s *Session) ChangeBy(now, deadline clock.Instant, txn *pb.Txn, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	return s.begin(&Call{request: &pb.Request{Change: &pb.Change{Txn: txn}}, window: &s.calls.changes, deadline: deadline, done: done})
}

// SetQuota is Change for a quota.
func (s *Session) SetQuota(now clock.Instant, q *pb.Quota, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	return s.begin(&Call{request: &pb.Request{Change: &pb.Change{Quota: q}}, window: &s.calls.changes, done: done})
}

// Query sends a request that changes nothing and is never cached. In jeopardy it fails.
func (s *Session) Query(now clock.Instant, r *pb.Request, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	return s.begin(&Call{request: r, window: &s.calls.reads, done: done})
}

// begin starts a call on the application's behalf, if the session may.
func (s *Session) begin(c *Call) *Call {
	err := c.request.Validate().Err()
	if err == nil && (s.state != Jeopardy || c.window == &s.calls.reads) {
		err = s.err()
	}
	if err == nil && s.hopeless(c) {
		err = ErrOverloaded
	}
	if err != nil {
		c.phase = finished
		c.done(nil, err)
		return c
	}
	s.start(c)
	return c
}

func (s *Session) start(c *Call) {
	c.size = c.request.SizeVT()
	if c.window == nil {
		s.launch(c)
		return
	}
	c.phase, c.place = waiting, c.window.waiting.PushBack(c)
	s.admit(c.window)
}

// admit launches the calls for which a window has room.
func (s *Session) admit(w *window) {
	for w.waiting.Len() > 0 && !w.full() {
		c := w.waiting.Remove(w.waiting.Front()).(*Call)
		if n := len(w.free); n > 0 {
			c.lane, w.free = w.free[n-1], w.free[:n-1]
		} else {
			c.lane = w.lanes
			w.lanes++
		}
		s.launch(c)
	}
}

// launch numbers a call only now, so that the numbers in each lane rise.
func (s *Session) launch(c *Call) {
	s.calls.lastID++
	c.request.Id, c.phase = s.calls.lastID, launched
	if c.deadline != 0 {
		c.request.Patience = max(int64(c.deadline.Sub(s.now)), 1)
	}
	if c.request.Change != nil {
		c.request.Change.Lane = c.lane
	}
	if c.window != nil {
		c.window.bytes += c.size
	}
	if !c.patient {
		s.calls.prompt++
	}
	s.calls.launched[c.request.Id] = c
	s.calls.unsent = append(s.calls.unsent, c)
}

// retire takes a launched call out of flight. Its lane is still taken.
func (s *Session) retire(c *Call) {
	delete(s.calls.launched, c.request.Id)
	if c.window != nil {
		c.window.bytes -= c.size
	}
	if !c.patient {
		s.calls.prompt--
	}
	c.phase = finished
}

func (s *Session) finish(c *Call, r *pb.Reply, err error) {
	w := c.window
	switch c.phase {
	case finished:
		return
	case joined:
		c.phase = finished
	case waiting:
		w.waiting.Remove(c.place)
		c.phase = finished
	case launched:
		s.retire(c)
		if c.out && c.request.Read != nil {
			s.calls.abandoned[c.request.Id] = c
		} else {
			s.freeLane(c)
		}
	}
	c.done(r, err)
}

func (s *Session) freeLane(c *Call) {
	delete(s.calls.abandoned, c.request.Id)
	if w := c.window; w != nil {
		w.release(c.lane)
		s.admit(w)
	}
}

func (s *Session) answered(r *pb.Reply) {
	c := s.calls.launched[r.Id]
	if c == nil { // cancelled, or answered already
		if read := s.calls.abandoned[r.Id]; read != nil {
			s.freeLane(read)
		}
		return
	}
	c.out = false
	switch code := r.Error.GetCode(); {
	case code == pb.Code_EXPIRED:
		s.endedByCell()
	case r.Error.GetShed() && c.request.Patience > 0 && c.sent == 1: // or an earlier sending may yet take effect (P8)
		s.shed(c)
	case code == pb.Code_OVERLOADED:
		c.backoff = min(max(2*c.backoff, minBackoff), maxBackoff)
		s.calls.refused = append(s.calls.refused, c)
		s.calls.retryAt = min(s.calls.retryAt, s.now.Add(s.jitter(c.backoff)))
	default:
		s.finish(c, r, r.Error.Err())
	}
}

// Cancel gives up on a call, which then fails for the given cause.
func (s *Session) Cancel(c *Call, cause error) {
	if change := c.request.Change; c.sent > 0 && (change.GetTxn() != nil || change.GetQuota() != nil) {
		cause = fmt.Errorf("%w: %w", ErrUnknownOutcome, cause)
	}
	s.finish(c, nil, cause)
}

// abort cancels the calls that match: first those that wait, lest they be
// launched into the lanes that the others free.
func (s *Session) abort(cause error, match func(*Call) bool) {
	queued := slices.Concat(s.calls.reads.queued(), s.calls.polls.queued(), s.calls.longPolls.queued(), s.calls.changes.queued())
	for _, c := range append(queued, s.inFlight()...) {
		if match(c) {
			s.Cancel(c, cause)
		}
	}
}

func (w *window) queued() (all []*Call) {
	for e := w.waiting.Front(); e != nil; e = e.Next() {
		all = append(all, e.Value.(*Call))
	}
	return all
}

func (s *Session) inFlight() []*Call {
	var all []*Call
	for _, id := range slices.Sorted(maps.Keys(s.calls.launched)) {
		all = append(all, s.calls.launched[id])
	}
	return all
}

func (s *Session) resend() {
	for _, id := range slices.Sorted(maps.Keys(s.calls.abandoned)) {
		s.freeLane(s.calls.abandoned[id]) // its answer went with the old connection
	}
	s.calls.unsent = s.inFlight()
	for _, c := range s.calls.unsent {
		c.out = false
	}
	s.calls.refused, s.calls.retryAt = nil, clock.Never
}

func (s *Session) retry() {
	if s.now >= s.calls.retryAt {
		s.calls.unsent = append(s.calls.unsent, s.calls.refused...)
		s.calls.refused, s.calls.retryAt = nil, clock.Never
	}
}

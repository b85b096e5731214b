package relay

// When the master cannot keep up, calls wait here. Were they all passed on in
// the end, it would soon be doing nothing but work whose callers had given up.
// So a call that says how long its caller will wait is shed if it has no hope,
// and the caller is told for certain that it had no effect.
//
// A caller that will wait for ever is never shed: it would only send again,
// and that costs more than to hold its call. master/admission.go has the steps after this one.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
)

const (
	// Past these, any request of one connection is refused.
	maxClientCalls = 1 << 15
	maxClientBytes = 32 << 20

	// Principals share a pool for their unanswered requests. When that has no
	// room, those that free something or repair the cell draw on the reserve.
	callsPoolBytes = 512 << 20
	reserveBytes   = 32 << 20

	callOverhead = 256
	opOverhead   = 192 // in memory, though it may be two bytes on the wire
)

// standingCalls is how many of one client's make a queue. Clients take turns,
// so only those who send more than their share come to have one.
const standingCalls = 8

// takingWithin is how lately a master that is only busy has taken a batch. One that
// has not is stalled: it may be replaced in a moment, and the queue then gone.
const takingWithin = 100 * time.Millisecond

var (
	errOverloaded = shed("the cell is overloaded; try again")
	errClientFull = shed("a connection may have %d requests, or %d MiB of them, unanswered; try again", maxClientCalls, maxClientBytes>>20)
	errPoolFull   = shed("this principal has used its share of the proxy's %d MiB for unanswered requests; try again", callsPoolBytes>>20)
	errNotAdmin   = &pb.Reply{Error: pb.Errorf(pb.Code_PERMISSION, "only an administrator may ask that")}
)

func shed(format string, args ...any) *pb.Reply {
	err := pb.Errorf(pb.Code_OVERLOADED, format, args...)
	err.Shed = true
	return &pb.Reply{Error: err}
}

// pools account for the memory of all unanswered requests.
type pools struct{ calls, reserve *share.Pool }

func newPools() pools { return pools{share.NewPool(callsPoolBytes), share.NewPool(reserveBytes)} }

func (p pools) take(principal string, request *pb.Request, size int) (share.Charge, bool) {
	charge, ok := p.calls.Take(principal, size)
	if !ok && (request.Status || request.Question != nil || request.Change.GetQuota() != nil || request.Change.Frees()) {
		return p.reserve.Take(principal, size)
	}
	return charge, ok
}

// overhead is what it takes to hold a request, beyond its size on the wire.
func overhead(request *pb.Request) int {
	return callOverhead + opOverhead*(len(request.Change.GetTxn().GetOps())+len(request.Revalidate.GetEntries())+len(request.Forgets))
}

// refusal returns the reply that turns a new request away, or nil if it may come in.
func (r *Relay) refusal(c *client, request *pb.Request, size int) *pb.Reply {
	switch q := request.Question; {
	case q != nil && !q.Pulse && c.who.GetRole() != pb.Principal_ADMIN:
		return errNotAdmin
	case len(c.calls) >= maxClientCalls, c.bytes+size > maxClientBytes:
		return errClientFull
	case r.hopeless(c, request):
		return errOverloaded
	}
	return nil
}

// hopeless reports whether a new request should be shed at once.
func (r *Relay) hopeless(c *client, request *pb.Request) bool {
	line := c.lines[kindOf(request)]
	return request.Patience > 0 && len(line) >= standingCalls && r.now.Sub(r.pending.takenAt) < takingWithin &&
		r.now.Sub(line[0].came) > time.Duration(request.Patience/8)
}

// tooLate reports whether a call should be shed now that its turn has come.
func (k *call) tooLate(now clock.Instant) bool {
	return k.Patience > 0 && !k.sent && now.Sub(k.came) > time.Duration(k.Patience/2)
}

package relay

// When the master cannot keep up, calls wait here. Were they all passed on in
// the end, it would soon be doing nothing but work whose callers had given up.
// So a call that says how long its caller will wait is shed if it has no hope,
// and the caller is told for certain that it had no effect.
//
// A caller that has no deadline is shed only if it has said that it may be, and its principal's queue keeps growing: see backlog.Queue.
// Any other would only send again, and that costs more than to hold its call. master/admission.go has the steps after this one.
//
// A call that only finds no room is refused but not shed, and its caller sends it
// again after a pause. A full pool says nothing of how long the wait will be.
// That refusal is certain too, and says so, or the caller could never again be sure that its change had no effect.

import (
	"maps"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/backlog"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Past these, any request of one connection is refused. Its waits for locks are counted apart, and may be as many.
	maxClientCalls = 1 << 15
	maxClientBytes = 32 << 20

	callOverhead = 256
	opOverhead   = 192 // in memory, though it may be two bytes on the wire
)

// backlogCalls is how many of one client's make a queue. Clients take turns,
// so only those who send more than their share come to have one.
const backlogCalls = 8

// stalledAfter is how lately a master that is only busy has taken a batch. One that
// has not is stalled: it may be replaced in a moment, and the queue then gone.
const stalledAfter = 100 * time.Millisecond

var (
	errOverloaded = &pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED, Message: "the cell is overloaded; try again", Shed: true}}
	errClientFull = noRoomReply("a connection may have %d requests, or %d MiB of them, unanswered; try again", maxClientCalls, maxClientBytes>>20)
	errSecondOpen = &pb.Reply{Error: pb.Errorf(pb.Code_INVALID, "a connection serves only one session; open the next on a new connection, with no secret in its hello")}
	errOnlyBackup = &pb.Reply{Error: pb.ErrOnlyBackup}
	errServer     = &pb.Reply{Error: pb.ErrServerCertificate}
	errNotAdmin   = &pb.Reply{Error: pb.Errorf(pb.Code_PERMISSION, "only an administrator may ask that")}
)

func noRoomReply(format string, args ...any) *pb.Reply {
	return &pb.Reply{Error: pb.Errorf(pb.Code_OVERLOADED, format, args...)}
}

// admission decides which requests a relay keeps, and accounts for the memory of all that are unanswered.
type admission struct {
	// Principals share a pool for their unanswered requests. When that has no
	// room, those that free something or repair the cell draw on the reserve.
	calls, reserve *share.Pool
	errPoolFull    *pb.Reply

	// A principal's backlog has one change of each client. They take turns, so it is their number that makes others wait, and each bounds its own queue.
	backlogs map[string]*backlog.Queue
}

func newAdmission(b budget.Server) admission {
	return admission{
		calls: share.NewPool(b.Calls()), reserve: share.NewPool(b.CallsReserve()),
		backlogs:    map[string]*backlog.Queue{},
		errPoolFull: noRoomReply("this principal has used its share of the proxy's %d MiB for unanswered requests; try again", b.Calls()>>20),
	}
}

// isNoRoom reports whether a reply is a refusal of admit's for want of room. One from the master never is.
func (a admission) isNoRoom(reply *pb.Reply) bool {
	return reply == errClientFull || reply == a.errPoolFull
}

// keptFromWaits is how much of a principal's share its waits for locks and its long polls must leave to its other calls.
func (a admission) keptFromWaits() int { return a.calls.Size() / 48 }

func (a admission) usedBytes() int { return a.calls.Used() + a.reserve.Used() }

// admit returns a call that is charged for a new request, or else the reply that turns the request away.
// One that is shed should be tried again when the queue that it met has had time to pass.
// The size is that on the wire, and creditAt is when the master last took a batch.
func (a admission) admit(now clock.Instant, c *client, request *pb.Request, size int, creditAt clock.Instant) (_ *call, refusal *pb.Reply, retryAfter time.Duration) {
	size += overhead(request)
	k := &call{Request: request, size: size, queuedAt: now}
	switch q := request.Question; {
	case c.principal.GetRole() == pb.Principal_BACKUP && (request.Open != nil || !request.Status): // mutant:backup-admit
		return nil, errOnlyBackup, 0
	case request.Open != nil && c.principal.GetRole().IsServer():
		return nil, errServer, 0
	case q != nil && !q.Stats && c.principal.GetRole() != pb.Principal_ADMIN:
		return nil, errNotAdmin, 0
	case c.callsLike(request) >= maxClientCalls, c.callBytes+size > maxClientBytes:
		return nil, errClientFull, 0
	case !isDueAnAnswer(request) && !a.calls.Fits(c.principal.GetName(), size+a.keptFromWaits()):
		return nil, a.errPoolFull, 0
	case now.Sub(creditAt) < stalledAfter && wouldTimeOut(now, request, c.unsent.calls[k.class()]):
		return nil, errOverloaded, now.Sub(c.unsent.calls[k.class()][0].queuedAt)
	}
	charge, ok := a.calls.Take(c.principal.GetName(), size)
	if !ok && mayUseReserve(request) {
		charge, ok = a.reserve.Take(c.principal.GetName(), size)
	}
	if !ok {
		return nil, a.errPoolFull, 0
	}
	k.charge = charge
	if retryAfter = a.joinBacklog(now, c, k); retryAfter > 0 {
		k.charge.Release()
		return nil, errOverloaded, retryAfter
	}
	if c.readWait > 0 && k.class() == classLargeChange {
		k.readWait = c.readWait
	}
	return k, nil, 0
}

// callsLike returns how many of a client's calls count against the same bound as a request.
func (c *client) callsLike(request *pb.Request) int {
	if request.Await != nil {
		return c.awaits
	}
	return c.calls.len() - c.awaits
}

// joinBacklog returns zero, unless a call must be shed.
func (a admission) joinBacklog(now clock.Instant, c *client, k *call) (retryAfter time.Duration) {
	// Large changes are read from their connections at a pace, so their queue here grows though their callers are no more.
	if !k.MayShed || c.isInBacklog || k.class() == classLargeChange {
		return 0
	}
	b := a.backlogs[c.principal.GetName()]
	if b == nil {
		b = &backlog.Queue{}
		a.backlogs[c.principal.GetName()] = b
	}
	if retryAfter = b.Admit(now); retryAfter == 0 {
		k.backlog = b
		c.isInBacklog = true
	}
	return retryAfter
}

func (a admission) forgetIdle() {
	maps.DeleteFunc(a.backlogs, func(_ string, b *backlog.Queue) bool { return b.Len() == 0 })
}

// release gives back what admit took for a call.
func (k *call) release(c *client) {
	k.charge.Release()
	if k.backlog != nil {
		k.backlog.Remove()
		c.isInBacklog = false
	}
}

func mayUseReserve(request *pb.Request) bool {
	return request.Status || request.Question != nil || request.Change.GetQuota() != nil || request.Change.Frees()
}

// overhead is what it takes to hold a request, beyond its size on the wire.
func overhead(request *pb.Request) int {
	zkParts := request.Change.GetZk().Parts() + request.ZkRead.Parts()
	return callOverhead + opOverhead*(zkParts+len(request.Change.GetTxn().GetOps())+len(request.Revalidate.GetEntries())+len(request.Forgets))
}

// wouldTimeOut reports whether a new request should be shed at once, given its client's calls that are ahead of it.
func wouldTimeOut(now clock.Instant, request *pb.Request, ahead []*call) bool {
	return request.Timeout > 0 && len(ahead) >= backlogCalls && now.Sub(ahead[0].queuedAt) > time.Duration(request.Timeout/8)
}

// tooLate reports whether a call should be shed now that its turn has come.
func (k *call) tooLate(now clock.Instant) bool {
	return k.Timeout > 0 && !k.sent && k.readWait+now.Sub(k.queuedAt) > time.Duration(k.Timeout/2)
}

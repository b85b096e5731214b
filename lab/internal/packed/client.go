package packed

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	cacheBytes = 64 << 20 // the client's default
	// redialAfter is about how long a client waits when no proxy will do.
	redialAfter = 250 * time.Millisecond
	// idleTimeout is how long a proxy keeps the connection of a client that has vanished.
	idleTimeout = 2 * time.Minute
)

// A client runs a session's core. Calls, frames and the alarm each take a step: they change the core under the mutex, and then do what it asks.
type client struct {
	alarmAt atomic.Int64 // a clock.Instant; it comes first, for prefetchAlarm

	mu   sync.Mutex
	link *link         // nil between links
	run  *run          // the link's, which saves fetching that
	now  clock.Instant // of the step that is being taken

	changed chan struct{} // closed at the next renewal or change of state; nil until somebody asks

	hitsUntil atomic.Pointer[atomic.Int64] // nil until DeferHits
	published history.Time                 // what that holds
	deferrer  system.HitDeferrer
	epoch     uint64 // of the latest renewal

	search   session.Search // that is under way
	redialAt clock.Instant

	isSilent        bool
	unsent, unheard []message // while it is silent

	core session.Session

	system    *System
	principal *pb.Principal
	terms     system.Terms
}

func newClient(s *System, terms system.Terms) *client {
	c := &client{system: s, principal: s.principal(terms), terms: terms}
	c.core.Init(readClock(), session.Config{
		CacheBytes: cacheBytes, Lease: terms.Lease, Grace: terms.Grace,
		Rand:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Notify: c.notify, Unread: c.mayHaveUnread, HasSpareSocket: func() bool { return true },
		NewFrame: newFrame,
	})
	c.step(func(clock.Instant) {})
	return c
}

func (c *client) notify(session.State) {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

func (c *client) step(f func(now clock.Instant)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = readClock()
	f(c.now)
	c.finishStep()
}

func (c *client) finishStep() {
	now := c.now
	c.followSearch()
	if c.core.Finished() {
		c.hangUp()
	} else if c.needsProxy() && now >= c.redialAt {
		c.findProxy()
	}
	c.publishHitsUntil() // before an acknowledgement can let a write through
	c.core.Flush(c.sendFrame)
	at := c.core.Deadline()
	if c.needsProxy() && !c.core.Finished() {
		at = min(at, c.redialAt)
	}
	if was := c.alarmAt.Swap(int64(at)); was != int64(at) && at != clock.Never {
		c.system.alarms.set(c, at)
	}
}

// mayHaveUnread keeps a session from blaming its proxy while this process is behind with their frames.
func (c *client) mayHaveUnread() bool {
	return c.run != nil && c.run.answers() && c.run.isBehind(c.now)
}

func (c *client) ring() {
	c.step(func(now clock.Instant) {
		c.alarmAt.Store(int64(clock.Never))
		if leave := c.core.Tick(now); leave {
			c.hangUp()
		}
	})
}

// take is given what comes down a link, at a time after it came.
func (c *client) take(m message, now clock.Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.link != c.link {
		return
	}
	if c.isSilent {
		if m.toClient.GetRenewal() != nil {
			m.toClient = new(renewal).copy(m.toClient)
		}
		c.unheard = append(c.unheard, m)
		return
	}
	c.now = max(c.now, now)
	c.hear(m)
	c.finishStep()
}

func (c *client) hear(m message) {
	f := m.toClient
	if f == nil {
		c.hangUp()
		return
	}
	c.makeHitsVoidedBy(f)
	c.core.Receive(c.now, f)
	if f.Move != nil {
		c.connect(c.system.choose("", func(r *run) bool { return r.host.Addr == f.Move.To && r.hasMaster.Load() }))
	}
}

func (c *client) sendFrame(f *pb.ClientFrame, _ bool) {
	for i, r := range f.Requests {
		f.Requests[i] = forRelay(r)
	}
	if m := (message{link: c.link, toProxy: f}); c.isSilent {
		c.send(m)
	} else {
		c.run.up.put(m)
	}
}

// frames has those that the relays have finished with. Half a million a second would otherwise be a tenth of all garbage.
var frames = sync.Pool{New: func() any { return new(pb.ClientFrame) }}

func newFrame() *pb.ClientFrame { return frames.Get().(*pb.ClientFrame) }

func recycle(f *pb.ClientFrame) {
	clear(f.Requests)
	clear(f.Acks)
	*f = pb.ClientFrame{Requests: f.Requests[:0], Acks: f.Acks[:0]}
	frames.Put(f)
}

// forRelay returns a request, or a copy if it is one that the relay may amend. The core keeps its requests, to send them again.
func forRelay(r *pb.Request) *pb.Request {
	switch {
	case r.Open != nil:
		r = shallowCopy(r)
		r.Open = shallowCopy(r.Open)
	case r.Read.GetFirst():
		r = shallowCopy(r)
		r.Read = shallowCopy(r.Read)
	}
	return r
}

func shallowCopy[T any](of *T) *T { return new(*of) }

func (c *client) send(m message) {
	if c.isSilent {
		c.unsent = append(c.unsent, m)
		return
	}
	m.link.run.up.put(m)
}

func (c *client) followSearch() {
	switch search := c.core.TakeSearch(); search {
	case session.NoSearch:
	case session.StopSearch:
		c.search = session.NoSearch
	default:
		c.search = search
		c.redialAt = 0
	}
}

func (c *client) needsProxy() bool {
	return !c.isSilent && (c.link == nil || c.search != session.NoSearch)
}

// findProxy stands in for core/dial. It takes the servers that a real search would, but is answered at once.
func (c *client) findProxy() {
	c.redialAt = c.now.Add(redialAfter/2 + rand.N(redialAfter))
	if c.awaitsOnlyPong() {
		return
	}
	isPresent := func(r *run) bool { return r == c.run }
	found := c.system.choose(c.terms.Zone, func(r *run) bool { return r.hasMaster.Load() && !isPresent(r) })
	takesPresent := c.link == nil || c.search == session.SearchNewConnection || c.search == session.SearchOverdue
	takesAny := takesPresent || c.search == session.SearchAnyServer
	if found == nil && takesAny {
		found = c.system.choose(c.terms.Zone, func(r *run) bool { return takesPresent || !isPresent(r) })
	}
	if !takesAny {
		c.search = session.NoSearch // the session asks again for as long as its proxy is cut off
	}
	c.connect(found)
}

// awaitsOnlyPong reports whether the search is for a late pong, from a proxy that has not been struck.
// The delay is then this process's, and the pong would come before another proxy's welcome.
func (c *client) awaitsOnlyPong() bool {
	if c.run == nil || !c.run.answers() {
		return false
	}
	isLastChance := c.core.SafeUntil().Sub(c.now) < c.core.Granted()/4
	return c.search == session.SearchAnyServer || c.search == session.SearchNewConnection && !isLastChance
}

// connect moves the session to a proxy, unless that is nil or has just been killed.
func (c *client) connect(r *run) {
	if r == nil {
		return
	}
	l := &link{client: c, run: r}
	hello := &pb.Hello{Principal: c.principal, Session: c.core.Secret(), Seen: c.core.Seen(), Zone: c.terms.Zone}
	if !r.up.put(message{link: l, hello: hello}) {
		return
	}
	r.clients.Add(1)
	c.hangUp()
	c.link = l
	c.run = r
	c.search = session.NoSearch
	c.redialAt = 0
	c.core.Connected(c.now)
}

func (c *client) hangUp() {
	l := c.link
	if l == nil {
		return
	}
	c.link = nil
	c.run = nil
	c.core.Disconnected()
	l.run.clients.Add(-1)
	if c.isSilent && c.core.Finished() { // it has crashed, and will not wake
		time.AfterFunc(idleTimeout, func() { l.run.up.put(message{link: l}) })
		return
	}
	c.send(message{link: l})
}

// Silence implements system.PackedSession.
func (c *client) Silence() {
	c.step(func(clock.Instant) {
		c.makeHits("")
		c.isSilent = true
	})
}

// Wake implements system.PackedSession.
func (c *client) Wake() {
	c.step(func(clock.Instant) {
		c.isSilent = false
		for _, m := range c.unsent {
			c.send(m)
		}
		for _, m := range c.unheard {
			if m.link == c.link {
				c.hear(m)
			}
		}
		c.unsent, c.unheard = nil, nil
	})
}

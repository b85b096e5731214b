package bastion

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// postponeEvery is how often the alarm may be put off. An idle session is thus not woken
// for an answer that has come, and a busy one does not set its alarm twice for each call.
const postponeEvery = 50 * time.Millisecond

var keepAlivePhase = rand.N(time.Second)

// A driver runs a session's logic against a real clock and one connection at a time.
// Calls, frames and the timer each take a step: they change the session under the
// mutex, and then do what it asks. The Client puts the public API on top.
type driver struct {
	// A cache hit needs only these, so they are in the Client's own memory, and first.
	mu          sync.Mutex
	stepped     func() time.Duration // how far the wall clock has been stepped forward
	steppedSeen time.Duration        // as the session was last told
	session     session.Session

	stop    context.CancelFunc // ends the context of stayConnected
	stopped chan struct{}      // stayConnected has returned
	dialErr error              // why its last attempt failed; read it only once that has
	done    chan struct{}      // the session has ended

	awaitsVouch atomic.Bool // so the last pong said, and the session has not been renewed since

	turn sync.Mutex // see stepInTurn

	// Guarded by mu, like the session.
	conn        *wire.Conn // nil between connections
	link        *link      // likewise
	reconnects  uint64
	alarm       clock.Alarm
	alarmAt     clock.Instant // never after the session's deadline
	postponedAt clock.Instant // when alarmAt was last made later
	changed     chan struct{} // nil until somebody asks
	contexts    lockContexts
}

// init makes a session, which opens once stayConnected runs. It calls stop when the session is finished.
func (d *driver) init(o options, signOfLifeAt func() clock.Instant, stop context.CancelFunc) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	*d = driver{stop: stop, stopped: make(chan struct{}), done: make(chan struct{}), alarmAt: clock.Never}
	d.session.Init(clock.Now(), session.Config{
		CacheBytes: o.cacheBytes,
		Lease:      o.lease,
		Grace:      o.grace,
		IdlePing:   o.idlePing,
		Rand:       rand.New(rand.NewChaCha8(seed)),
		Notify:     d.notify,
		Unread:     func() bool { return d.conn.Unread() },

		HasSpareSocket: wire.HasSpareDescriptor,
		SignOfLifeAt:   signOfLifeAt,
	})
	d.stepped = o.stepped
	d.steppedSeen = o.stepped()
	d.alarm.Ring = d.ring
	d.alarm.Needs = prefetch.RegionOf(d)
}

// step runs f on the session, and then does what the session asks.
func (d *driver) step(f func(now clock.Instant)) {
	var out wire.Outbox
	defer out.Flush()
	d.stepInto(&out, f)
}

// stepOnceSure is step for a question about the lease. After a step of the wall clock it may first wait, for a second at most.
func (d *driver) stepOnceSure(f func(now clock.Instant)) {
	for {
		var changed <-chan struct{}
		d.step(func(now clock.Instant) {
			if d.session.AwaitsConfirmation(now) {
				changed = d.nextChange()
			} else {
				f(now)
			}
		})
		if changed == nil {
			return
		}
		<-changed
	}
}

// hasMissedStep reports whether the session has yet to learn of a step of the wall clock. Read the clock first.
func (d *driver) hasMissedStep() bool { return d.stepped() != d.steppedSeen }

// stepInto leaves the writing to its dialer, who holds no lock by then. So
// what others send meanwhile can share a write.
func (d *driver) stepInto(out *wire.Outbox, f func(now clock.Instant)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stepLocked(out, f)
}

func (d *driver) stepLocked(out *wire.Outbox, f func(now clock.Instant)) {
	d.conn.Prefetch()
	now := clock.Now()
	if by := d.stepped() - d.steppedSeen; by > 0 {
		d.steppedSeen += by
		d.session.WallClockStepped(now, by)
	}
	f(now)
	d.session.Flush(func(f *pb.ClientFrame, urgent bool) { out.Send(d.conn, f, urgent) })
	if d.link != nil {
		d.link.search(d.session.TakeSearch(), d.session.IsSearchLate())
	}
	d.session.AlignKeepAlive(keepAlivePhase)
	at := min(d.watchLease(now), d.session.Deadline())
	if d.session.Finished() {
		d.alarm.Stop()
		d.stop()
	} else {
		d.setAlarm(now, at)
	}
}

// setAlarm has the session ticked no later than at.
func (d *driver) setAlarm(now, at clock.Instant) {
	if at > d.alarmAt && now.Sub(d.postponedAt) >= postponeEvery {
		d.postponedAt = now
		d.alarmAt = clock.Never
		d.alarm.Stop()
	}
	if at < d.alarmAt {
		d.alarmAt = at
		d.alarm.Set(at.Sub(now))
	}
}

// stepInTurn is step for the application's calls. Thousands may come at once;
// they queue here, so that a KeepAlive or a renewal waits behind only one (L5).
func (d *driver) stepInTurn(f func(now clock.Instant)) {
	prefetch.Object(d)
	var out wire.Outbox
	defer out.Flush()
	d.turn.Lock()
	defer d.turn.Unlock()
	d.stepInto(&out, f)
}

// ring must wait for nothing, since the alarms of other sessions may be behind it.
func (d *driver) ring() {
	if !d.mu.TryLock() {
		go d.step(d.tick)
		return
	}
	var out wire.Outbox
	d.stepLocked(&out, d.tick)
	d.mu.Unlock()
	out.Flush()
}

func (d *driver) tick(now clock.Instant) {
	d.alarmAt = clock.Never
	if d.session.Tick(now) {
		go d.conn.Hangup() // the application's own kind of connection may be slow to close
	}
}

// notify runs before any call fails for the new state. So work that fails for
// that reason always finds that its lock's context has ended.
func (d *driver) notify(state session.State) {
	if state != session.Safe {
		d.contexts.endAll(State(state).err())
	}
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
	if state >= session.Expired {
		close(d.done)
	}
}

// watchLease ends every step. It tells the lock contexts when the lease ends,
// and returns when the client must next look at the clock for their sake.
func (d *driver) watchLease(now clock.Instant) clock.Instant {
	if len(d.contexts.byLock) == 0 {
		return clock.Never
	}
	_, until := d.session.Lease(now)
	d.contexts.safeUntil.Store(int64(until))
	return now.Add(suspensionPoll)
}

// abandon ends the session without a word to the cell, and waits for the connection to end.
func (d *driver) abandon() {
	d.step(d.session.Abandon)
	<-d.stopped
}

// PrefetchHit is session.PrefetchHit, for the lab.
func (d *driver) PrefetchHit(name string, steps int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.session.PrefetchHit(name, steps)
}

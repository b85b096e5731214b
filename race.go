package bastion

// Any number of a client's addresses may be silent, because their machines are down or a firewall drops
// its packets. If it waited for each in turn, its session would end before it came to one that works (P10).
// So it begins another connection whenever the last has been silent for a moment, and the first to be made
// wins. Only the winner goes on to a handshake: a fleet that is short of CPU has too many of those already.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
)

const (
	// connectStagger is how long a connection has to be made before the next is begun beside it.
	connectStagger = 100 * time.Millisecond
	// silencesBeforeReplicas is how many addresses must be silent before a client tries the replicas
	// ahead of its other proxies. A replica soon sends it on to a proxy, if any is of use.
	silencesBeforeReplicas = 2
)

var (
	errSilent   = fmt.Errorf("no answer: %w", context.DeadlineExceeded)
	errOutraced = errors.New("another address answered first")
)

// onConnectKey is the key in a dial's context of a context.CancelFunc, to call once there is a connection.
// It ends that context if another dial has connected already.
type onConnectKey struct{}

// attemptKey is the key in a dial's context of its *attempt.
type attemptKey struct{}

// reportingConnects wraps the dialer that is under TLS.
func reportingConnects(dial wire.Dialer) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := dial(ctx, addr)
		connected, racing := ctx.Value(onConnectKey{}).(context.CancelFunc)
		if err != nil || !racing {
			return nc, err
		}
		connected()
		if ctx.Err() != nil {
			_ = nc.Close() // nothing has been sent on it
			return nil, ctx.Err()
		}
		if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {
			return a.watch(ctx, nc), nil
		}
		return nc, nil
	}
}

// An addressQueue is the addresses that are still to be tried, best first.
type addressQueue struct {
	untried  []string
	replicas []string // to tell which of them are replicas
	silences int
}

func (q *addressQueue) pop() string {
	addr := q.untried[0]
	q.untried = q.untried[1:]
	return addr
}

// putLast sends an address to the back, if it is still to be tried.
func (q *addressQueue) putLast(addr string) {
	if i := slices.Index(q.untried, addr); i >= 0 {
		q.untried = slices.Concat(q.untried[:i], q.untried[i+1:], []string{addr})
	}
}

// noteSilence counts an address that has neither answered nor refused. Proxies may all be
// lost together, but a cell that can serve has a majority of its replicas.
func (q *addressQueue) noteSilence() {
	q.silences++
	if q.silences != silencesBeforeReplicas {
		return
	}
	var replicas, others []string
	for _, addr := range q.untried {
		if slices.Contains(q.replicas, addr) {
			replicas = append(replicas, addr)
		} else {
			others = append(others, addr)
		}
	}
	q.untried = append(replicas, others...)
}

// A race makes one connection, from as many addresses as it takes.
type race struct {
	dial                             func(ctx context.Context, addr string) (dialResult, error)
	queue                            *addressQueue
	connectTimeout, handshakeTimeout time.Duration
	roundTrip                        time.Duration // as in dialer
	// retry is tried again and again, briefly, while only a long connectTimeout keeps the race going.
	// TCP's own retries grow further apart than a server that has come back may be kept waiting.
	retry []string
	// patient, unless it is nil, lets a handshake that has stalled give way to the next, and may keep it going meanwhile.
	patient *patientHandshake

	stalled  chan *attempt
	ended    chan *attempt
	retrying []string // what is left of this pass through retry

	mu      sync.Mutex
	running []*attempt
	winner  *attempt
	standIn *attempt // reports the winner as silent, if that has been left to go on by itself
	// probe is the retry that is in its handshake, if any. It wins only if that succeeds, or else an address
	// that accepts connections and is of no use would end every attempt at one that is slow to reach.
	probe *attempt
}

// An attempt is one dial of a race.
type attempt struct {
	addr    string
	began   time.Time
	isRetry bool
	cancel  context.CancelCauseFunc
	stalled chan<- *attempt // nil unless it may have to give way
	heard   atomic.Bool     // its server has sent something
	onHeard func()          // called when it first does
	gaveWay bool            // it was ended before its time, or is a standIn
	report  chan *attempt   // where it is sent when it ends, and nil from then on; the race's lock guards it

	// These are set when it ends.
	result    dialResult
	err       error
	remote    string // the address that it connected to, as resolved
	connected bool   // it won the race, though its handshake may have failed

	heardAfter time.Duration // from its connection, if heard is set
}

// run returns the attempts that came to an end of their own, with the winner last if there was one.
// An address that lost the race before it had had a fair chance goes to the back of the queue.
func (r *race) run(ctx context.Context) (finished []*attempt) {
	r.ended = make(chan *attempt)
	if r.patient != nil {
		r.stalled = make(chan *attempt)
	}
	next := clock.After(0)
	for latest := (*attempt)(nil); len(r.running) > 0 || r.mayStart(ctx); {
		select {
		case <-next:
			next = nil
			if r.isProbing() {
				next = clock.After(connectStagger)
				continue
			}
			if slices.Contains(r.running, latest) && !r.isWon() {
				r.queue.noteSilence()
			}
			if r.mayStart(ctx) {
				latest = r.startNext(ctx)
				next = clock.After(r.pause())
			}
		case a := <-r.stalled:
			r.giveWay(a)
		case a := <-r.ended:
			finished = r.finish(a, finished)
			if a == latest && len(r.queue.untried)+len(r.retrying) > 0 {
				next = clock.After(0)
			}
		}
	}
	if r.winner != nil {
		finished = append(finished, cmp.Or(r.standIn, r.winner))
	}
	return finished
}

func (r *race) isWon() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.winner != nil
}

func (r *race) isProbing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.probe != nil
}

func (r *race) mayStart(ctx context.Context) bool {
	waiting := slices.ContainsFunc(r.running, func(a *attempt) bool { return !a.isRetry })
	mayRetry := waiting && r.connectTimeout > dialTimeout && len(r.retry) > 0
	return ctx.Err() == nil && !r.isWon() && (len(r.queue.untried) > 0 || mayRetry)
}

// pause returns how long to wait before the next attempt.
func (r *race) pause() time.Duration {
	if len(r.queue.untried)+len(r.retrying) == 0 {
		return dialTimeout
	}
	return connectStagger
}

func (r *race) startNext(ctx context.Context) *attempt {
	if len(r.queue.untried) > 0 {
		return r.start(ctx, &attempt{addr: r.queue.pop()}, r.connectTimeout)
	}
	if len(r.retrying) == 0 {
		r.retrying = r.retry
	}
	a := &attempt{addr: r.retrying[0], isRetry: true}
	r.retrying = r.retrying[1:]
	return r.start(ctx, a, dialTimeout)
}

// timeoutOnceHeard returns how long a handshake may take in all, if its server first spoke so long after the connection.
// In TLS it needs two round trips, and it gets three. That changes nothing unless the client has always been far from its servers.
func (r *race) timeoutOnceHeard(after time.Duration) time.Duration {
	return max(r.handshakeTimeout, min(3*min(after, r.roundTrip), maxFarTimeout))
}

func (r *race) start(ctx context.Context, a *attempt, connectTimeout time.Duration) *attempt {
	ctx, release := context.WithTimeout(ctx, connectTimeout+r.timeoutOnceHeard(r.roundTrip)) // for a dialer that plans by its deadline
	ctx, a.cancel = context.WithCancelCause(ctx)
	a.began, a.stalled, a.report = time.Now(), r.stalled, r.ended
	timer := time.AfterFunc(connectTimeout, func() { a.cancel(errSilent) })
	var connectedAt time.Time
	var connected context.CancelFunc = func() {
		if ctx.Err() == nil && r.mayHandshake(a) {
			connectedAt = time.Now()
			timer.Reset(r.handshakeTimeout)
		}
	}
	a.onHeard = func() {
		a.heardAfter = time.Since(connectedAt)
		if timeout := r.timeoutOnceHeard(a.heardAfter); timeout > r.handshakeTimeout {
			timer.Reset(timeout - a.heardAfter)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running = append(r.running, a)
	if r.winner != nil {
		a.cancel(errOutraced)
	}
	go func() {
		a.result, a.err = r.dial(context.WithValue(context.WithValue(ctx, attemptKey{}, a), onConnectKey{}, connected), a.addr)
		timer.Stop()
		if a.err == nil && !r.claim(a) {
			a.result.conn.Close()
			a.result.conn, a.err = nil, errOutraced
		}
		if a.err != nil && a.result.welcome.GetError() == nil && ctx.Err() != nil {
			a.err = fmt.Errorf("%s: %w", a.addr, context.Cause(ctx))
		}
		release()
		r.mu.Lock()
		report := a.report
		a.report = nil
		r.mu.Unlock()
		report <- a
	}()
	return a
}

// giveWay takes an attempt whose server has fallen silent in the handshake.
func (r *race) giveWay(a *attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.report != r.ended {
		return // it has ended, or goes on by itself already
	}
	if a != r.winner || !r.patient.admits(a) {
		a.gaveWay = true
		a.cancel(errSilent)
		return
	}
	a.report = r.patient.keep(a)
	r.running = slices.DeleteFunc(r.running, func(other *attempt) bool { return other == a })
	r.standIn = &attempt{addr: a.addr, gaveWay: true, connected: true, result: dialResult{addr: a.addr}, err: fmt.Errorf("%s: %w", a.addr, errSilent)}
	r.queue.noteSilence()
}

// mayHandshake takes an attempt that has just connected, and ends it if it must give way to another.
func (r *race) mayHandshake(a *attempt) bool {
	if !a.isRetry {
		return r.claim(a)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.winner != nil || r.probe != nil {
		a.cancel(errOutraced)
		return false
	}
	r.probe = a
	return true
}

// claim makes an attempt the winner unless there is one, and ends all but the winner.
func (r *race) claim(a *attempt) (won bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.winner == nil {
		r.winner = a
	}
	for _, other := range r.running {
		if other != r.winner {
			other.cancel(errOutraced)
		}
	}
	return r.winner == a
}

func (r *race) finish(a *attempt, finished []*attempt) []*attempt {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running = slices.DeleteFunc(r.running, func(other *attempt) bool { return other == a })
	if a == r.probe {
		r.probe = nil
	}
	switch {
	case a == r.winner:
		a.connected = true
		if a.timedOut() {
			r.queue.noteSilence()
			r.queue.putLast(a.remote) // a server that was given by name may have been learned by its address too
		}
	case !errors.Is(a.err, errOutraced):
		return append(finished, a)
	case !a.isRetry && time.Since(a.began) < dialTimeout:
		r.queue.untried = append(slices.Clip(r.queue.untried), a.addr)
	}
	return finished
}

func (a *attempt) timedOut() bool { return errors.Is(a.err, context.DeadlineExceeded) }

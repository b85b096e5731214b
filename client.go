package bastion

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
	"github.com/tallowmere/bastion/internal/trust"
	"github.com/tallowmere/bastion/internal/wire"
)

// MaxFileSize is the most bytes that a file can hold.
const MaxFileSize = pb.MaxFile

// The leases that a cell grants unless it is told otherwise. A client renews both
// twice in each cache lease, or six times in each session lease if that is more often.
const (
	DefaultSessionLease = pb.DefaultSessionLease
	DefaultCacheLease   = pb.DefaultCacheLease
	DefaultGrace        = pb.DefaultGrace
)

const closeTimeout = 10 * time.Second

// An Option changes how a Client is made.
type Option func(*options)

type options struct {
	dial        wire.Dialer
	cacheBytes  int
	principal   *pb.Principal
	credentials *trust.Credentials
	placement   Placement
	vigilant    bool
	lease       time.Duration
}

// WithDialer makes connections with dial instead of plain TCP. TLS, if any, goes on top.
func WithDialer(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}

// WithPrincipal says who the client is, to a cell that runs in the clear and
// so takes its word. Without it such a client is an anonymous administrator.
func WithPrincipal(name string, admin bool) Option {
	p := &pb.Principal{Name: name}
	if admin {
		p.Role = pb.Principal_ADMIN
	}
	return func(o *options) { o.principal = p }
}

// WithCacheSize bounds the cache, watched names aside. The default is 64 MiB.
func WithCacheSize(bytes int) Option { return func(o *options) { o.cacheBytes = bytes } }

// WithLease asks for a session lease other than the cell's own, which is 12 s by
// default. That is how long the session's locks outlast a client that has died, and
// so also how long a living one may stall before it loses them. The cell grants the
// nearest lease that it allows, by default from 3 s to a minute, and a cell at
// version 1 grants its own. [Client.SessionLease] says what was granted.
func WithLease(lease time.Duration) Option { return func(o *options) { o.lease = lease } }

// WithVigilance makes a client leave a hung proxy within 2 s even when it is idle,
// and not within 3.2 s. It then pings between KeepAlives, which doubles its idle traffic.
func WithVigilance() Option { return func(o *options) { o.vigilant = true } }

func newOptions(opts []Option) options {
	o := options{dial: wire.DialerFrom(nil), cacheBytes: 64 << 20}
	for _, opt := range opts {
		opt(&o)
	}
	o.dial = o.credentials.ClientDialer(o.dial)
	return o
}

// A Client is one session with a cell. It runs the session's logic against a
// real clock and one connection at a time.
type Client struct {
	hatch

	cell      string // as given to Dial, like options
	options   options
	connector *connector // belongs to the connection's goroutine until that has stopped

	stop    context.CancelFunc
	stopped chan struct{} // the connection's goroutine has ended
	done    chan struct{} // the session has

	turn sync.Mutex // see stepInTurn

	mu         sync.Mutex
	session    *session.Session
	conn       *wire.Conn // nil between connections
	searcher   *searcher  // likewise
	dialErr    error      // why the last attempt failed
	reconnects uint64
	timer      *time.Timer
	timerAt    clock.Instant
	changed    chan struct{} // nil until somebody asks
	contexts   lockContexts
}

// Dial opens a session with the cell that has a replica or proxy at any of the
// comma-separated addresses. It tries until ctx ends, or fails sooner with
// ErrPermission if credentials are the trouble. The session outlives ctx.
func Dial(ctx context.Context, cell string, opts ...Option) (*Client, error) {
	o := newOptions(opts)
	connector, err := newConnector(cell, o)
	if err != nil {
		return nil, err
	}
	return open(ctx, cell, o, connector)
}

// Redial opens a new session in place of this one, which must have ended. It is
// Dial with the same arguments, and also tries the replicas that this client has
// learned of, since those that it was given may have been replaced long ago.
//
// The new session is with the same cell, never with another of the same name, whose
// locks would exclude nobody in this one. If most of the addresses given to Dial now
// lead to another cell, as after a restore, Redial fails with ErrInvalid. Call Dial then.
func (c *Client) Redial(ctx context.Context) (*Client, error) {
	if c.Err() == nil {
		return nil, fmt.Errorf("%w: the session has not ended; use Dial for a second one", ErrInvalid)
	}
	select {
	case <-c.stopped:
	case <-ctx.Done():
		return nil, unavailable(ctx)
	}
	connector, err := newConnector(c.cell, c.options)
	if err != nil {
		return nil, err
	}
	connector.caller, connector.book.replicas = c.connector.caller, slices.Clone(c.connector.book.replicas)
	return open(ctx, c.cell, c.options, connector)
}

// open returns a session that is Safe. One that took longer than a lease to open begins in
// jeopardy, and may expire. Nobody has used it, so another can take its place.
func open(ctx context.Context, cell string, o options, connector *connector) (*Client, error) {
	for {
		c, err := openOnce(ctx, cell, o, connector)
		if !errors.Is(err, ErrExpired) {
			return c, err
		}
	}
}

func openOnce(ctx context.Context, cell string, o options, connector *connector) (*Client, error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	c := &Client{
		cell: cell, options: o, connector: connector,
		stop: stop, stopped: make(chan struct{}), done: make(chan struct{}), timerAt: clock.Never,
	}
	c.session = session.New(clock.Now(), session.Config{
		CacheBytes: o.cacheBytes,
		Lease:      o.lease,
		Vigilant:   o.vigilant,
		Rand:       rand.New(rand.NewChaCha8(seed)),
		Notify:     c.notify,
		Unread:     func() bool { return c.conn.Unread() },
	})
	c.hatch = c.forward
	c.timer = time.AfterFunc(time.Hour, c.tick)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go c.stayConnected(life, connector, giveUp)

	if err := c.awaitSafe(ctx); err != nil {
		c.abandon()
		if refusal := context.Cause(ctx); errors.Is(refusal, ErrPermission) || errors.Is(refusal, ErrInvalid) {
			return nil, refusal
		}
		if refusal := c.session.Refusal(); refusal != nil {
			return nil, refusal
		}
		if c.dialErr != nil {
			return nil, fmt.Errorf("%w (last attempt: %v)", err, c.dialErr) //nolint:errorlint // only the first gives the kind
		}
		return nil, fmt.Errorf("%w (it may have no master)", err)
	}
	return c, nil
}

// step runs f on the session, and then does what the session asks.
func (c *Client) step(f func(now clock.Instant)) {
	var out wire.Outbox
	defer out.Flush()
	c.stepInto(&out, f)
}

// stepInto leaves the writing to its caller, who holds no lock by then. So
// what others send meanwhile can share a write.
func (c *Client) stepInto(out *wire.Outbox, f func(now clock.Instant)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Now()
	f(now)
	c.session.Flush(func(f *pb.ClientFrame, urgent bool) { out.Send(c.conn, f, urgent) })
	if c.searcher != nil {
		c.searcher.do(c.session.TakeSearch(), c.session.Secret())
	}
	at := min(c.watchLease(now), c.session.Deadline())
	if c.session.Finished() {
		c.timer.Stop()
		c.stop()
	} else if at < c.timerAt {
		c.timerAt = at
		c.timer.Reset(at.Sub(now))
	}
}

// stepInTurn is step for the application's calls. Thousands may come at once;
// they queue here, so that a KeepAlive or a renewal waits behind only one (L5).
func (c *Client) stepInTurn(f func(now clock.Instant)) {
	var out wire.Outbox
	defer out.Flush()
	c.turn.Lock()
	defer c.turn.Unlock()
	c.stepInto(&out, f)
}

func (c *Client) tick() {
	c.step(func(now clock.Instant) {
		c.timerAt = clock.Never
		if c.session.Tick(now) {
			c.conn.Hangup()
		}
	})
}

// call starts a call, and waits for its result or the end of ctx.
func call[T any](ctx context.Context, c *Client, start func(clock.Instant, func(T, error)) *session.Call) (T, error) {
	var r result[T]
	if ctx.Err() != nil {
		return r.value, unavailable(ctx)
	}
	var pending *session.Call
	results := newResults[T]()
	c.stepInTurn(func(now clock.Instant) { pending = start(now, results.put) })
	select {
	case r = <-results:
	case <-ctx.Done():
		c.stepInTurn(func(clock.Instant) { c.session.Cancel(pending, ctx.Err()) })
		if r = <-results; errors.Is(r.err, ctx.Err()) && !errors.Is(r.err, ErrUnknownOutcome) {
			r.err = unavailable(ctx)
		}
	}
	return r.value, r.err
}

type result[T any] struct {
	value T
	err   error
}

// results carries one result out of a step, without blocking it.
type results[T any] chan result[T]

func newResults[T any]() results[T]         { return make(results[T], 1) }
func (r results[T]) put(value T, err error) { r <- result[T]{value, err} }

func (c *Client) query(ctx context.Context, r *pb.Request) (*pb.Reply, error) {
	return call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		return c.session.Query(now, r, done)
	})
}

// Shutdown ends the session, which frees its locks, with no lock-delay, and
// deletes its ephemeral files. If ctx or the grace period ends before the cell
// confirms that, it fails with ErrUnavailable, and they go when the lease does.
// Either way nothing of the Client is left running.
//
// It may be called more than once, and at the same time. All the calls wait for
// the one attempt, which the first ctx to end cuts short, and report its outcome.
// If the session had already Expired there is nothing to do, and it returns nil.
func (c *Client) Shutdown(ctx context.Context) error {
	if ctx.Err() == nil {
		finished := make(chan struct{})
		c.step(func(now clock.Instant) { c.session.Close(now, func() { close(finished) }) })
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	c.abandon()

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !c.session.LeftOpen():
		return nil
	case ctx.Err() != nil:
		return unavailable(ctx)
	}
	return fmt.Errorf("%w: it did not confirm the close, so the session lasts until its lease runs out", ErrUnavailable)
}

// Close is Shutdown with a limit of ten seconds.
func (c *Client) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return c.Shutdown(ctx)
}

func (c *Client) abandon() {
	c.step(c.session.Abandon)
	<-c.stopped
}

// ID returns the number by which LockInfo names this session.
func (c *Client) ID() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.ID()
}

// Stats counts what a Client has done since Dial.
type Stats struct {
	Hits, Misses  uint64 // of Read, Stat and List
	Invalidations uint64
	Reconnects    uint64
}

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.session.Stats()
	return Stats{s.Hits, s.Misses, s.Invalidations, c.reconnects}
}

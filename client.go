package bastion

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/dialer"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// MaxFileSize is the most bytes that a file can hold.
const MaxFileSize = pb.MaxFile

// The leases that a cell grants unless it is told otherwise. A client renews both shortly
// before its cache lease ends, or six times in each session lease if that is more often.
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
	lookUp      wire.LookUp // nil if the dialer is the application's, and so has its own idea of names
	certified   bool        // dial checks the servers' certificates
	cacheBytes  int
	principal   *pb.Principal
	credentials *trust.Credentials
	placement   Placement
	zone        string
	idlePing    bool
	lease       time.Duration
	grace       time.Duration
	stepped     func() time.Duration // clock.Stepped, but for tests
}

// WithDialer makes connections with dial instead of plain TCP. TLS, if any, goes on top.
// Several goroutines may call dial at once.
func WithDialer(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(o *options) { o.dial, o.lookUp = dial, nil }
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

// WithZone names the zone that the client is in, such as "eu-west-1a". It then prefers the proxies
// of that zone, uses others while those are full or gone, and comes back when they have room.
// Case does not matter. Dial fails with ErrInvalid if a zone cannot have that name.
func WithZone(zone string) Option { return func(o *options) { o.zone = zone } }

// WithCacheSize bounds the cache, watched names aside. The default is 64 MiB.
func WithCacheSize(bytes int) Option { return func(o *options) { o.cacheBytes = bytes } }

// WithLease asks for a session lease other than the cell's own, which is 12 s by
// default. That is how long the session's locks outlast a client that has died, and
// so also how long a living one may stall before it loses them. The cell grants the
// nearest lease that it allows, by default from 3 s to a minute.
// [Client.SessionLease] says what was granted.
func WithLease(lease time.Duration) Option { return func(o *options) { o.lease = lease } }

// WithGrace asks for a grace period shorter than the cell's own, which is 45 s by default.
// If the client dies together with the master or with its proxy, its locks outlast it by
// its lease and that period. A living client that cannot reach the cell for as long loses
// its session. The cell grants the nearest period from 5 s up to its own, and a cell below
// version 4 grants its own. [Client.SessionGrace] says what was granted.
func WithGrace(grace time.Duration) Option { return func(o *options) { o.grace = grace } }

// WithIdlePing makes a client leave a hung proxy within 2 s even when it is idle,
// and not within 3.2 s. It then pings between KeepAlives, which doubles its idle traffic.
//
// It is off because an idle client loses little by staying, and the pings cost proxies 22%
// more CPU. Turn it on for a client that is mostly idle and must hear of changes promptly
// when its proxy hangs. See "Leaving a hung proxy" in journal/lapse.md.
func WithIdlePing() Option { return func(o *options) { o.idlePing = true } }

// WithVigilance is the former name of [WithIdlePing].
//
// Deprecated: Use [WithIdlePing].
func WithVigilance() Option { return WithIdlePing() }

func newOptions(opts []Option) options {
	o := options{dial: wire.DialerFrom(nil), lookUp: wire.LookUpServers, cacheBytes: 64 << 20, stepped: clock.Stepped}
	for _, opt := range opts {
		opt(&o)
	}
	o.certified = o.credentials != nil
	o.dial = o.credentials.ClientDialer(dialer.Paced(o.dial))
	return o
}

// A Client is one session with a cell.
type Client struct {
	forwarder
	driver driver

	cell      string // as given to Dial, like options
	options   options
	connector connector
	recovery  *recovery
}

// Dial opens a session with the cell that has a replica or proxy at any of the
// comma-separated addresses. It tries until ctx ends, or fails sooner with
// ErrPermission if credentials are the trouble. The session outlives ctx.
//
// "NAME@ADDR,ADDR" and "ID@ADDR,ADDR" mean only that cell, and any one of the addresses
// is then enough, as it is with credentials. 'bastion status' prints the form with the id,
// which stays good after a restore. In the clear, a bare list means the cell that
// answers at, or lists, more than half of its addresses. If none does, Dial takes none.
func Dial(ctx context.Context, cell string, opts ...Option) (*Client, error) {
	o := newOptions(opts)
	connector, err := newConnector(dial.Caller{Cell: cell, CellID: wire.ErrandOf(ctx).CellID}, o)
	if err != nil {
		return nil, err
	}
	connector.connected = wire.ErrandOf(ctx).Connected
	connector.OnSignOfLife(wire.ErrandOf(ctx).SignOfLife)
	connector.replaced = wire.ErrandOf(ctx).Replaced
	if shared := wire.ErrandOf(ctx).Seen; shared != nil {
		connector.past.revision = shared
	}
	return open(ctx, cell, o, connector)
}

// Redial opens a new session in place of this one, which must have ended. It is
// Dial with the same arguments, and also tries the servers that this client has
// learned of, since those that it was given may have been replaced long ago.
// The new client is the caller's own, to close. Most programs want [Client.Recover].
//
// The new session is with the same cell, never with another of the same name, whose
// locks would exclude nobody in this one. If most of the addresses given to Dial now
// lead to another cell, as after a restore, Redial fails with ErrInvalid. Call Dial then.
func (c *Client) Redial(ctx context.Context) (*Client, error) {
	if c.Err() == nil {
		return nil, fmt.Errorf("%w: the session has not ended; use Dial for a second one", ErrInvalid)
	}
	select {
	case <-c.driver.stopped:
	case <-ctx.Done():
		return nil, unavailable(ctx)
	}
	connector := c.connector
	connector.Dialer = connector.Successor()
	return open(ctx, c.cell, c.options, connector)
}

// open returns a session that is Safe. One that took longer than a lease to open begins in
// jeopardy, and may expire. Nobody has used it, so another can take its place.
func open(ctx context.Context, cell string, o options, connector connector) (*Client, error) {
	for {
		c, err := openOnce(ctx, cell, o, connector)
		if !errors.Is(err, ErrExpired) {
			return c, err
		}
	}
}

func openOnce(ctx context.Context, cell string, o options, connector connector) (*Client, error) {
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	c := &Client{cell: cell, options: o, connector: connector, recovery: &recovery{}}
	c.recovery.latest.Store(c)
	c.driver.init(o, connector.SignOfLifeAt, stop)
	c.forwarder = c.forward
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go c.driver.stayConnected(life, connector, giveUp)

	if err := c.awaitSafe(ctx); err != nil {
		c.driver.abandon()
		if refusal := context.Cause(ctx); errors.Is(refusal, ErrPermission) || errors.Is(refusal, ErrInvalid) {
			return nil, refusal
		}
		if refusal := c.driver.session.Refusal(); refusal != nil {
			return nil, refusal
		}
		if c.driver.awaitsVouch.Load() {
			return nil, c.explain(err)
		}
		if why := c.driver.dialErr; why != nil {
			return nil, fmt.Errorf("%w (last attempt: %v)", err, why) //nolint:errorlint // only the first gives the kind
		}
		return nil, fmt.Errorf("%w (it may have no master)", err)
	}
	return c, nil
}

// call starts a call, and waits for its result or the end of ctx.
func call[T any](ctx context.Context, c *Client, start func(clock.Instant, func(T, error)) *session.Call) (T, error) {
	var r result[T]
	if ctx.Err() != nil {
		return r.value, unavailable(ctx)
	}
	var pending *session.Call
	results := newResults[T]()
	c.driver.stepInTurn(func(now clock.Instant) { pending = start(now, results.put) })
	select {
	case r = <-results:
	case <-ctx.Done():
		c.driver.stepInTurn(func(clock.Instant) { c.driver.session.Cancel(pending, ctx.Err()) })
		r = <-results
		if errors.Is(r.err, ctx.Err()) && !errors.Is(r.err, ErrUnknownOutcome) {
			r.err = unavailable(ctx)
		}
	}
	return r.value, c.explain(r.err)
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
		return c.driver.session.Query(now, r, done)
	})
}

// Shutdown ends the session, which frees its locks, with no lock-delay, and
// deletes its ephemeral files. If ctx or the grace period ends before the cell
// confirms that, it fails with ErrUnavailable, and they go when the lease does.
// Either way nothing of the Client is left running.
//
// It may be called more than once, and at the same time. All the calls wait for
// the one attempt, which the first ctx to end cuts short, and report its outcome.
// If the session had already Expired it ends the one that [Client.Recover] has
// opened in its place, if any, and otherwise returns nil. No more are opened.
func (c *Client) Shutdown(ctx context.Context) error { return c.recovery.stop().endSession(ctx) }

func (c *Client) endSession(ctx context.Context) error {
	if ctx.Err() == nil {
		finished := make(chan struct{})
		c.driver.step(func(now clock.Instant) { c.driver.session.Close(now, func() { close(finished) }) })
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	c.driver.abandon()

	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	switch {
	case !c.driver.session.LeftOpen():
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

// ID returns the number by which LockInfo names this session.
func (c *Client) ID() uint64 {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return c.driver.session.ID()
}

// Stats counts what a Client has done since Dial.
type Stats struct {
	Hits, Misses  uint64 // of Read, Stat and List
	Invalidations uint64
	Reconnects    uint64
	Voided        uint64 // times that the whole cache was distrusted, as after a long outage
	Revalidated   uint64 // cached answers that the cell was asked to confirm
}

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	s := c.driver.session.Stats()
	return Stats{s.Hits, s.Misses, s.Invalidations, c.driver.reconnects, s.Voided, s.Revalidated}
}

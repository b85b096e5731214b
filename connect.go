package bastion

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

const (
	dialTimeout    = time.Second // at first; it grows with each attempt that takes it all
	maxDialTimeout = 8 * time.Second
	minPause       = 25 * time.Millisecond // after a round, doubled up to maxPause
	maxPause       = time.Second
)

// An addressBook chooses where to connect next. Each client goes round the
// addresses in an order of its own, so those of a dead proxy spread evenly.
// The replicas, which it learns of, are a last resort.
type addressBook struct {
	dial           wire.Dialer
	principal      *pb.Principal
	cell           string // the name that it first heard; it will talk to no other
	given, learned []string
	next           int // in given
	failures       int // attempts since a connection was last of use
	rounds         int
	timeout        time.Duration
}

func newAddressBook(cell string, o options) (*addressBook, error) {
	b := &addressBook{dial: o.dial, principal: o.principal, timeout: dialTimeout}
	for addr := range strings.SplitSeq(cell, ",") {
		addr = strings.TrimSpace(addr)
		if _, port, err := net.SplitHostPort(addr); err != nil || port == "" {
			return nil, pb.Errorf(pb.Code_INVALID, "cell address %q is not of the form host:port", addr)
		}
		b.given = append(b.given, addr)
	}
	shuffle(b.given)
	return b, nil
}

func shuffle(s []string) { rand.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] }) }

// connect makes one attempt, which counts as failed until worked is called.
func (b *addressBook) connect(ctx context.Context, secret uint64) (*wire.Conn, error) {
	if b.failures >= len(b.given)+len(b.learned) {
		pause := min(minPause<<min(b.rounds, 8), maxPause)
		b.failures, b.rounds = 0, b.rounds+1
		wire.Sleep(ctx, pause/2+rand.N(pause/2))
	}
	var addr string
	if b.failures < len(b.given) {
		addr, b.next = b.given[b.next], (b.next+1)%len(b.given)
	} else {
		addr = b.learned[b.failures-len(b.given)]
	}
	b.failures++

	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	nc, welcome, err := wire.Dial(ctx, b.dial, addr, &pb.Hello{Cell: b.cell, Session: secret, Principal: b.principal})
	if ctx.Err() != nil { // it may be we who are slow, and hurrying on would not help
		b.timeout = min(b.timeout*3/2, maxDialTimeout)
	}
	if err != nil {
		return nil, err
	}
	if b.cell == "" {
		b.cell = welcome.Cell
	}
	b.learn(welcome.Replicas)
	return wire.NewConn(nc, wire.ClientLimits), nil
}

func (b *addressBook) learn(replicas []*pb.Address) {
	for _, r := range replicas {
		if !slices.Contains(b.given, r.Addr) && !slices.Contains(b.learned, r.Addr) {
			b.learned = slices.Insert(b.learned, rand.N(len(b.learned)+1), r.Addr)
		}
	}
}

func (b *addressBook) worked() { b.failures, b.rounds, b.timeout = 0, 0, dialTimeout }

// stayConnected keeps the session on some connection until ctx ends.
func (c *Client) stayConnected(ctx context.Context, book *addressBook) {
	defer close(c.stopped)
	for ctx.Err() == nil {
		c.mu.Lock()
		secret := c.session.Secret()
		c.mu.Unlock()

		conn, err := book.connect(ctx, secret)
		if ctx.Err() == nil {
			c.dialErr = err
		}
		if err == nil {
			c.converse(ctx, conn, book)
		}
	}
}

func (c *Client) converse(ctx context.Context, conn *wire.Conn, book *addressBook) {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Hangup)()
	c.step(func(now clock.Instant) {
		if c.session.Secret() != 0 {
			c.reconnects++
		}
		c.conn = conn
		c.session.Connected(now)
	})
	defer c.step(func(clock.Instant) {
		c.session.Disconnected()
		c.conn = nil
	})
	for {
		f := &pb.ServerFrame{}
		if conn.Receive(f) != nil {
			return
		}
		if f.Renewal != nil {
			book.worked()
		}
		book.learn(f.Replicas)
		c.step(func(now clock.Instant) { c.session.Receive(now, f) })
	}
}

package bastion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	// scatter parts the clients of a dead proxy, who all find out at one moment.
	scatter = 50 * time.Millisecond
)

// A connector makes one connection after another.
type connector struct {
	caller
	book    addressBook
	untried []string // in this round
	rounds  int      // begun since a connection was last of use
	timeout time.Duration

	// These two are about the given addresses only, since a learned one may have passed
	// to a stranger long ago. Both are forgotten when a server of the cell answers.
	refusal   error           // why to give up: a want of trust, or that the cell has been replaced
	otherCell map[string]bool // the addresses that led to another cell when last tried

	metID uint64 // the cell's id in the latest Welcome that had one

	settledUntil clock.Instant // a move has failed, and till then only a drain prompts another
}

// A caller is all that it takes to dial.
type caller struct {
	dial      wire.Dialer
	principal *pb.Principal
	cell      string // the name that it first heard; it will talk to no other
	cellID    uint64 // likewise that of the cell which opened its session; zero until then
}

// A line is a server's answer to a hello.
type line struct {
	conn         *wire.Conn // nil if the answer was a refusal
	welcome      *pb.Welcome
	addr, remote string // as dialed, and as resolved
}

func newConnector(cell string, o options) (*connector, error) {
	book, err := newAddressBook(cell, o.placement)
	return &connector{caller: caller{dial: o.dial, principal: o.principal}, book: book, timeout: dialTimeout, otherCell: map[string]bool{}}, err
}

func (c caller) call(ctx context.Context, addr string, secret uint64) (line, error) {
	nc, welcome, err := wire.Dial(ctx, c.dial, addr, &pb.Hello{Cell: c.cell, CellId: c.cellID, Session: secret, Principal: c.principal})
	if err != nil {
		return line{welcome: welcome, addr: addr, remote: addr}, err
	}
	return line{wire.NewConn(nc, wire.ClientLimits), welcome, addr, nc.RemoteAddr().String()}, nil
}

// connect makes one attempt, which counts as failed until worked is called.
func (k *connector) connect(ctx context.Context, secret uint64) (line, error) {
	if len(k.untried) == 0 {
		k.pause(ctx, secret)
		k.untried, k.rounds = k.book.round(), k.rounds+1
	}
	addr := k.untried[0]
	k.untried = k.untried[1:]

	ctx, cancel := context.WithTimeout(ctx, k.timeout)
	defer cancel()
	l, err := k.callerFor(addr).call(ctx, addr, secret)
	if ctx.Err() != nil { // it may be we who are slow, and hurrying on would not help
		k.timedOut(addr)
	}
	if err == nil || l.welcome.GetError().GetCode() == pb.Code_OVERLOADED {
		k.learn(l)
		k.refusal = nil
		clear(k.otherCell)
	} else if slices.Contains(k.book.given, addr) {
		k.noteFailure(l, err)
	}
	k.book.tried(addr)
	return l, err
}

// timedOut gives the next attempt longer. A firewall may drop all that is sent to learned
// addresses, and a round of those would outlast the session. So once attempts
// have grown long, the given addresses are tried again after each learned one.
func (k *connector) timedOut(addr string) {
	if k.timeout > 2*dialTimeout && !slices.Contains(k.book.given, addr) {
		learned := slices.DeleteFunc(k.untried, func(a string) bool { return slices.Contains(k.book.given, a) })
		k.untried = slices.Concat(k.book.given, learned)
	}
	k.timeout = min(k.timeout*3/2, maxDialTimeout)
}

// callerFor returns how to call addr. Until there is a session, a given address may lead to any
// cell. But a learned one must lead to the cell that named it, as it may since have passed to another (P13).
func (k *connector) callerFor(addr string) caller {
	c := k.caller
	if c.cellID == 0 && !slices.Contains(k.book.given, addr) {
		c.cellID = k.metID
	}
	return c
}

// noteFailure records whether a failure at a given address is a reason to give up. A minority
// that lead to another cell is none: our own may only be down, and they may have been reused.
func (k *connector) noteFailure(l line, err error) {
	if l.welcome != nil && wire.CheckCell(l.welcome, &pb.Hello{Cell: k.cell, CellId: k.cellID}) != nil {
		k.otherCell[l.addr] = true
	} else {
		delete(k.otherCell, l.addr)
	}
	replaced := k.otherCell[l.addr] && 2*len(k.otherCell) > len(k.book.given)
	if replaced || errors.Is(err, ErrPermission) {
		k.refusal = err
	}
}

func (k *connector) pause(ctx context.Context, secret uint64) {
	if k.rounds > 0 {
		pause := min(minPause<<min(k.rounds-1, 8), maxPause)
		clock.Sleep(ctx, pause/2+rand.N(pause/2))
	} else if secret != 0 {
		clock.Sleep(ctx, rand.N(scatter))
	}
}

func (k *connector) learn(l line) {
	if k.cell == "" {
		k.cell = l.welcome.Cell
	}
	k.metID = cmp.Or(l.welcome.CellId, k.metID)
	k.book.learn(l.welcome, l.addr, l.remote)
}

// shunned returns the refusal, once a round has ended with nobody letting us in.
func (k *connector) shunned() error {
	if len(k.untried) > 0 {
		return nil
	}
	return k.refusal
}

func (k *connector) worked() { k.untried, k.rounds, k.timeout = nil, 0, dialTimeout }

// stayConnected keeps the session on some connection until ctx ends. It
// calls shunned after each round that gave a reason to give up, and goes on trying.
func (c *Client) stayConnected(ctx context.Context, k *connector, shunned func(error)) {
	defer close(c.stopped)
	for ctx.Err() == nil {
		l, err := k.connect(ctx, c.secret())
		if err == nil && l.welcome.CellId == 0 {
			l.conn.Close()
			l.conn, err = nil, fmt.Errorf("%s: this server has yet to join a cell, which takes a master", l.addr)
		}
		if ctx.Err() == nil {
			c.dialErr = err
		}
		if err := k.shunned(); err != nil {
			shunned(err)
		}
		// Only the first Welcome may send it on, or proxies could pass it round for ever.
		for asked := l.welcome.GetMove(); l.conn != nil; asked = nil {
			l = c.converse(ctx, l, k, asked)
		}
	}
}

func (c *Client) secret() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.Secret()
}

// converse uses a line until it ends. If a move or a search ended it, it returns the next.
func (c *Client) converse(ctx context.Context, l line, k *connector, asked *pb.Move) line {
	defer l.conn.Close()
	defer context.AfterFunc(ctx, l.conn.Hangup)()
	l.welcome = nil // which would be kept for as long as the connection
	searcher := &searcher{connector: k, from: l}
	l.conn.OnProgress(func() { c.step(func(now clock.Instant) { c.session.Receive(now, &pb.ServerFrame{Receiving: true}) }) })
	c.step(func(now clock.Instant) {
		if c.session.Secret() != 0 {
			c.reconnects++
		}
		c.conn, c.searcher = l.conn, searcher
		c.session.Connected(now)
	})
	moving := c.listen(ctx, l.conn, k, asked)
	c.step(func(clock.Instant) {
		c.session.Disconnected()
		c.conn, c.searcher = nil, nil
	})
	return k.arrive(moving, searcher.end())
}

// listen gives the session a connection's frames until it fails. It returns the latest move, if one was begun.
func (c *Client) listen(ctx context.Context, conn *wire.Conn, k *connector, asked *pb.Move) (moving *move) {
	for {
		f := &pb.ServerFrame{}
		if conn.Receive(f) != nil {
			return moving
		}
		if f.Renewal != nil {
			k.worked()
		}
		var secret uint64
		c.step(func(now clock.Instant) {
			k.book.learnReplicas(f.Replicas)
			c.session.Receive(now, f)
			secret = c.session.Secret()
			if k.cellID == 0 && secret != 0 {
				k.cellID = k.metID
			}
		})
		if f.Move != nil {
			asked = f.Move
		}
		if asked != nil && secret != 0 { // the next hello must name the session
			moving, asked = k.consider(ctx, asked, moving, conn, secret), nil
		}
	}
}

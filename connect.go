package bastion

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	dialTimeout    = time.Second // at first; it grows with each attempt that takes it all
	maxDialTimeout = 8 * time.Second
	minBackoff     = 25 * time.Millisecond // after a round, doubled up to maxBackoff
	maxBackoff     = time.Second
	// reconnectJitter spreads out the clients of a dead proxy, who all find out at one moment.
	reconnectJitter = 50 * time.Millisecond
)

// A connector makes one connection after another.
type connector struct {
	dialer
	book    addressBook
	untried []string // in this round
	rounds  int      // begun since a connection was last of use
	timeout time.Duration

	// These two are about the given addresses only, since a learned one may have passed
	// to a stranger long ago. Both are forgotten when a server of the cell answers.
	refusal   error           // why to give up: a want of trust, or that the cell has been replaced
	otherCell map[string]bool // the addresses that led to another cell when last tried

	lastCellID uint64 // the cell's id in the latest Welcome that had one

	cooldownUntil clock.Instant // a move has failed, and till then only a drain prompts another
}

// A dialer is all that it takes to dial.
type dialer struct {
	transport wire.Dialer
	principal *pb.Principal
	cell      string // the name that it first heard; it will talk to no other
	cellID    uint64 // likewise that of the cell which opened its session; zero until then
}

// A dialResult is a server's answer to a hello.
type dialResult struct {
	conn         *wire.Conn // nil if the answer was a refusal
	welcome      *pb.Welcome
	addr, remote string // as dialed, and as resolved
}

func newConnector(cell string, o options) (*connector, error) {
	book, err := newAddressBook(cell, o.placement)
	return &connector{dialer: dialer{transport: o.dial, principal: o.principal}, book: book, timeout: dialTimeout, otherCell: map[string]bool{}}, err
}

func (c dialer) dial(ctx context.Context, addr string, secret uint64) (dialResult, error) {
	nc, welcome, err := wire.Dial(ctx, c.transport, addr, &pb.Hello{Cell: c.cell, CellId: c.cellID, Session: secret, Principal: c.principal})
	if err != nil {
		return dialResult{welcome: welcome, addr: addr, remote: addr}, err
	}
	return dialResult{wire.NewConn(nc, wire.ClientLimits), welcome, addr, nc.RemoteAddr().String()}, nil
}

// connect makes one attempt, which counts as failed until succeeded is called.
func (k *connector) connect(ctx context.Context, secret uint64) (dialResult, error) {
	if len(k.untried) == 0 {
		k.backOff(ctx, secret)
		k.untried, k.rounds = k.book.round(), k.rounds+1
	}
	addr := k.untried[0]
	k.untried = k.untried[1:]

	ctx, cancel := context.WithTimeout(ctx, k.timeout)
	defer cancel()
	l, err := k.dialWithFallback(ctx, addr, secret)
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

// dialerFor returns how to dial addr. Until there is a session, a given address may lead to any
// cell. But a learned one must lead to the cell that named it, as it may since have passed to another (P13).
func (k *connector) dialerFor(addr string) dialer {
	c := k.dialer
	if c.cellID == 0 && !slices.Contains(k.book.given, addr) {
		c.cellID = k.lastCellID
	}
	return c
}

// noteFailure records whether a failure at a given address is a reason to give up. A minority
// that lead to another cell is none: our own may only be down, and they may have been reused.
func (k *connector) noteFailure(l dialResult, err error) {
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

func (k *connector) backOff(ctx context.Context, secret uint64) {
	if k.rounds > 0 {
		backoff := min(minBackoff<<min(k.rounds-1, 8), maxBackoff)
		clock.Sleep(ctx, backoff/2+rand.N(backoff/2))
	} else if secret != 0 {
		clock.Sleep(ctx, rand.N(reconnectJitter))
	}
}

func (k *connector) learn(l dialResult) {
	if k.cell == "" {
		k.cell = l.welcome.Cell
	}
	k.lastCellID = cmp.Or(l.welcome.CellId, k.lastCellID)
	k.book.learn(l.welcome, l.addr, l.remote)
}

// finalRefusal returns the refusal, once a round has ended with nobody letting us in.
func (k *connector) finalRefusal() error {
	if len(k.untried) > 0 {
		return nil
	}
	return k.refusal
}

func (k *connector) succeeded() { k.untried, k.rounds, k.timeout = nil, 0, dialTimeout }

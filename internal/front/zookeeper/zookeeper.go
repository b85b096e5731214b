// Package zookeeper is the port at which a proxy or a replica speaks ZooKeeper's protocol. It runs a zk.Front against real sockets.
//
// Each connection has a goroutine that reads it, and that stops while too much of
// what it has read, or its principal's others have, is unanswered. One more runs the front, and does the writing.
package zookeeper

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/server/proxy"
)

// A Server is the proxy or replica whose port this is.
type Server interface {
	Ready() error
	Gate() *wire.Gate
	Budget() budget.Server
	WithLocals(func(proxy.Locals))
}

// Config is what the port needs.
type Config struct {
	Server Server
	Mount  string // the cell's path for ZooKeeper's root
	// Credentials put every connection in TLS. Without them the port runs in the clear.
	Credentials *trust.Credentials
	Plain       *Plain // a second listener, beside one in TLS
	Logger      *slog.Logger
}

// A port is what all the connections share.
type port struct {
	Config
	inbox     inbox
	room      *room
	duty      *fair.DutyCycle
	shared    atomic.Bool // busy principals are to be held back
	lastID    atomic.Uint64
	startedAt time.Time
	figures   atomic.Pointer[figures] // at most a second old
}

// Serve answers at l, and at cfg.Plain, until ctx ends. Either may be nil. Then it closes them and every connection, and waits for those.
func Serve(ctx context.Context, l net.Listener, cfg Config) {
	p := &port{Config: cfg, inbox: inbox{wake: make(chan struct{}, 1)}, duty: fair.NewDutyCycle(restFactor), startedAt: time.Now()}
	p.room = newRoom(cfg.Server.Budget().ZooKeeperQueue())
	loop := newLoop(p)

	var readers sync.WaitGroup
	if l != nil {
		l = cfg.Credentials.Listener(cfg.Server.Gate().Listener(l), trust.Port{Log: cfg.Logger})
		readers.Go(func() { accept(ctx, l, &readers, func(nc net.Conn) { p.serve(ctx, nc, wire.Anonymous) }) })
	}
	if cfg.Plain != nil {
		plain, review := listenPlain(ctx, *cfg.Plain, cfg.Logger)
		readers.Go(review)
		readers.Go(func() {
			accept(ctx, cfg.Server.Gate().Listener(plain), &readers, func(nc net.Conn) { p.serve(*plain.valid.Load(), nc, plain.As.Principal()) })
		})
	}
	unread, allRead := context.WithCancel(context.Background())
	go func() {
		readers.Wait()
		allRead()
	}()
	loop.run(unread)
}

// accept gives each connection a goroutine among readers, until ctx ends.
func accept(ctx context.Context, l net.Listener, readers *sync.WaitGroup, serve func(net.Conn)) {
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	for {
		switch nc, err := l.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			clock.Sleep(ctx, zk.TickEvery) // out of descriptors: some will come free
		default:
			readers.Go(func() { serve(nc) })
		}
	}
}

func nonce() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // never fails
	return binary.BigEndian.Uint64(b[:])
}

package main

// A server's HTTP and ZooKeeper ports are optional: the cell works without them. So trouble with one
// closes only that port. A replica that exited over it would leave its cell one failure from stopping.

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// portRetryEvery is the pause after a failure to listen, or to accept.
const portRetryEvery = 200 * time.Millisecond

// An optionalPort is a listener that keeps trying until it is closed. One goroutine may call Accept.
type optionalPort struct {
	listen func() (net.Listener, error)
	log    *slog.Logger
	ctx    context.Context // ends at Close
	cancel context.CancelFunc

	mu        sync.Mutex
	listener  net.Listener // nil until listen has succeeded
	hasFailed bool
}

// openOptionalPort makes its first attempt before it returns.
func openOptionalPort(listen func() (net.Listener, error), log *slog.Logger) *optionalPort {
	p := &optionalPort{listen: listen, log: log}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.open()
	return p
}

// open returns nil if it cannot listen yet.
func (p *optionalPort) open() net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listener != nil || p.ctx.Err() != nil {
		return p.listener
	}
	listener, err := p.listen()
	switch {
	case err == nil && p.hasFailed:
		p.log.Info("a port that was closed is now open")
	case err != nil && !p.hasFailed:
		p.log.Error("a port stays closed until it can be listened at; free its address, or choose another", "error", err)
		p.hasFailed = true
	}
	p.listener = listener
	return listener
}

// Accept fails only once the port is closed.
func (p *optionalPort) Accept() (net.Conn, error) {
	for {
		if listener := p.open(); listener != nil {
			if nc, err := listener.Accept(); err == nil {
				return nc, nil
			}
		}
		if !clock.Sleep(p.ctx, portRetryEvery) {
			return nil, net.ErrClosed
		}
	}
}

// Close may be called more than once.
func (p *optionalPort) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasOpen := p.listener != nil && p.ctx.Err() == nil
	p.cancel()
	if !wasOpen {
		return nil
	}
	return p.listener.Close()
}

// Addr is the zero address until it listens.
func (p *optionalPort) Addr() net.Addr {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listener == nil {
		return &net.TCPAddr{}
	}
	return p.listener.Addr()
}

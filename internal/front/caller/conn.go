package caller

// This file and body.go charge callers for the memory that is held for them, and for the work that they cause (P11).
//
// Each connection has one claim on its kind of caller's pool of memory (wire.Gate), and is
// closed if that is evicted. The claim covers the connection's own buffers, each request,
// the bytes of a request's body from when they are read, and those of a response while
// they are being written.
//
// Work is charged to a workLimiter before it is done: each request, each read of the connection
// with its frames and bytes, and each write of a response.
//
// Package http keeps some HTTP/2 streams that it never shows to a handler: those that it
// answers by itself, and those that wait for their turn. So a stream is charged when its
// first frame is read. To see the frames a meteredConn stands between TLS and package http.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

const (
	maxHeaderBytes = 16 << 10  // of one request, once decompressed
	maxFrameBytes  = 16 << 10  // of HTTP/2; the least that it allows
	receiveWindow  = 128 << 10 // bytes of bodies that a connection may send ahead of its handlers

	// What is charged for a connection, and for a request with its headers and goroutines.
	connBytes    = receiveWindow + 64<<10
	requestBytes = maxHeaderBytes + 32<<10
)

// ServeMetered is srv.ServeMetered, for a listener that wraps one from gate.Listener, in TLS or not.
// The server must speak HTTP/2 in the clear, and have an HTTP2 configuration.
func ServeMetered(srv *http.Server, l net.Listener, gate *wire.Gate) error {
	return serveOn(srv, l, gate, true)
}

// ServeUnpaced is ServeMetered for a port whose callers are all one tenant, in a process that serves nobody else.
// Their memory is bounded, but they may use all of the processors.
func ServeUnpaced(srv *http.Server, l net.Listener, gate *wire.Gate) error {
	return serveOn(srv, l, gate, false)
}

func serveOn(srv *http.Server, l net.Listener, gate *wire.Gate, paced bool) error {
	srv.MaxHeaderBytes = maxHeaderBytes
	srv.HTTP2.MaxReadFrameSize = maxFrameBytes
	srv.HTTP2.MaxReceiveBufferPerConnection = receiveWindow
	srv.HTTP2.MaxReceiveBufferPerStream = receiveWindow
	srv.ConnContext = func(ctx context.Context, nc net.Conn) context.Context {
		// Package http does not notice that a connection was evicted while it has a pipelined request in hand.
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(nc.(*meteredConn).raw.Context(), cancel)
		return context.WithValue(ctx, connKey{}, nc)
	}
	srv.Handler = meteredHandler{srv.Handler}
	return srv.Serve(meteredListener{l, gate, newPort(cmp.Or(srv.ErrorLog, log.Default()), paced)})
}

type connKey struct{}

var errNoPreface = errors.New("the caller chose HTTP/2 in its TLS handshake, and then sent something else")

type meteredListener struct {
	net.Listener
	gate *wire.Gate
	*port
}

// A port has what a listener's connections share.
type port struct {
	principals, strangers *workLimiter
	// allStrangers is charged for each stranger's work too, since one stranger may have any number of addresses.
	allStrangers *workLimiter
	cpu          cpuShare
	log          *log.Logger
	paced        bool // or else none of those holds a caller back
}

func newPort(log *log.Logger, paced bool) *port {
	threads := tuning.UsualThreads()
	return &port{newWorkLimiter(threads), newWorkLimiter(threads), newWorkLimiter(threads), newCPUShare(), log, paced}
}

func (l meteredListener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &meteredConn{Conn: nc, raw: fair.ConnOf(nc), port: l.port}
		if c.admit(l.gate) {
			return c, nil
		}
		c.drop()
	}
}

// A meteredConn is a caller's connection, outside TLS.
type meteredConn struct {
	net.Conn
	*port
	raw      *fair.Conn
	tls      *tls.ConnectionState // nil in the clear
	stranger bool                 // it has shown no certificate
	owner    fair.Owner
	memory   *fair.Allocation
	streams  streamCounter
	http10   http10Scanner
	hasRead  bool
	open     atomic.Int32 // streams that no handler has finished
}

// admit reports whether there is room for the connection.
func (c *meteredConn) admit(gate *wire.Gate) bool {
	hello := &pb.Hello{Principal: wire.Anonymous}
	if secured, ok := c.Conn.(*trust.Conn); ok {
		c.tls = new(secured.ConnectionState())
		c.stranger = len(c.tls.VerifiedChains) == 0
	}
	if c.stranger {
		c.owner = fair.Address(c.RemoteAddr().String())
		c.memory = gate.Strangers.Memory.Take(c.owner, connBytes, c.drop)
	} else {
		if c.tls != nil {
			hello.Principal = trust.PeerOf(c.Conn)
		}
		if gate.Admit(c.Conn, hello) != nil {
			return false
		}
		// Strangers' connections are few. If they paid this too, those that are evicted could run up a debt that probes wait behind.
		c.streams.prefaceSteps = prefaceSteps
		c.owner = wire.OwnerOf(c.Conn, hello)
		c.memory = gate.Clients.Memory.Take(c.owner, connBytes, c.drop)
	}
	context.AfterFunc(c.raw.Context(), c.memory.Release)
	return c.memory != nil
}

// drop closes the connection without TLS's closing alert, which could block.
func (c *meteredConn) drop() {
	c.noteEnd()
	_ = c.raw.Close()
}

func (c *meteredConn) noteEnd() { c.limiter().ended(clock.Now(), c.owner, int(c.open.Load())) }

func (c *meteredConn) limiter() *workLimiter {
	if c.stranger {
		return c.strangers
	}
	return c.principals
}

// awaitLimiter waits until the caller may have so much work done. It reports false if the connection is closed first.
func (c *meteredConn) awaitLimiter(requests, steps int) bool {
	if !c.paced {
		return c.raw.Context().Err() == nil
	}
	await := func(limiter *workLimiter, owner fair.Owner) bool {
		delay := limiter.delay(clock.Now(), owner, requests, steps)
		return delay <= 0 || clock.Sleep(c.raw.Context(), delay)
	}
	return await(c.limiter(), c.owner) && (!c.stranger || await(c.allStrangers, fair.Owner{}))
}

func (c *meteredConn) Read(p []byte) (int, error) {
	if !c.stranger {
		c.raw.Allow(wire.MaxBytesWithoutData)
	}
	n, err := c.Conn.Read(p)
	if err != nil {
		c.noteEnd()
	}
	steps, opened := c.streams.feed(p[:n])
	if n > 0 && !c.awaitLimiter(opened, max(steps, 1)+n/readBytesPerStep) {
		return 0, net.ErrClosed
	}
	if n > 0 && !c.hasRead {
		c.hasRead = true
		wire.RefuseIfHello(c, p[:n])
	}
	c.open.Add(int32(opened))
	c.memory.Add(requestBytes * opened)
	if c.streams.http1 && c.tls != nil && c.tls.NegotiatedProtocol == "h2" {
		return 0, c.refuse(errNoPreface)
	}
	if c.streams.mustClose {
		return 0, c.refuse(errTrailer)
	}
	if c.streams.http1 {
		c.http10.feed(p[:n])
	}
	return n, err
}

// refuse logs why the connection is closed, and returns that reason.
func (c *meteredConn) refuse(reason error) error {
	c.log.Printf("%v: %v", c.RemoteAddr(), reason)
	c.drop()
	return reason
}

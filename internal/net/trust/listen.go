package trust

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

const (
	handshakeTimeout = 5 * time.Second
	// serverProtocol is offered by callers that are not clients. Anybody may say
	// it: it only keeps a replica's links out of the queue of a crowd of clients.
	serverProtocol = "bastion-server"
	// largeHello is over twice the usual size. Package tls keeps a hello, parsed, until
	// the handshake ends, and one that is made of tiny items then takes ten times its size.
	largeHello = 5 << 10
	// ticketExtension is TLS's pre_shared_key.
	ticketExtension = 41
)

// A Port says how a listener treats its callers.
type Port struct {
	// Web offers HTTP/2, lets in callers with no certificate, and gives no tickets.
	Web bool
	// InClear is the answer to a caller that does not speak TLS.
	InClear []byte
	// TakesClients, unless it is nil, reports whether a client could be served now. If not, few handshakes are spent on saying so.
	TakesClients func() bool
	Log          *slog.Logger
}

// A listener does handshakes on goroutines of its own, so those that serve
// connections for days do not keep the deep stacks that a handshake needs.
type listener struct {
	net.Listener
	creds    *Credentials
	port     Port
	refusals *RefusalLog

	firstSteps, servers     firstStepQueue
	laterSteps, serverSteps *fair.CPUScheduler
	whileUnready            ration

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	ready   chan net.Conn

	mu     sync.Mutex
	config *tls.Config // as made from bundle, on day
	bundle *bundle
	day    int64
}

// Listener returns l if c is nil. Otherwise what it accepts is a *Conn
// whose caller has been verified, and which Watch reviews. It is for l to bound
// how many callers there are and how much they send, as a fair.Listener does.
func (c *Credentials) Listener(l net.Listener, port Port) net.Listener {
	if c == nil {
		return l
	}
	s := &listener{Listener: l, creds: c, port: port, refusals: NewRefusalLog(port.Log), ready: make(chan net.Conn)}
	s.firstSteps.CPUScheduler, s.servers.CPUScheduler, s.laterSteps = newScheduler(), newScheduler(), newScheduler()
	s.serverSteps = newScheduler()
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(s.accept)
	return s
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.ready:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.stop()
	defer l.running.Wait()
	return l.Listener.Close()
}

func (l *listener) accept() {
	defer l.stop()
	outer := &tls.Config{GetConfigForClient: l.awaitTurn}
	for {
		nc, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(20 * time.Millisecond) // out of descriptors: some will come free
			continue
		}
		if c := fair.ConnOf(nc); c != nil {
			c.SetFarewell(&crowdedAlert)
		}
		l.running.Go(func() {
			if !l.handshake(nc, outer) {
				_ = nc.Close()
			}
		})
	}
}

// handshake reports whether the connection was handed to Accept.
func (l *listener) handshake(nc net.Conn, cfg *tls.Config) bool {
	// Read before the handshake: if the ticket secret is replaced meanwhile, the
	// connection must count as resumed under the old one.
	b, _ := l.creds.current()
	ctx, cancel := context.WithTimeout(connContext(nc), handshakeTimeout)
	defer cancel()
	paced := newPacedConn(ctx, nc, l.laterSteps)
	paced.ifServer = l.serverSteps
	records := &recordConn{Conn: paced}
	conn := tls.Server(records, cfg)
	stop := context.AfterFunc(l.ctx, func() { _ = nc.Close() })
	defer stop()
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // if that fails, so does what follows
	err := conn.Handshake()
	if paced.end(); err != nil {
		if c := fair.ConnOf(nc); c != nil {
			c.SetFarewell(nil)
		}
		l.refuse(nc, err)
		return false
	}
	if !stop() || conn.SetDeadline(time.Time{}) != nil {
		return false
	}
	if state := conn.ConnectionState(); state.DidResume {
		l.creds.open.add(conn, state.VerifiedChains[0], newResumption(b))
	} else if len(state.VerifiedChains) > 0 {
		l.creds.open.add(conn, state.VerifiedChains[0], nil)
	}
	select {
	case l.ready <- newConn(conn, records):
		return true
	case <-l.ctx.Done():
		return false
	}
}

// connContext returns a context that ends if a stranger's connection loses its place.
func connContext(nc net.Conn) context.Context {
	if c := fair.ConnOf(nc); c != nil {
		return c.Context()
	}
	return context.Background()
}

// refuse logs a failed handshake, unless the caller merely went away, as a port's prober does.
func (l *listener) refuse(nc net.Conn, err error) {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op != "remote error" || errors.Is(err, io.EOF) || l.ctx.Err() != nil {
		return
	}
	l.refusals.Log("from", nc.RemoteAddr().String(), "error", err)
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		_, _ = nc.Write(l.port.InClear)
	}
	// To close with bytes unread would reset the connection, and lose the reason.
	_, _ = io.CopyN(io.Discard, nc, 64<<10)
}

// awaitTurn runs once the caller's first message has come, before any arithmetic.
func (l *listener) awaitTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	records := hello.Conn.(*recordConn)
	first := &l.firstSteps
	if slices.Contains(hello.SupportedProtos, serverProtocol) {
		first = &l.servers
	} else if !l.isWorthAnswering(hello) {
		_ = records.Close() // or else package tls would send crowdedAlert
		return nil, io.EOF
	}
	c := fair.ConnOf(records)
	if c != nil {
		defer c.SetFarewell(nil)
		c.KeepPlace()
		if records.received > largeHello {
			c.TakeSecondPlace()
		}
	}
	if err := records.Conn.(*pacedConn).begin(first); err != nil {
		return nil, err
	}
	if c != nil {
		c.NoteAnswered()
	}
	return l.currentConfig(), nil
}

// isWorthAnswering is false for most clients of a server that could only refuse them. A few still learn
// why, and can ask for its status. One with a ticket has been served before, and only wants that again.
func (l *listener) isWorthAnswering(hello *tls.ClientHelloInfo) bool {
	if l.port.TakesClients == nil || l.port.TakesClients() {
		return true
	}
	return !slices.Contains(hello.Extensions, ticketExtension) && l.whileUnready.take(time.Now())
}

func (l *listener) currentConfig() *tls.Config {
	b, _ := l.creds.current()
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); b != l.bundle || dayOf(now) != l.day {
		l.config, l.bundle, l.day = b.serverConfig(l.port.Web, now), b, dayOf(now)
	}
	return l.config
}

func (b *bundle) serverConfig(web bool, now time.Time) *tls.Config {
	cfg := b.config()
	cfg.ClientCAs, cfg.ClientAuth = b.pool, tls.RequireAndVerifyClientCert
	cfg.VerifyConnection = b.verifyCaller
	if web {
		cfg.ClientAuth, cfg.NextProtos = tls.VerifyClientCertIfGiven, []string{"h2", "http/1.1"}
	}
	keys := b.secret.Keys(now)
	cfg.SessionTicketsDisabled = web || len(keys) == 0
	if !cfg.SessionTicketsDisabled {
		enableTickets(cfg, keys)
	}
	return cfg
}

// verifyCaller runs in every handshake, full or resumed.
func (b *bundle) verifyCaller(state tls.ConnectionState) error {
	if len(state.VerifiedChains) == 0 {
		return nil // a caller of a web port that has shown no certificate
	}
	dropUnusedCertificates(state.PeerCertificates, state.VerifiedChains)
	id, err := b.admit(state.VerifiedChains[0])
	if err == nil && state.DidResume && !mayResume(id) { // mutant:revocation-verifyCaller
		return fmt.Errorf("%v: %w", id, errForgedTicket)
	}
	return err
}

// Package agent serves a cell's files and calls to the programs of one machine, with reads from one coherent cache.
//
// To the cell an agent is an ordinary client, and every caller is that client's principal. It is a server's HTTP
// address (package web) with three differences:
//
//   - Calls that name no session are made in the agent's one session, whose cache answers the reads.
//   - Calls that name a session go to the server that the agent's own session is using (route.go). The agent keeps
//     only connections for that session and never renews it, so its locks end with their holder, and outlive the agent.
//   - A caller is admitted by the user that owns its socket (users.go).
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway"
	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// DefaultCacheBytes is the Go client's default.
const DefaultCacheBytes = 64 << 20

// Config is what an Agent is started with.
type Config struct {
	Listen string   // on loopback
	Allow  []string // the users who may call, beside the agent's own: names, numbers, or "*"

	// Cell and Options open the agent's session, as for bastion.Dial.
	Cell    string
	Options []bastion.Option
	// Dial and Principal must reach a server as the same principal as those do.
	Dial      wire.Dialer
	Principal *pb.Principal // in the clear; nil for anonymous

	CacheBytes int
	Timeout    time.Duration // for the first session, and for each call that is not meant to wait
	Logger     *slog.Logger
}

// An Agent has its port and its first session.
type Agent struct {
	cfg      Config
	listener net.Listener
	router   router
	client   *bastion.Client
}

// Start takes the port, and opens a session. Callers wait at the port for Serve, which must follow.
func Start(ctx context.Context, cfg Config) (*Agent, error) {
	listener, err := listen(cfg.Listen, cfg.Allow, cfg.Logger)
	if err != nil {
		return nil, err
	}
	a := &Agent{cfg: cfg, listener: listener, router: router{dial: cfg.Dial, principal: cfg.Principal}}
	var leave context.CancelCauseFunc
	a.router.cell, leave = context.WithCancelCause(context.Background())
	a.router.ask = func(ctx context.Context) { _, _ = a.current().Fetch(ctx, "/") } // any answer will do
	errand := wire.Errand{Connected: a.router.follow, SignOfLife: a.router.noteSignOfLife, Replaced: leave, Seen: &a.router.seen}
	ctx, cancel := context.WithTimeout(wire.WithErrand(ctx, errand), cfg.Timeout)
	defer cancel()
	// A caller that waits for a lock makes no new call, by which we could notice that its server has hung.
	options := append([]bastion.Option{bastion.WithCacheSize(cfg.CacheBytes), bastion.WithIdlePing()}, cfg.Options...)
	if a.client, err = bastion.Dial(ctx, cfg.Cell, options...); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return a, nil
}

// Addr returns where the Agent listens.
func (a *Agent) Addr() string { return a.listener.Addr().String() }

// Serve answers until ctx ends, and then closes the agent's session. Its callers' sessions go on.
func (a *Agent) Serve(ctx context.Context) error {
	keeping, stopKeeping := context.WithCancel(context.WithoutCancel(ctx)) // changes that are under way still need it
	var keeper sync.WaitGroup
	defer keeper.Wait()
	defer stopKeeping()
	keeper.Go(func() { _ = caller.KeepSession(keeping, a.client, a.cfg.Logger, func(*bastion.Client) {}) }) // only we end it

	pages := http.NewServeMux()
	pages.Handle("GET /metrics", metrics.AgentHandler(a.current))
	gate := wire.NewGate()
	callers := gate.MaxClients() / 2 // the other descriptors are for their calls' connections to the cell
	gate.Clients.Connections = fair.NewEvictingPool(fair.Fixed(callers))
	lines := gateway.NewLines(callers, a.router.life, a.router.doubtIfLate)
	defer lines.Close()
	refusals := trust.NewRefusalLog(a.cfg.Logger)
	onFull := func() {
		refusals.Log("error", "the agent has too many calls or connections; raise its limit on descriptors, or run more agents")
	}
	data := gateway.Config{
		Lines: lines, MaxCalls: callers, OnFull: onFull, Seen: &a.router.seen,
		Connect: a.router.connect, Sessions: oneSession{a.client}, Cached: a.cfg.CacheBytes > 0, Ready: a.ready, Timeout: a.cfg.Timeout,
		CutOffFor: func() time.Duration { return 0 }, // its client leaves a server that is, and takes the callers along

		KeptWaiting: a.isKeptWaiting,
	}
	port := web.Port{Data: data, Pages: pages, Welcome: a.router.welcome, LeftCell: a.router.leftCell, Logger: a.cfg.Logger}
	return port.Serve(ctx, func(srv *http.Server) error {
		srv.ConnState = newIdleCloser(min(callers/16, 256), gate.Clients.Connections, gate.Clients.Memory).note
		srv.Handler = keepRoom(gate.Clients.Connections, onFull, srv.Handler)
		return caller.ServeUnpaced(srv, gate.Listener(a.listener), gate)
	})
}

// Stats returns the counts of the agent's latest session.
func (a *Agent) Stats() bastion.Stats { return a.current().Stats() }

// current returns the client of the latest session, without waiting.
func (a *Agent) current() *bastion.Client {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return a.client.Current(ended)
}

func (a *Agent) ready() error {
	if state, _, _ := a.current().Lease(); state != bastion.Safe {
		return fmt.Errorf("the agent's session is %v", state)
	}
	return nil
}

// isKeptWaiting reports whether the agent's own renewal is overdue, while its client is in a crowd at the cell's servers.
// A handshake for each caller's KeepAlive would only add to that.
func (a *Agent) isKeptWaiting() bool {
	if !a.router.hasFreshSignOfLife() {
		return false
	}
	client := a.current()
	_, left, _ := client.Lease()
	return left < client.SessionLease()*2/3
}

// oneSession implements caller.Sessions.
type oneSession struct{ client *bastion.Client }

func (s oneSession) Use(ctx context.Context, _ *pb.Principal, f func(*bastion.Client) error) error {
	return f(s.client.Current(ctx))
}

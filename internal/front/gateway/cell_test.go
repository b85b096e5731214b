package gateway_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A cell is a test's own cell, with a gateway on each replica.
type cell struct {
	testing.TB
	*testcell.Cell
	ctx      context.Context
	gateways []*gateway
}

// A gateway is called over gRPC.
type gateway struct {
	api.BastionClient
	addr string
	stop func()
	fail func(error)
}

func startCell(t *testing.T, replicas int, cfg replica.Config) *cell {
	t.Parallel()
	return newCell(t, replicas, cfg)
}

func newCell(t testing.TB, replicas int, cfg replica.Config) *cell {
	return newCellFor(t, testcell.Timeout, replicas, cfg)
}

// newCellFor returns a cell whose gateways and context end after the given time.
func newCellFor(t testing.TB, lifetime time.Duration, replicas int, cfg replica.Config) *cell {
	tc, err := testcell.Start(replicas, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tc.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), lifetime)
	t.Cleanup(cancel)
	c := &cell{TB: t, Cell: tc, ctx: ctx}
	_, err = tc.AwaitHealthy()
	c.ok(err)
	for _, r := range tc.Replicas {
		c.gateways = append(c.gateways, c.startGateway(r, web.Config{Timeout: testcell.Timeout}))
	}
	return c
}

// neverCutOff is a server that does not find out that it has lost the cell. Gateways have one unless
// their test says otherwise, since a process that is starved for a few seconds rightly takes itself to be cut off.
type neverCutOff struct{ *replica.Replica }

func (neverCutOff) ProxyStats() relay.Stats { return relay.Stats{} }

func (c *cell) startGateway(r *replica.Replica, cfg web.Config) *gateway {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	c.ok(err)
	cfg.Cell, cfg.Logger = r.Addr(), slog.New(slog.DiscardHandler)
	if cfg.Server == nil {
		cfg.Server = neverCutOff{r}
	}
	if cfg.Dial == nil {
		cfg.Dial = r.Dialer()
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { web.Serve(ctx, ln, cfg) })

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	addr := ln.Addr().String()
	g := &gateway{
		BastionClient: api.NewBastionClient(&http.Client{Transport: transport}, "http://"+addr, connect.WithGRPC()),
		addr:          addr,
		fail:          cancel,
		stop: func() {
			transport.CloseIdleConnections()
			cancel(nil)
			serving.Wait()
		},
	}
	c.Cleanup(g.stop)
	return g
}

// client returns a Go client's session.
func (c *cell) client(opts ...bastion.Option) *bastion.Client {
	client, err := bastion.Dial(c.ctx, c.Addrs(), opts...)
	c.ok(err)
	c.Cleanup(func() {
		ctx, abandon := context.WithCancel(c.ctx)
		abandon() // there may be no cell left to tell
		client.Shutdown(ctx)
	})
	return client
}

// master returns the index of the master, once there is one.
func (c *cell) master() int {
	status, err := c.Await(func(s bastion.Status) bool { return s.Master != "" })
	c.ok(err)
	return slices.IndexFunc(c.Configs, func(cfg replica.Config) bool { return cfg.Name == status.Master })
}

// kill stops a replica, and leaves its gateway to answer as best it can.
func (c *cell) kill(i int) {
	c.Replicas[i].Close()
	c.Replicas[i] = nil
}

// open returns what makes the tickets of a new session.
func (c *cell) open(g *gateway) func(number uint64) *api.Ticket {
	s, err := g.Open(c.ctx, &api.OpenRequest{})
	c.ok(err)
	return func(number uint64) *api.Ticket { return &api.Ticket{Session: s.Secret, Number: number} }
}

func (c *cell) ok(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// fails checks both the code and the kind that crossed the wire.
func (c *cell) fails(err error, code connect.Code, kind pb.Code) {
	c.Helper()
	var e *connect.Error
	if !errors.As(err, &e) || e.Code() != code || e.Meta().Get("Bastion-Error") != kind.String() {
		c.Fatalf("got error %v, want code %v and kind %v", err, code, kind)
	}
}

func equal[T comparable](c *cell, got, want T) {
	c.Helper()
	if got != want {
		c.Fatalf("got %v, want %v", got, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

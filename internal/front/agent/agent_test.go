package agent_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/agent"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var quiet = slog.New(slog.DiscardHandler)

// A cell has one replica, an administrator's session, and a directory /open that everybody may use.
type cell struct {
	*testing.T
	*testcell.Cell
	ctx   context.Context
	admin *bastion.Client
}

func startCell(t *testing.T) *cell {
	t.Parallel()
	tc := expect.That(testcell.Start(1, replica.Config{CacheLease: 500 * time.Millisecond})).OK(t)
	t.Cleanup(func() { tc.Close() })
	ctx, cancel := context.WithTimeout(context.Background(), testcell.Timeout)
	t.Cleanup(cancel)
	admin := expect.That(bastion.Dial(ctx, tc.Addrs())).OK(t)
	t.Cleanup(func() { admin.Close() })
	expect.That(admin.Mkdir(ctx, "/open")).OK(t)
	c := &cell{t, tc, ctx, admin}
	c.setACL("/open", bastion.ACL{Read: "*", Write: "*"})
	return c
}

func (c *cell) setACL(path string, acl bastion.ACL) {
	expect.That(c.admin.SetACL(c.ctx, path, acl)).OK(c.T)
}

func (c *cell) write(path, text string) {
	expect.That(c.admin.Write(c.ctx, path, []byte(text))).OK(c.T)
}

// A port is an agent's or a server's HTTP address.
type port struct {
	api.BastionClient
	cell *cell
	url  string
	http *http.Client
	stop func()
}

func (c *cell) serve(addr string, serve func(context.Context) error) *port {
	ctx, cancel := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { serve(ctx) })
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	p := &port{cell: c, url: "http://" + addr, http: &http.Client{Transport: transport}}
	p.BastionClient = api.NewBastionClient(p.http, p.url, connect.WithGRPC())
	p.stop = func() {
		transport.CloseIdleConnections()
		cancel()
		serving.Wait()
	}
	c.Cleanup(p.stop)
	return p
}

// startAgent starts one that is alice.
func (c *cell) startAgent(cacheBytes int, options ...bastion.Option) *port {
	a := expect.That(agent.Start(c.ctx, agent.Config{
		Listen: "127.0.0.1:0", Cell: c.Addrs(), Options: append(options, bastion.WithPrincipal("alice", false)),
		Dial: wire.DialerFrom(nil), Principal: &pb.Principal{Name: "alice"}, CacheBytes: cacheBytes, Timeout: testcell.Timeout, Logger: quiet,
	})).OK(c.T)
	return c.serve(a.Addr(), a.Serve)
}

func (c *cell) startGateway() *port {
	l, r := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(c.T), c.Replicas[0]
	cfg := web.Config{Cell: r.Addr(), Dial: r.Dialer(), Server: r, Timeout: testcell.Timeout, Logger: quiet}
	return c.serve(l.Addr().String(), func(ctx context.Context) error { return web.Serve(ctx, l, cfg) })
}

// get returns the status, the ETag and the body.
func (p *port) get(path string) string {
	response := expect.That(p.http.Get(p.url + path)).OK(p.cell.T)
	defer response.Body.Close()
	return fmt.Sprintf("%d %s %s", response.StatusCode, response.Header.Get("ETag"), expect.That(io.ReadAll(response.Body)).OK(p.cell.T))
}

func (p *port) count(metric string) int {
	_, rest, _ := strings.Cut(p.get("/metrics"), "\nbastion_agent_"+metric+"_total ")
	line, _, _ := strings.Cut(rest, "\n")
	return expect.That(strconv.Atoi(line)).OK(p.cell.T)
}

// readEveryWay returns what each kind of read says of a path.
func (p *port) readEveryWay(path string) []string {
	say := func(m proto.Message, err error) string {
		if err != nil {
			return connect.CodeOf(err).String()
		}
		return fmt.Sprintf("%q", expect.That(proto.Marshal(m)).OK(p.cell.T))
	}
	ctx, node := p.cell.ctx, &api.ReadRequest{Path: path}
	return []string{p.get("/v1/files" + path), say(p.Read(ctx, node)), say(p.Stat(ctx, node)), say(p.List(ctx, &api.ListRequest{Path: path}))}
}

func TestAnswersAreThoseOfAServer(t *testing.T) {
	c := startCell(t)
	through, direct := c.startAgent(agent.DefaultCacheBytes), c.startGateway()
	for _, change := range []func(){
		func() {},
		func() { c.write("/open/f", "one") },
		func() { c.write("/open/f", "two") },
		func() { c.setACL("/open/f", bastion.ACL{Read: "*"}) },
		func() { expect.That(c.admin.Delete(c.ctx, "/open/f")).OK(t) },
	} {
		change()
		for _, path := range []string{"/open", "/open/f", "/open//f", "/open", "/open/f"} {
			expect.Equal(t, through.readEveryWay(path), direct.readEveryWay(path))
		}
	}
}

// A meteredConn counts what is sent to the cell, and can lose it.
type meteredConn struct {
	net.Conn
	sent *atomic.Int64
	lost *atomic.Bool
}

func (c meteredConn) Write(p []byte) (int, error) {
	if c.lost.Load() {
		return len(p), nil
	}
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func metered(sent *atomic.Int64, lost *atomic.Bool) bastion.Option {
	return bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return meteredConn{nc, sent, lost}, err
	})
}

func TestCachedReadsSendNothing(t *testing.T) {
	c := startCell(t)
	var sent atomic.Int64
	name := "/open/" + strings.Repeat("x", 200) // so that a read outweighs many KeepAlives
	c.write(name, "contents")
	a := c.startAgent(agent.DefaultCacheBytes, metered(&sent, new(atomic.Bool)))
	for tries := 0; ; tries++ { // a stall of the machine can let the cache's lease lapse
		before, hits := sent.Load(), a.count("cache_hits")
		for range 20 {
			a.readEveryWay(name)
			a.readEveryWay("/open")
		}
		if bytes := sent.Load() - before; bytes < int64(len(name)) && a.count("cache_hits") >= hits+160 {
			return
		} else if tries == 20 {
			t.Fatalf("160 reads sent %d bytes", bytes)
		}
	}
}

func TestAgentThatIsCutOffGivesNoOldAnswer(t *testing.T) {
	c := startCell(t)
	var lost atomic.Bool
	c.write("/open/f", "old")
	a := c.startAgent(agent.DefaultCacheBytes, metered(new(atomic.Int64), &lost))
	a.readEveryWay("/open/f")
	lost.Store(true)
	c.write("/open/f", "new")
	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	if node, err := a.Read(ctx, &api.ReadRequest{Path: "/open/f"}); err == nil {
		t.Fatalf("it gave %v", node)
	}
	lost.Store(false)
	for !strings.HasSuffix(a.get("/v1/files/open/f"), "new") {
		expect.Is(t, c.ctx.Err(), nil)
	}
}

func TestCacheIsBounded(t *testing.T) {
	c := startCell(t)
	a := c.startAgent(1 << 20)
	const files = 16 // of which four fit
	for i := range files {
		c.write(fmt.Sprint("/open/", i), strings.Repeat("x", 250<<10))
	}
	for i := range 3 * files {
		a.get(fmt.Sprint("/v1/files/open/", i%files))
	}
	if hits := a.count("cache_hits"); hits > 2*4 {
		t.Errorf("%d reads were hits", hits)
	}
}

func TestEveryCallerIsTheAgentsPrincipal(t *testing.T) {
	c := startCell(t)
	a := c.startAgent(agent.DefaultCacheBytes)
	session := expect.That(a.Open(c.ctx, &api.OpenRequest{})).OK(t)
	for i, ticket := range []*api.Ticket{nil, {Session: session.Secret, Number: 1}} {
		path := fmt.Sprint("/open/", i)
		expect.That(a.Write(c.ctx, &api.WriteRequest{Path: path, Ticket: ticket})).OK(t)
		expect.Equal(t, expect.That(c.admin.Stat(c.ctx, path)).OK(t).Writer, "alice")
	}
	a.readEveryWay("/open/0")
	c.setACL("/open/0", bastion.ACL{})
	expect.Equal(t, a.readEveryWay("/open/0")[1], "permission_denied")
}

func TestLockEndsWithItsHolderAndNotWithTheAgent(t *testing.T) {
	c := startCell(t)
	first := c.startAgent(agent.DefaultCacheBytes)
	take := func(path string, lease time.Duration) (*api.Session, bastion.Sequencer) {
		s := expect.That(first.Open(c.ctx, &api.OpenRequest{Lease: durationpb.New(lease)})).OK(t)
		grant := expect.That(first.Acquire(c.ctx, &api.AcquireRequest{Ticket: &api.Ticket{Session: s.Secret, Number: 1}, Path: path, Create: true})).OK(t)
		return s, expect.That(bastion.ParseSequencer(grant.Sequencer)).OK(t)
	}
	living, kept := take("/open/kept", time.Minute)
	take("/open/abandoned", 3*time.Second)
	expect.That(c.admin.Acquire(c.ctx, "/open/abandoned")).OK(t)

	first.stop()
	expect.That(c.startAgent(agent.DefaultCacheBytes).KeepAlive(c.ctx, &api.SessionRequest{Session: living.Secret})).OK(t)
	expect.Is(t, c.admin.Check(c.ctx, kept), nil)
}

func TestListingThatNeedsPages(t *testing.T) {
	c := startCell(t)
	const children = 13_000
	for batch := range children / 100 {
		var ops []bastion.Op
		for i := range 100 {
			ops = append(ops, bastion.OpWrite(fmt.Sprintf("/open/%0250d", batch*100+i), nil))
		}
		expect.That(c.admin.Commit(c.ctx, ops...)).OK(t)
	}
	a := c.startAgent(agent.DefaultCacheBytes)
	page := expect.That(a.List(c.ctx, &api.ListRequest{Path: "/open"})).OK(t)
	expect.Equal(t, page.More, true)
	found := len(page.Entries)
	for page.More {
		page = expect.That(a.List(c.ctx, &api.ListRequest{Path: "/open", After: page.Entries[len(page.Entries)-1].Name, AtVersion: page.Version})).OK(t)
		found += len(page.Entries)
	}
	expect.Equal(t, found, children)
}

// The other connection stands for a repeat of the call that is always newer.
func TestKeepAliveIsAnsweredThoughAnotherHasOvertakenIt(t *testing.T) {
	c := startCell(t)
	a := c.startAgent(agent.DefaultCacheBytes)
	session := expect.That(a.Open(c.ctx, &api.OpenRequest{Lease: durationpb.New(time.Minute)})).OK(t)
	nc, _, err := wire.Dial(c.ctx, wire.DialerFrom(nil), c.Addrs(), &pb.Hello{Session: session.Secret, Principal: &pb.Principal{Name: "alice"}})
	expect.Is(t, err, nil)
	other := wire.NewConn(nc, wire.ClientLimits)
	defer other.Close()
	other.Send(&pb.ClientFrame{KeepAlive: 1 << 62}, false)
	for f := new(pb.ServerFrame); f.Renewal == nil; {
		expect.Is(t, other.Receive(f), nil)
	}
	lease := expect.That(a.KeepAlive(c.ctx, &api.SessionRequest{Session: session.Secret})).OK(t)
	expect.Equal(t, lease.Granted.AsDuration(), time.Minute)
}

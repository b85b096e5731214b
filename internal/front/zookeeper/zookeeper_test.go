package zookeeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

type fields = zkpacket.Fields

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// alwaysReady keeps a busy machine from changing what the four-letter commands say. It has the smallest proxy's memory.
type alwaysReady struct{ *replica.Replica }

func (alwaysReady) Ready() error { return nil }

func (alwaysReady) Budget() budget.Server { return budget.Proxy(512 << 20) }

// start returns the addresses of a replica, for ZooKeeper's clients and for its own.
func start(t *testing.T) (addr, own string) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	check(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		zookeeper.Serve(t.Context(), l, zookeeper.Config{Server: alwaysReady{cell.Replicas[0]}, Mount: zk.DefaultMount, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
	})
	t.Cleanup(func() {
		serving.Wait()
		check(t, cell.Close())
	})
	return l.Addr().String(), cell.Addrs()
}

type client struct {
	net.Conn
	t *testing.T
}

func dial(t *testing.T, addr string) client {
	nc, err := net.Dial("tcp", addr)
	check(t, err)
	t.Cleanup(func() { _ = nc.Close() })
	check(t, nc.SetDeadline(time.Now().Add(testcell.Timeout)))
	return client{nc, t}
}

func open(t *testing.T, addr string) client {
	c := dial(t, addr)
	c.send(zkpacket.Connect(0, time.Minute, 0, ""))
	c.receive()
	return c
}

func (c client) send(packet ...any) {
	_, err := c.Write(fields{fields(packet).Encode()}.Encode())
	check(c.t, err)
}

func (c client) read(n int) *zkpacket.Reader {
	r := make(zkpacket.Reader, n)
	_, err := io.ReadFull(c, r)
	check(c.t, err)
	return &r
}

func (c client) receive() *zkpacket.Reader { return c.read(c.read(jute.LengthSize).Int()) }

func (c client) expectReply(xid int) *zkpacket.Reader {
	c.t.Helper()
	r := c.receive()
	if got, _, code := r.Header(); got != xid || code != 0 {
		c.t.Fatalf("got #%d with the code %d, and not #%d", got, code, xid)
	}
	return r
}

func TestFourLetterCommands(t *testing.T) {
	addr, _ := start(t)
	for word, want := range map[string]string{
		"ruok": "imok", "isro": "rw", "envi": "zookeeper.version=3.8.0", "srvr": "Mode: standalone",
		"stat": "Clients:", "mntr": "zk_watch_count\t0", "conf": "clientPort=", "GET ": "speaks ZooKeeper's protocol",
	} {
		c := dial(t, addr)
		_, err := io.WriteString(c, word+"\n")
		check(t, err)
		if got, err := io.ReadAll(c); err != nil || !strings.Contains(string(got), want) {
			t.Errorf("%s gave %q, %v", word, got, err)
		}
	}
}

func TestTheLargestPacketIsTakenAndNoLarger(t *testing.T) {
	addr, _ := start(t)
	c := open(t, addr)
	data := strings.Repeat("x", jute.MaxPacket-len(fields{1, zkpacket.Create("/a", "", 0)}.Encode()))
	c.send(1, zkpacket.Create("/a", data, 0))
	c.send(2, jute.OpGetData, "/a", false)
	c.expectReply(1)
	if c.expectReply(2).Text() != data {
		t.Error("the data has changed")
	}
	_, _ = c.Write(fields{fields{3, zkpacket.Create("/ab", data, 0)}.Encode()}.Encode()) // it may be reset meanwhile
	if n, err := c.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is open: %v", err)
	}
}

// A client may send far more than the server has room for, and read the replies later.
func TestAClientThatDoesNotReadIsHeldBackAndLosesNothing(t *testing.T) {
	addr, _ := start(t)
	c := open(t, addr)
	request := fields{fields{1, jute.OpSync, strings.Repeat("/", 500<<10)}.Encode()}.Encode() // the reply is as large
	whole := 0
	for ; ; whole++ {
		check(t, c.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
		if _, err := c.Write(request); errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if whole*len(request) > 200<<20 {
			t.Fatal("the server reads without end")
		}
	}
	other := open(t, addr)
	other.send(1, jute.OpExists, "/zookeeper/config", false)
	other.expectReply(1)
	for range whole {
		c.expectReply(1)
	}
}

// Their requests would take 90 MiB.
func TestBusyClientsAreSlowedAndNotDisconnected(t *testing.T) {
	addr, _ := start(t)
	const requests = 4
	var clients []client
	for range 100 {
		clients = append(clients, open(t, addr))
	}
	checks := slices.Repeat([]fields{{jute.OpCheck, "/", -1}}, 600)
	burst := bytes.Repeat(fields{fields{1, zkpacket.Multi(jute.OpMulti, checks...)}.Encode()}.Encode(), requests)
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, c := range clients {
		sending.Go(func() { _, _ = c.Write(burst) }) // if that fails, so does the reading
	}
	for _, c := range clients {
		for range requests {
			c.expectReply(1)
		}
	}
}

func TestClientsThatStopWithinAPacketHoldUpNoOther(t *testing.T) {
	addr, _ := start(t)
	packet := fields{fields{1, jute.OpSetData, "/", strings.Repeat("x", 1_000_000), -1}.Encode()}.Encode()
	var stopped []client
	for range 40 {
		c := open(t, addr)
		_, err := c.Write(packet[:1000])
		check(t, err)
		stopped = append(stopped, c)
	}
	sound := open(t, addr)
	_, err := sound.Write(packet)
	check(t, err)
	sound.expectReply(1)
	_, err = stopped[0].Write(packet[1000:])
	check(t, err)
	stopped[0].expectReply(1)
}

func TestAnOrdinaryClientCannotClaimAnIdentity(t *testing.T) {
	call := &pb.ZKCall{Mount: zk.DefaultMount, Identities: []*pb.ZKIdentity{{Scheme: "super"}}}
	expectOnlyForThePort(t, &pb.Request{Id: 1, ZkRead: call})
}

func TestAnOrdinaryClientCannotAskForEvents(t *testing.T) {
	expectOnlyForThePort(t, &pb.Request{Id: 1, Feed: &pb.Feed{Path: zk.DefaultMount, ZkEvents: true}})
}

func expectOnlyForThePort(t *testing.T, request *pb.Request) {
	_, own := start(t)
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	nc, _, err := wire.Dial(ctx, wire.DialerFrom(nil), own, &pb.Hello{})
	check(t, err)
	defer nc.Close()
	check(t, wire.WriteMessage(nc, &pb.ClientFrame{Requests: []*pb.Request{request}}))
	var answer pb.ServerFrame
	check(t, wire.ReadMessage(nc, &answer))
	if !strings.Contains(answer.String(), "--zookeeper") {
		t.Errorf("it got %v", &answer)
	}
}

// Dubbo's providers register so: an ephemeral node for each service, which is named by a whole URL.
func TestThousandsOfLongEphemeralNodesGoBeforeTheCloseIsAnswered(t *testing.T) {
	addr, _ := start(t)
	const services, ephemeral = 2100, 1
	provider, consumer := open(t, addr), open(t, addr)
	children := func() int {
		consumer.send(1, jute.OpGetChildren, "/", false)
		return consumer.expectReply(1).Int()
	}
	before := children()
	provider.send(1, jute.OpExists, "/", true) // so that it has a poll out as it ends
	provider.expectReply(1)
	for i := range services {
		provider.send(1, zkpacket.Create(fmt.Sprintf("/dubbo%%3A%%2F%%2F%0600d", i), "", ephemeral))
	}
	for range services {
		provider.expectReply(1)
	}
	if got := children() - before; got != services {
		t.Fatalf("%d are listed", got)
	}
	provider.send(2, jute.OpClose)
	provider.expectReply(2)
	if got := children() - before; got != 0 {
		t.Errorf("%d are left", got)
	}
}

package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// An adriftProxy greets its callers as a proxy does that cannot reach its cell.
type adriftProxy struct {
	gate *wire.Gate
	cell uint64
}

func (p adriftProxy) Gate() *wire.Gate { return p.gate }

func (p adriftProxy) Welcome(*pb.Hello) *pb.Welcome {
	return &pb.Welcome{CellId: p.cell, NoMaster: true}
}

func (adriftProxy) Serve(_ net.Conn, _ *pb.Hello, done func()) { done() }

func TestARollIncludesAProxyThatIsCutOff(t *testing.T) {
	t.Parallel()
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(withLongTimeout(t))
	defer cancel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })

	var addrs []string
	for otherCell := range uint64(2) { // the second address has passed to another cell
		l, err := wire.Listen("127.0.0.1:0")
		must(t, err)
		addrs = append(addrs, l.Addr().String())
		p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Advertise: l.Addr().String(), Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})
		must(t, err)
		status, err := cell.Await(func(s bastion.Status) bool { return s.Master != "" && len(s.Proxies) == 1 })
		must(t, errors.Join(err, p.Close()))
		_, err = cell.Await(func(s bastion.Status) bool { return len(s.Proxies) == 0 })
		must(t, err)
		awaitListed(t, cell, l.Addr().String())
		serving.Go(func() { wire.Serve(ctx, l, adriftProxy{wire.NewGate(), pb.ParseCellID(status.CellID) + otherCell}) })
	}
	roll, err := Cell{Addrs: cell.Addrs()}.PlanRoll(ctx, []string{"proxies"})
	if err != nil || len(roll.Servers) != 1 || roll.Servers[0].Addr != addrs[0] {
		t.Errorf("the plan is %v, %v; want only %s", roll.Servers, err, addrs[0])
	}
}

// besideACutOffProxy starts a cell of one that remembers a proxy that answers, and has no master.
func besideACutOffProxy(t *testing.T) (*testcell.Cell, Server) {
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	l, err := wire.Listen("127.0.0.1:0")
	must(t, err)
	addr := l.Addr().String()
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Advertise: addr, Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	status, err := cell.Await(func(s bastion.Status) bool { return s.Master != "" && len(s.Proxies) == 1 })
	must(t, errors.Join(err, p.Close()))
	_, err = cell.Await(func(s bastion.Status) bool { return len(s.Proxies) == 0 && s.Version != 0 })
	must(t, err)
	awaitListed(t, cell, addr)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { wire.Serve(t.Context(), l, adriftProxy{wire.NewGate(), pb.ParseCellID(status.CellID)}) })
	return cell, Server{RoleProxy, addr, addr}
}

func TestARollThatStoppedAtACutOffProxyIncludesItWhenRepeated(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, cutOff := besideACutOffProxy(t)
	for attempt := range 2 {
		roll, err := Cell{Addrs: cell.Addrs()}.PlanRoll(ctx, []string{"replicas", "proxies"})
		must(t, err)
		turn := slices.Index(roll.Servers, cutOff)
		if turn < 0 {
			t.Fatalf("plan %d is %v", attempt+1, roll.Servers)
		}
		if turn > 0 {
			must(t, errors.Join(cell.Replicas[0].Close(), cell.Restart(0)))
		}
	}
}

func TestARollKeepsItsOrderInACellThatStoresItsProxies(t *testing.T) {
	if names := turnsBesideACutOffProxy(t, state.InventoryVersion); !slices.Equal(names, []string{"r2", "r3", "r1", "listed", "cut"}) {
		t.Errorf("the plan is %v", names)
	}
}

func turnsBesideACutOffProxy(t *testing.T, version int) (names []string) {
	t.Helper()
	status := bastion.Status{Master: "r1", Version: version, Replicas: []bastion.ReplicaStatus{{Name: "r1"}, {Name: "r2"}, {Name: "r3"}}}
	roll := Roll{processes: map[string]process{"listed": {isProxy: true}, "cut": {isProxy: true, isCutOff: true}}}
	must(t, roll.plan(status, []string{"listed", "cut"}, []string{"replicas", "proxies"}))
	for _, s := range roll.Servers {
		names = append(names, s.Name)
		if roll.isBeforeMaster(status, s) != (s.Name == "r3") {
			t.Errorf("only r3 must settle, and it is wrong about %s", s.Name)
		}
	}
	return names
}

func TestARollIncludesACutOffProxyAfterEveryReplicaHasRestarted(t *testing.T) {
	t.Parallel()
	cell, cutOff := besideACutOffProxy(t)
	must(t, errors.Join(cell.Replicas[0].Close(), cell.Restart(0)))
	roll, err := Cell{Addrs: cell.Addrs()}.PlanRoll(withLongTimeout(t), []string{"proxies"})
	if err != nil || !slices.Contains(roll.Servers, cutOff) {
		t.Errorf("the plan is %v, %v", roll.Servers, err)
	}
}

// besideADeadProxy starts a cell of one that has lost a proxy without a word, and has since been restarted.
func besideADeadProxy(t *testing.T) (cell *testcell.Cell, addr string) {
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	status, err := cell.Await(func(s bastion.Status) bool { return s.Master != "" })
	must(t, err)
	addr = testcell.PortsFor(t).Addr(0)
	hello := &pb.Hello{Role: pb.Hello_PROXY, Cell: status.Cell}
	link, _, err := wire.Dial(withLongTimeout(t), wire.DialerFrom(nil), cell.Replicas[0].Addr(), hello)
	must(t, err)
	defer link.Close()
	must(t, wire.WriteMessage(link, &pb.Uplink{Proxy: &pb.ProxyStatus{Addr: addr, Zone: "dark", State: pb.ProxyReady}}))
	_, err = cell.Await(func(s bastion.Status) bool { return isMissing(s, addr) })
	must(t, errors.Join(err, cell.Replicas[0].Close(), cell.Restart(0)))
	return cell, addr
}

func TestARollWaitsForAMissingProxyUntilItIsRetired(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, addr := besideADeadProxy(t)
	c := Cell{Addrs: cell.Addrs()}
	status, err := cell.Await(func(s bastion.Status) bool { return isMissing(s, addr) && len(s.Zones) == 1 })
	must(t, err)
	if _, err := c.proxiesToPlan(ctx, status, Roll{processes: map[string]process{}}, nil, []string{"proxies"}); err == nil || !strings.Contains(err.Error(), "bastion retire "+addr) {
		t.Errorf("a roll of the proxies gives %v", err)
	}
	if roll, err := c.PlanRoll(ctx, []string{"proxies", addr}); err != nil || len(roll.Servers) != 1 {
		t.Errorf("with its name, the plan is %v, %v", roll.Servers, err)
	}
	must(t, c.RetireProxy(ctx, addr))
	must(t, errors.Join(cell.Replicas[0].Close(), cell.Restart(0)))
	if roll, err := c.PlanRoll(ctx, []string{"proxies"}); err != nil || len(roll.Servers) != 0 {
		t.Errorf("once it is retired, the plan is %v, %v", roll.Servers, err)
	}
	if err := c.RetireProxy(ctx, addr); !errors.Is(err, bastion.ErrNotFound) {
		t.Errorf("a second retirement gives %v", err)
	}
}

func TestAProxyThatIsStoppedNeedsNoRetirement(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	c := Cell{Addrs: cell.Addrs()}
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	_, err = cell.Await(func(s bastion.Status) bool { return s.Master != "" && len(s.Proxies) == 1 })
	must(t, err)
	if err := c.RetireProxy(ctx, p.Addr()); !errors.Is(err, bastion.ErrConflict) {
		t.Errorf("the retirement of a running proxy gives %v", err)
	}
	must(t, p.Close())
	awaitListed(t, cell, p.Addr())
	if roll, err := c.PlanRoll(ctx, []string{"proxies"}); err != nil || len(roll.Servers) != 0 {
		t.Errorf("the plan is %v, %v", roll.Servers, err)
	}
}

// awaitListed returns once the cell lists a proxy that it does not hear.
func awaitListed(t *testing.T, cell *testcell.Cell, addr string) {
	ctx := withLongTimeout(t)
	await(ctx, t, "the proxy to be listed", func() bool {
		return slices.Contains(Cell{}.greet(ctx, 0, []string{cell.Replicas[0].Addr()})[0].GetFormerProxies(), addr)
	})
}

func TestAZoneIsKnownWhileItsReplicaIsDown(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(3, replica.Config{Zone: "a"})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	awaitZones := func(what func(bastion.Status) bool) {
		t.Helper()
		_, err := cell.Await(func(s bastion.Status) bool { return what(s) && len(s.Zones) == 1 && len(s.Zones[0].Replicas) == 3 })
		must(t, err)
	}
	// In an idle cell the entries are audits, and after a few of them the master has heard every member's zone.
	first, err := cell.Await(func(s bastion.Status) bool { return s.Spare == 1 })
	must(t, err)
	awaitZones(func(s bastion.Status) bool { return s.Replicas[0].Applied > statusOf(first, first.Master).Applied+10 })
	must(t, errors.Join(cell.Replicas[2].Close(), cell.Replicas[1].Close(), cell.Replicas[0].Close(), cell.Restart(0), cell.Restart(1)))
	awaitZones(func(s bastion.Status) bool { return s.Master != "" && s.Replicas[2].State == "unreachable" })
	must(t, cell.Replicas[1].Close())
	awaitZones(func(s bastion.Status) bool { return s.Master == "" && s.Replicas[1].State == "unreachable" })
}

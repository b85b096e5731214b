package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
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

func TestARollTakesACutOffProxyJustBeforeTheMaster(t *testing.T) {
	if names := turnsBesideACutOffProxy(t, node.HistoryVersion); !slices.Equal(names, []string{"r2", "r3", "cut", "r1", "listed"}) {
		t.Errorf("the plan is %v", names)
	}
}

func TestARollTakesACutOffProxyAfterAMasterThatItWouldRefuse(t *testing.T) {
	if names := turnsBesideACutOffProxy(t, node.HistoryVersion-1); !slices.Equal(names, []string{"r2", "r3", "r1", "listed", "cut"}) {
		t.Errorf("the plan is %v", names)
	}
}

func turnsBesideACutOffProxy(t *testing.T, version int) (names []string) {
	t.Helper()
	status := bastion.Status{Master: "r1", Version: version, Replicas: []bastion.ReplicaStatus{{Name: "r1"}, {Name: "r2"}, {Name: "r3"}}}
	roll := Roll{processes: map[string]process{"listed": {isProxy: true}, "cut": {}}}
	must(t, roll.plan(status, []string{"listed", "cut"}, []string{"replicas", "proxies"}))
	for _, s := range roll.Servers {
		names = append(names, s.Name)
		if roll.isBeforeMaster(status, s) != (s.Name == "r3") {
			t.Errorf("only r3 must settle, and it is wrong about %s", s.Name)
		}
	}
	return names
}

func TestKnownIssueRollLeavesOutACutOffProxyThatEveryReplicaHasForgotten(t *testing.T) {
	t.Parallel()
	cell, cutOff := besideACutOffProxy(t)
	must(t, errors.Join(cell.Replicas[0].Close(), cell.Restart(0)))
	roll, err := Cell{Addrs: cell.Addrs()}.PlanRoll(withLongTimeout(t), []string{"proxies"})
	must(t, err)
	knownbug.Expect(t, func() error {
		if !slices.Contains(roll.Servers, cutOff) {
			return errors.New("the roll would succeed without it")
		}
		return nil
	})
}

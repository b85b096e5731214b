package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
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
		serving.Go(func() { wire.Serve(ctx, l, adriftProxy{wire.NewGate(), pb.ParseCellID(status.CellID) + otherCell}) })
	}
	roll, err := Cell{Addrs: cell.Addrs()}.PlanRoll(ctx, []string{"proxies"})
	if err != nil || len(roll.Servers) != 1 || roll.Servers[0].Addr != addrs[0] {
		t.Errorf("the plan is %v, %v; want only %s", roll.Servers, err, addrs[0])
	}
}

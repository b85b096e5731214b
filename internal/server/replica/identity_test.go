package replica_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// startCell returns a cell of three in which every replica is proven, and its id.
func startCell(t *testing.T) (*testcell.Cell, string) {
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	status, err := cell.AwaitHealthy()
	must(t, err)
	return cell, status.CellID
}

// foundAgain stops a cell, starts another with the same name and addresses, and returns its id.
func foundAgain(t *testing.T, cell *testcell.Cell) string {
	for _, r := range cell.Replicas {
		must(t, r.Abort())
	}
	for i, cfg := range cell.Configs {
		must(t, os.Rename(cfg.Dir, cfg.Dir+".old"))
		must(t, replica.Found(cfg))
		must(t, cell.Restart(i))
	}
	status, err := cell.AwaitHealthy()
	must(t, err)
	return status.CellID
}

// startOnOldDir puts in a replica's place the one that was there before foundAgain.
func startOnOldDir(t *testing.T, cell *testcell.Cell, i int) {
	must(t, cell.Replicas[i].Abort())
	cfg := cell.Configs[i]
	cfg.Dir += ".old"
	r, err := replica.Start(cfg)
	must(t, err)
	cell.Replicas[i] = r
}

func startProxy(t *testing.T, cell *testcell.Cell) *proxy.Proxy {
	cfg := proxy.Config{Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}
	for _, m := range cell.Configs[0].Members {
		cfg.Cell += m.Addr + ","
	}
	p, err := proxy.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, p.Close()) })
	return p
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testcell.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// A site's power returns, and a proxy is up before the cell has a master. One
// machine has come back with the directory of an earlier cell.
func TestProxyIsNotCapturedByAStrayReplica(t *testing.T) {
	cell, _ := startCell(t)
	id := foundAgain(t, cell)
	for _, r := range cell.Replicas {
		must(t, r.Abort())
	}
	startOnOldDir(t, cell, 0)

	ctx, p := patiently(t), startProxy(t, cell)
	_, err := bastion.FetchStatus(ctx, p.Addr()) // it tells what it can meanwhile
	must(t, err)
	must(t, cell.Replicas[0].Abort())
	for i := range cell.Replicas {
		must(t, cell.Restart(i))
	}

	c, err := bastion.Dial(ctx, p.Addr(), bastion.WithPlacement(bastion.Pinned))
	must(t, err)
	must(t, c.Close())
	status, err := bastion.FetchStatus(ctx, p.Addr())
	must(t, err)
	if status.CellID != id {
		t.Errorf("the proxy serves cell %s, want %s", status.CellID, id)
	}
}

func TestProxyAndSessionKeepToTheirCell(t *testing.T) {
	cell, id := startCell(t)
	ctx, p := patiently(t), startProxy(t, cell)
	var clients []*bastion.Client
	for _, addrs := range []string{p.Addr(), cell.Addrs()} {
		c, err := bastion.Dial(ctx, addrs, bastion.WithPlacement(bastion.Pinned))
		must(t, err)
		clients = append(clients, c)
	}
	if foundAgain(t, cell) == id {
		t.Fatalf("both cells have the id %s", id)
	}

	// The new cell would say that it has no such session.
	for _, c := range clients {
		briefly, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := c.Write(briefly, "/file", nil)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a write of the old cell's session returned %v, want no answer", err)
		}
	}
	if master := p.Master(); master != "" {
		t.Errorf("the old cell's proxy follows %s of the new cell", master)
	}

	for i := range cell.Replicas {
		startOnOldDir(t, cell, i)
	}
	for _, c := range clients {
		_, err := c.Write(ctx, "/file", nil)
		must(t, errors.Join(err, c.Close()))
	}
}

// The first report that a replica's own proxy hears may be a stray's.
func TestReplicaStartedBesideAStrayServesClients(t *testing.T) {
	cell, err := testcell.Start(5, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	awaitWhole(t, cell)
	foundAgain(t, cell)
	must(t, cell.Replicas[1].Abort())
	startOnOldDir(t, cell, 0)
	for range 30 {
		must(t, cell.Restart(1))
		c, err := bastion.Dial(patiently(t), cell.Replicas[1].Addr(), bastion.WithPlacement(bastion.Pinned))
		must(t, err)
		must(t, c.Close())
		must(t, cell.Replicas[1].Close())
	}
}

func TestWelcomeNamesTheMembersThatDoNotAnswer(t *testing.T) {
	cell, _ := startCell(t)
	must(t, cell.Replicas[2].Abort())
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	for silent := []string(nil); !slices.Equal(silent, []string{cell.Configs[2].ListenAddr()}); time.Sleep(50 * time.Millisecond) {
		nc, welcome, err := wire.Dial(ctx, wire.DialerFrom(nil), cell.Configs[0].ListenAddr(), &pb.Hello{})
		if ctx.Err() != nil {
			t.Fatalf("it names %q", silent)
		}
		if err == nil {
			must(t, nc.Close())
			silent = welcome.SilentReplicas
		}
	}
}

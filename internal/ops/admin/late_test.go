package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// besideLateRestoration returns the address of an old cell that serves, and of its restoration, which answers there only after reveal.
func besideLateRestoration(ctx context.Context, t *testing.T) (given string, reveal func()) {
	old, restored, id := restoreElsewhere(ctx, t, false)
	ports := testcell.PortsFor(t)
	old.Configs[0].Members = []replica.Member{{Name: old.Configs[0].Name, Addr: ports.Addr(0)}}
	must(t, old.Restart(0))
	wantServing(ctx, t, ports.Addr(0))
	return id + "@" + ports.Addr(0) + "," + ports.Addr(1), func() {
		l, err := net.Listen("tcp", ports.Addr(1))
		must(t, err)
		t.Cleanup(func() { must(t, l.Close()) })
		go func() {
			for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
				go forward(caller, restored.Addr())
			}
		}()
	}
}

// A mutedConn loses what is written once it has been muted, and notes that.
type mutedConn struct {
	net.Conn
	isMuted, hasLost *atomic.Bool
}

func (c mutedConn) Write(p []byte) (int, error) {
	if c.isMuted.Load() {
		c.hasLost.Store(c.hasLost.Load() || strings.Contains(string(p), "pending"))
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestSessionEndsWhenItsCellsRestorationAnswersLate(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	given, reveal := besideLateRestoration(ctx, t)
	client := expect.That(bastion.Dial(ctx, given)).OK(t)
	defer client.Close()
	expect.That(client.Read(ctx, "/file")).OK(t)
	held, cancel := expect.That(client.Acquire(ctx, "/file")).OK(t).Context(ctx)
	defer cancel()

	reveal()
	if <-held.Done(); ctx.Err() != nil {
		t.Fatal("it still holds the old cell's lock")
	}
	_, err := client.Read(ctx, "/file")
	if !errors.Is(err, bastion.ErrExpired) || !strings.Contains(err.Error(), "has been restored") {
		t.Errorf("a read of what it had cached gives %v", err)
	}
	expect.That(client.Recover(ctx)).Fails(t, bastion.ErrInvalid)
}

func TestChangeThatWasPendingInTheOldCellHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	given, reveal := besideLateRestoration(ctx, t)
	var isMuted, hasLost atomic.Bool
	client := expect.That(bastion.Dial(ctx, given, bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil || strings.HasSuffix(given, addr) {
			return nc, err
		}
		return mutedConn{nc, &isMuted, &hasLost}, nil
	}))).OK(t)
	defer client.Close()

	isMuted.Store(true)
	written := make(chan error)
	go func() {
		_, err := client.Write(ctx, "/pending", nil)
		written <- err
	}()
	expect.Eventually(t, "the change is sent", hasLost.Load)
	reveal()
	if err := <-written; !errors.Is(err, bastion.ErrUnknownOutcome) || !strings.Contains(err.Error(), "has been restored") {
		t.Errorf("the change ends with %v", err)
	}
}

func TestProxyLeavesItsCellWhenTheRestorationAnswersLate(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	given, reveal := besideLateRestoration(ctx, t)
	p := expect.That(proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: given, Logger: slog.New(slog.DiscardHandler)})).OK(t)
	defer p.Halt()
	client := expect.That(bastion.Dial(ctx, p.Addr(), bastion.WithPlacement(bastion.Pinned))).OK(t)
	defer client.Shutdown(canceled()) // it has no cell to confirm that

	reveal()
	expect.Eventually(t, "the proxy turns clients away", func() bool {
		return strings.Contains(p.Welcome(&pb.Hello{}).GetError().GetMessage(), "has been restored")
	})
	expect.Eventually(t, "it has left its master", func() bool { return p.Master() == "" && p.Ready() != nil })
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	expect.That(bastion.Dial(brief, p.Addr())).Fails(t, context.DeadlineExceeded) // it gives no other address
}

func TestClientLeavesTheCellThatItsProxyHasLeft(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	given, reveal := besideLateRestoration(ctx, t)
	p := expect.That(proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: given, Logger: slog.New(slog.DiscardHandler)})).OK(t)
	defer p.Halt()
	var isProxyAway atomic.Bool // so that only the connection itself can tell it
	client := expect.That(bastion.Dial(ctx, p.Addr(), bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == p.Addr() && isProxyAway.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))).OK(t)
	defer client.Close()
	held, cancel := expect.That(client.Acquire(ctx, "/file")).OK(t).Context(ctx)
	defer cancel()

	isProxyAway.Store(true)
	reveal()
	if <-held.Done(); ctx.Err() != nil {
		t.Fatal("it still holds the old cell's lock")
	}
	_, err := client.Read(ctx, "/file")
	if !errors.Is(err, bastion.ErrExpired) || !strings.Contains(err.Error(), "has been restored") {
		t.Errorf("a read gives %v", err)
	}
	expect.That(client.Recover(ctx)).Fails(t, bastion.ErrInvalid)
	if w := p.Welcome(&pb.Hello{}); !strings.HasPrefix(given, pb.CellID(w.ReplacedCell)) {
		t.Errorf("a client that was away is told %v", w)
	}
}

func canceled() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// The old replica listens elsewhere, and so stands for one whose machine has lost its name.
func TestOldCellHaltsWhenAMembersNameLeadsToItsRestoration(t *testing.T) {
	t.Parallel()
	for _, replaces := range []bool{false, true} {
		ctx, ports, backup := withLongTimeout(t), testcell.PortsFor(t), filepath.Join(t.TempDir(), "backup")
		cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
		t.Cleanup(func() { must(t, cell.Close()) })
		_, err := Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
		must(t, errors.Join(err, cell.Replicas[0].Close()))

		members := []replica.Member{{Name: cell.Configs[0].Name, Addr: strings.Replace(ports.Addr(0), "127.0.0.1", "localhost", 1)}}
		cfg := replica.Config{Cell: "restored", Name: members[0].Name, Members: members, Listen: ports.Addr(0), Dir: t.TempDir(), Logger: cell.Configs[0].Logger}
		expect.That(Restore(backup, Restoration{Incarnation: 1, Replace: replaces}, cfg, nil)).OK(t)
		cell.Configs[0].Members, cell.Configs[0].Listen = members, ports.Addr(1)
		must(t, cell.Restart(0))
		wantServing(ctx, t, ports.Addr(1))
		restored := expect.That(replica.Start(cfg)).OK(t)
		t.Cleanup(func() { must(t, restored.Close()) })

		isHalted := func() bool {
			err := cell.Replicas[0].Ready()
			return err != nil && strings.Contains(err.Error(), `restored as "restored"`)
		}
		if replaces {
			expect.Eventually(t, "the old cell halts", isHalted)
		} else if wantServing(ctx, t, ports.Addr(0)); isHalted() { // which takes as long as a restored cell holds writes
			t.Error("a copy has halted it")
		}
	}
}

func TestProxyTellsCallersOfAServerThatItFindsHung(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell := expect.That(testcell.Start(3, replica.Config{})).OK(t)
	t.Cleanup(func() { must(t, cell.Close()) })
	expect.That(cell.AwaitHealthy()).OK(t)
	p := expect.That(proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})).OK(t)
	defer p.Halt()
	lost := cell.Replicas[2].Addr()
	isSaidToBeHung := func() bool {
		nc, welcome, err := wire.Dial(ctx, wire.DialerFrom(nil), p.Addr(), &pb.Hello{WantsAllProxies: true})
		return err == nil && nc.Close() == nil && slices.Contains(welcome.ReachedReplicas, lost)
	}

	must(t, cell.Replicas[2].Close())
	frozen := expect.That(net.Listen("tcp", lost)).OK(t)
	expect.Eventually(t, "it is said to be hung", isSaidToBeHung)
	must(t, frozen.Close())
	expect.Eventually(t, "that is taken back", func() bool { return !isSaidToBeHung() })
}

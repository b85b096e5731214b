package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// restoreElsewhere stops a cell of one, and restores and starts it at another address. That has a master unless it has absent members.
func restoreElsewhere(ctx context.Context, t *testing.T, asCopy bool, absent ...replica.Member) (old *testcell.Cell, restored *replica.Replica, id string) {
	backup := filepath.Join(t.TempDir(), "backup")
	old, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, old.Close()) })
	summary, err := Cell{Addrs: old.Addrs()}.Backup(ctx, ctx, backup)
	must(t, errors.Join(err, old.Replicas[0].Close()))
	cfg := replica.Config{Cell: "restored", Name: "r", Dir: t.TempDir(), Logger: old.Configs[0].Logger}
	cfg.Members = append([]replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}}, absent...)
	_, err = Restore(backup, Restoration{Incarnation: 1, Replace: !asCopy}, cfg, nil)
	must(t, err)
	restored, err = replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, restored.Close()) })
	return old, restored, pb.CellID(summary.Lineage()[0])
}

func TestOldCellHaltsBesideARestorationAtOtherAddresses(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, restored, id := restoreElsewhere(ctx, t, false)
	for range 2 { // a restart does not bring it back
		must(t, errors.Join(old.Replicas[0].Close(), old.Restart(0)))
		for err := error(nil); err == nil || !strings.Contains(err.Error(), `restored as "restored"`); err = old.Replicas[0].Ready() {
			if !clock.Sleep(ctx, 10*time.Millisecond) {
				t.Fatalf("the old cell has not halted: %v", err)
			}
		}
	}
	for range 10 {
		status, err := bastion.FetchStatus(ctx, id+"@"+old.Replicas[0].Addr()+","+restored.Addr())
		must(t, err)
		if status.Cell != "restored" {
			t.Fatalf("an address that lists both led to %q", status.Cell)
		}
	}
}

// A forwarder stands for another spelling of the member's address.
func TestRestoredCellSeldomCallsAnOldAddressThatLeadsToAMember(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, restored, _ := restoreElsewhere(ctx, t, false)
	l, err := net.Listen("tcp", old.Replicas[0].Addr())
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	var answered atomic.Int32
	go func() {
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			go forward(notedConn{caller, sync.OnceFunc(func() { answered.Add(1) })}, restored.Addr())
		}
	}()
	for answered.Load() == 0 && clock.Sleep(ctx, 10*time.Millisecond) {
	}
	must(t, ctx.Err())
	clock.Sleep(ctx, 20*pb.Heartbeat)
	if n := answered.Load(); n > 3 { // a call that times out is repeated
		t.Errorf("it called itself %d times", n)
	}
}

type notedConn struct {
	net.Conn
	onWrite func()
}

func (c notedConn) Write(p []byte) (int, error) {
	c.onWrite()
	return c.Conn.Write(p)
}

func TestOldCellHaltsAtAnAddressThatItsRestorationKept(t *testing.T) {
	t.Parallel()
	wantHaltAtAKeptAddress(t, func(context.Context, []replica.Member) {})
}

func TestOldCellHaltsAtAnAddressThatItsRestorationKeptAndThenLeft(t *testing.T) {
	t.Parallel()
	wantHaltAtAKeptAddress(t, func(ctx context.Context, members []replica.Member) {
		d := replica.Member{Name: "d", Addr: testcell.PortsFor(t).Addr(0)}
		cfg := replica.Config{Cell: "restored", Name: d.Name, Members: append(members[:2:2], d), Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		r, err := replica.Start(cfg)
		must(t, err)
		t.Cleanup(func() { must(t, r.Close()) })
		must(t, Cell{Addrs: members[0].Addr + "," + members[1].Addr}.ReplaceMember(ctx, "c", d.Name, d.Addr))
	})
}

// wantHaltAtAKeptAddress restores a cell of one as three, stops the member that has its address, and starts it again there.
func wantHaltAtAKeptAddress(t *testing.T, meanwhile func(context.Context, []replica.Member)) {
	ctx, backup, ports := withLongTimeout(t), filepath.Join(t.TempDir(), "backup"), testcell.PortsFor(t)
	old, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, old.Close()) })
	_, err = Cell{Addrs: old.Addrs()}.Backup(ctx, ctx, backup)
	must(t, errors.Join(err, old.Replicas[0].Close()))
	members := []replica.Member{{Name: "a", Addr: ports.Addr(0)}, {Name: "b", Addr: ports.Addr(1)}, {Name: "c", Addr: old.Replicas[0].Addr()}}
	var restored []*replica.Replica
	for _, m := range members {
		cfg := replica.Config{Cell: "restored", Name: m.Name, Members: members, Dir: t.TempDir(), Logger: old.Configs[0].Logger}
		_, err = Restore(backup, Restoration{Incarnation: 1, Replace: true}, cfg, nil)
		must(t, err)
		r, err := replica.Start(cfg)
		must(t, err)
		t.Cleanup(func() { must(t, r.Close()) })
		restored = append(restored, r)
	}
	for _, r := range restored {
		for r.Ready() != nil && clock.Sleep(ctx, 10*time.Millisecond) {
		}
	}
	must(t, errors.Join(ctx.Err(), restored[2].Close()))
	meanwhile(ctx, members)
	must(t, old.Restart(0))
	for err := error(nil); err == nil || !strings.Contains(err.Error(), `restored as "restored"`); err = old.Replicas[0].Ready() {
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("the old cell has not halted: %v", err)
		}
	}
}

func TestOldCellServesBesideARestoreElsewhereThatHasNotTakenItsPlace(t *testing.T) {
	t.Parallel()
	ports := testcell.PortsFor(t)
	for name, absent := range map[string][]replica.Member{
		"a rehearsal":           nil,
		"one that was given up": {{Name: "a", Addr: ports.Addr(0)}, {Name: "b", Addr: ports.Addr(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			old, _, _ := restoreElsewhere(ctx, t, absent == nil, absent...)
			must(t, old.Restart(0))
			clock.Sleep(ctx, 10*pb.Heartbeat)
			client, err := bastion.Dial(ctx, old.Addrs())
			must(t, err)
			_, err = client.Write(ctx, "/file", nil)
			must(t, errors.Join(err, client.Close()))
		})
	}
}

func TestRestoredCellRarelyCallsAStranger(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, _, _ := restoreElsewhere(ctx, t, false)
	l, err := net.Listen("tcp", old.Replicas[0].Addr())
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	var calls atomic.Int32
	go func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			refusal := &pb.Welcome{Cell: "other", CellId: 1, Error: pb.Errorf(pb.Code_INVALID, "another cell")}
			hello := &pb.Hello{}
			if errors.Join(wire.ReadMessage(nc, hello), wire.WriteMessage(nc, refusal), nc.Close()) == nil && len(hello.Ancestors) > 0 {
				calls.Add(1)
			}
		}
	}()
	for calls.Load() == 0 && ctx.Err() == nil {
		clock.Sleep(ctx, pb.Heartbeat)
	}
	clock.Sleep(ctx, 10*pb.Heartbeat)
	if n := calls.Load(); n != 1 {
		t.Errorf("it was called %d times", n)
	}
}

func TestRestoreIsRefusedWhileTheOldCellServesAtTheCallersAddress(t *testing.T) {
	t.Parallel()
	backup, newCell := Summary{Cell: "prod"}, replica.Config{Cell: "prod.1"}
	for name, test := range map[string]struct {
		server    *pb.Welcome
		isRefused bool
	}{
		"the old cell":           {&pb.Welcome{Cell: "prod"}, true},
		"a proxy with no master": {&pb.Welcome{Cell: "prod", NoMaster: true}, false},
		"another cell":           {&pb.Welcome{Cell: "other"}, false},
	} {
		addr := listenOnce(t, func(nc net.Conn, _ *pb.Hello) { _ = wire.WriteMessage(nc, test.server) })
		if err := checkStopped(backup, newCell, Restoration{CellAddrs: []string{addr}}); (err != nil) != test.isRefused {
			t.Errorf("beside %s: %v", name, err)
		}
	}
}

// Neither cell can know of the other, so it is for their callers to tell them apart.
func TestCallersPassOverAnOldCellThatHasMoved(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, restored, id := restoreElsewhere(ctx, t, false)
	old.Configs[0].Members = []replica.Member{{Name: old.Configs[0].Name, Addr: testcell.PortsFor(t).Addr(0)}}
	must(t, old.Restart(0))
	wantOnlyTheRestorationUsed(ctx, t, id, old.Replicas[0].Addr(), restored.Addr())
}

// wantOnlyTheRestorationUsed takes two cells that both serve.
func wantOnlyTheRestorationUsed(ctx context.Context, t *testing.T, id, old, restored string) {
	wantServing(ctx, t, old)
	wantServing(ctx, t, restored)
	want, err := bastion.FetchStatus(ctx, restored)
	must(t, err)
	for _, first := range []string{old, restored} {
		for _, identity := range []string{id + "@", ""} {
			dialer, given := answeringFirst(first), identity+old+","+restored
			status, err := bastion.FetchStatus(ctx, given, dialer)
			if err != nil || status.CellID != want.CellID {
				t.Errorf("when %s answers first, the status at %s is that of %q, %v", first, given, status.Cell, err)
			}
		}
	}
	wantRestorationJoined(ctx, t, id+"@"+old+","+restored, want.CellID)
}

// wantRestorationJoined starts a client and a proxy, several times, since each begins at a random address.
func wantRestorationJoined(ctx context.Context, t *testing.T, given, wantID string) {
	for range 4 {
		p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: given, Logger: slog.New(slog.DiscardHandler)})
		must(t, err)
		for _, addr := range []string{given, p.Addr()} {
			client, err := bastion.Dial(ctx, addr)
			must(t, err)
			generation, err := client.Write(ctx, "/file", nil)
			must(t, errors.Join(err, client.Close()))
			if generation < 1<<52 {
				t.Errorf("a client of %s did not write to cell %s", addr, wantID)
			}
		}
		must(t, p.Close())
	}
}

// answeringFirst delays the connections to every other address.
func answeringFirst(first string) bastion.Option {
	return bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != first {
			clock.Sleep(ctx, 20*time.Millisecond)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
}

func TestSecondRestoreKeepsTheFirstCellsAddresses(t *testing.T) {
	t.Parallel()
	ctx, root := withLongTimeout(t), t.TempDir()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, filepath.Join(root, "backup"))
	must(t, errors.Join(err, cell.Replicas[0].Close()))
	cfg := cell.Configs[0]
	cfg.FormerAddrs = []string{"127.0.0.1:1"}
	for i, name := range []string{"prod.1", "prod.2"} {
		cfg.Cell = name
		cfg.Dir = filepath.Join(root, name)
		_, err := Restore(filepath.Join(root, "backup"), Restoration{Incarnation: uint64(i + 1), Replace: i > 0}, cfg, nil)
		must(t, err)
		cfg.FormerAddrs = nil
	}
	if addrs, err := storage.ReadFormerAddrs(cfg.Dir, storage.Options{}); strings.Join(addrs, ",") != "127.0.0.1:1,"+cell.Replicas[0].Addr() {
		t.Errorf("it calls %v (%v)", addrs, err)
	}
}

// A restore that recorded no lineage is like a copy: nothing says which cell came later, except their sequencers.
func TestCallersRefuseToChooseBetweenCellsThatDoNotRecogniseEachOther(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, unrecorded, _ := restoreElsewhere(ctx, t, true)
	must(t, old.Restart(0))
	wantServing(ctx, t, old.Addrs())
	wantServing(ctx, t, unrecorded.Addr())
	for _, first := range []string{old.Addrs(), unrecorded.Addr()} {
		brief, stop := context.WithTimeout(ctx, time.Second)
		client, err := bastion.Dial(brief, old.Addrs()+","+unrecorded.Addr(), answeringFirst(first))
		stop()
		if err == nil {
			t.Errorf("it chose a cell when %s answered first: %v", first, client.Close())
		}
	}
}

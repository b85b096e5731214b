package compat

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// An oldMaster greets callers and reports to proxies as a master of an earlier release does. lab/promises has the real ones.
type oldMaster struct {
	name, addr  string
	newest      uint32        // the cell version of its program
	cellVersion atomic.Uint32 // of its data
	peerCalls   chan *pb.Hello
}

func startOldMaster(t *testing.T, member replica.Member, newest, cellVersion uint32) *oldMaster {
	l, err := net.Listen("tcp", member.Addr)
	check(t, err)
	m := &oldMaster{name: member.Name, addr: l.Addr().String(), newest: newest, peerCalls: make(chan *pb.Hello)}
	m.cellVersion.Store(cellVersion)
	var serving sync.WaitGroup
	serving.Go(func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			serving.Go(func() { m.serve(t.Context(), nc) })
		}
	})
	t.Cleanup(func() {
		check(t, l.Close())
		serving.Wait()
	})
	return m
}

func (m *oldMaster) serve(ctx context.Context, nc net.Conn) {
	defer nc.Close()
	defer context.AfterFunc(ctx, func() { _ = nc.Close() })()
	hello := &pb.Hello{}
	if wire.ReadMessage(nc, hello) != nil {
		return
	}
	if hello.Role == pb.Hello_PEER {
		select {
		case m.peerCalls <- hello:
		default:
		}
		return
	}
	replicas := []*pb.Address{{Name: m.name, Addr: m.addr}}
	err := wire.WriteMessage(nc, &pb.Welcome{Cell: "old", CellId: 1, Replica: m.name, Replicas: replicas, Version: hello.Version})
	for ; err == nil && hello.Role == pb.Hello_PROXY; time.Sleep(pb.Heartbeat) {
		status := &pb.ReplicaStatus{Name: m.name, Epoch: 1, Version: m.cellVersion.Load(), Program: &pb.Program{NewestVersion: m.newest}}
		err = wire.WriteMessage(nc, &pb.Downlink{Report: &pb.Report{CellId: 1, Master: m.name, Status: status, Replicas: replicas}})
	}
}

// A logWatch cancels a context once a text is logged.
type logWatch struct {
	text string
	seen context.CancelFunc
}

func (w logWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.seen()
	}
	return len(line), nil
}

// watchLog returns a logger, and a function that waits for it to be given a text.
func watchLog(t *testing.T, text string) (log *slog.Logger, await func()) {
	logged, seen := context.WithCancel(t.Context())
	return slog.New(slog.NewTextHandler(logWatch{text, seen}, nil)), func() {
		select {
		case <-logged.Done():
		case <-time.After(testcell.Timeout):
			t.Errorf("it did not log %q", text)
		}
	}
}

func filesIn(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		contents[path] = string(data)
		return err
	}))
	return contents
}

func wantRefusedUnchanged(t *testing.T, cfg replica.Config, why string) {
	t.Helper()
	before := filesIn(t, cfg.Dir)
	r, err := replica.Start(cfg)
	if err == nil {
		check(t, r.Abort())
	}
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("it started with %v, want %q", err, why)
	}
	if !maps.Equal(before, filesIn(t, cfg.Dir)) {
		t.Error("its directory has changed")
	}
}

func TestReplicaDoesNotStartInACellThatRunsBelowTheFloor(t *testing.T) {
	for release, newest := range map[string]uint32{"b30bd03c": 3, "10c139ec": 7, "1c4515cb": 8} {
		cfg := releasedCell(t, release).Configs[0]
		startOldMaster(t, cfg.Members[1], newest, releases[release])
		wantRefusedUnchanged(t, cfg, version.BelowFloorAdvice)
	}
}

// The rise would give the state a sum, and so forget the doubt.
func TestReplicaDoesNotStartOnAStateThatAnEarlierReleaseDoubted(t *testing.T) {
	cfg := releasedCell(t, "b30bd03c").Configs[0]
	label := []byte(`{"copied":true,"doubt":{"index":7,"hashes":"a doubt"}}` + "\n")
	label = fmt.Appendf(label, "%08x\n", crc32.Checksum(label, crc32.MakeTable(crc32.Castagnoli)))
	for why, contents := range map[string][]byte{"at log entry 7 the hashes are a doubt": label, "may be in doubt": label[1:]} {
		check(t, os.WriteFile(filepath.Join(cfg.Dir, "MARKS"), contents, 0o600))
		wantRefusedUnchanged(t, cfg, why)
		salvaged, err := admin.Salvage(t.Context(), cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
		check(t, err)
		if !strings.Contains(strings.Join(salvaged.Warnings, ""), "SUSPECT") {
			t.Errorf("a salvage warns only of %q", salvaged.Warnings)
		}
	}
}

func TestReplicaWorksWithTheLastReleaseOnlyOnceThatHasReachedTheFloor(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	cfg := releasedCell(t, "1c4515cb").Configs[0]
	r, err := replica.Start(cfg)
	check(t, err)
	defer func() { check(t, r.Abort()) }()
	old := startOldMaster(t, cfg.Members[1], 8, 7)
	call := func(role pb.Hello_Role) error {
		nc, _, err := wire.Dial(ctx, wire.DialerFrom(nil), cfg.ListenAddr(), &pb.Hello{Version: 4, Role: role, Cell: cfg.Cell, Replica: old.name})
		if err == nil {
			check(t, nc.Close())
		}
		return err
	}
	isCalled := func() bool {
		select {
		case hello := <-old.peerCalls:
			return hello.OldestVersion <= 4
		case <-ctx.Done():
			t.Fatal("it does not call in a version that the other speaks")
			return false
		}
	}
	for _, role := range []pb.Hello_Role{pb.Hello_PEER, pb.Hello_SNAPSHOT} {
		if err := call(role); err == nil || !strings.Contains(err.Error(), version.BelowFloorAdvice) {
			t.Errorf("below the floor it answers a %v with %v", role, err)
		}
	}
	if isCalled() {
		t.Error("below the floor it calls in a version that the other speaks")
	}

	old.cellVersion.Store(8)
	for !isCalled() {
		continue
	}
	check(t, call(pb.Hello_PEER))
}

func TestReplicaRefusesAReleaseBeforeTheLast(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	cfg := releasedCell(t, "13a468f2").Configs[0]
	r, err := replica.Start(cfg)
	check(t, err)
	defer func() { check(t, r.Abort()) }()
	_, _, err = wire.Dial(ctx, wire.DialerFrom(nil), cfg.ListenAddr(), &pb.Hello{Version: 3, Role: pb.Hello_PEER, Cell: cfg.Cell, Replica: "r2"})
	if err == nil || !strings.Contains(err.Error(), "protocol") {
		t.Errorf("it answers with %v", err)
	}
}

func TestProxyFollowsNoMasterBelowTheFloor(t *testing.T) {
	old := startOldMaster(t, replica.Member{Name: "r1", Addr: "127.0.0.1:0"}, 8, 7)
	log, awaitRefusal := watchLog(t, version.BelowFloorAdvice)
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: old.addr, Logger: log})
	check(t, err)
	awaitRefusal()
	if p.Ready() == nil {
		t.Error("it is ready to serve from that master")
	}
	old.cellVersion.Store(8)
	for deadline := time.Now().Add(testcell.Timeout); p.Ready() != nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	check(t, errors.Join(p.Ready(), p.Close()))
}

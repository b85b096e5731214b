package history_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func (c *cell) until(what string, holds func() bool) {
	c.t.Helper()
	for !holds() {
		if !clock.Sleep(c.ctx, 10*time.Millisecond) {
			c.t.Fatal("it never came about that", what)
		}
	}
}

func (c *cell) hasOnDisk(i int, text string) bool {
	files, _ := filepath.Glob(filepath.Join(c.Configs[i].Dir, storage.HistoryName, "*"))
	return slices.ContainsFunc(files, func(file string) bool {
		data, _ := os.ReadFile(file)
		return bytes.Contains(data, []byte(text))
	})
}

func TestAPurgeErasesASecretAtEveryReplicaThoughOneWasDown(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	secret := strings.Repeat("hunter2", 100)
	then := c.do(write("/keys/db", secret), write("/keys2", "harmless"))
	c.do(write("/keys/db", "rotated"), write("/keys2", "v"))
	for i := range 3 {
		c.until("the secret is recorded", func() bool { return c.hasOnDisk(i, secret) })
	}
	is(t, c.Replicas[2].Close(), nil)
	purged, err := c.root.Purge(c.ctx, "/keys")
	if is(t, err, nil); c.hasOnDisk(0, secret) || c.hasOnDisk(1, secret) {
		t.Fatal("the purge has returned, and the secret is still on a disk")
	}
	c.do(write("/keys/db", "again"))
	is(t, c.Restart(2), nil)
	c.until("it is erased at the last replica", func() bool { return !c.hasOnDisk(2, secret) })

	c.refusesAt(c.root, "/keys/db", then, bastion.ErrMissed)
	_, err = c.root.PlanRevert(c.ctx, "/", then)
	is(t, err, bastion.ErrMissed)
	c.wantAt(c.root, "/keys/db", purged, "rotated")
	c.wantAt(c.root, "/keys2", then, "harmless")
	c.wantHistory(c.root, "/keys/db", "root put /keys/db", "root put /keys/db", "root purge /keys", "root put /keys/db")
}

func TestHistoryOutlivesTheReplacementOfEveryMember(t *testing.T) {
	c := startCell(t, 3, replica.Config{LogBytes: 1 << 20})
	value := func(i int) string { return strings.Repeat(fmt.Sprintf("%04d", i), 50<<10) }
	var revisions []uint64
	for i := range 60 {
		revisions = append(revisions, c.do(write("/f", value(i))))
	}
	ports := testcell.PortsFor(t)
	members := slices.Clone(c.Configs[0].Members)
	for i := range 3 {
		_, err := c.AwaitHealthy()
		is(t, err, nil)
		old, cfg := members[0], c.Configs[0]
		cfg.Name, cfg.Dir = fmt.Sprint("new", i), t.TempDir()
		members = append(members, replica.Member{Name: cfg.Name, Addr: ports.Addr(i)})
		cfg.Members = slices.Clone(members)
		r, err := replica.Start(cfg)
		is(t, err, nil)
		t.Cleanup(func() { _ = r.Abort() })
		is(t, admin.Cell{Addrs: c.Addrs(), ImagesDestroyed: true}.ReplaceMember(c.ctx, old.Name, cfg.Name, ports.Addr(i)), nil)
		_ = c.Replicas[i].Abort()
		c.Replicas[i], members = nil, members[1:]
		c.Configs[0].Members = members
	}
	client := c.dial(c.Addrs())
	if got := c.records(client, "/f"); len(got) != len(revisions) {
		t.Fatalf("%d events are left of %d; the first is %+v", len(got), len(revisions), got[0])
	}
	c.wantAt(client, "/f", revisions[0], value(0))
	is(t, client.Close(), nil)
	is(t, c.root.Close(), nil)
}

func TestHistoryIsWholeAfterEveryReplicaHasStoppedAtOnce(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	var want []string
	first := c.do(write("/f", strings.Repeat("first", 100)))
	for range 2 {
		for range 20 {
			c.do(write("/f", strings.Repeat("v", 500)))
			want = append(want, "root put /f")
		}
		for _, r := range c.Replicas {
			is(t, r.Abort(), nil)
		}
		for i := range c.Replicas {
			is(t, c.Restart(i), nil)
		}
	}
	c.wantHistory(c.root, "/f", append(want, "root put /f")...)
	c.wantAt(c.root, "/f", first, strings.Repeat("first", 100))
}

func TestARestoredCellShowsAGapAndCanUndoWhatFollows(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	old := c.do(write("/f", strings.Repeat("backed up", 100)))
	file := filepath.Join(t.TempDir(), "backup")
	_, err := admin.Cell{Addrs: c.Addrs()}.Backup(c.ctx, c.ctx, file)
	is(t, err, nil)
	cfg := c.Configs[0]
	cfg.Cell, cfg.Dir, cfg.Members = "copy", t.TempDir(), []replica.Member{{Name: cfg.Name, Addr: testcell.PortsFor(t).Addr(0)}}
	_, err = admin.Restore(file, admin.Restoration{Incarnation: 1}, cfg, nil)
	is(t, err, nil)
	r, err := replica.Start(cfg)
	is(t, err, nil)
	t.Cleanup(func() { _ = r.Abort() })

	c.root = c.dial(r.Addr(), bastion.WithPrincipal("root", true))
	restored := c.do(write("/other", ""))
	c.do(write("/f", "bad"))
	c.wantHistory(c.root, "/f", "gap /f", "root put /f")
	c.refusesAt(c.root, "/f", old, bastion.ErrMissed)
	c.wantAt(c.root, "/f", restored, strings.Repeat("backed up", 100))
}

func TestAStagedImportIsOneEventAndNothingOfItIsSeenEarlier(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	c.do(bastion.OpMkdir("/t"))
	step := func(ops ...*pb.Op) uint64 {
		reply, err := wire.Forward(c.ctx, c.root, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{ImportNumber: 9, Ops: ops}}})
		is(t, err, nil)
		return reply.Revision
	}
	staged := step(&pb.Op{Kind: pb.Op_MKDIR, Path: "/t/new", Stage: true},
		&pb.Op{Kind: pb.Op_CREATE, Path: "/t/new/f", Contents: []byte("v")}, &pb.Op{Kind: pb.Op_CREATE, Path: "/t/new/g", Contents: []byte("v")})
	c.wantHistory(c.root, "/t", "root mkdir /t")
	published := step(&pb.Op{Kind: pb.Op_PUBLISH, Path: "/t/new"})
	c.do(write("/t/new/g", "later"))
	c.wantHistory(c.root, "/t/new/f", "root import /t/new")
	for _, path := range []string{"/t/new/f", "/t/new/g"} {
		c.refusesAt(c.root, path, staged, bastion.ErrNotFound)
		c.wantAt(c.root, path, published, "v")
	}
	c.revert("/t", staged)
	if got := c.describe("/t/new"); got != "" {
		t.Errorf("the import was not undone:\n%s", got)
	}
	c.revert("/t", published)
	c.wantAt(c.root, "/t/new/g", c.do(write("/other", "")), "v")
}

func TestZooKeepersNodesHaveAHistoryButAreNotReverted(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	c.do(readers("/", bastion.Everyone))
	l := listen(t)
	ctx, stop := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		zookeeper.Serve(ctx, l, zookeeper.Config{Server: c.Replicas[0], Mount: "/zk", Logger: slog.New(slog.DiscardHandler)})
	})
	defer serving.Wait()
	defer stop()
	conn, _, err := zk.Connect([]string{l.Addr().String()}, testcell.Timeout, zk.WithLogInfo(false))
	is(t, err, nil)
	defer conn.Close()

	c.until("it has a session", func() bool { return conn.State() == zk.StateHasSession })
	empty := c.do(write("/other", ""))
	for path, acl := range map[string][]zk.ACL{"/open": zk.WorldACL(zk.PermAll), "/closed": zk.WorldACL(zk.PermWrite | zk.PermAdmin)} {
		_, err = conn.Create(path, []byte("one"), 0, acl)
		is(t, err, nil)
	}
	_, err = c.root.PlanRevert(c.ctx, "/zk", empty)
	is(t, err, bastion.ErrInvalid)
	then := c.do(write("/other", ""))
	for _, path := range []string{"/open", "/closed"} {
		_, err = conn.Set(path, []byte("two"), -1)
		is(t, err, nil)
		c.wantAt(c.root, "/zk"+path, then, "one")
	}
	is(t, conn.Delete("/closed", -1), nil)
	alice := c.as("alice")
	c.wantHistory(alice, "/zk", "anonymous put /zk", "anonymous put /zk/zookeeper", "anonymous put /zk/zookeeper/config", "anonymous put /zk/zookeeper/quota",
		"anonymous put /zk/open", "anonymous put /zk/open")
	c.refusesAt(alice, "/zk/closed", then, bastion.ErrPermission)
	_, err = c.root.PlanRevert(c.ctx, "/zk", then)
	is(t, err, bastion.ErrInvalid)
}

func TestWhatOneReplicaStillHasIsNoGap(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	value := strings.Repeat("the old value", 100)
	then := c.do(write("/f", value))
	c.do(write("/f", "new"))
	for i := range 3 {
		c.until("it is recorded", func() bool { return c.hasOnDisk(i, value) })
	}
	for i := range 3 {
		if i < 2 {
			c.Configs[i].HistoryAge = time.Second
		}
		is(t, c.Replicas[i].Close(), nil)
		is(t, c.Restart(i), nil)
		_, err := c.AwaitHealthy()
		is(t, err, nil)
	}
	c.until("two have dropped it", func() bool { return !c.hasOnDisk(0, value) && !c.hasOnDisk(1, value) })
	_, err := admin.Cell{Addrs: c.Addrs()}.HandOver(c.ctx, c.Configs[2].Name) // and so it is asked last
	is(t, err, nil)
	client := c.dial(c.Replicas[2].Addr(), bastion.WithPrincipal("root", true), bastion.WithPlacement(bastion.Pinned))
	c.wantAt(client, "/f", then, value)
	c.wantHistory(client, "/f", "root put /f", "root put /f")
}

func TestWhatOneReplicaHasTrimmedIsNoGap(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	for i := range 2 {
		c.Configs[i].HistoryMiB = 4
		is(t, c.Replicas[i].Close(), nil)
		is(t, c.Restart(i), nil)
		_, err := c.AwaitHealthy()
		is(t, err, nil)
	}
	_, err := admin.Cell{Addrs: c.Addrs()}.HandOver(c.ctx, c.Configs[2].Name) // and so it is asked last
	is(t, err, nil)
	first := strings.Repeat("the first value", 10<<10)
	c.do(write("/f", first))
	for range 40 {
		c.do(write("/f", strings.Repeat("v", 200<<10)))
	}
	c.until("two have trimmed it", func() bool { return !c.hasOnDisk(0, first) && !c.hasOnDisk(1, first) })
	c.wantHistory(c.root, "/f", slices.Repeat([]string{"root put /f"}, 41)...)
}

func TestManyFollowersStarveNeitherOneAnotherNorARead(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	good := c.do(write("/f", "good"))
	var following, waiting sync.WaitGroup
	ctx, cancel := context.WithTimeout(c.ctx, testcell.Timeout)
	defer following.Wait()
	defer cancel()
	const followers = 40
	heard := make(chan struct{}, followers)
	for range followers {
		h := c.root.History(bastion.HistoryQuery{Path: "/f", After: fmt.Sprint(good), Follow: true})
		_, err := h.Next(ctx)
		is(t, err, nil)
		waiting.Add(1)
		following.Go(func() {
			for waiting.Done(); ctx.Err() == nil; {
				if records, _ := h.Next(ctx); len(records) > 0 {
					heard <- struct{}{}
				}
			}
		})
	}
	waiting.Wait()
	c.do(write("/f", "bad"))
	for range followers {
		select {
		case <-heard:
		case <-ctx.Done():
			t.Fatal("a follower has heard nothing")
		}
	}
	_, err := c.root.ReadAt(ctx, "/f", good)
	is(t, err, nil)
}

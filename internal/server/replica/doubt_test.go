package replica_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func startFive(t *testing.T) (context.Context, *testcell.Cell) {
	cell, err := testcell.Start(5, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	awaitWhole(t, cell)
	if !cell.Replicas[0].HasWitness() {
		t.Skip("there is no tmpfs")
	}
	return patiently(t), cell
}

func TestWrongStoreIsNotBackedUp(t *testing.T) {
	ctx, cell := startFive(t)
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	_, err = c.Write(ctx, "/f", []byte("the true contents"))
	must(t, errors.Join(err, c.Close()))
	awaitSaved(t, cell, "/f")
	must(t, errors.Join(cell.Replicas[3].Close(), cell.Replicas[4].Close()))
	if !tamper(t, cell, 2, "true", "fake") {
		t.Fatal("the store lacks the file")
	}
	must(t, cell.Restart(2))
	for !strings.Contains(cell.Replicas[2].Detail(), "in doubt") {
		must(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	if _, reply := askForBackup(t, cell.Replicas[2]); !strings.Contains(reply.Error.GetMessage(), "in doubt") {
		t.Errorf("while it is in doubt it answers a request for a backup with %v", reply)
	}
	must(t, cell.Restart(3))
	select {
	case <-cell.Replicas[2].Done():
	case <-ctx.Done():
		t.Fatal("the replica went on with a wrong state")
	}
	must(t, cell.Restart(2))
	file := filepath.Join(t.TempDir(), "backup")
	for range 12 { // each begins with one of the two followers, at random
		_, err := admin.Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, file)
		must(t, err)
		if data, err := os.ReadFile(file); err != nil || !bytes.Contains(data, []byte("the true contents")) {
			t.Fatalf("the backup lacks the file's true contents: %v", err)
		}
	}
}

// askForBackup returns a replica's reply, and the connection on which the backup follows.
func askForBackup(t *testing.T, source *replica.Replica) (net.Conn, *pb.AdminReply) {
	near, far := net.Pipe()
	t.Cleanup(func() { must(t, near.Close()) })
	go func() {
		defer far.Close()
		_ = source.SendBackup(far) // the reader sees what comes of it
	}()
	reply := &pb.AdminReply{}
	must(t, wire.ReadMessage(near, reply))
	return near, reply
}

// A large state takes many seconds to send, and the audits go on meanwhile.
func TestStateThatIsFoundWrongWhileItIsSentIsCutShort(t *testing.T) {
	_, cell, _ := start(t, replica.Config{})
	awaitWhole(t, cell)
	source := cell.Replicas[0]
	near, reply := askForBackup(t, source)
	if reply.Error != nil {
		t.Fatal(reply.Error)
	}
	source.Dispute()
	if _, err := storage.ReadSnapshot(near, nil); !errors.Is(err, storage.ErrBadSnapshot) {
		t.Errorf("reading the backup gives %v", err)
	}
	if err := source.StreamSnapshot(&pb.Address{Name: cell.Configs[1].Name, Addr: strings.Split(cell.Addrs(), ",")[1]}); !errors.Is(err, node.ErrDisputed) {
		t.Errorf("sending a snapshot gives %v", err)
	}
}

func TestDisputeIsSetAsideWithItsData(t *testing.T) {
	ctx, cell, _ := start(t, replica.Config{})
	must(t, cell.Replicas[2].Close())
	cfg := cell.Configs[2]
	dir, err := storage.OpenDir(cfg.Dir, storage.Identity{Cell: cfg.Cell, Replica: cfg.Name}, storage.Options{})
	must(t, err)
	must(t, dir.MarkDisputed("a dispute"))
	must(t, errors.Join(dir.Quarantine(node.ErrDiverged), dir.Close()))

	salvaged, err := admin.Salvage(ctx, filepath.Join(cfg.Dir, "quarantine", "1"), 0, filepath.Join(t.TempDir(), "backup"), nil)
	must(t, err)
	for _, want := range []string{"a dispute", "outvoted"} {
		if !slices.ContainsFunc(salvaged.Warnings, func(w string) bool { return strings.HasPrefix(w, "SUSPECT") && strings.Contains(w, want) }) {
			t.Errorf("no warning says %q: %q", want, salvaged.Warnings)
		}
	}
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
}

package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestBackupWhoseSourceFailsBlamesTheCell(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	ctx, file := withLongTimeout(t), filepath.Join(t.TempDir(), "backup")
	summary, err := Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, file)
	must(t, err)
	backup, err := os.ReadFile(file)
	must(t, err)
	snapshot := backup[len(header(summary.Cell)):]

	for _, end := range []error{io.EOF, syscall.ECONNRESET, os.ErrDeadlineExceeded} {
		for _, length := range []int{0, len(snapshot) / 2, len(snapshot) - 1} {
			source := io.MultiReader(bytes.NewReader(snapshot[:length]), iotest.ErrReader(end))
			if _, err := receive(save, file, summary.Cell, source, nil); !errors.Is(err, bastion.ErrUnavailable) {
				t.Errorf("after %d bytes and %v, the error is %v", length, end, err)
			}
		}
	}
	_, err = receive(save, filepath.Join(file, "no", "folder"), summary.Cell, bytes.NewReader(snapshot), nil)
	if err == nil || errors.Is(err, bastion.ErrUnavailable) {
		t.Errorf("for a file that cannot be made, the error is %v", err)
	}
}

// silentAddr returns an address at which connections are never answered.
func silentAddr(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	return l.Addr().String()
}

func TestBackupThatAwaitsAMasterCanBeInterrupted(t *testing.T) {
	t.Parallel()
	start := withLongTimeout(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := Cell{Addrs: silentAddr(t)}.Backup(ctx, start, filepath.Join(t.TempDir(), "backup"))
	if err == nil || start.Err() != nil {
		t.Errorf("it ended with %v, and its timeout with %v", err, start.Err())
	}
}

func TestBackupAsksNoFollowerThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	status := bastion.Status{Cell: "test", Master: "r0", Replicas: []bastion.ReplicaStatus{
		{Name: "r1", State: "follower", Addr: silentAddr(t)},
		{Name: "r2", State: "follower", Addr: silentAddr(t)},
	}}
	if from := (Cell{}).backupSource(withLongTimeout(t), status, map[string]bool{}); from != status.Master {
		t.Errorf("it would wait %v for %s", wire.CallTimeout, from)
	}
}

func TestOnlyABackupThatWasSavedIsCounted(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	if _, err := (Cell{Addrs: cell.Addrs()}).Backup(ctx, ctx, filepath.Join(t.TempDir(), "absent", "backup")); err == nil {
		t.Error("a backup was saved in a directory that does not exist")
	}
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, filepath.Join(t.TempDir(), "backup"))
	must(t, err)
	must(t, cell.Replicas[0].Close())
	if n := cell.Replicas[0].BackupsSent(); n != 1 {
		t.Errorf("%d backups were counted", n)
	}
}

package admin

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/tallowmere/bastion"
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
			if _, err := receive(file, summary.Cell, source, nil); !errors.Is(err, bastion.ErrUnavailable) {
				t.Errorf("after %d bytes and %v, the error is %v", length, end, err)
			}
		}
	}
	_, err = receive(filepath.Join(file, "no", "folder"), summary.Cell, bytes.NewReader(snapshot), nil)
	if err == nil || errors.Is(err, bastion.ErrUnavailable) {
		t.Errorf("for a file that cannot be made, the error is %v", err)
	}
}

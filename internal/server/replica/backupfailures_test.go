package replica_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestBackupThatIsCutShortSaysWhy(t *testing.T) {
	ctx := patiently(t)
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	defer cell.Close()
	c := expect.That(bastion.Dial(ctx, cell.Addrs())).OK(t)
	defer c.Close()
	for i := range 256 { // far more than the sockets hold
		expect.That(c.Write(ctx, fmt.Sprint("/f", i), make([]byte, 256<<10))).OK(t)
	}
	var once sync.Once
	operator := admin.Cell{Addrs: cell.Addrs(), Progress: func(string) { once.Do(cell.Replicas[0].EndStreams) }}
	_, err := operator.Backup(ctx, ctx, filepath.Join(t.TempDir(), "backup"))
	if !errors.Is(err, bastion.ErrUnavailable) || !strings.Contains(err.Error(), storage.ErrViewTooOld.Error()) || strings.Contains(err.Error(), "no answer") {
		t.Errorf("the backup ended with %v", err)
	}
}

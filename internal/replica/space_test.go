package replica

import (
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/storage"
)

func TestSnapshotThatDidNotFitIsRefusedUntilMoreIsFree(t *testing.T) {
	var w diskWatch
	before := &DiskVitals{Space: storage.Space{Capacity: 1000, Free: 100}}
	w.latest.Store(before)
	w.noteSnapshot(before, syscall.ENOSPC)
	if !w.refusesSnapshot() || !w.space(false).Stuck {
		t.Error("with no more room it would be received again")
	}
	w.latest.Store(&DiskVitals{Space: storage.Space{Capacity: 1000, Free: 400}})
	if w.refusesSnapshot() || w.space(false).Stuck {
		t.Error("it is still refused, though the store has shrunk")
	}
}

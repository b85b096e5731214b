package replica

import (
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/server/storage"
)

func TestSnapshotThatDidNotFitIsRefusedUntilMoreIsFree(t *testing.T) {
	var w diskWatch
	before := &DiskMetrics{Space: storage.Space{Capacity: 1000, Free: 100}}
	w.latest.Store(before)
	w.noteSnapshot(before, syscall.ENOSPC)
	if !w.refusesSnapshot() || !w.space(false).Stuck {
		t.Error("with no more room it would be received again")
	}
	w.latest.Store(&DiskMetrics{Space: storage.Space{Capacity: 1000, Free: 400}})
	if w.refusesSnapshot() || w.space(false).Stuck {
		t.Error("it is still refused, though the store has shrunk")
	}
}

func TestDiskIsMeasuredOftenUnlessThereIsAmpleRoom(t *testing.T) {
	const little = ampleBytes - 1
	var w diskWatch
	if w.interval() != measureEvery {
		t.Errorf("a disk that was never measured waits %v", w.interval())
	}
	for _, c := range []struct {
		free, storeRoom int64
		often           bool
	}{{ampleBytes, ampleBytes, false}, {little, ampleBytes, true}, {ampleBytes, little, true}} {
		w.latest.Store(&DiskMetrics{storage.Space{Free: c.free}, storage.Headroom{Bytes: c.storeRoom}})
		if often := w.interval() == measureEvery; often != c.often {
			t.Errorf("with %+v it waits %v", c, w.interval())
		}
	}
}

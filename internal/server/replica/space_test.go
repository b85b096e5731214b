package replica

import (
	"syscall"
	"testing"
	"time"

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

func TestPauseAfterASnapshotGrowsOnlyWhileNoneFits(t *testing.T) {
	var w diskWatch
	wantPause := func(free int64, want time.Duration) {
		t.Helper()
		w.noteSnapshot(&DiskMetrics{Space: storage.Space{Capacity: 1000, Free: free}}, syscall.ENOSPC)
		if got := w.oversized.Load().pause; got != want {
			t.Errorf("with %d bytes free the pause is %v, not %v", free, got, want)
		}
	}
	for _, seconds := range []time.Duration{1, 2, 4, 8, 16, 32, 60, 60} {
		wantPause(100, seconds*time.Second)
	}
	wantPause(400, time.Second)
	wantPause(400, 2*time.Second)
	w.noteSnapshot(nil, nil)
	wantPause(400, time.Second)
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

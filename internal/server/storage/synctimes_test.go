package storage

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestSlowestSyncIsFoundForEveryPeriod(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var times syncTimes
	var all []SyncTime
	var now clock.Instant
	for range 2000 {
		s := SyncTime{now, time.Duration(1 + rng.ExpFloat64()*float64(50*time.Millisecond))}
		times.begin(s.Began)
		times.finish(s.end())
		all = append(all, s)
		now = s.end().Add(time.Millisecond)

		since := now.Add(-time.Duration(rng.Int64N(int64(SyncHistory))))
		var want SyncTime
		for _, s := range all {
			if s.end() >= since && s.Took >= want.Took {
				want = s
			}
		}
		if got := times.slowestSince(since, now); got != want || len(times.slowest) > 30 {
			t.Fatalf("the slowest is %v, want %v, and %d are kept", got, want, len(times.slowest))
		}
	}
}

func TestSyncThatHangsIsReportedWhileItDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk(vfs.NewCrashableMem())
		d := openFormatted(testOptions(disk))
		l, _, err := d.OpenLog()
		check(err)
		began := clock.Now()
		var during SyncTime
		disk.beforeChange(func(op errorfs.Op) error {
			if isSync(op) {
				time.Sleep(time.Second)
				during = d.SlowestSyncSince(clock.Now())
				time.Sleep(time.Second)
			}
			return nil
		})
		appendSynced(l, 1, []byte("x"))
		disk.beforeChange(nil)
		if after := d.SlowestSyncSince(began); during != (SyncTime{began, time.Second}) || after != (SyncTime{began, 2 * time.Second}) {
			t.Errorf("it is %v while under way, and then %v", during, after)
		}
		check(inOrder(l.Close, d.Close))
	})
}

package driver

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneThreadGetsHelpOnlyWhileItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var one oneThread
		var threads atomic.Int64
		threads.Store(4)
		ctx, stop := context.WithCancel(t.Context())
		go one.govern(ctx, func(n int) int { return int(threads.Swap(int64(n))) })
		wantAfter := func(d time.Duration, want int64) {
			t.Helper()
			time.Sleep(d)
			synctest.Wait()
			if got := threads.Load(); got != want {
				t.Errorf("it has %d threads, want %d", got, want)
			}
		}
		for range 10 {
			one.rested.Store(true)
			wantAfter(fullAfter, 1)
		}
		wantAfter(fullAfter, 4)
		wantAfter(helpFor, 1)
		stop()
		wantAfter(0, 4)
	})
}

func TestOneThreadRunsOthersAsItSleeps(t *testing.T) {
	before := runtime.GOMAXPROCS(0)
	one, err := startOneThread(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var fired atomic.Bool
	for time.AfterFunc(10*time.Millisecond, func() { fired.Store(true) }); !fired.Load(); {
		one.sleep(time.Millisecond)
	}
	one.close()
	if after := runtime.GOMAXPROCS(0); after != before {
		t.Errorf("it left %d threads of %d", after, before)
	}
}

package storage

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A real disk takes seconds to give up on a sector, and the cell may be waiting for this replica.
func TestBadReadsAreRetriedForALimitedTime(t *testing.T) {
	for _, slowness := range []time.Duration{0, 2 * time.Second, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := RetryBadReads(func() error {
				time.Sleep(slowness)
				return &os.PathError{Op: "read", Err: syscall.EIO}
			})
			if took := time.Since(began); !errors.Is(err, ErrDamaged) || took < 15*time.Second || took > 30*time.Second {
				t.Errorf("with reads of %v: %v after %v", slowness, err, took)
			}
		})
	}
}

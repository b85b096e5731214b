package driver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestBlockedArrivalsHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		unblock := make(chan struct{})
		p := newPool(func(a arrival) {
			if begun.Add(1); a.item%2 == 0 {
				<-unblock
			}
		})
		for i := range 500 {
			p.submit([]arrival{{item: i}, {item: i + 1}})
		}
		if synctest.Wait(); begun.Load() != 1000 {
			t.Errorf("%d of 1000 arrivals have begun", begun.Load())
		}
		close(unblock)
		p.close()
	})
}

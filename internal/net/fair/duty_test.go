package fair_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

func TestAGroupHasOnlyItsPartOfTheTimeHoweverManyGoroutinesItHas(t *testing.T) {
	for _, turn := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := fair.NewDutyCycle(3)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			spent := map[string]*atomic.Int64{"few": {}, "many": {}}
			var all sync.WaitGroup
			for group, goroutines := range map[string]int{"few": 2, "many": 100} {
				for range goroutines {
					all.Go(func() {
						for ctx.Err() == nil {
							if leave := d.Enter(ctx, group); leave != nil {
								time.Sleep(turn)
								spent[group].Add(int64(turn))
								leave()
							}
						}
					})
				}
			}
			all.Wait()
			time.Sleep(time.Second) // for the last rests
			for group, n := range spent {
				if got := time.Duration(n.Load()); got < 240*time.Millisecond || got > 260*time.Millisecond {
					t.Errorf("in turns of %v, %q had %v of a second", turn, group, got)
				}
			}
		})
	}
}

func TestACrowdInOneLaneHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := fair.NewDutyCycle(3)
		takeTurn := func(lane int) {
			leave := d.EnterBy(t.Context(), "group", lane)
			time.Sleep(time.Millisecond)
			leave()
		}
		var crowd sync.WaitGroup
		for range 1000 {
			crowd.Go(func() { takeTurn(1) })
		}
		synctest.Wait()
		began := time.Now()
		takeTurn(2)
		if took := time.Since(began); took > 10*time.Millisecond {
			t.Errorf("its turn came after %v", took)
		}
		crowd.Wait()
		time.Sleep(time.Second) // for the last rest
	})
}

package zookeeper

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

func TestHeavyReadersOfAPrincipalShareAQuarterOfAThread(t *testing.T) {
	const readers, packets, each = 4, 25, time.Millisecond
	for _, c := range []struct {
		shared, isHeld bool
		cost           int
	}{{true, true, 1 << 20}, {false, false, 1 << 20}, {true, false, briefCost}} {
		synctest.Test(t, func(t *testing.T) {
			p := &port{duty: fair.NewDutyCycle(restFactor)}
			p.shared.Store(c.shared)
			stalled := readTurn{port: p}
			stalled.await(t.Context(), c.cost)
			began := time.Now()
			var all sync.WaitGroup
			for range readers {
				all.Go(func() {
					turn := readTurn{port: p}
					for range packets {
						turn.await(t.Context(), c.cost)
						time.Sleep(each)
						turn.pause()
					}
				})
			}
			all.Wait()
			if took := time.Since(began); c.isHeld && took < restFactor*readers*packets*each || !c.isHeld && took != packets*each {
				t.Errorf("%+v took %v", c, took)
			}
		})
	}
}

func TestAShortTimeoutDoesNotWaitForItsTurnBehindAHerdOfLongOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &port{duty: fair.NewDutyCycle(restFactor)}
		p.shared.Store(true)
		for range 500 {
			go (&readTurn{port: p, timeout: 30 * time.Second}).await(t.Context(), 1<<20)
		}
		synctest.Wait()
		began := time.Now()
		(&readTurn{port: p, timeout: 4 * time.Second}).await(t.Context(), 1<<20)
		if took := time.Since(began); took > time.Second {
			t.Errorf("it waited %v", took)
		}
	})
}

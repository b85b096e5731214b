package clock

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAlarmRingsOnlyForItsLastSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		rang := make(chan time.Duration, 4)
		a := &Alarm{Ring: func() { rang <- time.Since(began) }}
		a.Set(time.Second)
		a.Set(3 * time.Second)
		a.Set(2 * time.Second)
		time.Sleep(time.Minute)
		a.Set(time.Second)
		a.Stop()
		time.Sleep(time.Minute)
		if len(rang) != 1 || <-rang != 2*time.Second {
			t.Error("it did not ring just once, after two seconds")
		}
	})
}

func TestAlarmsShareTimersAndLeaveThemSingly(t *testing.T) {
	const wait = 5 * time.Millisecond
	var due sync.WaitGroup
	rings := make([]atomic.Int32, 3000)
	all := make([]Alarm, len(rings))
	batches := map[*alarmBatch]bool{}
	for i := range all {
		all[i].Set(time.Hour)
		batches[all[i].batch] = true
	}
	if len(batches) > len(all)/2 {
		t.Errorf("%d alarms have %d timers", len(all), len(batches))
	}
	for i := range all {
		set := time.Now()
		all[i].Ring = func() {
			if after := time.Since(set); after < wait {
				t.Errorf("an alarm rang after %v", after)
			}
			rings[i].Add(1)
			due.Done()
		}
		if i%2 == 0 {
			all[i].Stop()
			continue
		}
		due.Add(1)
		all[i].Set(wait)
	}
	due.Wait()
	for i := range rings {
		if n := int(rings[i].Load()); n != i%2 {
			t.Errorf("alarm %d rang %d times", i, n)
		}
	}
	alarms.mu.Lock()
	defer alarms.mu.Unlock()
	if len(alarms.batches) > 0 {
		t.Errorf("%d timers are left", len(alarms.batches))
	}
}

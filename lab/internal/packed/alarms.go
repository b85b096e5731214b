package packed

import (
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// An alarm rings up to alarmGrain late. One that is set for beyond the last slot rings early, and is set again.
const (
	alarmGrain = 5 * time.Millisecond
	alarmSlots = 1024
)

// alarms is a timing wheel for all of a process's sessions. Unlike clock.Alarm it takes nothing
// out when a session changes its mind, as it does twice for each KeepAlive: it passes over that later.
type alarms struct {
	mu    sync.Mutex
	next  int64 // the first grain that has yet to ring
	slots [alarmSlots][]alarm
}

type alarm struct {
	client *client
	at     clock.Instant // it is void unless that is still the client's alarmAt
}

func grainOf(t clock.Instant) int64 { return int64(t) / int64(alarmGrain) }

func (a *alarms) set(c *client, at clock.Instant) {
	a.mu.Lock()
	defer a.mu.Unlock()
	slot := &a.slots[min(max(grainOf(at), a.next), a.next+alarmSlots-1)%alarmSlots]
	*slot = append(*slot, alarm{c, at})
}

// run rings the alarms for as long as the process lives.
func (a *alarms) run(noteDelay func(int, time.Duration)) {
	var due []alarm
	for {
		end := clock.Instant((a.next + 1) * int64(alarmGrain))
		if wait := end.Sub(readClock()); wait > 0 {
			time.Sleep(wait)
		}
		clear(due)
		a.mu.Lock()
		slot := &a.slots[a.next%alarmSlots]
		due, *slot = *slot, due[:0]
		a.next++
		a.mu.Unlock()
		if rung := ring(due); rung > 0 {
			noteDelay(rung, readClock().Sub(end))
		}
	}
}

func ring(due []alarm) (rung int) {
	for i, a := range due {
		for _, next := range prefetch.Next(due, i) {
			next.client.prefetchAlarm()
		}
		if a.isSet() {
			due[rung] = a
			rung++
		}
	}
	due = due[:rung]
	for i, a := range due {
		for _, next := range ahead(due, i, 2) {
			next.client.prefetch()
		}
		a.client.ring()
	}
	return rung
}

func (a alarm) isSet() bool { return clock.Instant(a.client.alarmAt.Load()) == a.at }

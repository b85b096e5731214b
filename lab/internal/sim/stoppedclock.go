package sim

import "time"

// stopClock pauses a replica's whole machine, as a live migration does: its clock then goes on from where it was.
// That is outside the bound on drift. Only a cell whose masters poll is promised to bear it (L1).
func (f *processFaults) stopClock() {
	r := f.victims.victim()
	if !r.up || r.paused || !r.polls() {
		return
	}
	f.count("clock stops")
	d, stoppedAt := f.world.outage(), r.clockAt(f.now)
	r.later(d, func() { // just before it wakes
		// Something on the machine may have woken sooner, and no clock goes back.
		missed := r.clockAt(f.now).Sub(max(stoppedAt, r.machine.read))
		r.origin = r.origin.Add(-missed)
		r.alarmAt = 0
		if f.world.master() == r {
			r.ledger.overlookSilence(r.status.Epoch, missed)
		} else if r.status.Epoch != 0 {
			f.reach(WokeWithOldClock)
		}
	})
	r.pause(atOnce, d)
	for _, p := range f.world.proxies {
		if p.host == r {
			p.pause(atOnce, d)
		}
	}
}

// overlookSilence is the one allowance for a stopped clock. A master cannot know that its proxies were out of
// reach for the time that it missed, so that earns no session a grace period. Their leases are still owed in full.
func (l *ledger) overlookSilence(epoch uint64, missed time.Duration) {
	for _, h := range l.contacts {
		for ; h != nil; h = h.earlier {
			if h.epoch == epoch {
				h.reachedUntil += missed
			}
		}
	}
}

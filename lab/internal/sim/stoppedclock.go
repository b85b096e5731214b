package sim

// stopClock pauses a replica's whole machine, as a live migration does: its clock then goes on from where it was.
// That is outside the bound on drift. Only a cell whose masters poll is promised to bear it (L1).
func (f *processFaults) stopClock() {
	r := f.victims.victim()
	if !r.up || r.paused || r.state.Version() == 0 {
		return
	}
	f.count("clock stops")
	d, stoppedAt := f.world.outage(), r.clockAt(f.now)
	terms := len(f.world.ledger.masterTerms)
	r.later(d, func() { // just before it wakes
		// Something on the machine may have woken sooner, and no clock goes back.
		missed := r.clockAt(f.now).Sub(max(stoppedAt, r.machine.read))
		r.origin = r.origin.Add(-missed)
		r.alarmAt = 0
		if f.world.master() == r && len(f.world.ledger.masterTerms) == terms {
			f.world.ledger.zkLeasesStoodStill(onFastestClock(missed))
		}
		if f.world.master() != r && r.status.Epoch != 0 {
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

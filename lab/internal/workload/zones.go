package workload

// zoneNames are those over which a fleet is spread. lose_zone takes the first.
var zoneNames = [zones]string{"a", "b", "c"}

// LostZone is the one that lose_zone takes.
const LostZone = "a"

// ZoneOfProxy returns the zone of the ith of n proxies, or "" if the workload loses none.
func (w *Workload) ZoneOfProxy(i, n int) string {
	switch {
	case !w.Has(LoseZone):
		return ""
	case i < InOneZone(n):
		return LostZone
	}
	return zoneNames[1+i%(zones-1)]
}

// ZoneOfPackedProxy is ZoneOfProxy for proxies that are dealt in turn to some drivers, each of which must have every zone.
func (w *Workload) ZoneOfPackedProxy(i, n int) string {
	if !w.Has(LoseZone) {
		return ""
	}
	return zoneNames[i*zones/n]
}

// Zones returns how many the fleet is spread over.
func (w *Workload) Zones() int {
	if w.Has(LoseZone) {
		return zones
	}
	return 1
}

// ZoneOfSession returns the zone of one of a group's slots, or "" if the workload loses none.
// A service keeps its candidates in different zones.
func (w *Workload) ZoneOfSession(g *Group, slot int) string {
	if !w.Has(LoseZone) {
		return ""
	}
	team, member := slot/zones, slot%zones
	if g.Elect != nil {
		locks := w.Locksets[g.Elect.On].Count
		team, member = slot%locks, slot/locks
	}
	// Slots are dealt to the drivers in turn, so zones that were too would give some drivers only one.
	const scatter = 2654435761
	first := int(uint32(team) * scatter >> 16)
	return zoneNames[(first+member)%zones]
}

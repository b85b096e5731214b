package bastion

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// ZoneStatus is one zone's part of a Status.
type ZoneStatus struct {
	Name     string
	Replicas []string // whether or not they answer
	Proxies  int      // that are heard
	// Survivable says that the cell would go on serving if the zone were lost now. It is false while there is no master.
	// A replica that names no zone might be in any, and is counted as lost with each.
	Survivable bool
}

// zonesOf returns the zones that any replica or proxy names, in order.
func zonesOf(s *pb.CellStatus) []ZoneStatus {
	byName := map[string]ZoneStatus{}
	zoneOf := map[string]string{}
	for _, r := range s.Replicas {
		zone := byName[r.Zone]
		zone.Replicas = append(zone.Replicas, r.Name)
		byName[r.Zone] = zone
		zoneOf[r.Name] = r.Zone
	}
	for _, p := range s.Proxies {
		zone := byName[p.Zone]
		zone.Proxies++
		byName[p.Zone] = zone
	}
	for _, p := range s.MissingProxies {
		if _, isNamed := byName[p.Zone]; !isNamed {
			byName[p.Zone] = ZoneStatus{}
		}
	}
	delete(byName, "")

	var zones []ZoneStatus
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		var lost uint32 // a bit for each
		for i, voter := range s.FitVoters {
			if zoneOf[voter] == name || zoneOf[voter] == "" {
				lost |= 1 << i
			}
		}
		zone := byName[name]
		zone.Name = name
		zone.Survivable = len(s.FitVoters) > 0 && bits.OnesCount32(lost) <= int(s.Spare) || slices.Contains(s.SurvivableLosses, lost)
		zones = append(zones, zone)
	}
	return zones
}

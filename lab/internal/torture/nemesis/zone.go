package nemesis

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
)

// suspendedWithin is how long after a machine's death the others may reboot, and need no operator.
const suspendedWithin = time.Minute

// Zones gives the zone of each machine and client process, by its name.
type Zones map[string]string

// ThreeZones never has more than two members in one, however they are replaced.
var ThreeZones = Zones{
	"r1": "a", "r4": "a", "p1": "a", "c1": "a", "c4": "a",
	"r2": "b", "r5": "b", "p2": "b", "c2": "b",
	"r3": "c", "r6": "c", "c3": "c",
}

// zoneFaults returns none unless the run has zones.
func (n *Nemesis) zoneFaults() (faults []fault) {
	if n.Zones == nil {
		return nil
	}
	if n.Network {
		faults = append(faults, fault{"cut_off_zone", 4, true, (*injector).cutOffZone})
	}
	return append(faults, fault{"lose_zone", 4, true, func(s *injector) error {
		return s.loseZone(func() error { s.hold(); return nil })
	}})
}

// someZone returns what is in a zone, which is the master's more often than not.
func (s *injector) someZone() ([]*cell.Server, []*load.Process) {
	members := slices.DeleteFunc(s.someMembers(), func(m *cell.Server) bool { return s.Zones[m.Name] == "" })
	zone := s.Zones[members[0].Name]
	servers := slices.DeleteFunc(slices.Concat(members, s.Cell.Proxies), func(v *cell.Server) bool { return s.Zones[v.Name] != zone })
	clients := slices.DeleteFunc(slices.Clone(s.Clients), func(c *load.Process) bool { return s.Zones[c.Name] != zone })
	return s.recordVictims(servers...), clients
}

// loseZone cuts a zone's power for a while. Its clients are only frozen, since their histories are in their memory.
func (s *injector) loseZone(while func() error) error {
	servers, clients := s.someZone()
	for _, c := range clients {
		c.Pause()
		defer c.Resume()
	}
	return errors.Join(powerOff(servers), while(), restart(servers))
}

func powerOff(machines []*cell.Server) error {
	killAtOnce(machines)
	return forgetWitnesses(machines)
}

// cutOffZone leaves a zone's servers and clients with only one another.
func (s *injector) cutOffZone() error {
	servers, clients := s.someZone()
	inside := addresses(servers)
	outside := slices.Concat(addresses(except(s.Cell.Servers(), servers...)), []netip.Addr{s.ProbeIP})
	for _, c := range s.Clients {
		if slices.Contains(clients, c) {
			inside = append(inside, c.IP)
		} else {
			outside = append(outside, c.IP)
		}
	}
	return cut(between(inside, outside), s.hold)
}

// rebootAfterSuspension loses a zone until its voters have been suspended. Some or
// all of the other machines then reboot, and must elect a master with no help (P10).
func (s *injector) rebootAfterSuspension() error {
	return s.withSoundMembers(func(members []*cell.Server) error {
		s.victims, s.note.Victims = nil, ""
		return s.loseZone(func() error {
			if !sleep(s.ctx, suspendedWithin) {
				s.note.Kind = "lose_zone"
				return nil
			}
			rest := except(members, s.victims...)
			s.note.Victims += ", and then"
			rebooted := s.recordVictims(rest[:2+s.rng.IntN(len(rest)-1)]...)
			if err := errors.Join(powerOff(rebooted), restart(rebooted)); err != nil {
				return err
			}
			s.requireProof(rebooted) // first, since one that did not reboot may still name its old master
			s.requireMaster(rest)
			return nil
		})
	})
}

// requireProof waits until each of some replicas that have just started says that it may vote.
func (s *injector) requireProof(replicas []*cell.Server) {
	started := history.Now()
	for _, r := range replicas {
		for !s.provenSince(r, started) && sleep(s.ctx, pollPace) {
			if history.Now() > started.Add(RecoverWithin) {
				s.violate("P10", fmt.Errorf("%s was unproven %v after a reboot, though the missing voters should have been suspended", r.Name, RecoverWithin))
				return
			}
		}
	}
}

package nemesis

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// grayFailures returns the faults, of those that the machine permits, that leave
// every process alive and a majority of the replicas able to serve.
func (n *Nemesis) grayFailures() []fault {
	faults := []fault{
		{"starve_master", 1, true, (*injector).starveMaster},
		{"frequent_handovers", 2, false, (*injector).handOverOften},
	}
	if n.Network {
		faults = append(faults,
			fault{"cut_master_from_clients", 2, true, (*injector).cutMasterFromClients},
			fault{"cut_master_from_follower", 1, true, (*injector).cutMasterFromFollower},
			fault{"cut_off_proxy", 2, true, func(s *injector) error { return cut(s.linksOfProxies(1), s.hold) }},
			fault{"cut_off_all_proxies", 1, true, func(s *injector) error { return cut(s.linksOfProxies(len(s.Cell.Proxies)), s.hold) }},
			fault{"cut_off_proxy_through_handovers", 2, true, (*injector).cutOffProxyThroughHandovers})
	}
	if n.SlowLinks {
		faults = append(faults,
			fault{"late_master", 2, true, impairMaster(cell.Impairment{Delay: 40 * time.Millisecond}, cell.Impairment{Delay: 200 * time.Millisecond})},
			fault{"lossy_master", 1, true, impairMaster(cell.Impairment{Loss: 0.02}, cell.Impairment{Loss: 0.05})},
			fault{"narrow_master", 1, true, impairMaster(cell.Impairment{Rate: 100e3}, cell.Impairment{Rate: 1e6})},
			fault{"slow_links", 1, true, func(s *injector) error { return s.impair(s.Members(), cell.Impairment{Delay: 200 * time.Millisecond}) }},
			fault{"lossy_links", 1, true, func(s *injector) error { return s.impair(s.Members(), cell.Impairment{Loss: 0.02}) }})
	}
	if n.SlowDisks {
		faults = append(faults,
			fault{"slow_master_disk", 1, true, func(s *injector) error { return s.slowDisks(s.masterFirst()[:1], 200*time.Millisecond, 2*time.Second) }},
			fault{"slow_disks", 1, true, func(s *injector) error { return s.slowDisks(s.Members(), 300*time.Millisecond) }})
	}
	return faults
}

// holdGrayFailure is hold for a gray failure in a storm. Half outlast the shortest lease.
func (s *injector) holdGrayFailure() {
	if s.rng.IntN(2) == 0 {
		sleep(s.ctx, record.ShortestLease)
	}
	s.wait(record.ShortestLease)
}

func (s *injector) starveMaster() error {
	end := s.recordVictims(s.masterFirst()[0])[0].Starve(pick(s.rng, []float64{0.5, 0.9}))
	defer end()
	s.hold()
	return nil
}

func impairMaster(ways ...cell.Impairment) func(*injector) error {
	return func(s *injector) error { return s.impair(s.masterFirst()[:1], pick(s.rng, ways)) }
}

func (s *injector) impair(victims []*cell.Server, by cell.Impairment) (err error) {
	for _, v := range s.recordVictims(victims...) {
		heal, failure := v.Impair(by)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, heal()) }()
	}
	s.note.Victims += fmt.Sprintf(" by %+v", by)
	s.hold()
	return nil
}

func (s *injector) slowDisks(victims []*cell.Server, delays ...time.Duration) error {
	s.recordVictims(victims...)
	delay := pick(s.rng, delays)
	s.note.Victims += " by " + delay.String()
	for _, v := range victims {
		v.SlowDisk(delay)
		defer v.SlowDisk(-delay)
	}
	s.hold()
	return nil
}

// someWay returns the links between two sides, in one direction or both.
func (s *injector) someWay(side, other []netip.Addr) []cell.Link {
	switch s.rng.IntN(4) {
	case 0:
		s.note.Victims += " (mute)"
		return from(side, other, false)
	case 1:
		s.note.Victims += " (deaf)"
		return from(other, side, false)
	}
	return between(side, other)
}

// cutMasterFromClients cuts it from the proxies too. The other replicas still hear it.
func (s *injector) cutMasterFromClients() error {
	others := append(addresses(s.Cell.Proxies), s.ProbeIP)
	for _, c := range s.Clients {
		others = append(others, c.IP)
	}
	return cut(s.someWay(addresses(s.recordVictims(s.masterFirst()[0])), others), s.hold)
}

func (s *injector) cutMasterFromFollower() error {
	pair := addresses(s.recordVictims(s.masterFirst()[:2]...))
	return cut(s.someWay(pair[:1], pair[1:]), s.hold)
}

// linksOfProxies returns the links between some proxies and all the replicas.
func (s *injector) linksOfProxies(count int) []cell.Link {
	return s.someWay(addresses(s.recordVictims(shuffled(s.rng, s.Cell.Proxies)[:count]...)), addresses(s.Cell.Replicas))
}

func (s *injector) cutOffProxyThroughHandovers() error {
	return cut(s.linksOfProxies(1), func() { s.holdThroughHandovers() })
}

func (s *injector) handOverOften() error {
	if s.holdThroughHandovers() == 0 {
		return errNotNow
	}
	return nil
}

// holdThroughHandovers is hold, and returns how many handovers worked meanwhile.
func (s *injector) holdThroughHandovers() int {
	pace := pick(s.rng, []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second})
	ctx, stop := context.WithCancel(s.ctx)
	done := make(chan int)
	go func() {
		count := 0
		for sleep(ctx, pace) {
			if s.operate("handover") == nil {
				count++
			}
		}
		done <- count
	}()
	s.hold()
	stop()
	count := <-done
	s.note.Victims += fmt.Sprintf(" (%d handovers)", count)
	return count
}

// only returns the faults of some kinds from a list.
func only(faults []fault, kinds ...string) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(kinds, f.kind) })
}

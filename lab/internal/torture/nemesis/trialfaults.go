package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

// This file has the faults that only trials have: links that drop only large packets, links that keep flapping, and two faults at once.

var trialNetworkFaults = []fault{
	{"wrong_mtu_master", 1, true, (*injector).wrongMTUAtMaster},
	{"wrong_mtu_proxy", 1, true, func(s *injector) error { return s.dropLargePackets(s.linksOfProxies(1)) }},
	{"flapping_minority", 1, true, (*injector).flapThroughout},
}

// wrongMTUAtMaster strikes its links to the other replicas, and half of the time those to the proxies too.
func (s *injector) wrongMTUAtMaster() error {
	master := s.recordVictims(s.masterFirst()[0])
	others := except(s.Members(), master...)
	if s.rng.IntN(2) == 0 {
		s.note.Victims += " (proxies too)"
		others = append(others, s.Cell.Proxies...)
	}
	return s.dropLargePackets(s.someWay(addresses(master), addresses(others)))
}

func (s *injector) dropLargePackets(links []cell.Link) error {
	const tunnelMTU = 1400
	for i := range links {
		links[i].LargerThan = tunnelMTU
	}
	return cut(links, s.hold)
}

// flapThroughout keeps cutting a minority off and letting it back, for as long as the fault lasts.
func (s *injector) flapThroughout() error {
	links := between(s.split())
	longest := pick(s.rng, []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second})
	s.note.Victims += fmt.Sprintf(" (for up to %v at a time)", longest)
	ctx, stop := context.WithCancel(s.ctx)
	flapper := &injector{ctx: ctx, rng: rand.New(rand.NewPCG(s.rng.Uint64(), 0))}
	done := make(chan error)
	go func() {
		var err error
		for err == nil && flapper.wait(longest) {
			err = cut(links, func() { flapper.wait(longest) })
		}
		done <- err
	}()
	s.hold()
	stop()
	return <-done
}

// doubleFaults returns faults that each add one of the master's, from the given list, to another that is already in force.
// They leave three replicas well and connected.
func (n *Nemesis) doubleFaults(singles []fault) []fault {
	ofMaster := only(singles, "kill_master", "pause_master", "starve_master", "late_master", "narrow_master", "slow_master_disk", "wrong_mtu_master")
	beside := func(first func(*injector) error) func(*injector) error {
		return func(s *injector) error { return s.during(first, pick(s.rng, ofMaster)) }
	}
	killFollower := func(s *injector) error { return s.kill(s.masterFirst()[1:2]) }
	faults := []fault{{"dead_follower_and_sick_master", 1, true, beside(killFollower)}}
	if n.Network {
		cutOffProxy := func(s *injector) error { return cut(s.linksOfProxies(1), s.hold) }
		faults = append(faults, fault{"cut_off_proxy_and_sick_master", 1, true, beside(cutOffProxy)})
	}
	return faults
}

// during does a second fault in place of the first one's wait.
func (s *injector) during(first func(*injector) error, second fault) error {
	var secondErr error
	lasts := s.lasts
	defer func() { s.lasts = lasts }()
	s.lasts = func() {
		s.lasts = lasts
		s.note.Victims += ", and " + second.kind
		secondErr = second.do(s)
	}
	firstErr := first(s)
	return errors.Join(firstErr, secondErr)
}

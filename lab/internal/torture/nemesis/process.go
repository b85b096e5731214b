package nemesis

import (
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
)

var processFaults = []fault{
	{"kill_master", 6, false, func(s *injector) error { return s.kill(s.masterFirst()[:1]) }},
	{"kill_minority", 3, false, func(s *injector) error { return s.kill(s.someMembers()[:2]) }},
	{"kill_majority", 1, false, func(s *injector) error { return s.kill(s.someMembers()[:3]) }},
	{"kill_cell", 2, false, (*injector).killCell},
	{"kill_proxy", 2, false, func(s *injector) error { return s.kill(shuffled(s.rng, s.Cell.Proxies)[:1]) }},
	{"pause_master", 5, true, func(s *injector) error { return s.pause(s.masterFirst()[0]) }},
	{"pause_replica", 2, true, func(s *injector) error { return s.pause(s.masterFirst()[1]) }},
	{"pause_proxy", 3, true, func(s *injector) error { return s.pause(pick(s.rng, s.Cell.Proxies)) }},
}

var slowDiskFaults = []fault{{"slow_disk", 3, true, (*injector).slowDisk}}

var clientFaults = []fault{{"pause_clients", 2, true, (*injector).pauseClients}}

func (s *injector) kill(victims []*cell.Server) error {
	killAtOnce(s.recordVictims(victims...))
	err := s.mayBeMachines(victims)
	s.hold()
	return errors.Join(err, restart(victims))
}

// mayBeMachines decides whether it is the victims' machines that have crashed, or only their processes.
func (s *injector) mayBeMachines(victims []*cell.Server) error {
	if s.rng.IntN(2) == 0 {
		return nil
	}
	s.note.Victims += " (machines)"
	return forgetWitnesses(victims)
}

func forgetWitnesses(victims []*cell.Server) (err error) {
	for _, v := range victims {
		err = errors.Join(err, v.ForgetWitness())
	}
	return err
}

func (s *injector) killCell() error {
	killAtOnce(s.Cell.Replicas)
	s.note.Blackout = history.Now()
	err := s.mayBeMachines(s.Cell.Replicas)
	s.wait(time.Second)
	return errors.Join(err, restart(shuffled(s.rng, s.Cell.Replicas)))
}

func killAtOnce(victims []*cell.Server) {
	var kills sync.WaitGroup
	for _, v := range victims {
		kills.Go(v.Kill)
	}
	kills.Wait()
}

func restart(victims []*cell.Server) (err error) {
	for _, v := range victims {
		err = errors.Join(err, v.Restart())
	}
	return err
}

func (s *injector) pause(victim *cell.Server) error {
	s.recordVictims(victim)
	victim.Pause()
	defer victim.Resume()
	s.hold()
	return nil
}

func (s *injector) slowDisk() error {
	return s.slowDisks(s.someMembers()[:1], 20*time.Millisecond, 150*time.Millisecond, 2*time.Second)
}

func (s *injector) pauseClients() error {
	victim := pick(s.rng, s.Clients)
	s.note.Victims = victim.Name
	victim.Pause()
	defer victim.Resume()
	s.outlastLease()
	return nil
}

// outlastLease waits for a time that may well be longer than one of the leases.
func (s *injector) outlastLease() {
	s.wait(2 * pick(s.rng, []time.Duration{s.Leases.Cache, s.Leases.Cache, s.Leases.Session}))
}

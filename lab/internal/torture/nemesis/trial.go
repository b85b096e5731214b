package nemesis

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// In a storm faults overlap, and nobody can say whether P10 applies. So it is
// checked in trials: one fault at a time, or two, done to a cell that is well.

// A trial's fault lasts for one of these, not counting the machine's stalls. The
// first outlasts ServeWithin and the shortest lease, and the second the default lease too.
var trialLengths = []time.Duration{8 * time.Second, 8 * time.Second, 15 * time.Second}

// trialFaults returns the faults that a trial may have, or those of them that Config.Trials names.
func (n *Nemesis) trialFaults() []fault {
	faults := slices.Concat(n.grayFailures(), only(processFaults, "kill_master", "kill_minority", "kill_proxy", "pause_master", "pause_proxy"))
	if n.Network {
		faults = slices.Concat(faults, only(networkFaults, "isolate", "partition", "one_way_partition"), trialNetworkFaults)
	}
	faults = slices.Concat(faults, n.doubleFaults(faults), n.zoneFaults())
	if len(n.Trials) == 0 || slices.Contains(n.Trials, AllTrials) {
		return faults
	}
	return only(faults, n.Trials...)
}

// runTrials does trials and nothing else.
func (s *scheduler) runTrials() (err error) {
	if len(s.trialFaults()) == 0 {
		return fmt.Errorf("there is no trial of %v, or this machine or seed does not permit it", s.Trials)
	}
	for err == nil && s.Recover(s.injector.ctx) {
		err = s.nextTrial()
	}
	return err
}

// nextTrial needs a cell that has recovered, and that nothing else strikes. Each
// kind of fault has its turn before any has a second.
func (s *scheduler) nextTrial() error {
	if !s.injector.soon(s.disksAreSound) {
		return nil
	}
	if len(s.untried) == 0 {
		s.untried = shuffled(s.injector.rng, s.trialFaults())
	}
	f := s.untried[0]
	s.untried = s.untried[1:]

	meter, err := startStallMeter(filepath.Dir(s.Cell.Replicas[0].Data))
	if err != nil {
		return err
	}
	length := pick(s.injector.rng, trialLengths)
	s.injector.lasts = func() { meter.outlast(s.injector.ctx, length) }
	defer func() { s.injector.lasts = nil }()
	trial, err := s.injectUnderProbes(f)
	if err = errors.Join(err, meter.close()); err != nil || trial == nil {
		return err
	}
	trial.Stalls = meter.measured()
	// Replicas may come upon damage that a storm left hidden, and then P7 comes first.
	sound := s.disksAreSound()
	s.mu.Lock()
	defer s.mu.Unlock()
	if sound {
		s.found.Trials = append(s.found.Trials, *trial)
	} else {
		s.found.TrialsNotJudged++
	}
	return nil
}

func (n *Nemesis) disksAreSound() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !slices.ContainsFunc(n.members, func(m *cell.Server) bool { return n.bad[m] != nil })
}

// injectUnderProbes returns nil if the fault was not done.
func (s *scheduler) injectUnderProbes(f fault) (*record.Trial, error) {
	configs := s.probeConfigs()
	ctx, cancel := context.WithTimeout(s.injector.ctx, RecoverWithin)
	defer cancel()
	probes, err := load.StartProbes(ctx, s.Layout, Addresses(s.Members()), s.ProbeIP, s.Language, configs)
	if err != nil {
		if s.injector.ctx.Err() == nil {
			s.violate("P10", fmt.Errorf("a cell that was well did not serve: %w", err))
		}
		return nil, nil
	}
	err = s.injector.inject(f)
	met, stopErr := probes.Stop()
	err = errors.Join(err, stopErr)
	trial := &record.Trial{Fault: *s.injector.note, Probes: met}
	if trial.End == 0 {
		return nil, err
	}
	for i, cfg := range configs {
		if cfg.SilentCacher {
			trial.Probes[i].Allowance = s.Leases.Cache
		}
		isItsProxy := func(v *cell.Server) bool { return v.Addr.String() == cfg.Cell }
		trial.Probes[i].Stranded = cfg.Placement == bastion.Pinned && slices.ContainsFunc(s.injector.victims, isItsProxy)
	}
	return trial, nil
}

// probeConfigs puts busy and idle probes, with short and long leases, at each
// proxy, at the master and at a follower. Those pinned to a proxy can go nowhere else.
func (s *scheduler) probeConfigs() (configs []load.ProbeConfig) {
	const busy, idle = 50 * time.Millisecond, 2 * time.Second
	const largeFile = 4 << 10 // several packets
	add := func(name string, cfg load.ProbeConfig) {
		for _, cfg.Lease = range []time.Duration{record.ShortestLease, bastion.DefaultSessionLease} {
			cfg.Name = name
			configs = append(configs, cfg)
		}
	}
	for _, at := range slices.Concat(s.Cell.Proxies, s.injector.masterFirst()[:2]) {
		add("a busy client of "+at.Name, load.ProbeConfig{Cell: at.Addr.String(), Placement: bastion.Sticky, Pace: busy})
		add("an idle client of "+at.Name, load.ProbeConfig{Cell: at.Addr.String(), Placement: bastion.Sticky, Pace: idle})
		add("a client of "+at.Name+" with a large file", load.ProbeConfig{Cell: at.Addr.String(), Placement: bastion.Sticky, Pace: time.Second, Size: largeFile})
	}
	for _, at := range s.Cell.Proxies {
		add("a client pinned to "+at.Name, load.ProbeConfig{Cell: at.Addr.String(), Placement: bastion.Pinned, Pace: busy})
	}
	everywhere := Addresses(slices.Concat(s.Cell.Proxies, s.Members()))
	add("a new client", load.ProbeConfig{Cell: everywhere, Pace: time.Second, Newcomer: true})
	add("a writer behind a silent cacher", load.ProbeConfig{Cell: everywhere, Pace: busy, SilentCacher: true})
	return configs
}

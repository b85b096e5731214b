package nemesis

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
)

const (
	commandTimeout = 3 * time.Second
	// stopWithin and proveWithin are how long a rolling restart waits at each step.
	stopWithin, proveWithin = 5 * time.Second, 3 * time.Second
)

var operatorFaults = []fault{
	{"handover", 6, false, (*striker).handOver},
	{"rolling_restart", 1, false, (*striker).rollingRestart},
	{"add_then_remove_member", 2, false, func(s *striker) error { return s.replaceMember(true) }},
	{"remove_then_add_member", 1, false, func(s *striker) error { return s.replaceMember(false) }},
}

// operate runs one of bastion's commands.
func (s *striker) operate(args ...string) error {
	argv := slices.Concat([]string{s.Program, "--cell", Addresses(s.Members()), "--timeout", commandTimeout.String()}, args)
	if out, err := cell.Command(argv).CombinedOutput(); err != nil {
		return fmt.Errorf("bastion %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

// handOver counts only if it works, which among other faults it need not.
func (s *striker) handOver() error {
	args := []string{"handover"}
	if s.rng.IntN(2) == 0 {
		args = append(args, s.aim(s.masterFirst()[1])[0].Name)
	}
	if s.operate(args...) != nil {
		return errNotNow
	}
	return nil
}

func (s *striker) rollingRestart() error {
	for _, r := range s.aim(s.someMembers()...) {
		if err := r.Terminate(stopWithin); err != nil {
			s.excuse(r, err)
		}
		if err := s.restartAndAwait(r); err != nil {
			return err
		}
	}
	return nil
}

// restartAndAwait gives the replica a while to be proven.
func (s *striker) restartAndAwait(r *cell.Server) error {
	stopped := history.Now()
	err := r.Restart()
	for err == nil && !s.provenSince(r, stopped) && history.Now().Sub(stopped) < proveWithin && sleep(s.ctx, pollPace) {
		continue
	}
	return err
}

// replaceMember puts the spare in the place of a member, which becomes the spare.
func (s *striker) replaceMember(addFirst bool) error {
	leaver, joiner := s.reserveChange()
	if leaver == nil {
		return errNotNow
	}
	s.note.Victims = leaver.Name + " by " + joiner.Name
	steps := []func() error{func() error { return s.add(joiner) }, func() error { return s.remove(leaver) }}
	if !addFirst {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		if err := step(); errors.Is(err, errStuck) {
			s.violate("recovery", err)
			return nil
		} else if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = leaver
	return nil
}

// reserveChange takes the leaver out of the reach of disk faults, or returns nil.
func (s *striker) reserveChange() (leaver, joiner *cell.Server) {
	members := s.someMembers()
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(members, func(r *cell.Server) bool { _, bad := s.bad[r]; return !bad })
	if s.spare == nil || !s.roomForBad() {
		return nil, nil
	}
	leaver, joiner = members[i], s.spare
	s.spare, s.leaver = nil, leaver
	return leaver, joiner
}

func (s *striker) add(joiner *cell.Server) error {
	if err := joiner.Restart(); err != nil {
		return err
	}
	if err := s.insist("member", "add", joiner.Name+"="+joiner.Addr.String()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = append(s.members, joiner)
	return nil
}

// remove leaves the old member running for a while, to make what trouble it can.
func (s *striker) remove(leaver *cell.Server) error {
	if err := s.insist("member", "remove", leaver.Name); err != nil {
		return err
	}
	s.mu.Lock()
	s.members = slices.DeleteFunc(s.members, func(r *cell.Server) bool { return r == leaver })
	s.leaver = nil
	s.mu.Unlock()
	s.hold()
	return errors.Join(leaver.Wipe(), os.RemoveAll(oldCopy(leaver)))
}

var errStuck = errors.New("a change of members could not be finished")

// insist runs a command until it works.
func (s *striker) insist(args ...string) error {
	giveUp := time.Now().Add(storm + RecoverWithin) // a lull is due by then, and stops the other faults
	for {
		err := s.operate(args...)
		if err == nil {
			return nil
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("%w: %w", errStuck, err)
		}
		time.Sleep(pollPace)
	}
}

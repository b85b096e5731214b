package nemesis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

// Chance seldom lines faults up as these do. Without them, a cell that
// ignored the rejoin rule or the grace period got through a minute's run.

var diskAndNetworkFaults = []fault{{"amnesiac_majority", 3, true, onDisk(harmful, (*injector).staleMajority)}}

// staleMajority has writes committed by r and two others, makes r forget
// them, and then leaves it with only the two that never had them (P7).
func (s *injector) staleMajority(r *cell.Server) error {
	others := slices.DeleteFunc(s.masterFirst(), func(m *cell.Server) bool { return m == r })
	informed, ignorant := addresses(others[:2]), addresses(others[2:])
	self := addresses([]*cell.Server{r})
	if err := errors.Join(os.RemoveAll(oldCopy(r)), copyDisk(oldCopy(r), r.Data)); err != nil {
		return err
	}
	if err := s.restartAndAwait(r); err != nil {
		return err
	}
	heal, err := cell.Cut(between(ignorant, informed))
	if err != nil {
		return err
	}
	sleep(s.ctx, time.Second)
	r.Kill()
	healSelf, err := cell.Cut(between(self, informed))
	if err != nil {
		return err
	}
	err = errors.Join(s.rollBack(r), r.Restart())
	sleep(s.ctx, 2*time.Second)
	r.Kill()
	return errors.Join(err, heal(), healSelf())
}

// restartBareMajority kills two members for the time being, and then the processes
// of the other three, which must serve again with no help (P10).
func (s *injector) restartBareMajority() error {
	return s.withSoundMembers(func(members []*cell.Server) error {
		rest, gone := members[:len(members)/2+1], members[len(members)/2+1:]
		killAtOnce(members)
		err := restart(rest)
		if err == nil {
			s.requireMaster(rest)
		}
		return errors.Join(err, restart(gone))
	})
}

// withSoundMembers gives a fault the sole use of all the members' disks, once those are known to be undamaged.
func (s *injector) withSoundMembers(do func(members []*cell.Server) error) error {
	members := s.reserveSoon(len(s.Members()), harmless)
	if members == nil {
		return errNotNow
	}
	defer s.release(members...)
	// A start finds any damage that is still hidden, after which that replica rightly has to wait.
	if err := s.killCell(); err != nil || !s.Recover(s.ctx) {
		return err
	}
	return do(members)
}

func (s *injector) requireMaster(among []*cell.Server) {
	if failure := awaitMaster(s.ctx, Addresses(among)); failure != nil && s.ctx.Err() == nil {
		s.violate("P10", failure)
	}
}

func awaitMaster(ctx context.Context, cell string) error {
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	var last bastion.Status
	for ok := true; ok; ok = sleep(ctx, pollPace) {
		status, err := bastion.FetchStatus(ctx, cell)
		if err == nil && status.Master != "" {
			return nil
		} else if err == nil {
			last = status
		}
	}
	return fmt.Errorf("a majority of restarted processes had no master after %v; they last said %+v", RecoverWithin, last)
}

// pauseThroughBlackout has clients miss a failover, and wake when their lease
// is out and the grace period is not (P6). No other server may be struck
// meanwhile, as each failover would start the grace period again.
func (s *injector) pauseThroughBlackout() error {
	victim := pick(s.rng, s.Clients)
	s.note.Victims = victim.Name
	victim.Pause()
	defer victim.Resume()
	err := s.killCell()
	sleep(s.ctx, s.Leases.Session+min(s.Leases.Grace/2, 2*time.Second))
	return err
}

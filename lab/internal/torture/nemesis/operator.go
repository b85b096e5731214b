package nemesis

import (
	"fmt"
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
	{"handover", 6, false, (*injector).handOver},
	{"rolling_restart", 1, false, (*injector).rollingRestart},
	{"add_then_remove_member", 3, false, changing((*injector).replaceMember)},
}

// operate runs one of bastion's commands, and keeps it away from any other cell.
func (n *Nemesis) operate(args ...string) error {
	n.console.RLock()
	defer n.console.RUnlock()
	return run(slices.Concat([]string{n.Program, "--cell", Addresses(except(n.Members(), n.lent)), "--timeout", commandTimeout.String()}, args))
}

// vouchForEmptyDisks runs 'bastion vouch --empty' if a status has just asked for it. Nobody ever vouches that a disk is current.
func (n *Nemesis) vouchForEmptyDisks() {
	if names := n.emptyDisksAskedFor(); len(names) > 0 {
		_ = n.operate(append([]string{"vouch", "--empty"}, names...)...) // if it fails, status goes on asking
	}
}

func (n *Nemesis) emptyDisksAskedFor() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.members {
		seen := n.statuses[r]
		_, names, asks := strings.Cut(seen.of(n.names[r]).Detail, "'bastion vouch --empty")
		if asks && history.Now().Sub(seen.asked) < 2*pollTimeout {
			return strings.Fields(strings.TrimSuffix(names, "'"))
		}
	}
	return nil
}

// run runs a command that should succeed.
func run(argv []string) error {
	if out, err := cell.Command(argv).CombinedOutput(); err != nil {
		return fmt.Errorf("bastion %s: %w: %s", strings.Join(argv[1:], " "), err, out)
	}
	return nil
}

func except(servers []*cell.Server, not ...*cell.Server) []*cell.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(r *cell.Server) bool { return slices.Contains(not, r) })
}

// handOver counts only if it works, which among other faults it need not.
func (s *injector) handOver() error {
	args := []string{"handover"}
	if s.rng.IntN(2) == 0 {
		args = append(args, s.nameOf(s.recordVictims(s.masterFirst()[1])[0]))
	}
	if s.operate(args...) != nil {
		return errNotNow
	}
	return nil
}

func (s *injector) rollingRestart() error {
	for _, r := range s.recordVictims(s.someMembers()...) {
		if err := r.Terminate(stopWithin); err != nil {
			s.explainExit(r, err)
		}
		if err := s.restartAndAwait(r); err != nil {
			return err
		}
	}
	return nil
}

// restartAndAwait gives the replica a while to be proven.
func (s *injector) restartAndAwait(r *cell.Server) error {
	stopped := history.Now()
	err := r.Restart()
	for err == nil && !s.provenSince(r, stopped) && history.Now().Sub(stopped) < proveWithin && sleep(s.ctx, pollPace) {
		continue
	}
	return err
}

package nemesis

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

// mistakes are what an operator should not do, and P13 allows for. Most leave a
// stray: a process that claims to be a member, and is not the one that the cell has.
var mistakes = slices.Concat(strayScenarios, []fault{
	{"start_removed_replica", 2, true, changing((*injector).startRemoved)},
	{"swap_directories", 2, true, changing((*injector).swapDirectories)},
	{"init_wiped_member", 1, false, onDisk(harmful, (*injector).initAgain)},
	{"rollback_across_change", 3, true, changing((*injector).rollBackAcrossChange)},
})

// strayScenarios are also done alone, at the end of a quiet period. Two masters need all six
// processes to be well for some seconds, which among other faults they seldom are.
var strayScenarios = []fault{
	{"reuse_name", 3, true, changing((*injector).reuseName)},
	{"copy_directory", 3, true, (*injector).copyDirectory},
}

// separation is time for replicas to give up their connections to a member that they
// cannot reach, after which they answer a stray of that name, and then to hold an election.
const separation = wire.LinkIdleTimeout + 2*time.Second

// separate cuts two sides apart for a while, where the machine permits that.
func (s *injector) separate(side, other []*cell.Server) error {
	wait := func() {
		sleep(s.ctx, separation)
		s.hold()
	}
	if !s.Network {
		wait()
		return nil
	}
	return cut(between(addresses(side), addresses(other)), wait)
}

// isolateWithStray gives a stray two members to itself. If it counted as a member, they would
// be a majority, and so would the rest, among whom is the member whose name it has.
func (s *injector) isolateWithStray(stray, namesake *cell.Server) error {
	others := except(s.someMembers(), namesake)
	slices.Reverse(others) // so that the stray's side more often has an election
	side := append(others[:2], stray)
	return s.separate(side, except(s.Members(), side...))
}

// reuseName replaces a member that is down by another of the same name. The old
// one then returns, and has never heard that it was removed.
func (s *injector) reuseName() error {
	reserved := s.reserve(1, harmless)
	if reserved == nil {
		return errNotNow
	}
	leaver, joiner := reserved[0], s.spare
	defer s.release(leaver)
	if err := s.emptySpare(); err != nil {
		return err
	}
	if !s.soon(s.copying.TryLock) {
		return errNotNow
	}
	defer s.copying.Unlock()
	if !s.soon(func() bool { return s.reserveUsedName(joiner) }) {
		return errNotNow
	}
	comeBack := s.takeDown(leaver)
	err := s.replaceUnderSameName(leaver)
	s.release(joiner)
	if err := errors.Join(err, comeBack()); err != nil {
		return err
	}
	return s.isolateWithStray(leaver, joiner)
}

// reserveUsedName reports whether there is room to remove a member, and then start
// an empty disk under its name. That is a bad disk of every membership that had the name.
func (n *Nemesis) reserveUsedName(joiner *cell.Server) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.bad) >= maxBad {
		return false
	}
	n.claim(joiner, harmful)
	return true
}

// takeDown kills or pauses a member until comeBack is called. It comes back by
// itself after a few seconds, since a cell that has all restarted needs every voter.
func (s *injector) takeDown(r *cell.Server) (comeBack func() error) {
	if s.rng.IntN(2) == 0 {
		r.Kill()
		comeBack = sync.OnceValue(r.Restart)
	} else {
		r.Pause()
		comeBack = sync.OnceValue(func() error {
			r.Resume()
			return nil
		})
	}
	time.AfterFunc(6*time.Second, func() { _ = comeBack() }) // the caller gets the same error
	return comeBack
}

// startRemoved starts the member that was last removed again, on its own disk.
func (s *injector) startRemoved() error {
	if _, err := os.Stat(s.spare.Data); err != nil {
		return errNotNow
	}
	s.recordVictims(s.spare)
	s.stopRemoved()
	s.lingering = true
	if err := s.spare.Restart(); err != nil {
		return err
	}
	return s.isolateWithStray(s.spare, nil)
}

// copyDirectory runs a copy of a member on another machine. The original is at
// first cut off, so that the others have only the copy to answer.
func (s *injector) copyDirectory() error {
	if !s.soon(s.copying.TryLock) {
		return errNotNow
	}
	defer s.copying.Unlock()
	reserved := s.reserveSoon(1, harmful)
	if reserved == nil {
		return errNotNow
	}
	original, stray := reserved[0], s.copyHost
	defer s.release(original)
	original.Kill()
	if err := errors.Join(os.RemoveAll(stray.Data), copyDisk(stray.Data, original.Data), s.restartAndAwait(original)); err != nil {
		return err
	}
	s.mu.Lock()
	s.names[stray], s.damaged[stray] = s.names[original], s.damaged[original]
	s.mu.Unlock()
	others := except(s.Members(), original)
	stray.SetCommand(s.Commands.Serve(s.node(stray), s.nodes(append(slices.Clip(others), stray))))
	defer stray.Kill()
	if err := stray.Restart(); err != nil {
		return err
	}
	return errors.Join(s.separate(reserved, others), s.isolateWithStray(stray, original))
}

// swapDirectories gives two members each other's disks, on which they must not
// start. The operator then swaps their names too, so that each runs at the
// other's address, and at last puts everything back.
func (s *injector) swapDirectories() error {
	pair := s.reserveSoon(2, harmless)
	if pair == nil {
		return errNotNow
	}
	defer s.release(pair...)
	a, b, members := pair[0], pair[1], s.Members()
	killAtOnce(pair)
	if err := swap(a.Data, b.Data); err != nil {
		return err
	}
	for _, r := range pair {
		s.expectRefusal(s.Commands.Serve(s.node(r), s.nodes(members)), "wrong data directory")
	}
	s.swapMembers(a, b)
	if err := restart(pair); err != nil {
		return err
	}
	s.hold()
	killAtOnce(pair)
	s.swapMembers(a, b)
	return errors.Join(swap(a.Data, b.Data), restart(pair))
}

func swap(a, b string) error {
	return errors.Join(os.Rename(a, a+".swap"), os.Rename(b, a), os.Rename(a+".swap", b))
}

// swapMembers has each of two machines run the other's member, and leaves the rest uninformed.
func (s *injector) swapMembers(a, b *cell.Server) {
	s.mu.Lock()
	s.names[a], s.names[b] = s.names[b], s.names[a]
	s.damaged[a], s.damaged[b] = s.damaged[b], s.damaged[a]
	s.mu.Unlock()
	for _, r := range []*cell.Server{a, b} {
		r.SetCommand(s.Commands.Serve(s.node(r), s.nodes(s.Members())))
	}
}

// expectRefusal runs a server that must exit by itself, and give a reason.
func (n *Nemesis) expectRefusal(argv []string, reason string) {
	var output strings.Builder
	cmd := cell.Command(argv)
	cmd.Stderr = &output
	exited, err := cell.Spawn(cmd, nil)
	if err == nil {
		timer := time.AfterFunc(RecoverWithin, func() { _ = cmd.Process.Kill() }) // it may have just exited
		defer timer.Stop()
		err = <-exited
	}
	if err == nil || !strings.Contains(output.String(), reason) {
		n.violate("P13", fmt.Errorf("%v did not refuse with %q (%v):\n%s", argv, reason, err, &output)) //nolint:errorlint // it may be nil
	}
}

// initAgain prepares a wiped member as if for a new cell, and runs it so for a
// while. Then the operator does what its log says, and empties the disk again.
func (s *injector) initAgain(r *cell.Server) error {
	members := append(except(s.Members(), r), r)
	if err := errors.Join(s.wipe(r), run(s.Commands.Found(s.node(r), s.nodes(members))), r.Restart()); err != nil {
		return err
	}
	s.hold()
	return r.Wipe()
}

// rollBackAcrossChange has two members forget that a third was replaced, and
// leaves them with only that one. The three are a majority of the membership that they know.
func (s *injector) rollBackAcrossChange() error {
	pair := s.reserveSoon(2, harmful)
	if pair == nil {
		return errNotNow
	}
	defer s.release(pair...)
	for _, r := range pair {
		r.Kill()
		if err := errors.Join(os.RemoveAll(oldCopy(r)), copyDisk(oldCopy(r), r.Data), s.restartAndAwait(r)); err != nil {
			return err
		}
	}
	if err := s.replaceMember(); err != nil {
		return err
	}
	killAtOnce(pair)
	if err := errors.Join(s.rollBack(pair[0]), s.rollBack(pair[1]), restart(pair)); err != nil {
		return err
	}
	return s.separate([]*cell.Server{pair[0], pair[1], s.spare}, except(s.Members(), pair...))
}

package nemesis

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

var errStuck = errors.New("a change of members could not be finished")

// changing makes a fault that has the sole right to change the members, and to use the spare machine.
func changing(do func(*injector) error) func(*injector) error {
	return func(s *injector) error {
		if !s.soon(s.changing.TryLock) {
			return errNotNow
		}
		defer s.changing.Unlock()
		err := do(s)
		if errors.Is(err, errStuck) {
			s.violate("recovery", err)
			return nil
		}
		return err
	}
}

// replaceMember replaces any member by one with a name that has not been used.
func (s *injector) replaceMember(addFirst bool) error {
	leaver := s.reserve(1, harmless)
	if leaver == nil {
		return errNotNow
	}
	defer s.release(leaver...)
	if !addFirst && !s.shrink() {
		return errNotNow
	}
	if err := s.emptySpare(); err != nil {
		return err
	}
	s.namesUsed++
	return s.replace(leaver[0], fmt.Sprint("r", s.namesUsed), addFirst)
}

// shrink reports whether the cell may go down to four voters, until the next replace ends.
func (n *Nemesis) shrink() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.shrunk = n.lost() <= 1
	return n.shrunk
}

// replace puts a new member on the empty spare machine, in the place of leaver,
// whose machine becomes the spare. The removed member is left running there, to
// make what trouble it can until the machine is next needed.
func (s *injector) replace(leaver *cell.Server, name string, addFirst bool) error {
	s.note.Victims += fmt.Sprintf(" (%s on %s is replaced by %s on %s)", s.nameOf(leaver), leaver.Name, name, s.spare.Name)
	first, second := func() error { return s.remove(leaver) }, func() error { return s.add(s.spare, name) }
	if addFirst {
		first, second = second, first
	}
	if err := first(); err != nil {
		return err
	}
	if err := second(); err != nil {
		return err
	}
	s.spare, s.lingering = leaver, true
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shrunk = false
	return nil
}

func (n *Nemesis) add(joiner *cell.Server, name string) error {
	n.mu.Lock()
	n.names[joiner] = name
	n.mu.Unlock()
	joiner.SetCommand(n.Commands.Serve(n.node(joiner), n.nodes(append(n.Members(), joiner))))
	if err := joiner.Restart(); err != nil {
		return err
	}
	if err := retry(func() error { return n.operate("member", "add", name+"="+joiner.Addr.String()) }); err != nil {
		return err
	}
	n.setMembers(append(n.Members(), joiner))
	return nil
}

func (n *Nemesis) remove(leaver *cell.Server) error {
	asked := false
	err := retry(func() error {
		err := n.operate("member", "remove", n.nameOf(leaver))
		if err != nil && asked && strings.Contains(err.Error(), "has no member") {
			return nil // an attempt that timed out has worked
		}
		asked = true
		return err
	})
	if err == nil {
		n.setMembers(except(n.Members(), leaver))
	}
	return err
}

// retry makes attempts until one works.
func retry(attempt func() error) error {
	giveUp := time.Now().Add(storm + RecoverWithin) // a quiet period is due by then, and stops the other faults
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("%w: %w", errStuck, err)
		}
		time.Sleep(pollPace)
	}
}

// setMembers also corrects each member's --members, for when it is next started.
func (n *Nemesis) setMembers(members []*cell.Server) {
	n.mu.Lock()
	n.members = members
	n.mu.Unlock()
	for _, m := range members {
		m.SetCommand(n.Commands.Serve(n.node(m), n.nodes(members)))
	}
}

// node describes a machine under the name of its member.
func (n *Nemesis) node(machine *cell.Server) cell.Node {
	return cell.Node{Name: n.nameOf(machine), Addr: machine.Addr, Data: machine.Data}
}

func (n *Nemesis) nodes(machines []*cell.Server) (nodes []cell.Node) {
	for _, m := range machines {
		nodes = append(nodes, n.node(m))
	}
	return nodes
}

// stopRemoved stops the removed member on the spare machine, if it is running.
func (n *Nemesis) stopRemoved() {
	if n.lingering {
		n.spare.Kill()
	}
	n.lingering = false
}

func (n *Nemesis) emptySpare() error {
	n.stopRemoved()
	n.mu.Lock()
	delete(n.bad, n.spare)
	n.mu.Unlock()
	return errors.Join(n.wipe(n.spare), os.RemoveAll(oldCopy(n.spare)))
}

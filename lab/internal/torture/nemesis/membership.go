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
func (s *injector) replaceMember() error {
	leaver := s.reserve(1, harmless)
	if leaver == nil {
		return errNotNow
	}
	defer s.release(leaver...)
	if err := s.emptySpare(); err != nil {
		return err
	}
	return s.replace(leaver[0], s.unusedName())
}

func (n *Nemesis) unusedName() string {
	n.namesUsed++
	return fmt.Sprint("r", n.namesUsed)
}

// replace puts a new member on the empty spare machine, in the place of leaver,
// whose machine becomes the spare. The removed member is left running there, to
// make what trouble it can until the machine is next needed.
func (s *injector) replace(leaver *cell.Server, name string) error {
	s.note.Victims += fmt.Sprintf(" (%s on %s is replaced by %s on %s)", s.nameOf(leaver), leaver.Name, name, s.spare.Name)
	if err := s.add(s.spare, name); err != nil {
		return err
	}
	if err := s.remove(leaver); err != nil {
		return err
	}
	s.spare, s.lingering = leaver, true
	return nil
}

// replaceUnderSameName is replace for a new member that is to have the leaver's name. The name is not
// free until another voter has taken the leaver's place, so one stands in on the machine for copies.
func (s *injector) replaceUnderSameName(leaver *cell.Server) error {
	name, standIn := s.nameOf(leaver), s.copyHost
	s.note.Victims += fmt.Sprintf(" (%s on %s is replaced by %s on %s)", name, leaver.Name, name, s.spare.Name)
	if err := os.RemoveAll(standIn.Data); err != nil {
		return err
	}
	defer standIn.Kill()
	if err := s.join(standIn, s.unusedName()); err != nil {
		return err
	}
	if err := s.remove(leaver); err != nil {
		return err
	}
	if err := s.add(s.spare, name); err != nil {
		return err
	}
	s.spare, s.lingering = leaver, true
	return s.remove(standIn)
}

// add makes a machine a member, which other faults may then strike.
func (n *Nemesis) add(joiner *cell.Server, name string) error {
	err := n.join(joiner, name)
	if err == nil {
		n.setMembers(append(n.Members(), joiner))
	}
	return err
}

func (n *Nemesis) join(joiner *cell.Server, name string) error {
	n.mu.Lock()
	n.names[joiner] = name
	n.mu.Unlock()
	joiner.SetCommand(n.Commands.Serve(n.node(joiner), n.nodes(append(n.Members(), joiner))))
	if err := joiner.Restart(); err != nil {
		return err
	}
	return retry(func() error { return n.operate("member", "add", name+"="+joiner.Addr.String()) })
}

func (n *Nemesis) remove(leaver *cell.Server) error {
	asked := false
	err := retry(func() error {
		err := n.operate("member", "remove", n.nameOf(leaver))
		if err != nil && strings.Contains(err.Error(), "--images-destroyed") {
			// The word is not quite true, but the budget counts a former member's old disk as a bad one.
			err = n.operate("member", "remove", n.nameOf(leaver), "--images-destroyed")
		}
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

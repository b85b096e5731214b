package nemesis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

// TwinPrefix begins the names of the directories that hold restored cells' logs.
const TwinPrefix = "restored-"

var twinFaults = []fault{{"restore_beside_cell", 1, true, (*injector).restoreBeside}}

// A twin is a second cell, restored from a backup while the first lives on. It
// has the same name, and three of the same members' names. One of its replicas
// even has the address of its namesake, and the two take turns there. So every
// replica, proxy and session of each cell keeps calling on one of the other.
type twin struct {
	dir      string
	lender   *cell.Server   // the first cell's member at the shared address
	replicas []*cell.Server // the first is at the shared address
	failed   chan error
}

func (s *injector) restoreBeside() error {
	// The lender's disk must be left alone: an empty one joins whichever cell first calls on it.
	reserved := s.reserveSoon(1, harmless)
	if reserved == nil {
		return errNotNow
	}
	defer s.release(reserved...)
	t, err := s.restoreTwin(reserved[0])
	if err != nil {
		return err
	}
	err = s.runTwin(t)
	killAtOnce(t.replicas)
	for _, r := range t.replicas {
		err = errors.Join(err, os.RemoveAll(r.Data))
	}
	for _, crash := range panics(t.replicas) {
		s.violate(crash.Promise, fmt.Errorf("in %s: %s", t.dir, crash.What))
	}
	select {
	case exit := <-t.failed:
		s.violate("exit", fmt.Errorf("in %s: %w", t.dir, exit))
	default:
	}
	return err
}

// restoreTwin prepares the disks. Restore refuses the name of the backup's own
// cell, so the backup is that of an empty cell of another name.
func (s *injector) restoreTwin(lender *cell.Server) (*twin, error) {
	dir, err := os.MkdirTemp(filepath.Dir(lender.Data), TwinPrefix)
	if err != nil {
		return nil, err
	}
	origin, backup := filepath.Join(dir, "origin"), filepath.Join(dir, "backup")
	err = errors.Join(
		run([]string{s.Program, "init", "--cell-name", "origin", "--name", "r1", "--members", "r1=127.0.0.1:1", "--data", origin}),
		run([]string{s.Program, "backup", "--data", origin, backup}),
		os.RemoveAll(origin))
	nodes := []cell.Node{s.node(lender)}
	for i, other := range except(s.someMembers(), lender)[:len(s.TwinMachines)] {
		nodes = append(nodes, cell.Node{Name: s.nameOf(other), Addr: s.TwinMachines[i].Addr})
	}
	t := &twin{dir: dir, lender: lender, failed: make(chan error, 1)}
	for _, node := range nodes {
		node.Data = filepath.Join(dir, node.Name)
		err = errors.Join(err, run(s.Commands.Restore(backup, node, nodes)))
		t.replicas = append(t.replicas, cell.NewServer(node, s.Commands.Serve(node, nodes), t.failed))
	}
	return t, err
}

func (s *injector) runTwin(t *twin) error {
	own := Addresses(t.replicas[1:])
	if err := restart(t.replicas[1:]); err != nil {
		return err
	}
	// A new cell needs every founder.
	if err := s.lend(t, func() error { return AwaitHealth(context.WithoutCancel(s.ctx), own, nil) }); err != nil {
		return err
	}
	violations, err := s.CheckTwin(own, t.dir, func() (err error) {
		for turn := 0; turn < 3 && err == nil; turn++ {
			s.hold()
			err = s.lend(t, func() error { return s.offerTwinsMaster(t) })
		}
		return err
	})
	for _, v := range violations {
		s.violate(v.Promise, fmt.Errorf("in %s: %s", t.dir, v.What))
	}
	return err
}

// offerTwinsMaster tries to move the twin's master to the shared address. Its epoch
// then rises, and its proxies and sessions will miss it there when the turn ends.
func (s *injector) offerTwinsMaster(t *twin) error {
	_ = run([]string{s.Program, "--cell", Addresses(t.replicas[1:]), "--timeout", commandTimeout.String(), "handover", t.replicas[0].Name}) // it may be cut off
	s.hold()
	return nil
}

// lend gives the shared address to the twin while a function runs.
func (s *injector) lend(t *twin, while func() error) error {
	s.stormy.RLock()
	defer s.stormy.RUnlock()
	s.setLent(t.lender)
	defer s.setLent(nil)
	t.lender.Kill()
	err := t.replicas[0].Restart()
	if err == nil {
		err = while()
	}
	t.replicas[0].Kill()
	return errors.Join(err, t.lender.Restart(), s.reclaimProxies())
}

func (n *Nemesis) setLent(r *cell.Server) {
	n.console.Lock()
	defer n.console.Unlock()
	n.lent = r
}

// reclaimProxies restarts each proxy that is not seen to be in the first cell.
// One that started during the twin's turn belongs to whichever cell it met first.
func (s *injector) reclaimProxies() (err error) {
	for _, p := range s.Cell.Proxies {
		if _, ok := s.statusAt(context.WithoutCancel(s.ctx), p); !ok {
			p.Kill()
			err = errors.Join(err, p.Restart())
		}
	}
	return err
}

package nemesis

import (
	"errors"
	"os"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

var diskFaults = []fault{
	{"wipe", 2, false, onDisk(harmful, (*injector).wipe)},
	{"rollback", 4, false, onDisk(harmful, (*injector).rollBack)},
	{"flip_bit_in_log", 2, false, onDisk(harmful, damage(logFiles, flipBit))},
	{"flip_bit_in_store", 2, false, onDisk(harmful, damage(storeFiles, flipBit))},
	{"tear_log", 2, false, onDisk(harmful, damage(lastLogFile, tear))},
	{"tear_store", 1, false, onDisk(harmful, damage(storeFiles, tear))},
}

// onDisk makes a fault of what is done to the disk of a replica that is down.
// Now and then the whole cell restarts with it, so that no replica
// remembers what the disk has forgotten.
func onDisk(h diskEffect, spoil func(*injector, *cell.Server) error) func(*injector) error {
	return func(s *injector) error {
		victims := s.reserve(1, h)
		if victims == nil {
			return errNotNow
		}
		victim := victims[0]
		victim.Kill()
		err := spoil(s, victim)
		if s.rng.IntN(4) == 0 { // half of these spare the witnesses
			s.note.Victims += " (and the cell killed)"
			err = errors.Join(err, s.killCell())
		}
		s.release(victim)
		return errors.Join(err, victim.Restart())
	}
}

func (n *Nemesis) wipe(r *cell.Server) error {
	n.mu.Lock()
	delete(n.damaged, r)
	n.mu.Unlock()
	return os.RemoveAll(r.Data)
}

func oldCopy(r *cell.Server) string { return r.Data + ".old" }

// rollBack puts back a copy of the disk. If none was kept from the last time,
// it takes one now and lets the replica run on for a while.
func (s *injector) rollBack(r *cell.Server) error {
	if _, err := os.Stat(oldCopy(r)); err != nil {
		if err := errors.Join(copyDisk(oldCopy(r), r.Data), r.Restart()); err != nil {
			return err
		}
		s.wait(4 * time.Second)
		r.Kill()
	}
	if err := os.RemoveAll(r.Data); err != nil {
		return err
	}
	if s.rng.IntN(2) == 0 {
		return os.Rename(oldCopy(r), r.Data)
	}
	return copyDisk(r.Data, oldCopy(r))
}

func copyDisk(to, from string) error {
	if err := os.MkdirAll(from, 0o700); err != nil { // a wiped replica may not have got that far
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

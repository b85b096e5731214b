package nemesis

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// maxBad is how many of five disks may be bad at once. A disk is bad from when
// it is spoiled until its replica is seen to be proven again.
const maxBad = 2

var diskFaults = []fault{
	{"wipe", 2, false, onDisk((*striker).wipe)},
	{"rollback", 4, false, onDisk((*striker).rollBack)},
	{"flip_bit_in_log", 2, false, onDisk(damage(logFiles, flipBit))},
	{"flip_bit_in_store", 2, false, onDisk(damage(storeFiles, flipBit))},
	{"tear_log", 2, false, onDisk(damage(lastLogFile, tear))},
	{"tear_store", 1, false, onDisk(damage(storeFiles, tear))},
}

// onDisk makes a fault of what is done to the disk of a replica that is down.
// Now and then the whole cell restarts with it, so that no replica
// remembers what the disk has forgotten.
func onDisk(spoil func(*striker, *cell.Server) error) func(*striker) error {
	return func(s *striker) error {
		victim := s.reserveDisk()
		if victim == nil {
			return errNotNow
		}
		victim.Kill()
		err := spoil(s, victim)
		if s.rng.IntN(8) == 0 {
			s.note.Victims += " (and the cell killed)"
			err = errors.Join(err, s.killCell())
		}
		s.mu.Lock()
		s.bad[victim] = history.Now()
		s.mu.Unlock()
		return errors.Join(err, victim.Restart())
	}
}

// reserveDisk chooses a member whose disk may go bad, or returns nil.
func (s *striker) reserveDisk() *cell.Server {
	members := s.someMembers()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range members {
		if _, bad := s.bad[r]; !bad && s.roomForBad() && r != s.leaver && slices.Contains(s.members, r) {
			s.bad[r] = history.Never
			return s.aim(r)[0]
		}
	}
	return nil
}

// roomForBad counts a change of members as one bad disk, as four replicas can bear only one.
func (n *Nemesis) roomForBad() bool {
	if n.spare == nil {
		return len(n.bad)+1 < maxBad
	}
	return len(n.bad) < maxBad
}

func (s *striker) wipe(r *cell.Server) error {
	s.mu.Lock()
	delete(s.damaged, r)
	s.mu.Unlock()
	return os.RemoveAll(r.Data)
}

func oldCopy(r *cell.Server) string { return r.Data + ".old" }

// rollBack puts back a copy of the disk. If none was kept from the last time,
// it takes one now and lets the replica run on for a while.
func (s *striker) rollBack(r *cell.Server) error {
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

package nemesis

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// maxBad is how many disks may be bad at once. It is fewer than a majority of
// every membership that the cell ever has, which always has five voters.
const maxBad = 2

// A diskEffect is what a fault does to a member's disk.
type diskEffect int

const (
	harmless diskEffect = iota // it only needs the disk to be left alone
	harmful                    // the disk is rolled back, copied, emptied or damaged
)

// A badDisk counts against maxBad until its replica is seen to be mended.
type badDisk struct {
	since history.Time // when the fault ended, or Never
	mark  uint64       // what a master had applied after that, or zero if none has been seen
}

// isRepaired takes in a status sample, and reports whether the member is proven and has
// applied an entry that was committed after the fault. To say that it is proven is
// not enough: it may not have heard that a copy of it has been admitted since.
func (d *badDisk) isRepaired(seen statusSample, member string) bool {
	if seen.asked <= d.since {
		return false
	}
	if d.mark == 0 {
		d.mark = seen.of(seen.Master).Applied
		return false
	}
	return proven(seen.of(member)) && seen.of(member).Applied > d.mark
}

// reserve chooses members with sound disks, and gives the fault in hand the sole
// use of those until it releases them. It returns nil if that cannot be done now.
func (s *injector) reserve(count int, h diskEffect) []*cell.Server {
	members := s.someMembers()
	s.mu.Lock()
	defer s.mu.Unlock()
	members = slices.DeleteFunc(members, func(r *cell.Server) bool {
		return s.busy[r] || s.bad[r] != nil || !slices.Contains(s.members, r)
	})
	if len(members) < count || h != harmless && len(s.bad)+count > maxBad {
		return nil
	}
	for _, r := range members[:count] {
		s.claim(r, h)
	}
	return s.recordVictims(members[:count]...)
}

// claim is used under n.mu.
func (n *Nemesis) claim(r *cell.Server, h diskEffect) {
	n.busy[r] = true
	if h != harmless {
		n.bad[r] = &badDisk{since: history.Never}
	}
}

// release undoes reserve. A disk that was harmed stays bad until it is mended.
func (n *Nemesis) release(machines ...*cell.Server) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range machines {
		delete(n.busy, r)
		if disk := n.bad[r]; disk != nil {
			disk.since = history.Now()
		}
	}
}

// soon reports whether try, which is made again and again, succeeds within a few
// seconds. Rare faults use it to compete with common ones for the bad disks.
func (s *injector) soon(try func() bool) bool {
	for giveUp := time.Now().Add(4 * time.Second); !try(); {
		if time.Now().After(giveUp) || !sleep(s.ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

// reserveSoon is reserve, with a wait for room.
func (s *injector) reserveSoon(count int, h diskEffect) (members []*cell.Server) {
	s.soon(func() bool {
		members = s.reserve(count, h)
		return members != nil
	})
	return members
}

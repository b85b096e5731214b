package node

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestCellHasTheRoomThatAMajorityHave(t *testing.T) {
	const logRoom = 1000
	room := func(n uint64) *pb.PeerSpace { return &pb.PeerSpace{DiskCap: n, MemoryCap: 2 * n, Writable: 3 * n} }
	full := &pb.PeerSpace{DiskCap: 1, MemoryCap: 2, Full: true}
	cell := func(n, writable int, isFull bool) master.Space {
		return master.Space{Cap: state.Footprint{Disk: n, Memory: 2 * n}, Limited: true, Writable: writable, Full: isFull}
	}
	for what, c := range map[string]struct {
		heard, away []*pb.PeerSpace
		want        master.Space
	}{
		"two small":             {[]*pb.PeerSpace{room(1), room(2), room(30), room(40), room(50)}, nil, cell(30, 90, false)},
		"two full":              {[]*pb.PeerSpace{full, full, room(30), room(40), room(50)}, nil, cell(30, 90, false)},
		"three full":            {[]*pb.PeerSpace{full, full, full, room(40), room(50)}, nil, cell(1, 0, true)},
		"two large are away":    {[]*pb.PeerSpace{room(10), room(20), room(30)}, []*pb.PeerSpace{room(40), room(50)}, cell(30, 30, false)},
		"one full and one away": {[]*pb.PeerSpace{full, room(20)}, []*pb.PeerSpace{room(30)}, cell(20, 0, true)},
		"older releases":        {[]*pb.PeerSpace{room(7), nil, nil}, nil, cell(7, 21, false)},
		"our log is behind":     {[]*pb.PeerSpace{room(500)}, nil, cell(500, logRoom, false)},
	} {
		s := spaceTracker{own: &Space{Cap: state.Footprint{Disk: 7, Memory: 14}, Store: 21}}
		members := []consensus.Member{{Name: "learner", Learner: true}}
		s.record("learner", &pb.PeerDigest{Index: 1, Space: full})
		for _, reports := range [][]*pb.PeerSpace{c.away, c.heard} {
			s.audits += staleAfter + 1
			for _, report := range reports {
				name := fmt.Sprint(len(members))
				members = append(members, consensus.Member{Name: name})
				s.record(name, &pb.PeerDigest{Index: 1, Space: report})
			}
		}
		if got := s.ofMajority(members, logRoom, state.Footprint{Disk: 5, Memory: 5}, nil); got != c.want {
			t.Errorf("%s: %+v, want %+v", what, got, c.want)
		}
	}
}

// Reports are kept only in memory, so after a restart of the cell the master has none but its own, and some may stay away.
func TestCapDoesNotMoveWhileVotersHaveYetToReport(t *testing.T) {
	for what, c := range map[string]struct {
		voters     int
		heard      []int // the master's first
		last, want int
	}{
		"only a small master":       {3, []int{7}, 100, 100},
		"a large one is away":       {3, []int{7, 100}, 100, 100},
		"a small one is away":       {3, []int{100, 7}, 7, 7},
		"two large ones are away":   {5, []int{100, 7, 7}, 100, 100},
		"a majority have grown":     {3, []int{100, 100}, 7, 100},
		"a majority have shrunk":    {3, []int{7, 7}, 100, 7},
		"the last cap is not known": {3, []int{7, 100}, 0, 7},
	} {
		s := spaceTracker{own: &Space{Cap: state.Footprint{Disk: c.heard[0]}}}
		var members []consensus.Member
		for i := range c.voters {
			members = append(members, consensus.Member{Name: fmt.Sprint(i)})
		}
		for i, limit := range c.heard {
			s.record(fmt.Sprint(i), &pb.PeerDigest{Index: 1, Space: &pb.PeerSpace{DiskCap: uint64(limit)}})
		}
		got := s.ofMajority(members, 0, state.Footprint{Disk: c.last}, nil)
		if got.Cap.Disk != c.want || got.Provisional != (len(c.heard) <= c.voters/2) {
			t.Errorf("%s: %+v", what, got)
		}
	}
}

// A restartedCell has three voters, of which "c" has been away since "a" and "b" restarted. "a" is master.
type restartedCell struct {
	spaces  spaceTracker
	lastCap state.Footprint
	saved   state.MemberCaps // by the ids 1, 2 and 3; there are none before cell version 3
}

// audit takes the caps that "a" and "b" report, and returns the cell's, which the next entry carries.
func (c *restartedCell) audit(a, b int) int {
	members := []consensus.Member{{Name: "a", ID: 1}, {Name: "b", ID: 2}, {Name: "c", ID: 3}}
	c.spaces.own = &Space{Cap: state.Footprint{Disk: a}}
	c.spaces.audits++
	for name, limit := range map[string]int{"a": a, "b": b} {
		c.spaces.record(name, &pb.PeerDigest{Index: uint64(c.spaces.audits), Space: &pb.PeerSpace{DiskCap: uint64(limit)}})
	}
	c.spaces.holdAssumption(members, c.lastCap, true)
	c.lastCap = c.spaces.ofMajority(members, 0, cmp.Or(c.spaces.assumed, c.lastCap), c.saved).Cap
	if c.saved != nil {
		c.saved = c.spaces.capsToSave(members, c.saved)
	}
	return c.lastCap.Disk
}

// wrongCap returns an error if the cap is not the true one.
func wrongCap(got, want int) error {
	if got != want {
		return fmt.Errorf("the cap is %d, though %d suits a majority", got, want)
	}
	return nil
}

func TestCapReturnsAfterAPassingChangeWhileAVoterIsAway(t *testing.T) {
	for what, c := range map[string]struct{ a, b, passing, want int }{
		"a dip":  {a: 7, b: 100, passing: 8, want: 100},
		"a rise": {a: 100, b: 7, passing: 100, want: 7},
	} {
		cell := restartedCell{lastCap: state.Footprint{Disk: c.want}}
		cell.audit(c.a, c.b)
		cell.audit(c.a, c.passing)
		if err := wrongCap(cell.audit(c.a, c.b), c.want); err != nil {
			t.Errorf("after %s: %v", what, err)
		}
	}
}

func TestCapReturnsAfterADipDuringWhichTheMasterChanged(t *testing.T) {
	cell := restartedCell{lastCap: state.Footprint{Disk: 100}, saved: state.MemberCaps{1: {Disk: 7}, 2: {Disk: 100}, 3: {Disk: 100}}}
	cell.audit(7, 8)
	cell.spaces = spaceTracker{}
	cell.audit(7, 8)
	if err := wrongCap(cell.audit(7, 100), 100); err != nil {
		t.Error(err)
	}
}

func TestCapFallsWithADiskWhileASmallVoterIsAway(t *testing.T) {
	cell := restartedCell{lastCap: state.Footprint{Disk: 100}, saved: state.MemberCaps{1: {Disk: 100}, 2: {Disk: 100}, 3: {Disk: 7}}}
	if err := wrongCap(cell.audit(100, 7), 7); err != nil {
		t.Error(err)
	}
}

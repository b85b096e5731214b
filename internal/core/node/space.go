package node

// Each replica says in its audit digests how much room it has. The master goes by what a majority
// of the voters have, so one replica with a small or full disk holds nobody back.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// StateFull is the state, in a status, of a replica that can do nothing until its disk has room.
const StateFull = "full"

// ErrDiskFull is why a node is halted whose replica could not open its data.
var ErrDiskFull = errors.New("the disk is full")

// staleAfter is for how many audits a replica's last word on its store counts.
const staleAfter = 5

// saveCapsEvery is how many audits pass between savings of the members' caps, which may change by a little at each.
const saveCapsEvery = 5

// nearlyFullPercent is how much of its cap a cell may use before status mentions it.
const nearlyFullPercent = 80

// Space is the room that this replica has, in bytes.
type Space struct {
	Cap   state.Footprint // that suits it
	Log   int             // what its disk can spare for the log
	Store int             // how much more its store can take for now
	// Full means that its store has no room, and cannot make any.
	Full bool
	// Stuck means that its disk has none at all.
	Stuck bool
	// Problem, unless empty, tells an operator what is wrong with the disk.
	Problem string
}

// A spaceTracker is what a replica knows of its own room and of the others'.
type spaceTracker struct {
	own     *Space                 // nil until it is known
	reports map[string]spaceReport // each replica's newest, ours included
	audits  int                    // that this replica has applied
	assumed state.Footprint        // the cap that a master takes unheard voters to have; if zero, that of the last entry
}

type spaceReport struct {
	space   *pb.PeerSpace // nil from a release that does not say
	index   uint64        // of the audit
	heardAt int           // spaceTracker.audits when it came
}

// SetSpace tells the node how much room it has. A node that is never told sets no limits.
func (n *Node) SetSpace(s Space) {
	n.spaces.own = &s
	n.consensus.SetDiskFull(s.Stuck)
	n.consensus.LimitLog(min(s.Log, n.cfg.Budget.Log()))
}

// NeedsRoom reports whether this replica's store should make room at any price: the cell
// has none for writes as it is, or the store is so far behind that the log will soon have none.
func (n *Node) NeedsRoom() bool {
	cell := n.spaces.ofCell(n.consensus, n.state)
	return cell.Limited && cell.Writable == 0 || n.consensus.LogIsFilling()
}

// report returns what to tell the others.
func (s *spaceTracker) report(logRoom int) *pb.PeerSpace {
	if s.own == nil {
		return nil
	}
	return &pb.PeerSpace{
		DiskCap: uint64(s.own.Cap.Disk), MemoryCap: uint64(s.own.Cap.Memory),
		Writable: uint64(max(0, min(logRoom, s.own.Store))), Full: s.own.Full || s.own.Stuck,
	}
}

func (s *spaceTracker) record(from string, d *pb.PeerDigest) {
	if s.reports == nil {
		s.reports = map[string]spaceReport{}
	}
	if d.Index > s.reports[from].index {
		s.reports[from] = spaceReport{d.Space, d.Index, s.audits}
	}
}

// ofMajority returns the room that a majority of the voters have. One that runs a release which does not say is taken to
// be like this one. One that has not been heard at all has the cap that was saved for it. If there is none,
// the cell's cap stays as near to the last one as the others' reports allow.
//
// A voter that is away counts toward the cap, so that this does not move as replicas come and go. But entries
// must be committed without it, so only those that have lately been heard count toward what can be written.
func (s *spaceTracker) ofMajority(members []consensus.Member, logRoom int, lastCap state.Footprint, saved state.MemberCaps) master.Space {
	own := s.report(logRoom)
	if own == nil {
		return master.Space{}
	}
	var disk, memory, writable []uint64
	voters, reported, withRoom, full := 0, 0, 0, 0
	for _, m := range members {
		if m.Learner {
			continue
		}
		voters++
		report, heard := s.reports[m.Name]
		space := cmp.Or(report.space, own)
		if heard {
			reported++
		}
		if limit, known := s.capOf(m, own, saved); known {
			disk, memory = append(disk, noLimitIfZero(uint64(limit.Disk))), append(memory, noLimitIfZero(uint64(limit.Memory)))
		}
		switch {
		case s.audits > report.heardAt+staleAfter:
		case space.Full:
			writable = append(writable, 0)
			full++
		default:
			writable = append(writable, space.Writable)
			withRoom++
		}
	}
	majority := voters/2 + 1
	return master.Space{
		Cap: state.Footprint{
			Disk:   capOfMajority(voters, disk, cmp.Or(uint64(lastCap.Disk), own.DiskCap)),
			Memory: capOfMajority(voters, memory, cmp.Or(uint64(lastCap.Memory), own.MemoryCap)),
		},
		Provisional: reported < majority,
		Limited:     true,
		// The master's own log must have room whatever the others have, or it could propose nothing.
		Writable: min(reachedBy(majority, writable), logRoom),
		Full:     withRoom < majority && withRoom+full >= majority,
	}
}

// capOf returns the cap that m last reported, to this process or else to an earlier master.
// A release that does not say is taken to have the figures in unsaid.
func (s *spaceTracker) capOf(m consensus.Member, unsaid *pb.PeerSpace, saved state.MemberCaps) (limit state.Footprint, known bool) {
	report, heard := s.reports[m.Name]
	if space := cmp.Or(report.space, unsaid); heard && space != nil {
		return state.Footprint{Disk: int(min(space.DiskCap, noLimit)), Memory: int(min(space.MemoryCap, noLimit))}, true
	}
	limit, known = saved[m.ID]
	return limit, known
}

// capsToSave includes the learners', which may be voters by the time that they are needed.
func (s *spaceTracker) capsToSave(members []consensus.Member, saved state.MemberCaps) state.MemberCaps {
	caps := state.MemberCaps{}
	for _, m := range members {
		if limit, known := s.capOf(m, nil, saved); known {
			caps[m.ID] = limit
		}
	}
	return caps
}

// capOfMajority returns the cap that suits a majority of so many voters, if those that have not reported have the assumed one.
func capOfMajority(voters int, caps []uint64, assumed uint64) int {
	for len(caps) < voters {
		caps = append(caps, noLimitIfZero(assumed))
	}
	return zeroIfNoLimit(reachedBy(voters/2+1, caps))
}

const noLimit = math.MaxInt / 2

func noLimitIfZero(limit uint64) uint64 { return cmp.Or(limit, noLimit) }

func zeroIfNoLimit(limit int) int {
	if limit == noLimit {
		return 0
	}
	return limit
}

// reachedBy returns the highest figure that n of them reach, or the lowest if there are fewer. It is at most noLimit.
func reachedBy(n int, figures []uint64) int {
	if len(figures) == 0 {
		return noLimit
	}
	slices.Sort(figures)
	return int(min(figures[max(len(figures)-n, 0)], noLimit)) // mutant:B1-reachedBy
}

// forgetAllBut drops the figures of replicas that are no longer members.
func (s *spaceTracker) forgetAllBut(members []consensus.Member) {
	maps.DeleteFunc(s.reports, func(name string, _ spaceReport) bool {
		return !slices.ContainsFunc(members, func(m consensus.Member) bool { return m.Name == name })
	})
}

// ofCell is ofMajority for the present members.
func (s *spaceTracker) ofCell(c *consensus.Node, st *state.State) master.Space {
	return s.ofMajority(c.Position().Members(), c.LogRoom(), cmp.Or(s.assumed, st.LastCap()), st.MemberCaps())
}

// holdAssumption keeps the cap that a master assumes for unheard voters from following its own entries. Those
// have caps that were worked out from the assumption, so a passing dip in one disk would lower it for good.
func (s *spaceTracker) holdAssumption(members []consensus.Member, lastCap state.Footprint, isMaster bool) {
	unheard := func(m consensus.Member) bool {
		_, heard := s.reports[m.Name]
		return !m.Learner && !heard
	}
	if isMaster && slices.ContainsFunc(members, unheard) {
		s.assumed = cmp.Or(s.assumed, lastCap)
	} else {
		s.assumed = state.Footprint{}
	}
}

// takeOffice is share for a new master. The cap may have moved since this replica was last master.
func (s *spaceTracker) takeOffice(c *consensus.Node, st *state.State, m *master.Master) {
	s.assumed = state.Footprint{}
	s.share(c, st, m)
}

// share tells m, unless it is nil, how much room the cell has.
func (s *spaceTracker) share(c *consensus.Node, st *state.State, m *master.Master) {
	s.forgetAllBut(c.Position().Members())
	s.holdAssumption(c.Position().Members(), st.LastCap(), m != nil)
	if m == nil {
		return
	}
	m.SetSpace(s.ofCell(c, st))
	if s.audits%saveCapsEvery == 0 {
		m.SetMemberCaps(s.capsToSave(c.Position().Members(), st.MemberCaps()))
	}
}

// describeOwn adds to a status what is wrong with this replica's disk. halted is why the replica has halted, if it has.
func (s *spaceTracker) describeOwn(status *pb.ReplicaStatus, halted error) {
	if s.own == nil {
		return
	}
	if s.own.Stuck && (halted == nil || errors.Is(halted, ErrDiskFull)) {
		status.State, status.Detail = StateFull, ""
	}
	status.Detail = addDetail(status.Detail, s.own.Problem)
}

// describeCell says what is wrong with the room that the cell has, if anything.
func describeCell(st *state.State, cell master.Space) string {
	used, limit := st.Size().Footprint, st.FileCap(cell.Cap)
	detail := addDetail(describeUse("disk", used.Disk, limit.Disk), describeUse("memory", used.Memory, limit.Memory))
	if cell.Full {
		return addDetail(detail, "most replicas' disks are full, so writes are refused")
	}
	return detail
}

func describeUse(resource string, used, limit int) string {
	if limit == 0 || used < limit/100*nearlyFullPercent {
		return ""
	}
	return fmt.Sprintf("the files take %d%% of the cell's %s cap of %s", 100*used/limit, resource, state.MiB(limit))
}

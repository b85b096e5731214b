package consensus

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// The history rules (P7 and P13 in a cell whose members change).
//
// After a power cut nobody has a proof, so the answers of every voter may elect a master (quorum.go). But
// old disks of any earlier set of voters see just the same, and former members' disks may hold anything.
// Three rules keep such a past from electing a master of its own:
//
//   - Expiry (stamp.go). That quorum is refused on a log whose last commit is over a week old, by the wall clock,
//     which is on no disk.
//   - Overlap (announce.go). Each set of unsuspended voters that has not expired includes at least half of the
//     present voters, who have all gone on from it. One of those has a sound disk, and refuses to go back.
//   - Announcement (announce.go). A change of voters is announced, and waits until those voters hold the announcement.
//     A log that ends between the two needs the answers of the voters to come as well. Only a master that has
//     committed in its term may withdraw an announcement, since until then the change may yet commit.
//
// model/identity checks them. sole.go has the rules for a sole voter, growth.go those for a growth on the word, and unstamped.go those for logs from before cell version 4.

// A history is what a log records for those rules. It is never changed in place.
type history struct {
	begun bool // the log has had a stamp
	// stamp is a time of day, in Unix nanoseconds, after which a committed entry of this log was proposed.
	// Before the first stamp it is when this disk was prepared, or zero if an earlier release did that.
	stamp     int64
	joining   []uint64 // the learners that a standing announcement names
	shrinking bool     // that announcement is of fewer voters: see baddisks.go
	guarded   bool     // see sole.go; false unless the cell allows for no bad disks
	pasts     []past
}

// A past is a set of unsuspended voters that the cell once had, and whose logs may not have expired.
type past struct {
	voters []uint64
	size   int           // with the suspended; zero unless the cell has declared its bad disks
	left   time.Duration // how much longer masters must count before it has surely expired; zero if it never will
}

// among returns the names of p's voters that are still among some members.
func (p past) among(members membership) (names []string) {
	for _, m := range members {
		if slices.Contains(p.voters, m.ID) {
			names = append(names, m.Name)
		}
	}
	return names
}

func (p past) overlaps(members membership, d declaration) bool {
	return len(p.among(members)) >= d.overlapNeeded(p, members)
}

// electsWithoutFormers reports whether old disks of some members could elect a master in p, beside empty ones for the rest: see vouch.go.
func (p past) electsWithoutFormers(members membership, d declaration) bool {
	staying, bareMajority := len(p.among(members)), len(p.voters)/2+1
	if p.size > 0 && d.countsEmptyDisks(p.size) { // mutant:declared-electsWithoutFormers
		return staying == len(p.voters) || staying > p.size/2
	}
	return staying == len(p.voters) || staying > bareMajority // mutant:vouch-electsWithoutFormers
}

// yieldsTo reports whether a later past asks all that p does: p has all of its voters, and was no larger.
func (p past) yieldsTo(later past) bool {
	isNew := func(id uint64) bool { return !slices.Contains(p.voters, id) }
	return !slices.ContainsFunc(later.voters, isNew) && p.size <= later.size // mutant:declared-yieldsTo
}

// present returns p's voters as they will count once they are past.
func (p Position) present() past {
	return p.founding.declared.pastOf(p.activeVoters(), p.members.voters())
}

// activeVoters returns the ids of the voters that are not suspended.
func (p Position) activeVoters() (ids []uint64) {
	for _, m := range p.members {
		suspended := p.admissions[m.ID].isSuspension() // mutant:history-activeVoters
		if !m.Learner && !suspended {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// with returns the history with a past that has just ended.
func (h history) with(ended past) history {
	needless := func(old past) bool { return old.left != 0 && old.yieldsTo(ended) }
	ended.left = pastLifetime
	h.pasts = append(slices.DeleteFunc(slices.Clone(h.pasts), needless), ended)
	return h
}

// historyAfter returns the history at next, which follows p by an admission or a change of membership.
func (p Position) historyAfter(next Position) history {
	h := next.history
	if ended := p.present(); h.begun && !ended.yieldsTo(next.present()) {
		h = h.with(ended) // mutant:history-historyAfter
	}
	if !slices.Equal(p.members.voterIDs(), next.members.voterIDs()) {
		// A change that some past does not overlap was made on the operator's word that this past's images are gone.
		h.pasts = slices.DeleteFunc(slices.Clone(h.pasts), func(old past) bool { return !old.overlaps(next.members, p.founding.declared) })
		if h.guarded && p.members.voters() == 1 { // the word was about every image
			h.pasts = nil
		}
		h.joining, h.shrinking = nil, false
	}
	return h
}

// historyAfterStamp returns the history that follows p by an entry with a stamp.
func (p Position) historyAfterStamp(encoded []byte) (history, error) {
	var s pb.PeerStamp
	if err := s.UnmarshalVT(encoded); err != nil {
		return history{}, err
	}
	h := history{begun: true, stamp: s.UnixNanos, joining: s.Joining, shrinking: s.Shrinking, guarded: p.history.guarded || s.Guarded}
	for _, old := range p.history.pasts {
		if left := old.left - time.Duration(s.ElapsedNanos); left > 0 {
			h.pasts = append(h.pasts, past{voters: old.voters, size: old.size, left: left})
		} else if old.left == 0 {
			h.pasts = append(h.pasts, old) // mutant:history-neverExpires
		}
	}
	if !p.history.begun {
		h = p.withUnstampedPasts(h, s.Undated)
	}
	if h.guarded && !p.history.guarded {
		h.pasts = p.withSoleVoters(h.pasts) // mutant:sole-historyAfterStamp
	}
	return h, nil
}

func (h history) proto() *pb.PeerHistory {
	if !h.begun && h.stamp == 0 {
		return nil
	}
	m := &pb.PeerHistory{Begun: h.begun, UnixNanos: h.stamp, Joining: h.joining, Shrinking: h.shrinking, Guarded: h.guarded}
	for _, p := range h.pasts {
		m.Pasts = append(m.Pasts, &pb.PeerPast{Voters: p.voters, Size: uint32(p.size), NanosLeft: int64(p.left)})
	}
	return m
}

func historyFrom(m *pb.PeerHistory) history {
	h := history{begun: m.GetBegun(), stamp: m.GetUnixNanos(), joining: m.GetJoining(), shrinking: m.GetShrinking(), guarded: m.GetGuarded()}
	for _, p := range m.GetPasts() {
		h.pasts = append(h.pasts, past{voters: p.GetVoters(), size: int(min(p.GetSize(), maxMembers)), left: time.Duration(p.GetNanosLeft())})
	}
	return h
}

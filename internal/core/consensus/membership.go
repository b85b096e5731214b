package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxMembers is room for seven voters and their replacements.
const maxMembers = 16

// A Member is one replica of the cell.
type Member struct {
	Name, Addr string
	// ID tells this member from any other that has had its name, or will.
	ID uint64
	// Learner means that it is still joining: it receives the log, but has no vote.
	Learner bool
	// Replaces names the member whose place it was added to take, if any. It only tells a command that is repeated from one that is mistaken.
	Replaces string
}

// String is for the operator's log.
func (m Member) String() string {
	if m.Learner {
		return m.Name + "=" + m.Addr + " (joining)"
	}
	return m.Name + "=" + m.Addr
}

func (m Member) peer() peer { return peer{name: m.Name, id: m.ID} }

// idOf returns raft's number for the replica called name. Deriving it lets a
// replica with an empty disk know its own. The number never leaves this process,
// and no two members have one name at once, so a name may be used again.
func idOf(name string) uint64 { return xxhash.Sum64String(name)>>3 | 1<<61 }

// nobody is a number that raft may be given, and that belongs to no replica.
const nobody uint64 = 1

// A membership is sorted by name, and never changed in place.
type membership []Member

func (ms membership) check() error {
	if ms.voters() == 0 || len(ms) > maxMembers {
		return fmt.Errorf("a cell needs from 1 to %d members, and a voter among them", maxMembers)
	}
	for i, m := range ms {
		if m.Name == "" || m.Addr == "" || m.ID == 0 {
			return errors.New("every member needs a name, an address and an id")
		}
		for _, earlier := range ms[:i] {
			if earlier.Name >= m.Name || idOf(earlier.Name) == idOf(m.Name) || earlier.Addr == m.Addr {
				return fmt.Errorf("members %q and %q clash: give each a name and an address of its own", earlier.Name, m.Name)
			}
		}
	}
	return nil
}

// find returns the place of the member called name, or -1.
func (ms membership) find(name string) int {
	return slices.IndexFunc(ms, func(m Member) bool { return m.Name == name })
}

// has reports whether there is a member with this name and id.
func (ms membership) has(name string, id uint64) bool {
	i := ms.find(name)
	return i >= 0 && ms[i].ID == id
}

func (ms membership) isVoter(name string) bool {
	i := ms.find(name)
	return i >= 0 && !ms[i].Learner
}

func (ms membership) voters() int {
	count := 0
	for _, m := range ms {
		if !m.Learner {
			count++
		}
	}
	return count
}

func (ms membership) voterIDs() (ids []uint64) {
	for _, m := range ms {
		if !m.Learner {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (ms membership) learners() (names []string) {
	for _, m := range ms {
		if m.Learner {
			names = append(names, m.Name)
		}
	}
	return names
}

func (ms membership) majority() int { return ms.voters()/2 + 1 }

func (ms membership) hasOddVoters() bool { return ms.voters()%2 == 1 }

// without returns the members other than those named.
func (ms membership) without(names ...string) membership {
	return slices.DeleteFunc(slices.Clone(ms), func(m Member) bool { return slices.Contains(names, m.Name) })
}

// promote returns the membership in which those named are voters.
func (ms membership) promote(names ...string) membership {
	promoted := slices.Clone(ms)
	for i, m := range promoted {
		promoted[i].Learner = m.Learner && !slices.Contains(names, m.Name)
	}
	return promoted
}

// votersBetween counts the voters after one name and before another, going
// round from the last to the first.
func (ms membership) votersBetween(after, before string) int {
	count := 0
	for _, m := range ms {
		between := after < m.Name && m.Name < before
		if after >= before {
			between = after < m.Name || m.Name < before
		}
		if between && !m.Learner {
			count++
		}
	}
	return count
}

func (ms membership) proto() *pb.PeerMembership {
	var p pb.PeerMembership
	for _, m := range ms {
		p.Members = append(p.Members, &pb.PeerMember{Name: m.Name, Addr: m.Addr, Id: m.ID, Learner: m.Learner, Replaces: m.Replaces})
	}
	return &p
}

func membershipFrom(p *pb.PeerMembership) (membership, error) {
	var ms membership
	for _, m := range p.GetMembers() {
		ms = append(ms, Member{Name: m.GetName(), Addr: m.GetAddr(), ID: m.GetId(), Learner: m.GetLearner(), Replaces: m.GetReplaces()})
	}
	return ms, ms.check()
}

// withRaftID returns the member that raft knows by a number, or the zero Member.
func (ms membership) withRaftID(id uint64) Member {
	for _, m := range ms {
		if idOf(m.Name) == id {
			return m
		}
	}
	return Member{}
}

package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// A memberHistory is what the logs of one cell have said of its members and their runs.
type memberHistory struct {
	members membership                  // the last that was committed
	removed map[string]consensus.Member // the last of each name
	past    []membership                // all that were ever proposed
	largest int                         // the most voters that a committed one has had
	shrunk  bool                        // one with two voters fewer has been proposed

	// These are indexes into past: see mayHoldAnything.
	present, settled, boundByWord int
	stamp                         time.Time // the last that was committed, or firstDay

	last     position               // of the last committed entry
	admitted map[uint64]admission   // each member's last that was committed, by id
	proposed map[uint64][]admission // all that any log has held, by id
	used     map[uint64]bool        // the ids that have been committed
	adopted  map[uint64]bool        // the ids that some disk has held
	voted    map[string]uint64      // the last term in which anybody voted under each name

	leaders map[uint64]uint64             // the run that has led each term
	votes   map[candidacy]map[uint64]bool // the ids that each was sent votes by
}

type position struct{ index, term uint64 }

func (p position) isAfter(other position) bool {
	return p.term > other.term || p.term == other.term && p.index > other.index
}

// An admission is an entry that names the run which speaks for a member.
type admission struct {
	position
	run uint64
}

// A candidacy is one run's bid for one term.
type candidacy struct{ run, term uint64 }

type membership []consensus.Member

func newMemberHistory() memberHistory {
	return memberHistory{
		stamp:    firstDay,
		removed:  map[string]consensus.Member{},
		admitted: map[uint64]admission{}, proposed: map[uint64][]admission{},
		used: map[uint64]bool{}, adopted: map[uint64]bool{}, voted: map[string]uint64{},
		leaders: map[uint64]uint64{}, votes: map[candidacy]map[uint64]bool{},
	}
}

func (r *memberHistory) found(founders membership) {
	r.remember(founders)
	r.adopt(founders)
}

func (r *memberHistory) remember(members membership) {
	if !slices.ContainsFunc(r.past, func(known membership) bool { return slices.Equal(known, members) }) {
		r.past = append(r.past, members)
	}
}

func (r *memberHistory) adopt(members membership) {
	for _, m := range r.members {
		if !members.has(m.Name) {
			r.removed[m.Name] = m
		}
	}
	r.members, r.largest = members, max(r.largest, members.voters())
	for _, m := range members {
		r.used[m.ID] = true
	}
	for i, known := range r.past {
		if slices.Equal(known, members) {
			r.present = i
		}
	}
	r.settled = min(r.settled, r.present)
}

// written takes an entry that has entered some replica's log.
func (r *memberHistory) written(e *raftpb.Entry) {
	if members, ok := membershipIn(e); ok {
		r.remember(members)
	} else if id, a, ok := admissionIn(e); ok && !slices.Contains(r.proposed[id], a) {
		r.proposed[id] = append(r.proposed[id], a)
	}
}

func (r *memberHistory) committed(e *raftpb.Entry) {
	r.last = position{e.GetIndex(), e.GetTerm()}
	if members, ok := membershipIn(e); ok {
		r.adopt(members)
	} else if id, a, ok := admissionIn(e); ok {
		r.admitted[id] = a
	} else if data, ok := payload(e, stampTag); ok {
		var stamp pb.PeerStamp
		must(stamp.UnmarshalVT(data))
		r.stamp = time.Unix(0, stamp.UnixNanos)
	}
}

// isLast reports whether a is a member's last admission, and none is left that may yet commit.
func (r *memberHistory) isLast(id uint64, a admission) bool {
	mayCommit := func(other admission) bool { return other.index > r.last.index && other.term >= r.last.term }
	return a.index != 0 && r.admitted[id].position == a.position && !slices.ContainsFunc(r.proposed[id], mayCommit)
}

func membershipIn(e *raftpb.Entry) (members membership, ok bool) {
	if e.GetType() != raftpb.EntryConfChange {
		return nil, false
	}
	var change raftpb.ConfChange
	var list pb.PeerMembership
	must(proto.Unmarshal(e.Data, &change))
	must(list.UnmarshalVT(change.Context))
	for _, m := range list.Members {
		members = append(members, consensus.Member{Name: m.Name, Addr: m.Addr, ID: m.Id, Learner: m.Learner})
	}
	return members, true
}

func admissionIn(e *raftpb.Entry) (id uint64, a admission, ok bool) {
	data, ok := payload(e, admissionTag)
	if !ok {
		return 0, a, false
	}
	var m pb.PeerAdmission
	must(m.UnmarshalVT(data))
	return m.Member, admission{position{e.GetIndex(), e.GetTerm()}, m.Run}, true
}

// find returns the member of that name, or the zero Member.
func (ms membership) find(name string) consensus.Member {
	if i := slices.IndexFunc(ms, func(m consensus.Member) bool { return m.Name == name }); i >= 0 {
		return ms[i]
	}
	return consensus.Member{}
}

func (ms membership) has(name string) bool { return ms.find(name).ID != 0 }

func (ms membership) without(names ...string) membership {
	return slices.DeleteFunc(slices.Clone(ms), func(m consensus.Member) bool { return slices.Contains(names, m.Name) })
}

func (ms membership) learners() membership {
	return slices.DeleteFunc(slices.Clone(ms), func(m consensus.Member) bool { return !m.Learner })
}

// hasVotersOf reports whether two memberships have the same voters.
func (ms membership) hasVotersOf(other membership) bool {
	shared := ms.count(func(m consensus.Member) bool { return other.find(m.Name) == m })
	return shared == ms.voters() && shared == other.voters()
}

// promote returns the membership in which some learners are voters.
func (ms membership) promote(learners ...consensus.Member) membership {
	promoted := slices.Clone(ms)
	for i, m := range promoted {
		promoted[i].Learner = m.Learner && !slices.Contains(learners, m)
	}
	return promoted
}

// count returns how many voters match.
func (ms membership) count(match func(consensus.Member) bool) (n int) {
	for _, m := range ms {
		if !m.Learner && match(m) {
			n++
		}
	}
	return n
}

func (ms membership) voters() int { return ms.count(func(consensus.Member) bool { return true }) }

func (ms membership) majority() int { return ms.voters()/2 + 1 }

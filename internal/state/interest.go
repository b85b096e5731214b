package state

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxInterests is how many names one session may cache or watch.
const MaxInterests = 1 << 16

// Interests come by the ten million, so they and their topics refer to one
// another by small numbers: pointers would be most of the garbage collector's
// work. Like a session's slot, a topic's differs from replica to replica.
type topics struct {
	byName map[string]int32
	bySlot []topic // zero where free
	free   []int32
}

// A topic is a name that somebody may cache. It is kept in step with the
// sessions' own lists, so that a new master has nothing to build (F1).
type topic struct {
	name     string
	sessions []int32 // their slots, in no order; never empty
}

// An interest is one session's leave to cache one name.
type interest struct {
	number uint64 // the client's; a removal must name it or a higher one (C1)
	topic  int32
	at     int32 // the topic's sessions[at] is this session
}

func (s *State) topic(in interest) *topic { return &s.topics.bySlot[in.topic] }

// Interested yields the sessions that may cache a name.
func (s *State) Interested(name string) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		t, ok := s.topics.byName[name]
		if !ok {
			return
		}
		slots := s.topics.bySlot[t].sessions
		if len(slots) >= manySessions {
			slots = ordered(slots, len(s.sessions.bySlot))
		}
		for _, slot := range slots {
			if !yield(s.sessions.bySlot[slot]) {
				return
			}
		}
	}
}

// manySessions is how many are worth visiting in order of slot, which is much
// the order that they have in memory.
const manySessions = 2048

// ordered returns distinct slots, all below the limit, in order. For half a
// million, a sort would take longer than the visit.
func ordered(slots []int32, limit int) []int32 {
	set := make([]uint64, limit/64+1)
	for _, slot := range slots {
		set[slot/64] |= 1 << (slot % 64)
	}
	out := make([]int32, 0, len(slots))
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			out = append(out, int32(i*64+bits.TrailingZeros64(word)))
		}
	}
	return out
}

// HasInterest reports whether the session's interest of that number, or a
// later one, is committed.
func (s *State) HasInterest(sess *Session, name string, number uint64) bool {
	i, ok := s.findInterest(sess, name)
	return ok && sess.interests[i].number >= number
}

func (s *State) findInterest(sess *Session, name string) (int, bool) {
	if t, ok := s.topics.byName[name]; ok {
		return sess.findTopic(t)
	}
	return 0, false
}

// findTopic returns where the interest in a topic is, or would be.
func (sess *Session) findTopic(t int32) (int, bool) {
	return slices.BinarySearchFunc(sess.interests, t, func(in interest, t int32) int { return cmp.Compare(in.topic, t) })
}

func (s *State) gainInterest(in *pb.Interest) {
	if sess := s.Session(in.Session); sess != nil && s.addInterest(sess, in.Name, in.Number, s.HasInterestRoom(sess)) {
		s.interestLog = append(s.interestLog, interestChange{sess.Token, in.Name, in.Number})
	}
}

// addInterest reports whether it changed anything. Without room it only renumbers.
func (s *State) addInterest(sess *Session, name string, number uint64, room bool) bool {
	if i, ok := s.findInterest(sess, name); ok {
		old := sess.interests[i].number
		sess.interests[i].number = max(old, number)
		return number > old
	}
	if !room || number == 0 {
		return false
	}
	in := interest{number: number, topic: s.topics.ensure(name)}
	t := s.topic(in)
	in.at, t.sessions = int32(len(t.sessions)), append(t.sessions, int32(sess.Slot))
	i, _ := sess.findTopic(in.topic)
	sess.interests = slices.Insert(sess.interests, i, in)
	s.sessions.interests++
	sess.account.interests++
	return true
}

// ensure returns the slot of a name's topic. New ones rise, so that loading a
// session mostly appends to its interests.
func (ts *topics) ensure(name string) int32 {
	t, ok := ts.byName[name]
	if ok {
		return t
	}
	if n := len(ts.free); n > 0 {
		t, ts.free = ts.free[n-1], ts.free[:n-1]
	} else {
		t, ts.bySlot = int32(len(ts.bySlot)), append(ts.bySlot, topic{})
	}
	ts.byName[name], ts.bySlot[t].name = t, name
	return t
}

func (s *State) loseInterest(in *pb.Interest) {
	sess := s.Session(in.Session)
	if sess == nil {
		return
	}
	if i, ok := s.findInterest(sess, in.Name); ok && sess.interests[i].number <= in.Number {
		s.dropInterest(sess, i)
	}
}

func (s *State) dropInterest(sess *Session, i int) {
	in := sess.interests[i]
	t := s.topic(in)
	s.interestLog = append(s.interestLog, interestChange{sess.Token, t.name, 0})

	last := len(t.sessions) - 1
	moved := s.sessions.bySlot[t.sessions[last]]
	j, _ := moved.findTopic(in.topic)
	moved.interests[j].at, t.sessions[in.at] = in.at, t.sessions[last]
	if t.sessions = t.sessions[:last]; last == 0 {
		delete(s.topics.byName, t.name)
		*t, s.topics.free = topic{}, append(s.topics.free, in.topic)
	}
	sess.interests = slices.Delete(sess.interests, i, i+1)
	s.sessions.interests--
	sess.account.interests--
}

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

const (
	noTopic = -1
	// firstInterests is the room that a session starts with, to spare it three growths.
	firstInterests = 8
	// maxOrderedInterests is how many a session keeps in order. To insert one among
	// 65,536 would move a megabyte, and an entry may have thousands.
	maxOrderedInterests = 1024
)

// Interests come by the ten million, so they and their topics refer to one
// another by small numbers: pointers would be most of the garbage collector's
// work. Like a session's slot, a topic's differs from replica to replica.
type topics struct {
	byName *index
	bySlot []topic // zero where free
	free   []int32
}

// A topic is a name that somebody may cache. It is kept in step with the
// sessions' own lists, so that a new master has nothing to build (F1).
type topic struct {
	name     string
	node     *node   // the tree's, if the name is the path of one
	sessions []int32 // their slots, in no order; never empty

	unreadable bool // see Memory; never set for a topic that was restored
}

// An interest is one session's leave to cache one name.
type interest struct {
	number uint64 // the client's; a removal must name it or a higher one (C1)
	topic  int32
	at     int32 // the topic's sessions[at] is this session
}

// find returns the slot of a name's topic, or noTopic.
func (ts *topics) find(name string) int32 {
	if t, ok := ts.byName.find(ts.byName.hashName(name), func(t int32) bool { return ts.bySlot[t].name == name }); ok {
		return t
	}
	return noTopic
}

// add returns the slot of a new topic. They rise, so that loading a session mostly appends to its interests.
func (ts *topics) add(name string, n *node) (t int32) {
	if last := len(ts.free) - 1; last >= 0 {
		t, ts.free = ts.free[last], ts.free[:last]
	} else {
		t, ts.bySlot = int32(len(ts.bySlot)), append(ts.bySlot, topic{})
	}
	ts.bySlot[t] = topic{name: name, node: n}
	ts.byName.add(ts.byName.hashName(name), t)
	return t
}

func (ts *topics) remove(t int32) {
	ts.byName.remove(ts.byName.hashName(ts.bySlot[t].name), t)
	ts.bySlot[t], ts.free = topic{}, append(ts.free, t)
}

// follow keeps a path's topic in step with the tree.
func (ts *topics) follow(path string, n *node) {
	if t := ts.find(path); t != noTopic {
		ts.bySlot[t].node = n
	}
}

func (s *State) topic(in interest) *topic { return &s.topics.bySlot[in.topic] }

// Interested yields the sessions that may cache a name.
func (s *State) Interested(name string) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		t := s.topics.find(name)
		if t == noTopic {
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
	out := make([]int32, 0, len(slots))
	for i, word := range newSlotSet(slots, limit) {
		for ; word != 0; word &= word - 1 {
			out = append(out, int32(i*64+bits.TrailingZeros64(word)))
		}
	}
	return out
}

// findTopic returns where the interest in a topic is, or would be.
func (sess *Session) findTopic(t int32) (int, bool) {
	if sess.positions != nil {
		if i, ok := sess.positions[t]; ok {
			return int(i), true
		}
		return len(sess.interests), false
	}
	return slices.BinarySearchFunc(sess.interests, t, func(in interest, t int32) int { return cmp.Compare(in.topic, t) })
}

// insertInterest puts an interest where findTopic said that it would be.
func (sess *Session) insertInterest(i int, in interest) {
	sess.interests = slices.Insert(sess.interests, i, in)
	switch {
	case sess.positions != nil:
		sess.positions[in.topic] = int32(i)
	case len(sess.interests) > maxOrderedInterests:
		sess.positions = make(map[int32]int32, len(sess.interests))
		for i, in := range sess.interests {
			sess.positions[in.topic] = int32(i)
		}
	}
}

// deleteInterest moves no interest to a later position.
func (sess *Session) deleteInterest(i int) {
	if sess.positions == nil {
		sess.interests = slices.Delete(sess.interests, i, i+1)
		return
	}
	last := len(sess.interests) - 1
	gone, moved := sess.interests[i], sess.interests[last]
	sess.interests[i], sess.positions[moved.topic] = moved, int32(i)
	delete(sess.positions, gone.topic)
	sess.interests = sess.interests[:last]
}

func (s *State) gainInterest(in *pb.Interest) {
	if sess := s.Session(in.Session); sess != nil && !sess.Ending() && s.addInterest(sess, in.Name, in.Number, s.HasInterestRoom(sess)) {
		s.register.note(sess.Token, in.Name, in.Number)
	}
}

// addInterest reports whether it changed anything. Without room it only renumbers.
func (s *State) addInterest(sess *Session, name string, number uint64, room bool) bool {
	in := interest{number: number, topic: s.topics.find(name)}
	i, ok := sess.findTopic(in.topic)
	if ok {
		old := sess.interests[i].number
		sess.interests[i].number = max(old, number)
		return number > old
	}
	if !room || number == 0 {
		return false
	}
	if in.topic == noTopic {
		in.topic = s.topics.add(name, s.tree.nodes[name])
		s.topic(in).unreadable = s.applying && !s.mayReadNear(sess, name)
		s.sessions.chargeTopic(sess, s.topic(in), +1)
		i, _ = sess.findTopic(in.topic)
	}
	if sess.interests == nil {
		sess.interests = make([]interest, 0, firstInterests)
	}
	t := s.topic(in)
	in.at, t.sessions = int32(len(t.sessions)), append(t.sessions, int32(sess.Slot))
	sess.insertInterest(i, in)
	s.sessions.interests++
	sess.account.interests++
	s.sessions.charge(sess.account, interestBytes)
	return true
}

func (s *State) loseInterest(in *pb.Interest) {
	sess := s.Session(in.Session)
	if sess == nil {
		return
	}
	if i, ok := sess.findTopic(s.topics.find(in.Name)); ok && sess.interests[i].number <= in.Number {
		s.dropInterest(sess, i)
		s.register.note(sess.Token, in.Name, 0)
	}
}

func (s *State) dropInterests(sess *Session) {
	for i := len(sess.interests) - 1; i >= 0; i-- {
		s.dropInterest(sess, i)
	}
}

func (s *State) dropInterest(sess *Session, i int) {
	in := sess.interests[i]
	t := s.topic(in)
	last := len(t.sessions) - 1
	moved := s.sessions.bySlot[t.sessions[last]]
	if in.at == 0 {
		s.sessions.chargeTopic(sess, t, -1)
		if last > 0 {
			s.sessions.chargeTopic(moved, t, +1)
		}
	}
	j, _ := moved.findTopic(in.topic)
	moved.interests[j].at, t.sessions[in.at] = in.at, t.sessions[last]
	if t.sessions = t.sessions[:last]; last == 0 {
		s.topics.remove(in.topic)
	}
	sess.deleteInterest(i)
	s.sessions.interests--
	sess.account.interests--
	s.sessions.charge(sess.account, -interestBytes)
}

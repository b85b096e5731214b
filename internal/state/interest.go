package state

import (
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxInterests is how many names one session may cache or watch.
const MaxInterests = 1 << 16

// A topic is a name that somebody may cache. It is kept in step with the
// sessions' own lists, so that a new master has nothing to build (F1).
type topic struct {
	name     string
	sessions []*Session // in no order; never empty
}

// An interest is one session's leave to cache one name.
type interest struct {
	topic  *topic
	number uint64 // the client's; a removal must name it or a higher one (C1)
	at     int32  // topic.sessions[at] is this session
	hash   uint32 // of the name, so that a search need not fetch others' names from memory
}

// Interested returns the sessions that may cache a name. The slice is good
// until the next Apply.
func (s *State) Interested(name string) []*Session {
	if t := s.topics[name]; t != nil {
		return t.sessions
	}
	return nil
}

// HasInterest reports whether the session's interest of that number, or a
// later one, is committed.
func (sess *Session) HasInterest(name string, number uint64) bool {
	i, ok := sess.findInterest(name)
	return ok && sess.interests[i].number >= number
}

func hashOf(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// findInterest returns where the interest in a name is, or would be.
func (sess *Session) findInterest(name string) (int, bool) {
	hash := hashOf(name)
	i := sort.Search(len(sess.interests), func(i int) bool {
		in := &sess.interests[i]
		return in.hash > hash || in.hash == hash && in.topic.name >= name
	})
	return i, i < len(sess.interests) && sess.interests[i].hash == hash && sess.interests[i].topic.name == name
}

func (s *State) gainInterest(in *pb.Interest) {
	if sess := s.Session(in.Session); sess != nil && s.addInterest(sess, in.Name, in.Number, s.HasInterestRoom(sess)) {
		s.interestLog = append(s.interestLog, interestChange{sess.Token, in.Name, in.Number})
	}
}

// addInterest reports whether it changed anything. Without room it only renumbers.
func (s *State) addInterest(sess *Session, name string, number uint64, room bool) bool {
	i, ok := sess.findInterest(name)
	if ok {
		old := sess.interests[i].number
		sess.interests[i].number = max(old, number)
		return number > old
	}
	if !room || number == 0 {
		return false
	}
	t := s.topics[name]
	if t == nil {
		t = &topic{name: name}
		s.topics[name] = t
	}
	sess.interests = slices.Insert(sess.interests, i, interest{t, number, int32(len(t.sessions)), hashOf(name)})
	t.sessions = append(t.sessions, sess)
	s.sessions.interests++
	sess.account.interests++
	return true
}

func (s *State) loseInterest(in *pb.Interest) {
	sess := s.Session(in.Session)
	if sess == nil {
		return
	}
	if i, ok := sess.findInterest(in.Name); ok && sess.interests[i].number <= in.Number {
		s.dropInterest(sess, i)
	}
}

func (s *State) dropInterest(sess *Session, i int) {
	t, at := sess.interests[i].topic, sess.interests[i].at
	last := len(t.sessions) - 1
	moved := t.sessions[last]
	j, _ := moved.findInterest(t.name)
	moved.interests[j].at = at
	t.sessions[at] = moved
	if t.sessions = slices.Delete(t.sessions, last, last+1); last == 0 {
		delete(s.topics, t.name)
	}
	sess.interests = slices.Delete(sess.interests, i, i+1)
	s.sessions.interests--
	sess.account.interests--
	s.interestLog = append(s.interestLog, interestChange{sess.Token, t.name, 0})
}

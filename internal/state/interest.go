package state

import (
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxInterests is how many names one session may cache or watch.
const MaxInterests = 1 << 16

// A topic is a name that somebody may cache. Interest is not replicated: only
// the master notes it, and it is in no entry, record or audit.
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
// later one, has been noted.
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

// GainInterest notes that a session may cache a name, if it has room for that.
func (s *State) GainInterest(sess *Session, name string, number uint64) {
	s.addInterest(sess, name, number, s.HasInterestRoom(sess))
}

// ClearInterest forgets what a master has noted.
func (s *State) ClearInterest() {
	if len(s.topics) == 0 {
		return
	}
	s.topics, s.sessions.interests = map[string]*topic{}, 0
	for _, sess := range s.Slots() {
		if sess != nil {
			sess.interests, sess.account.interests = nil, 0
		}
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

// LoseInterest removes an interest, unless a later one has taken its place.
func (s *State) LoseInterest(in *pb.Interest) {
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
}

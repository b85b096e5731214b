package state

// Interests come by the million when a fleet starts. With a record for each, in
// no order of key, the store took more CPU than all else that a follower does. So
// they are saved as a register: notes of each gain and loss, in the order of the
// log, and many to a page. Loading plays the pages back, and passes over the
// notes of sessions that have ended.
//
// Once most notes are out of date, a sweep goes round the sessions and notes all
// their interests afresh. When it is done, no page from before it is needed:
//
//	... deleted │ first ... │ sweepFrom ... last
//
// Nothing here depends on slots, or on when changes are taken, so the register
// too is a function of the log. The exception, from cell version 2, is a session with
// too many interests to note in one entry. Each replica notes those a part at a time, in
// an order of its own. Their pages then differ, but play back to the same interests.

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	pageNotes = 64
	// A sweep makes two notes for each of an entry's own, and so many more.
	sweepNotes = 16
	// allNames is noted as lost when a session ends. A client that chooses its
	// nonces can give a later session the same token, and so the same notes.
	allNames = ""
)

// registerKey is that of the register's bounds, and begins those of its pages.
// Earlier releases had a record for each interest, with a token where this has zeros.
const registerKey = string(rune(kindInterest)) + "\x00\x00\x00\x00\x00\x00\x00\x00"

var errPage = errors.New("it is not a page of interests")

func pageKey(page uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(registerKey), page))
}

type register struct {
	first, last uint64 // the pages that are needed
	sweepFrom   uint64 // the page at which the sweep began
	swept       uint64 // the ID of the last session that it noted; 0 if none has begun
	ahead       int    // its work beyond its pace, since most sessions are noted all at once

	// The session that is being noted in parts, if any, and how many of its first
	// interests are left. These are not saved: after a restart it is noted again.
	partID   uint64
	partLeft int

	// As of the last take:
	changed  bool
	oldFirst uint64
	pages    []*pb.RegisterPage // those that may have changed, up to the last; never empty
}

func newRegister() register { return register{pages: []*pb.RegisterPage{{}}} }

func (r *register) lastPage() *pb.RegisterPage { return r.pages[len(r.pages)-1] }

// note records the number that an interest now has, or 0 if it has gone.
func (r *register) note(token uint64, name string, number uint64) {
	p := r.lastPage()
	if len(p.Names) == pageNotes {
		p = &pb.RegisterPage{Sessions: make([]uint64, 0, pageNotes), Names: make([]string, 0, pageNotes), Numbers: make([]uint64, 0, pageNotes)}
		r.pages, r.last = append(r.pages, p), r.last+1
	}
	p.Sessions, p.Names, p.Numbers = append(p.Sessions, token), append(p.Names, name), append(p.Numbers, number)
	r.changed = true
}

// sweep does an entry's part, which is enough to outrun the entry's own notes.
func (s *State) sweep(b *pb.Batch) {
	r := &s.register
	if int(r.last-r.first)*pageNotes <= 2*s.sessions.interests+pageNotes {
		return
	}
	if r.changed = true; r.swept == 0 && r.partID == 0 {
		r.sweepFrom = r.last
	}
	if r.ahead -= 2*(len(b.Gained)+len(b.Lost)+len(b.Commands)) + sweepNotes; r.ahead >= 0 {
		return
	}
	s.sessions.byID.AscendGreaterOrEqual(numbered{id: r.swept + 1}, func(next numbered) bool {
		sess := s.sessions.bySlot[next.slot]
		if sess.positions != nil && s.bounded() {
			s.notePart(sess)
		} else {
			s.noteAfresh(sess)
			r.swept, r.ahead = sess.ID, r.ahead+1+len(sess.interests)
		}
		return r.ahead < 0
	})
	if r.ahead < 0 { // it ran out of sessions
		r.first, r.swept, r.ahead, r.partID = r.sweepFrom, 0, 0, 0
	}
}

func (s *State) noteAfresh(sess *Session) {
	byName := func(a, b interest) int { return strings.Compare(s.topic(a).name, s.topic(b).name) }
	for _, in := range slices.SortedFunc(slices.Values(sess.interests), byName) {
		s.register.note(sess.Token, s.topic(in).name, in.number)
	}
}

// notePart notes as many of a session's interests as the sweep's pace asks for. It goes from the
// last to the first, and so misses none: an interest that has a position moves only to an earlier one.
func (s *State) notePart(sess *Session) {
	r := &s.register
	if r.partID != sess.ID {
		r.partID, r.partLeft = sess.ID, len(sess.interests)
	}
	r.partLeft = min(r.partLeft, len(sess.interests))
	for ; r.partLeft > 0 && r.ahead < 0; r.ahead++ {
		r.partLeft--
		in := sess.interests[r.partLeft]
		r.note(sess.Token, s.topic(in).name, in.number)
	}
	if r.partLeft == 0 {
		r.swept = sess.ID
	}
}

// take returns the register as it is, in a copy that no later note alters.
func (r *register) take() register {
	taken, p := *r, r.lastPage()
	r.pages = []*pb.RegisterPage{{Sessions: p.Sessions, Names: p.Names, Numbers: p.Numbers}}
	r.changed, r.oldFirst = false, r.first
	return taken
}

// changes returns the records that bring the store from the take before to this one.
func (r *register) changes() (records []changedRecord) {
	if !r.changed {
		return nil
	}
	bounds := &pb.RegisterRecord{First: r.first, SweepFrom: r.sweepFrom, Swept: r.swept, Ahead: uint32(r.ahead)}
	records = append(records, changedRecord{key: registerKey, value: bounds})
	for page := r.oldFirst; page < r.first; page++ {
		records = append(records, changedRecord{key: pageKey(page)})
	}
	for i, p := range r.pages {
		if page := r.last - uint64(len(r.pages)-1-i); page >= r.first {
			records = append(records, changedRecord{key: pageKey(page), value: p})
		}
	}
	return records
}

func (s *State) restoreInterests(key string, value []byte) error {
	page, ok := strings.CutPrefix(key, registerKey)
	switch {
	case !ok:
		return s.convertInterest(key, value)
	case page != "":
		return s.restorePage(page, value)
	}
	var saved pb.RegisterRecord
	err := decode(&saved, value)
	r := &s.register
	r.first, r.oldFirst, r.sweepFrom, r.swept, r.ahead = saved.First, saved.First, saved.SweepFrom, saved.Swept, int(saved.Ahead)
	return err
}

func (s *State) restorePage(page string, value []byte) error {
	p := &pb.RegisterPage{}
	if err := decode(p, value); err != nil {
		return err
	}
	if n := len(p.Names); len(page) != 8 || n > pageNotes || len(p.Sessions) != n || len(p.Numbers) != n {
		return errPage
	}
	s.register.last, s.register.pages[0] = binary.BigEndian.Uint64([]byte(page)), p
	s.warmer.Sessions(p.Sessions...)
	s.warmer.Names(p.Names...)
	s.warmer.warmChanges(s)
	for i, name := range p.Names {
		switch sess := s.Session(p.Sessions[i]); {
		case sess == nil:
		case name == allNames:
			s.dropInterests(sess)
		case p.Numbers[i] != 0:
			s.addInterest(sess, name, p.Numbers[i], true) // whatever the quota is now
		default:
			if at, ok := sess.findTopic(s.topics.find(name)); ok {
				s.dropInterest(sess, at)
			}
		}
	}
	return nil
}

// convertInterest moves an earlier release's record into the register, as of the next save.
func (s *State) convertInterest(key string, value []byte) error {
	var in pb.Interest
	if err := in.UnmarshalVT(value); err != nil {
		return err
	}
	sess := s.sessionIn(key[1:])
	if sess == nil {
		return errOrphan
	}
	name := key[1+tokenLen:]
	s.addInterest(sess, name, in.Number, true)
	s.register.note(sess.Token, name, in.Number)
	s.dirty[key] = struct{}{}
	return nil
}

package state

// Interests come by the million when a fleet starts. With a record for each, in
// no order of key, the store took more CPU than all else that a follower does. So
// they are saved as a log of their own, which has an event
// for each addition and removal, in the order of the entries, and many to a page. Loading
// replays the pages, and skips the events of sessions that have ended.
//
// Once most events are out of date, or most of their bytes, a compaction goes round the sessions
// and logs all their interests again. When it is done, no page from before it is needed:
//
//	... deleted │ first ... │ compactFrom ... last
//
// Nothing here depends on slots, or on when changes are taken, so the interest log
// too is a function of the entries. The exception, from cell version 2, is a session with
// too many interests to log in one entry. Each replica logs those a part at a time, in
// an order of its own. Their pages then differ, but replay to the same interests.

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	pageEvents = 64
	// A compaction makes two events for each of an entry's own, and so many more.
	compactionEvents = 16
	// Names differ in length, so it also has a pace in bytes. While the log has over twice the bytes that it needs,
	// and spareLogBytes, a compaction logs compactionPace bytes for each of an entry's own, and compactionBytes more.
	spareLogBytes   = 256 << 10
	compactionPace  = 4
	compactionBytes = 16 << 10
	// So a compaction begins with twice the bytes that are needed. It logs those again, and all that is
	// added meanwhile, which is a quarter of what it logs. That makes 2 + 4/3 + 1/3 times what is needed.
	interestLogGrowth = 4
	// allNames is logged as removed when a session ends. A client that chooses its
	// nonces can give a later session the same token, and so the same events.
	allNames = ""
)

// interestLogKey is that of the interest log's bounds, and begins those of its pages.
// Earlier releases had a record for each interest, with a token where this has zeros.
const interestLogKey = string(rune(kindInterest)) + "\x00\x00\x00\x00\x00\x00\x00\x00"

var errPage = fmt.Errorf("%w: it is not a page of interests", ErrCorrupt)

// eventBytes returns the most that an event takes in the store, with its part of a page's key.
func eventBytes(name string) int { return 24 + len(name) }

// InterestWork returns how many bytes of the interest log an entry may have to write for each interest that it adds or removes.
func InterestWork(name string) int { return compactionPace * eventBytes(name) }

func pageBytesOf(p *pb.InterestLogPage) (bytes int) {
	for _, name := range p.Names {
		bytes += eventBytes(name)
	}
	return bytes
}

func pageKey(page uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(interestLogKey), page))
}

// An interestLog is the bounds of the saved pages, the progress of the compaction, and the pages that are not yet saved.
type interestLog struct {
	first, last uint64 // the pages that are needed
	compactFrom uint64 // the page at which the compaction began
	compactedID uint64 // the ID of the last session that it logged; 0 if none has begun
	credit      int    // its work beyond its pace, since most sessions are logged all at once

	// The eventBytes of all pages from first, and of those from compactFrom. These follow from the pages.
	bytes, compactedBytes int

	// The session that is being logged in parts, if any, and how many of its first
	// interests are left. These are not saved: after a restart it is logged again.
	partID   uint64
	partLeft int

	// As of the last take:
	changed  bool
	oldFirst uint64
	pages    []*pb.InterestLogPage // those that may have changed, up to the last; never empty
}

func newInterestLog() interestLog { return interestLog{pages: []*pb.InterestLogPage{{}}} }

func (l *interestLog) lastPage() *pb.InterestLogPage { return l.pages[len(l.pages)-1] }

// append records the number that an interest now has, or 0 if it has gone.
func (l *interestLog) append(token uint64, name string, number uint64) {
	p := l.lastPage()
	if len(p.Names) == pageEvents {
		p = &pb.InterestLogPage{Sessions: make([]uint64, 0, pageEvents), Names: make([]string, 0, pageEvents), Numbers: make([]uint64, 0, pageEvents)}
		l.pages, l.last = append(l.pages, p), l.last+1
	}
	p.Sessions, p.Names, p.Numbers = append(p.Sessions, token), append(p.Names, name), append(p.Numbers, number)
	l.bytes += eventBytes(name)
	l.compactedBytes += eventBytes(name)
	l.changed = true
}

// isBehind reports whether a compaction has yet to do an entry's part, which ends when the log has grown to so many bytes.
func (l *interestLog) isBehind(goal int) bool { return l.credit < 0 || l.bytes < goal }

// compactLog does an entry's part, which is enough to outrun the entry's own events. Those took so many bytes.
func (it *InterestTable) compactLog(b *pb.Batch, added int) {
	l := &it.log
	goal := 0
	if l.bytes > 2*it.bytes+spareLogBytes {
		goal = l.bytes + compactionPace*added + compactionBytes
	} else if int(l.last-l.first)*pageEvents <= 2*it.count+pageEvents {
		return
	}
	l.changed = true
	if l.compactedID == 0 && l.partID == 0 {
		l.compactFrom, l.compactedBytes = l.last, pageBytesOf(l.lastPage())
	}
	l.credit -= 2*(len(b.AddedInterests)+len(b.RemovedInterests)+len(b.Commands)) + compactionEvents
	if !l.isBehind(goal) {
		return
	}
	it.sessions.byID.AscendGreaterOrEqual(idAndSlot{id: l.compactedID + 1}, func(next idAndSlot) bool {
		sess := it.sessions.bySlot[next.slot]
		if sess.positions != nil && it.meta.boundsWork() {
			it.relogPart(sess, goal)
		} else {
			it.relogAll(sess)
			l.compactedID, l.credit = sess.ID, l.credit+1+len(sess.interests)
		}
		return l.isBehind(goal)
	})
	if l.isBehind(goal) { // it ran out of sessions
		l.first, l.compactedID, l.credit, l.partID = l.compactFrom, 0, 0, 0
		l.bytes = l.compactedBytes
	}
}

func (it *InterestTable) relogAll(sess *Session) {
	byName := func(a, b interest) int { return strings.Compare(it.topic(a).name, it.topic(b).name) }
	for _, in := range slices.SortedFunc(slices.Values(sess.interests), byName) {
		it.log.append(sess.Token, it.topic(in).name, in.number)
	}
}

// relogPart logs as many of a session's interests as the compaction's pace asks for. It goes from the
// last to the first, and so misses none: an interest that has a position moves only to an earlier one.
func (it *InterestTable) relogPart(sess *Session, goal int) {
	l := &it.log
	if l.partID != sess.ID {
		l.partID, l.partLeft = sess.ID, len(sess.interests)
	}
	l.partLeft = min(l.partLeft, len(sess.interests))
	for ; l.partLeft > 0 && l.isBehind(goal); l.credit++ {
		l.partLeft--
		in := sess.interests[l.partLeft]
		l.append(sess.Token, it.topic(in).name, in.number)
	}
	if l.partLeft == 0 {
		l.compactedID = sess.ID
	}
}

// take returns the interest log as it is, in a copy that no later event alters.
func (l *interestLog) take() interestLog {
	taken, p := *l, l.lastPage()
	l.pages = []*pb.InterestLogPage{{Sessions: p.Sessions, Names: p.Names, Numbers: p.Numbers}}
	l.changed, l.oldFirst = false, l.first
	return taken
}

// changes returns the records that bring the store from the take before to this one.
func (l *interestLog) changes() (records []changedRecord) {
	if !l.changed {
		return nil
	}
	bounds := &pb.InterestLogRecord{First: l.first, CompactFrom: l.compactFrom, CompactedId: l.compactedID, Credit: uint32(l.credit)}
	records = append(records, changedRecord{key: interestLogKey, value: bounds})
	for page := l.oldFirst; page < l.first; page++ {
		records = append(records, changedRecord{key: pageKey(page)})
	}
	for i, p := range l.pages {
		if page := l.last - uint64(len(l.pages)-1-i); page >= l.first {
			records = append(records, changedRecord{key: pageKey(page), value: p})
		}
	}
	return records
}

// restore takes the record of the bounds.
func (l *interestLog) restore(value []byte) error {
	var saved pb.InterestLogRecord
	err := decode(&saved, value)
	l.first, l.oldFirst, l.compactFrom, l.compactedID, l.credit = saved.First, saved.First, saved.CompactFrom, saved.CompactedId, int(saved.Credit)
	return err
}

func (it *InterestTable) restorePage(page string, p *pb.InterestLogPage) error {
	if n := len(p.Names); len(page) != 8 || n > pageEvents || len(p.Sessions) != n || len(p.Numbers) != n {
		return errPage
	}
	it.log.last, it.log.pages[0] = binary.BigEndian.Uint64([]byte(page)), p
	bytes := pageBytesOf(p)
	it.log.bytes += bytes
	if it.log.last >= it.log.compactFrom {
		it.log.compactedBytes += bytes
	}
	it.prefetcher.Sessions(p.Sessions...)
	it.prefetcher.Names(p.Names...)
	it.prefetcher.prefetchInterestChanges(it.sessions, &it.topics)
	for i, name := range p.Names {
		switch sess := it.sessions.get(p.Sessions[i]); {
		case sess == nil:
		case name == allNames:
			it.dropAll(sess)
		case p.Numbers[i] != 0:
			it.add(sess, name, p.Numbers[i], true) // whatever the quota is now
		default:
			if at, ok := sess.findTopic(it.topics.find(name)); ok {
				it.drop(sess, at)
			}
		}
	}
	return nil
}

// restoreLegacy moves an earlier release's record into the interest log, as of the next save.
func (it *InterestTable) restoreLegacy(key string, value []byte) error {
	var in pb.Interest
	if err := in.UnmarshalVT(value); err != nil {
		return err
	}
	sess := it.sessions.byKey(key[1:])
	if sess == nil {
		return errOrphan
	}
	name := key[1+tokenLen:]
	it.add(sess, name, in.Number, true)
	it.log.append(sess.Token, name, in.Number)
	it.changes.mark(key)
	return nil
}

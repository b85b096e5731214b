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
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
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

// eventBytes returns the most that an event of a page that is not packed takes in the store, with its part of a page's key.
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

func isPageKey(key string) bool {
	return len(key) > len(interestLogKey) && strings.HasPrefix(key, interestLogKey)
}

// An interestLog is the bounds of the saved pages, the progress of the compaction, and the pages that are not yet saved.
type interestLog struct {
	first, last uint64 // the pages that are needed
	compactFrom uint64 // the page at which the compaction began
	compactedID uint64 // the ID of the last session that it logged; 0 if none has begun
	credit      int    // its work beyond its pace, since most sessions are logged all at once

	// The bytes of the events of all pages from first, and of those from compactFrom. These follow from the pages.
	bytes, compactedBytes   int
	events, compactedEvents int // likewise, of packed pages only

	// For packed pages. These follow from the pages too.
	lastAlias  uint64
	staleAlias uint64 // the last from before the latest compaction began, whose pages are to be deleted
	lastToken  uint64 // in the last page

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

// logEvent records the number that an interest in a topic now has, or 0 if it has gone.
func (it *InterestTable) logEvent(sess *Session, t *topic, number uint64) {
	l, bytes := &it.log, eventBytes(t.name)
	if it.meta.version >= CompactVersion {
		t.alias, bytes = l.appendPacked(sess.Token, t.name, t.alias, number)
		l.events++
		l.compactedEvents++
	} else {
		l.appendLoose(sess.Token, t.name, number)
	}
	l.bytes += bytes
	l.compactedBytes += bytes
	l.changed = true
}

func (l *interestLog) appendLoose(token uint64, name string, number uint64) {
	p := l.lastPage()
	if len(p.Names) == pageEvents {
		p = &pb.InterestLogPage{Sessions: make([]uint64, 0, pageEvents), Names: make([]string, 0, pageEvents), Numbers: make([]uint64, 0, pageEvents)}
		l.pages, l.last = append(l.pages, p), l.last+1
	}
	p.Sessions, p.Names, p.Numbers = append(p.Sessions, token), append(p.Names, name), append(p.Numbers, number)
}

// isBehind reports whether a compaction has yet to do an entry's part, which ends when the log has grown to so many bytes.
func (l *interestLog) isBehind(goal int) bool { return l.credit < 0 || l.bytes < goal }

// compactionGoal returns the size to which a compaction must bring the log in an entry that added so
// many bytes, or 0 if it may go at its slower pace. The interests are so many, and need so many bytes.
func (l *interestLog) compactionGoal(by reckoning, needed [reckonings]int, interests, added int) (goal int, isDue bool) {
	waste := l.bytes - 2*needed[by]
	switch {
	case waste > spareLogBytes && by == compactReckoning:
		return l.bytes + compactionPace*added + packedPageBytes/2, true
	case waste > spareLogBytes:
		return l.bytes + compactionPace*added + compactionBytes, true
	case by == compactReckoning:
		return 0, waste > pageEvents*minEventBytes || l.events > 2*interests+pageEvents // mutant:B1-compaction-events
	}
	return 0, int(l.last-l.first)*pageEvents > 2*interests+pageEvents
}

// A compactionStep is an entry's part of a compaction. No query reads the log, so that trails the state.
type compactionStep struct {
	trail        trail
	items, added int // the entry's commands and interests, and the bytes of its events
}

func (it *InterestTable) leaveCompaction(b *pb.Batch, added int) {
	it.compaction.items = len(b.AddedInterests) + len(b.RemovedInterests) + len(b.Commands)
	it.compaction.added = added
	it.compaction.trail.fallBehind()
}

// settle must come before the log is taken, and before any interest changes.
func (it *InterestTable) settle() {
	it.compaction.trail.catchUp(func() { it.compactLog(it.compaction.items, it.compaction.added) })
}

// compactLog does enough to outrun an entry's own events.
func (it *InterestTable) compactLog(items, added int) {
	l := &it.log
	goal, isDue := l.compactionGoal(it.meta.reckoning(), it.accounts.logBytes, it.count, added)
	if !isDue {
		return
	}
	l.changed = true
	if l.compactedID == 0 && l.partID == 0 {
		if it.meta.version >= CompactVersion {
			l.beginPackedPage()
			l.staleAlias = l.lastAlias
			l.compactedEvents = 0
		}
		l.compactFrom, l.compactedBytes = l.last, pageBytesOf(l.lastPage())
	}
	l.credit -= 2*items + compactionEvents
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
		l.events = l.compactedEvents
	}
}

// relogAll uses an order that is the same at every replica. Names are cold memory, so it compares them last where it may.
func (it *InterestTable) relogAll(sess *Session) {
	it.relogged = append(it.relogged[:0], sess.interests...)
	for _, in := range it.relogged {
		prefetch.Object(it.topic(in))
	}
	slices.SortFunc(it.relogged, func(a, b interest) int {
		if it.meta.version >= CompactVersion && a.number != b.number {
			return cmp.Compare(a.number, b.number)
		}
		return strings.Compare(it.topic(a).name, it.topic(b).name)
	})
	for _, in := range it.relogged {
		it.logEvent(sess, it.topic(in), in.number)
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
		it.logEvent(sess, it.topic(in), in.number)
	}
	if l.partLeft == 0 {
		l.compactedID = sess.ID
	}
}

// take returns the interest log as it is, in a copy that no later event alters.
func (l *interestLog) take() interestLog {
	taken, p := *l, l.lastPage()
	l.pages = []*pb.InterestLogPage{{Sessions: p.Sessions, Names: p.Names, Numbers: p.Numbers, Events: p.Events}}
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

// restorePage takes the next page, after the bounds.
func (l *interestLog) restorePage(p loadedPage) {
	l.last = p.number
	l.pages[0] = p.page
	l.bytes += p.bytes
	l.events += p.packedEvents
	if l.last >= l.compactFrom {
		l.compactedEvents += p.packedEvents
		l.compactedBytes += p.bytes
	}
	if l.last == l.compactFrom {
		l.staleAlias = l.lastAlias
	}
	l.lastAlias += uint64(p.names)
	l.lastToken = p.lastToken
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
	it.add(sess, name, it.topics.find(name), in.Number, true)
	it.changes.mark(key)
	return nil
}

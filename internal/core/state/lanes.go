package state

// A session remembers the last reply in each of up to 1,024 lanes. In cell version 1 all
// are in its one record, so a small change can cost a save of megabytes.
//
// From version 2 that record has only the first page of lanes, which is all that most
// sessions use. Each further page has a record of its own, whose key is the session's and a
// byte for the page's number. A session from before keeps its old record until it next changes.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

const pageLanes = 16

// A lane has the reply to its last change, whose Id is the request's, and that record's checksum.
// Most replies are only three numbers and perhaps an error, which are kept here to spare a visit to memory, and the collector an object.
type lane struct {
	id, revision, fingerprint uint64
	failure                   *pb.Error
	whole                     *pb.Reply // in their place, if it has more
	sum                       uint64
}

func newLane(r *pb.Reply, sum uint64) lane {
	l := lane{id: r.Id, revision: r.Revision, fingerprint: r.Fingerprint, failure: r.Error, sum: sum}
	if hasMore := l.reply().SizeVT() != r.SizeVT(); hasMore { // mutant:F3-newLane
		return lane{whole: r, sum: sum}
	}
	return l
}

func (l *lane) reply() *pb.Reply { return l.replyIn(&pb.Reply{}) }

// replyIn may fill in a spare, which must have had no other use.
func (l *lane) replyIn(spare *pb.Reply) *pb.Reply {
	if l.whole != nil {
		return l.whole
	}
	spare.Id, spare.Revision, spare.Fingerprint, spare.Error = l.id, l.revision, l.fingerprint, l.failure
	return spare
}

// LaneBarVersion is the cell version from which a change can be finished without giving its session a new lane.
const LaneBarVersion = 3

var errBarred = pb.Errorf(pb.Code_LIMIT, "the cell had no memory for more of this session's changes at once; send fewer together, or close some sessions")

// BriefError is the message that a lane remembers in place of one for which there is no memory.
const BriefError = "refused; no session memory is left to say why"

// A laneBar stands in for the lanes that a session had no memory for. A change in such a lane must be
// refused, or if it is a release applied, or its client would wait for ever. But then neither it nor the change
// before it in that lane may take effect later (P8), and there is no lane to remember that in. So the bar
// refuses every change that might be one of those, unless a lane remembers another result for it.
//
// It stands in for cancellations in the same way, and so keeps their Acquires from taking effect.
//
// Releases and closes pass the bar: to repeat one does nothing, and none may be refused.
type laneBar struct {
	through  uint64 // the highest request that it refuses; zero if there is no bar
	fromLane uint32 // the lowest lane in which it does
}

func (b laneBar) refuses(c *pb.Command) bool {
	return b.through != 0 && c.Request <= b.through && c.Change.Lane >= b.fromLane && c.Change.Release == 0 && !c.Change.Close
}

// raise bars a command, and all that came before it in its lane.
func (b *laneBar) raise(c *pb.Command) {
	if b.through == 0 || c.Change.Lane < b.fromLane {
		b.fromLane = c.Change.Lane
	}
	b.through = max(b.through, c.Request, 1)
}

// cancel bars a claim, in whatever lane its Acquire may come.
func (b *laneBar) cancel(claim uint64) { *b = laneBar{through: max(b.through, claim)} }

// finish sees that a change that has had its result never has another.
func (st *SessionTable) finish(sess *Session, c *pb.Command, r *pb.Reply) {
	if c.BriefError && len(r.Error.GetMessage()) > len(BriefError) {
		r = &pb.Reply{Id: r.Id, Fingerprint: r.Fingerprint, Error: &pb.Error{Code: r.Error.Code, Message: BriefError}}
	}
	if c.Change.Lane == 0 && r.Zk == nil {
		r = sess.withAttachment(r) // mutant:Z2-finish
	}
	if !c.NoNewLane || int(c.Change.Lane) < len(sess.lanes) {
		st.remember(sess, c.Change.Lane, r)
		return
	}
	st.mark(sess)
	sess.bar.raise(c)
	st.reseal(sess)
	st.accounts.chargeSession(sess)
}

// LaneWork is that of checking a lane's last reply (S5), as each request in it does, in the unit of a feed's work.
// It is 0 but for the results of a large multi.
func (sess *Session) LaneWork(lane uint32) int {
	const freeBytes = 32 << 10
	if int(lane) >= len(sess.lanes) {
		return 0
	}
	return max(len(sess.lanes[lane].whole.GetZk().GetResults())-freeBytes, 0) / passedBytesPerWork
}

// Lanes returns the most changes that the session has had in flight since its lanes were last trimmed.
func (sess *Session) Lanes() int { return len(sess.lanes) }

var unusedLane = &pb.Reply{Error: errSuperseded}

// isUnused also knows the copies of unusedLane that were read back from a record.
func isUnused(lane *pb.Reply) bool {
	return lane.Error.GetCode() == errSuperseded.Code && lane.Zk == nil
}

func lanePageKey(token uint64, page int) string {
	return sessionKey(token) + string([]byte{byte(page)})
}

func (st *SessionTable) remember(sess *Session, lane uint32, r *pb.Reply) {
	st.mark(sess)
	st.setLane(sess, int(lane), r)
	st.accounts.chargeSession(sess)
	if sess.paged && lane >= pageLanes {
		st.changes.markLanePage(sess.Token, int(lane)/pageLanes)
	}
}

// setLane first adds unused lanes until there is that one.
func (st *SessionTable) setLane(sess *Session, i int, r *pb.Reply) {
	if sess.lanes == nil {
		sess.lanes = sess.firstLane[:0]
	}
	for len(sess.lanes) <= i {
		sess.lanes = append(sess.lanes, lane{whole: unusedLane})
		if len(sess.lanes) == 2 {
			clear(sess.firstLane[:]) // or it would keep its reply alive
		}
	}
	sess.countText(sess.lanes[i].reply(), -1)
	sess.countText(r, +1)
	st.sum -= sess.lanes[i].sum
	sess.lanes[i] = newLane(r, laneSum(sess.Token, i, r))
	st.sum += sess.lanes[i].sum
}

// mark notes that a session's own record must be saved.
func (st *SessionTable) mark(sess *Session) {
	st.changes.markSession(sess)
	if !sess.paged && st.meta.boundsWork() {
		sess.paged = true
		st.markLanePages(sess)
	}
}

// markLanePages marks all the pages that have records of their own.
func (st *SessionTable) markLanePages(sess *Session) {
	for page := 1; sess.paged && page*pageLanes < len(sess.lanes); page++ {
		if sess.lanePage(page) != nil {
			st.changes.markLanePage(sess.Token, page)
		}
	}
}

// lanePage returns the lanes of a page after the first, up to its last used one, or nil if none is used.
// So a page's record does not change when a later page is first used.
func (sess *Session) lanePage(page int) []lane {
	first := page * pageLanes
	for end := min(first+pageLanes, len(sess.lanes)); end > first; end-- {
		if !isUnused(sess.lanes[end-1].reply()) {
			return sess.lanes[first:end]
		}
	}
	return nil
}

// record returns the record of a session or of a page of its lanes, given the rest of its key, or nil.
func (st *SessionTable) record(rest string) pb.Message {
	sess := st.byKey(rest)
	if sess == nil {
		return nil
	}
	if len(rest) > tokenLen {
		page := int(rest[tokenLen])
		if lanes := sess.lanePage(page); lanes != nil {
			st.verifyLanes(sess, page*pageLanes, len(lanes))
			return &pb.SessionRecord{Lanes: new(sessionRoom).repliesOf(lanes)}
		}
		return nil
	}
	return sess.record(st.ownLanes(sess), new(sessionRoom))
}

// ownLanes checks and returns those that are in a session's own record.
func (st *SessionTable) ownLanes(sess *Session) []lane {
	lanes := sess.lanes
	if sess.paged {
		lanes = lanes[:min(len(lanes), pageLanes)]
	}
	st.verifyLanes(sess, 0, len(lanes))
	return lanes
}

// capture appends the records of some sessions, as copies that another goroutine can encode.
func (st *SessionTable) capture(records []changedRecord, tokens []uint64) []changedRecord {
	copies, lanes := make([]Session, len(tokens)), make([]lane, 0, 2*len(tokens))
	for i, token := range tokens {
		r := changedRecord{key: sessionKey(token)}
		if sess := st.get(token); sess != nil {
			first := len(lanes)
			lanes = append(lanes, st.ownLanes(sess)...)
			copies[i] = *sess
			r.session = &copies[i]
			r.session.lanes = lanes[first:]
			r.session.cancelled = slices.Clone(sess.cancelled)
		}
		records = append(records, r)
	}
	return records
}

// A sessionRoom is the memory of a session's record, which the next may use again.
type sessionRoom struct {
	record    pb.SessionRecord
	principal pb.Principal
	spares    []pb.Reply
	replies   []*pb.Reply
}

// record may use nothing that a session shares with a copy of itself, and that can change: see capture.
func (sess *Session) record(lanes []lane, room *sessionRoom) *pb.SessionRecord {
	room.principal = pb.Principal{Name: sess.Principal(), Role: sess.role}
	room.record = pb.SessionRecord{
		Id: sess.ID, Evicted: sess.Evicted, Lease: int64(sess.Lease), Ending: sess.ending, Lanes: room.repliesOf(lanes), Cancelled: slices.Clone(sess.cancelled), // mutant:own-lease-record
		Principal: &room.principal, BarredThrough: sess.bar.through, BarredFromLane: sess.bar.fromLane,
		Grace: int64(sess.Grace), // mutant:own-grace-record

		ForgottenThrough: sess.forgotten,
	}
	return &room.record
}

func (room *sessionRoom) repliesOf(lanes []lane) []*pb.Reply {
	if len(room.spares) < len(lanes) {
		room.spares = make([]pb.Reply, len(lanes))
		room.replies = make([]*pb.Reply, len(lanes))
	}
	for i := range lanes {
		room.replies[i] = lanes[i].replyIn(&room.spares[i])
	}
	return room.replies[:len(lanes)]
}

// restoreLanes takes what repliesOf returned.
func (st *SessionTable) restoreLanes(sess *Session, first int, replies []*pb.Reply) {
	for i, r := range replies {
		st.setLane(sess, first+i, r)
	}
	st.accounts.chargeSession(sess)
}

// restoreLanePage takes a page, given the rest of its key. It comes after the session and its earlier pages.
func (st *SessionTable) restoreLanePage(rest string, value []byte) error {
	var r pb.SessionRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	sess := st.byKey(rest)
	if sess == nil {
		return errOrphan
	}
	sess.paged = true
	st.restoreLanes(sess, int(rest[tokenLen])*pageLanes, r.Lanes)
	return nil
}

package state

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/pb"
)

// A SessionTable has the open sessions, and the replies that they remember (lanes.go).
// Every session is in each of its three indexes, and in its principal's account.
type SessionTable struct {
	changes  *changeSet
	meta     *cellMeta
	accounts *AccountTable

	loggedTokens map[uint64]bool // only in a salvage: see remains.go

	byToken *hashIndex
	byID    *btree.BTreeG[idAndSlot]
	bySlot  []*Session // nil where free
	free    []int      // the slots that are nil
	sum     uint64     // of the checksums of the sessions and their lanes
}

// idAndSlot leads from a session's ID to its slot, which the garbage collector need not follow.
type idAndSlot struct {
	id   uint64
	slot int
}

func newSessionTable(changes *changeSet, meta *cellMeta, accounts *AccountTable) SessionTable {
	return SessionTable{
		changes: changes, meta: meta, accounts: accounts,
		byToken: newHashIndex(meta.corruption),
		byID:    btree.NewG(32, func(a, b idAndSlot) bool { return a.id < b.id }),
	}
}

// get returns the open session that has the token, or nil.
func (st *SessionTable) get(token uint64) *Session {
	hash := st.byToken.hashToken(token)
	hasToken := func(slot int32) bool {
		if int(uint32(slot)) >= len(st.bySlot) || st.bySlot[slot] == nil || st.byToken.hashToken(st.bySlot[slot].Token) != hash {
			st.byToken.reportAltered()
			return false
		}
		st.bySlot[slot].verify(st.meta.corruption)
		return st.bySlot[slot].Token == token
	}
	if slot, ok := st.byToken.find(hash, hasToken); ok {
		return st.bySlot[slot]
	}
	return nil
}

// ByID returns the open session that has the public ID, or nil.
func (st *SessionTable) ByID(id uint64) *Session {
	if found, ok := st.byID.Get(idAndSlot{id: id}); ok {
		st.bySlot[found.slot].verify(st.meta.corruption)
		return st.bySlot[found.slot]
	}
	return nil
}

// Before returns the open sessions whose IDs are below id, the newest first.
func (st *SessionTable) Before(id uint64) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		st.byID.DescendLessOrEqual(idAndSlot{id: id}, func(found idAndSlot) bool {
			return found.id == id || yield(st.bySlot[found.slot])
		})
	}
}

// tokens returns those of all open sessions, in order.
func (st *SessionTable) tokens() (all []uint64) {
	for _, sess := range st.bySlot {
		if sess != nil {
			all = append(all, sess.Token)
		}
	}
	slices.Sort(all)
	return all
}

// Len returns how many sessions are open.
func (st *SessionTable) Len() int { return st.byToken.len }

// Slots returns the open sessions by slot, with nil in the gaps. The slice is
// good until the next Apply.
func (st *SessionTable) Slots() []*Session { return st.bySlot }

// open makes a session. The secret depends on the revision, so that a replayed
// Open cannot bring an ended session back to have its changes replayed too.
func (st *SessionTable) open(o *pb.Open, out *Outcome) {
	if err := st.accounts.AdmitSession(o.Principal); err != nil {
		out.Reply = &pb.Reply{Error: err}
		return
	}
	trueID := st.realign(o)
	sess := &Session{ID: st.meta.nextRevision()}
	if st.meta.version >= OwnLeaseVersion {
		sess.Lease = time.Duration(o.Lease)
	}
	if st.meta.version >= OwnGraceVersion {
		sess.Grace = time.Duration(o.Grace)
	}
	for secret := digest(o.Nonce, trueID); sess.Token == 0 || st.get(sess.Token) != nil; secret++ {
		out.Secret, sess.Token = secret, pb.Token(secret, o.Principal)
	}
	st.add(sess, o.Principal)
	st.mark(sess)
	out.Opened = sess
}

func (st *SessionTable) add(sess *Session, p *pb.Principal) {
	if n := len(st.free); n > 0 {
		sess.Slot, st.free = st.free[n-1], st.free[:n-1]
	} else {
		sess.Slot, st.bySlot = len(st.bySlot), append(st.bySlot, nil)
	}
	st.bySlot[sess.Slot] = sess
	st.byToken.add(st.byToken.hashToken(sess.Token), int32(sess.Slot))
	st.byID.ReplaceOrInsert(idAndSlot{sess.ID, sess.Slot})
	st.accounts.addSession(sess, p)
	st.reseal(sess)
}

// reseal must follow at once on a change to a session's own record.
func (st *SessionTable) reseal(sess *Session) {
	st.sum -= sess.sum
	sess.sum = sess.computeSum()
	st.sum += sess.sum
}

// remove forgets a session that has no claims, interests or ephemeral files left. Its own record must be marked already.
func (st *SessionTable) remove(sess *Session) {
	st.markLanePages(sess)
	st.sum -= sess.sum
	for _, l := range sess.lanes {
		st.sum -= l.sum
	}
	st.accounts.removeSession(sess)
	st.byToken.remove(st.byToken.hashToken(sess.Token), int32(sess.Slot))
	st.byID.Delete(idAndSlot{id: sess.ID})
	st.bySlot[sess.Slot], st.free = nil, append(st.free, sess.Slot)
}

// trackEphemeral keeps the sessions' sets of ephemeral files in step with a node that replaces old. Either may be nil.
func (st *SessionTable) trackEphemeral(path string, old, n *node) {
	if old.sameInstance(n) {
		return
	}
	if old != nil && old.owner != 0 {
		st.get(old.owner).ephemerals.remove(path)
	}
	if n != nil && n.owner != 0 {
		st.get(n.owner).ephemerals.add(path)
	}
}

// byKey returns the session whose token begins the rest of a key, or nil.
func (st *SessionTable) byKey(rest string) *Session {
	if len(rest) < tokenLen {
		return nil
	}
	return st.get(binary.BigEndian.Uint64([]byte(rest[:tokenLen])))
}

// restore takes a session's own record, given the rest of its key.
func (st *SessionTable) restore(rest string, r *pb.SessionRecord) {
	sess := sessionOf(rest, r)
	st.add(sess, r.Principal)
	st.restoreLanes(sess, 0, r.Lanes)
}

// sessionOf leaves out the principal and the lanes.
func sessionOf(rest string, r *pb.SessionRecord) *Session {
	return &Session{
		Token: binary.BigEndian.Uint64([]byte(rest)), ID: r.Id, Evicted: r.Evicted, ending: r.Ending, Lease: time.Duration(r.Lease), // mutant:L4-restore
		cancelled: r.Cancelled, bar: laneBar{r.BarredThrough, r.BarredFromLane}, Grace: time.Duration(r.Grace),
		forgotten: r.ForgottenThrough,
	}
}

// digest mixes a secret with a public number, and gives neither away.
func digest(secret, number uint64) uint64 {
	var in [16]byte
	binary.BigEndian.PutUint64(in[:8], secret)
	binary.BigEndian.PutUint64(in[8:], number)
	sum := sha256.Sum256(in[:])
	return binary.BigEndian.Uint64(sum[:])
}

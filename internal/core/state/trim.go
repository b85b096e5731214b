package state

// From cell version 8 a session gives back the lanes that it has stopped using. The master decides when (master/idlelanes.go).
//
// What they remembered is gone, so nothing that may have been in one may take effect again (P8). The session keeps
// the highest number that they held, and answers any change up to that with "unknown", unless a lane still knows better.
// Lane 0 is never trimmed. Releases and closes pass, as they do the bar: to repeat one does nothing.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// TrimLanesVersion is the cell version from which lanes can be given back.
const TrimLanesVersion = 8

var errForgotten = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the cell has forgotten the results in this session's idle lanes; give a new change a number above all earlier ones")

// LastRequestFrom returns the highest number that is remembered in a lane or in those above it.
func (sess *Session) LastRequestFrom(lane int) (request uint64) {
	for i := lane; i < len(sess.lanes); i++ {
		request = max(request, sess.lanes[i].reply().Id)
	}
	return request
}

// trimLanes does nothing if the lanes have had a later change since the master looked.
func (st *SessionTable) trimLanes(c *pb.Command) {
	sess, keep := st.ByID(c.TrimLanes), max(int(c.KeepLanes), 1)
	if sess == nil || sess.Ending() || len(sess.lanes) <= keep {
		return
	}
	st.verifyLanes(sess, 0, len(sess.lanes))
	last := sess.LastRequestFrom(keep)
	if last > c.TrimThrough { // mutant:trim-through
		return
	}
	for keep > 0 && isUnused(sess.lanes[keep-1].reply()) { // a load would not bring those back
		keep--
	}
	st.mark(sess)
	st.markLanePages(sess) // mutant:trim-pages
	for i := keep; i < len(sess.lanes); i++ {
		sess.countText(sess.lanes[i].reply(), -1)
		st.sum -= sess.lanes[i].sum
	}
	sess.lanes = slices.Clone(sess.lanes[:keep])
	sess.forgotten = max(sess.forgotten, last) // mutant:trim-forgotten
	st.reseal(sess)
	st.accounts.chargeSession(sess)
}

// forgottenReply returns the reply to a change whose result may have gone with its lane, or nil.
// An Acquire whose claim stands gets that, or its client would leave behind a lock that it does not know of.
func (st *SessionTable) forgottenReply(sess *Session, c *pb.Command) *pb.Reply {
	change := c.Change
	if sess.forgotten == 0 || c.Request > sess.forgotten || change.Lane == 0 || change.Release != 0 || change.Close {
		return nil
	}
	if claim := sess.Claim(c.Request); claim != nil && claim.path == change.Acquire.GetPath() { // mutant:trim-forgottenReply
		claim.verify(st.meta)
		return &pb.Reply{Id: c.Request, Grant: claim.Sequencer(), Fingerprint: change.Fingerprint}
	}
	return &pb.Reply{Id: c.Request, Error: errForgotten}
}

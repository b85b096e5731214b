package state

import (
	"cmp"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Drafter works out what commands would do, one at a time, in memory of its own. Its
// methods are queries, so each goroutine that has a Drafter may call them beside the others.
type Drafter struct {
	state      *View
	lastDraft  draft
	spareNodes []node // see draft.copyOf
	events     zkEventDraft
	fences     []fence // that the last drafts have checked
	overlay    overlay

	// Of the entry that is being applied. Only the planner needs them.
	limits   capLimits
	time     stamp
	entryAge age
}

// NewDrafter returns one for another goroutine than the state's owner.
func (s *View) NewDrafter() *Drafter { return &Drafter{state: s} }

func (dr *Drafter) age() age { return max(dr.state.meta.age, dr.entryAge) }

// Touches returns, in order, the names whose answers the command would change
// if it were applied now, and the revocations that it would bring.
func (dr *Drafter) Touches(c *pb.Command) []string {
	touches, _ := dr.Preview(c)
	return touches
}

// Preview is Touches, and also returns the error if the command's change to the tree would fail.
func (dr *Drafter) Preview(c *pb.Command) (touches []string, failure *pb.Error) {
	sess := dr.state.Session(c.Session)
	if dr.state.Sessions.PriorReply(sess, c) != nil {
		return nil, nil
	}
	return dr.PreviewNew(sess, c, nil)
}

// PreviewNew is Preview for a caller that has the session, and has found no PriorReply. It may use the room of an empty slice.
func (dr *Drafter) PreviewNew(sess *Session, c *pb.Command, room []string) (touches []string, failure *pb.Error) {
	if call := c.Change.GetZk(); call != nil {
		return dr.state.zkTouches(sess, call), nil
	}
	d, err := dr.draft(sess, c)
	return d.touchedIn(room), err
}

// RefuseClaim takes a claim that may create its file. If the locks would refuse it now, it
// returns the command's error, which a master must log in its place, or the file would be made.
func (dr *Drafter) RefuseClaim(sess *Session, c *pb.Command) *pb.Error {
	refusal := dr.state.Locks.refuse(sess, c.Request, c.Change.Acquire, dr.permitNode(sess, c.Change.Acquire, true))
	if refusal == nil {
		return nil
	}
	_, failure := dr.draft(sess, c) // one that may not make the file learns nothing of the lock
	return cmp.Or(failure, refusal)
}

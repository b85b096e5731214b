package state

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// An Outcome is what came of one command.
type Outcome struct {
	// Redo is set if the command had no effect because it was not prepared for
	// the state that it met (C2). Touches then has the names that it needed.
	Redo    bool
	Touches []string

	Reply  *pb.Reply // for a client's change; not to be modified
	Opened *Session
	Secret uint64 // of that session, for its client; the cell does not keep it
	Ended  *Session
	Ending *Session // if its end needs more commands; there is then no Reply yet
	Notice string   // for the operator's log
	Claims []*Claim // those granted, delayed or withdrawn
}

// Apply applies the entry that was committed in the given term, and returns
// an outcome for each of its commands. The state keeps parts of the batch.
func (s *State) Apply(term uint64, b *pb.Batch) []Outcome {
	s.applying = true
	s.raiseVersion(b.Version)
	s.promotionsLeft = s.step(s.steps.Promotions)
	s.cap = capOf(b)
	s.changeInterests(b.Lost, s.loseInterest)
	s.changeInterests(b.Gained, s.gainInterest)
	outcomes := make([]Outcome, len(b.Commands))
	for i, c := range b.Commands {
		if i%WarmPart == 0 {
			s.warmCommands(b.Commands[i:min(i+WarmPart, len(b.Commands))])
		}
		if b.Epoch != s.Epoch(term) {
			outcomes[i].Redo = true // its invalidations were another master's (C2)
			continue
		}
		s.apply(c, &outcomes[i])
	}
	s.sweep(b)
	return outcomes
}

func (s *State) apply(c *pb.Command, out *Outcome) {
	switch {
	case c.Open != nil:
		s.open(c.Open, out)
	case c.Leases != nil:
		s.leases = c.Leases
		s.dirty[cellKey] = struct{}{}
	case c.Unbar:
		s.unbar(out)
	case c.UnbarWrites:
		s.unbarWrites()
	case c.Evict != 0:
		s.evict(c.Evict, out)
	case c.EndDelay != nil:
		s.endDelay(c.EndDelay, out)
	case c.Promote != "":
		s.promote(c.Promote, out)
	default:
		s.applyForSession(c, out)
	}
}

func (s *State) applyForSession(c *pb.Command, out *Outcome) {
	sess := s.Session(c.Session)
	if out.Reply = sess.Recall(c); out.Reply != nil {
		return
	}
	d, err := s.draft(sess, c)
	if refusal := d.checkCap(); refusal != nil {
		d, err = nil, refusal
	}
	touches := d.touched()
	for _, name := range touches {
		if _, ok := slices.BinarySearch(c.Invalidated, name); !ok {
			out.Redo, out.Touches = true, touches // somebody may still cache that name (C2)
			return
		}
	}
	s.commit(d)

	out.Reply = &pb.Reply{Id: c.Request, Error: err, Fingerprint: c.Change.GetFingerprint()}
	switch {
	case c.Refusal != nil:
		out.Reply.Error = c.Refusal
	case ends(c):
		s.end(sess, c.Expire, out)
		return
	case err != nil:
	case c.Change.Acquire != nil:
		out.Reply.Grant, out.Reply.Error = s.acquire(sess, c.Request, c.Change.Acquire)
	case c.Change.Release != 0:
		s.release(sess, c.Change, out)
	case c.Change.Quota != nil:
		out.Reply.Error = s.setQuota(sess, c.Change.Quota, out)
	default:
		out.Reply.Revision, out.Notice = s.revision, administration(sess, c.Change.Txn)
	}
	s.remember(sess, c.Change.Lane, out.Reply)
}

// Touches returns, in order, the names whose answers the command would change
// if it were applied now, and the losses of a right that it would bring.
func (s *State) Touches(c *pb.Command) []string {
	touches, _ := s.Preview(c)
	return touches
}

// Preview is Touches, and also returns the error if the command's change to the tree would fail.
func (s *State) Preview(c *pb.Command) (touches []string, failure *pb.Error) {
	sess := s.Session(c.Session)
	if sess.Recall(c) != nil {
		return nil, nil
	}
	d, err := s.draft(sess, c)
	return d.touched(), err
}

// ends reports whether the command ends its session.
func ends(c *pb.Command) bool { return c.Expire || c.Change.GetClose() }

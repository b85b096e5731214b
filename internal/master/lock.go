package master

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// await answers when a claim has been granted or withdrawn. The queue itself
// is replicated; this is only where to send the news.
func (m *Master) await(from caller, claim request) {
	sess := m.state.Session(claim.session)
	if sess == nil || sess.Ending() {
		from.fail(state.ErrExpired)
		return
	}
	switch c := sess.Claim(claim.id); {
	case c == nil && sess.Evicted:
		from.fail(state.ErrEvicted)
	case c == nil:
		from.fail(pb.Errorf(pb.Code_STALE, "the claim has been withdrawn: it was released, or lost the right to write as it waited"))
	case c.Granted():
		from.reply(&pb.Reply{Grant: c.Sequencer()})
	default:
		m.awaited[claim] = m.awaited[claim].yield(from)
	}
}

func (m *Master) inspect(from caller, sess *state.Session, path string) {
	if err := m.state.PermitInspect(sess, path); err != nil {
		from.fail(err)
		return
	}
	if !m.effort.allows(m.now, sess.Principal(), 1) {
		from.fail(errOverloaded)
		return
	}
	info, err := m.state.Inspect(path)
	m.effort.charge(m.now, sess.Principal(), listedEffort*(len(info.GetHolders())+len(info.GetWaiters())))
	from.reply(&pb.Reply{Lock: info, Error: err})
}

func (m *Master) claimMoved(c *state.Claim) {
	claim := request{c.Token, c.ID}
	if from, ok := m.awaited[claim]; ok {
		delete(m.awaited, claim)
		m.await(from, claim)
	}
	if c.Delayed {
		m.delays.addClaim(m.now, c)
	}
}

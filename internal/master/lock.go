package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// await answers when a claim has been granted or withdrawn. The queue itself
// is replicated; this is only where to send the news.
func (m *Master) await(from caller, claim request) {
	sess := m.state.Session(claim.session)
	if sess == nil {
		from.fail(state.ErrExpired)
		return
	}
	switch c := sess.Claim(claim.id); {
	case c == nil:
		from.fail(pb.Errorf(pb.Code_STALE, "the claim has been withdrawn"))
	case c.Granted():
		from.reply(&pb.Reply{Grant: c.Sequencer()})
	default:
		m.awaited[claim] = from
	}
}

func (m *Master) claimMoved(c *state.Claim) {
	claim := request{c.Token, c.ID}
	if from, ok := m.awaited[claim]; ok {
		delete(m.awaited, claim)
		m.await(from, claim)
	}
	if c.Delayed {
		m.startDelay(c)
	}
}

// A lockDelay is the time for which an expired holder keeps others out. A new
// master cannot know how much of it has passed, and counts it all again.
type lockDelay struct {
	holder *pb.Sequencer
	until  clock.Instant
}

func (m *Master) startDelay(c *state.Claim) {
	m.delays = append(m.delays, lockDelay{c.Sequencer(), m.now.Add(clock.PlusDrift(c.Delay))})
}

func (m *Master) endDelays() {
	m.delays = slices.DeleteFunc(m.delays, func(d lockDelay) bool {
		if m.now < d.until {
			return false
		}
		m.accept(&change{command: &pb.Command{EndDelay: d.holder}})
		return true
	})
}

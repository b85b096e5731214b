package consensus

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A replica that is cut off from a working master campaigns in vain, and its proxies may reach no other replica.
// So a follower that does not help it tells it who is master, and it can then carry their tunnels
// by way of that follower (P10). A referral has no bearing on elections, or on anything else.

// A referral is one follower's word that it hears a master.
type referral struct {
	master, via string
	term        uint64
	until       clock.Instant
}

// referCandidate answers the deferred pre-vote, if any, now that the master has been heard again.
func (f *follower) referCandidate() {
	if f.deferred != nil && f.deferred.From != f.master.name {
		msg := f.self.reply(pb.PeerMessage_REFERRAL, f.deferred, f.master.term)
		msg.Master = f.master.name
		f.out.send(msg)
	}
}

func (f *follower) handleReferral(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term >= f.self.term && msg.Master != f.self.name && f.log.position.HasMember(msg.From, msg.FromId) {
		f.referral = referral{master: msg.Master, via: msg.From, term: msg.Term, until: now.Add(f.cfg.quorumTimeout())}
	}
}

// WayToMaster returns the master that this replica is or has lately heard from. Failing that, it returns
// one that another replica has lately heard from, with that replica as via. Both are empty if there is none.
func (n *Node) WayToMaster(now clock.Instant) (master, via string) {
	if master := n.follower.knownMaster(now); master != "" {
		return master, ""
	}
	if r := n.follower.referral; now < r.until && r.term >= n.self.term {
		return r.master, r.via
	}
	return "", ""
}

package node

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// A replica is in office, and has a master.Master, from when it has outwaited the
// earlier masters' leases until it stops leading. It is serving while it is in office
// and its state is not in doubt. Whether its own lease holds at the moment matters
// only to when its answers leave.

// maxHold bounds the renewals that pile up while nothing commits. Once an answer has waited
// so long, KeepAlives are dropped until it has been sent. The proxies' windows bound the rest.
const maxHold = 30 * time.Second

func (n *Node) serving(now clock.Instant) bool { return n.inOffice(now) && !n.audits.inDoubt() }

func (n *Node) inOffice(now clock.Instant) bool {
	m := n.consensus.Mastership(now)
	return n.master != nil && m.Serving && n.masterOf(m.Term)
}

// masterOf reports whether the master, which must exist, is that of a term.
func (n *Node) masterOf(term uint64) bool { return n.master.Epoch() == n.state.Epoch(term) }

// answer is the one way out for what the master decides or reads, and so the one
// place where the master lease is checked (L1). It reports whether the master has more to say.
func (n *Node) answer(now clock.Instant) (more bool) {
	if !n.serving(now) {
		return false
	}
	more = n.master.Flush(func(to master.LinkID, batch *pb.Downlink) { n.outbox.put(now, to, batch) })
	if len(n.outbox.held) == 0 {
		return more
	}
	n.consensus.Cover(now, n.outbox.newest)
	n.master.Lagged(now, n.outbox.wait(now)) // a client cannot renew again until it has had its answer
	n.outbox.release(n.consensus.Mastership(now).Until, n.out.ToProxy)
	return more
}

// takeOffice makes a master, if there is none and consensus allows one.
func (n *Node) takeOffice(now clock.Instant) {
	m := n.consensus.Mastership(now)
	if n.master != nil || !m.Serving || n.halted != nil {
		return
	}
	cfg := master.Config{Leases: n.cfg.Leases, LeaseBounds: n.cfg.LeaseBounds, MusterPart: n.cfg.MusterPart, AuditedSession: n.audits.lastSession}
	n.master = master.New(now, n.state.Epoch(m.Term), n.state, cfg, n.bequest(now, m.Note), &n.waits)
	n.master.CountIn(&n.tally)
	n.shareSpace()
	n.offices++
	n.reportAt = now // which announces it (F3)
	for _, p := range n.proxies {
		n.master.LinkUp(now, p.link)
	}
}

func (n *Node) leaveOfficeIfDeposed(now clock.Instant) {
	if n.master != nil && !n.inOffice(now) {
		n.leaveOffice(now)
	}
}

// leaveOffice drops the master with all its work: proxies send the next one what is unanswered (F3).
func (n *Node) leaveOffice(now clock.Instant) { n.master, n.outbox, n.reportAt = nil, outbox{}, now }

// Busy says that the process has used much of the CPU that it can, for a period: see consensus.Busy.
func (n *Node) Busy(now clock.Instant, period time.Duration) { n.consensus.Busy(now, period) }

// resignIfSick passes the mastership on if another replica would serve better (P10).
// If none can take over, this one goes on serving what it can.
func (n *Node) resignIfSick(now clock.Instant) {
	if !n.serving(now) {
		return
	}
	reason := cmp.Or(n.consensus.Sickness(now), n.storeSickness(now))
	if reason != "" {
		_ = n.consensus.Resign(now, reason, func() []byte { return n.noteForSuccessor(now) })
	}
}

package node

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/master"
)

// A replica is in office, and has a master.Master, from when it first holds the
// master lease in a term until it stops leading. It is serving at those moments
// in between at which the lease holds, and its state is not in doubt.

// serving is the one place where the master lease is checked (L1). Nothing that
// the master decides or reads is let out until this has been true after it.
func (n *Node) serving(now clock.Instant) bool { return n.holdsLease(now) && !n.audits.inDoubt() }

func (n *Node) holdsLease(now clock.Instant) bool {
	m := n.consensus.Mastership(now)
	return n.master != nil && m.Holds(now) && n.masterOf(m.Term)
}

// masterOf reports whether the master, which must exist, is that of a term.
func (n *Node) masterOf(term uint64) bool { return n.master.Epoch() == n.state.Epoch(term) }

// takeOffice makes a master, if there is none and consensus allows one.
func (n *Node) takeOffice(now clock.Instant) {
	m := n.consensus.Mastership(now)
	if n.master != nil || !m.Holds(now) || n.halted != nil {
		return
	}
	cfg := master.Config{Leases: n.cfg.Leases, MusterPart: n.cfg.MusterPart, AuditedSession: n.audits.lastSession}
	n.master = master.New(now, n.state.Epoch(m.Term), n.state, cfg, n.bequest(now, m.Note), &n.waits)
	n.master.CountIn(&n.tally)
	n.offices++
	n.reportAt = now // which announces it (F3)
	for _, p := range n.proxies {
		n.master.LinkUp(now, p.link)
	}
}

func (n *Node) leaveOfficeIfDeposed(now clock.Instant) {
	if m := n.consensus.Mastership(now); n.master != nil && (!m.Serving || !n.masterOf(m.Term)) {
		n.leaveOffice(now)
	}
}

// leaveOffice drops the master with all its work: proxies send the next one what is unanswered (F3).
func (n *Node) leaveOffice(now clock.Instant) { n.master, n.reportAt = nil, now }

package relay

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// cutOffTimeout is how long a proxy that is cut off waits before it says
// so to clients, unless it knows of another proxy that has a master.
const cutOffTimeout = time.Second

// linkState is how well a relay is connected to its cell, as its Router sees it.
type linkState struct {
	via         string   // the follower through which it reaches the master, if any
	stalled     bool     // there is no master, or its answers are overdue
	congested   bool     // see Router.isCongested
	cutOff      bool     // and no majority of the replicas has been heard lately; or its calls are stuck
	unreachable []string // the addresses of the replicas that it is not in touch with; nil if those are a minority, or it is not stalled
}

// connectivity decides whether a relay's clients would be better off elsewhere. It goes by the
// state of the relay's own links, and by a peer check: a few other proxies are asked whether they have a master.
type connectivity struct {
	linkState
	outage bool // the proxies that were last asked had no master either

	backloggedAt clock.Instant // when the master's last report came, if that said that it keeps every proxy's calls waiting

	// These are zero unless it is cut off.
	cutOffAt     clock.Instant
	excused      time.Duration // the time since then for which the master was backlogged
	peersChecked bool
	peersServe   bool // every check has found one that had a master
}

func (c *connectivity) update(now clock.Instant, links linkState) {
	if !links.cutOff {
		c.cutOffAt, c.excused, c.peersChecked, c.peersServe = 0, 0, false, false
	} else if !c.cutOff {
		c.cutOffAt = now
	}
	c.linkState = links
}

// cutOffFor is what ends HTTP requests. While the master is backlogged no other server could answer them, so that time does not count.
func (c *connectivity) cutOffFor(now clock.Instant) time.Duration {
	if !c.cutOff {
		return 0
	}
	return now.Sub(c.cutOffAt) - c.excused
}

// noteReport takes the master's word. The time between two reports that both say that it is backlogged is excused.
func (c *connectivity) noteReport(now clock.Instant, backlogged bool) {
	since := c.backloggedAt
	c.backloggedAt = 0
	if !backlogged {
		return
	}
	c.backloggedAt = now
	if c.cutOff && since != 0 {
		c.excused += now.Sub(max(since, c.cutOffAt))
	}
}

func (c *connectivity) needsPeerCheck() bool { return c.cutOff && !c.peersChecked }

// notePeerCheck reports whether all clients should now be told to leave. Only the first check can
// say so: after an outage proxies come back one by one, and the first must not get every client.
func (c *connectivity) notePeerCheck(peersServe bool) (evacuate bool) {
	if !c.needsPeerCheck() {
		c.peersServe = c.peersServe && peersServe
		return false
	}
	c.peersChecked, c.peersServe = true, peersServe
	return peersServe
}

// advice reports whether clients should look elsewhere, and which replicas they should try.
//
// If no other proxy has a master, the cell may be down, or all proxies may be on the wrong side of a partition.
// Only a client can tell which, by trying the replicas (P10). It need not try those that this proxy reaches.
// So in an outage a fleet calls only on the replicas that are down, and spares those that are left.
func (c *connectivity) advice(now clock.Instant) (leave bool, replicas []string) {
	switch {
	case c.peersServe:
		return true, nil
	case c.cutOff && now.Sub(c.cutOffAt) >= cutOffTimeout:
		return true, c.unreachable
	}
	return false, nil
}

// NoMaster reports whether the relay has no master, or one whose answers are overdue.
func (r *Relay) NoMaster() bool {
	return r.uplink.master == "" || r.connectivity.stalled || r.connectivity.congested
}

// CanServe reports whether the relay has a master, and is not cut off from it. If not, no client should be sent here.
func (r *Relay) CanServe() bool { return r.uplink.master != "" && !r.connectivity.cutOff }

// SetOutage says whether the other proxies that were last asked had no master.
func (r *Relay) SetOutage(outage bool) { r.connectivity.outage = outage }

// NeedsPeerCheck reports whether the relay is cut off, and has yet to be told how other proxies fare.
func (r *Relay) NeedsPeerCheck() bool { return r.connectivity.needsPeerCheck() }

// SetPeerCheck says whether another proxy has a master. If so, a relay that is still cut off tells all its
// clients to leave: idle ones would not ask for seconds, and writes to what they cache would wait.
func (r *Relay) SetPeerCheck(peersServe bool) {
	if !r.connectivity.notePeerCheck(peersServe) {
		return
	}
	news := &pb.ServerFrame{CutOff: true}
	for _, id := range r.clients.ids() {
		r.out.ToClient(id, news, true)
	}
}

func (r *Relay) pong() *pb.ServerFrame {
	noMaster := r.uplink.master == ""
	leave, replicas := r.connectivity.advice(r.now)
	return &pb.ServerFrame{
		Pong: true, Busy: r.busy.isBusy(r.now), NoMaster: noMaster, Outage: noMaster && r.connectivity.outage,
		CutOff: leave, Unreachable: replicas, Congested: r.connectivity.congested,
		AwaitsVouch: noMaster && r.cell.awaitsVouch(),
	}
}

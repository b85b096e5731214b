package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// cutOffPatience is how long a proxy that is cut off waits before it says
// so to clients, unless it knows of another proxy that has a master.
const cutOffPatience = time.Second

// reach is how well a relay is connected to its cell, as its Router sees it.
type reach struct {
	via      string // the follower through which it reaches the master, if any
	stalled  bool   // there is no master, or its answers are overdue
	cutOff   bool   // and no majority of the replicas has been heard lately; or it is stranded
	hearsAny bool   // but one at least has
}

// isolation is what a relay has made of being cut off. It is zero while it is not.
type isolation struct {
	since  clock.Instant
	judged bool // other proxies have been asked how they fare
	alone  bool // and one of them had a master
}

func (r *Relay) setReach(now reach) {
	if !now.cutOff {
		r.isolation = isolation{}
	} else if !r.reach.cutOff {
		r.isolation.since = r.now
	}
	r.reach = now
}

// Adrift reports whether the relay has no master, or one whose answers are overdue.
func (r *Relay) Adrift() bool { return r.master == "" || r.reach.stalled }

// NeedsVerdict reports whether the relay is cut off, and has yet to be told how other proxies fare.
func (r *Relay) NeedsVerdict() bool { return r.reach.cutOff && !r.isolation.judged }

// Verdict says whether another proxy has a master. If so, a relay that is still cut off tells all its
// clients to leave: idle ones would not ask for seconds, and writes to what they cache would wait.
// Only the first verdict counts. After an outage proxies come back one by one, and the first must not get every client.
func (r *Relay) Verdict(othersServe bool) {
	if !r.NeedsVerdict() {
		return
	}
	r.isolation.judged, r.isolation.alone = true, othersServe
	if !othersServe {
		return
	}
	news := &pb.ServerFrame{CutOff: true}
	for _, id := range slices.Sorted(maps.Keys(r.clients)) {
		r.out.ToClient(id, news, true)
	}
}

// saysCutOff reports whether clients should look elsewhere. If other proxies have no master
// either, the replicas that this one hears are probably all that are left, and a whole fleet
// would call on them for nothing. That does not hold for a proxy inside a replica, which always hears that one.
func (r *Relay) saysCutOff() bool {
	cellIsDown := r.outage && r.reach.hearsAny && !r.isEmbedded()
	return r.reach.cutOff && (r.isolation.alone || !cellIsDown && r.now.Sub(r.isolation.since) >= cutOffPatience)
}

func (r *Relay) pong() *pb.ServerFrame {
	return &pb.ServerFrame{
		Pong: true, Busy: r.busy(), Adrift: r.master == "", Outage: r.master == "" && r.outage,
		CutOff: r.saysCutOff(),
	}
}

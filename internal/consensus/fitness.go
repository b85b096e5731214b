package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A master that is alive but sick resigns (P10). It can see a bad disk for itself.
// A slow network or a starved process is better seen from outside: each follower
// compares the master's round trip with that to a majority of the others, and
// complains if it is much longer. So a cell that is slow all over keeps its master.

const (
	// A ping to the master is late by however much its round trip exceeds slowFactor
	// times that to a majority of the others, plus Config.slowMargin.
	slowFactor = 3

	// A master that has been Busy pays no heed to complaints for busyFactor times as long,
	// and at most for busyFor, which is about what they take to die down.
	busyFactor = 3
	busyFor    = 3 * time.Second

	// If the load is what made the last master slow, the next will be slow too. So after
	// a complaint, the next master is left alone for probation, or until it has been well for wellFor.
	probation = time.Minute
	wellFor   = 2 * time.Second
)

// A judge is a follower's opinion of its master's speed.
type judge struct {
	term uint64 // of the master
	// suspicion is the sum of its pings' lateness, less their punctuality. It complains at
	// Config.slowLimit, and goes no higher than twice that.
	suspicion time.Duration
	complains bool
	lateAt    clock.Instant // when suspicion was last above zero, or the term began
	quietTo   clock.Instant // there is no complaint before then
}

// weigh takes the delays that pings have shown, to the master of a term and to a majority without it.
func (j *judge) weigh(now clock.Instant, cfg Config, term uint64, master, others time.Duration) {
	if term != j.term {
		if j.complains {
			j.quietTo = now.Add(probation)
		}
		j.term, j.suspicion, j.lateAt = term, 0, now
	}
	lateness := min(master-slowFactor*others-cfg.slowMargin(), cfg.slowLimit()/8) // so that one stall is not enough
	j.suspicion = min(max(j.suspicion+lateness, 0), 2*cfg.slowLimit())
	if j.suspicion > 0 {
		j.lateAt = now
	} else if now.Sub(j.lateAt) >= wellFor {
		j.quietTo = 0
	}
	j.complains = j.suspicion >= cfg.slowLimit() && now >= j.quietTo
}

func (n *Node) judgeMaster(now clock.Instant) {
	name := n.knownMaster(now)
	toMaster := n.paths[name]
	others, ok := n.paths.toMajority(now, n.position.members, name, func(p *path) time.Duration { return p.delay(now) })
	if !ok || toMaster == nil || toMaster.roundTrip == 0 { // an older release answers no pings
		n.judge.suspicion = 0
		return
	}
	n.judge.weigh(now, n.cfg, n.term, toMaster.delay(now), others)
}

// complains reports whether this follower finds the master of its term slow.
func (n *Node) complains() bool {
	return n.judge.complains && n.judge.suspicion > 0 && n.judge.term == n.term
}

// A strain measures how much longer something has been wrong than right, lately.
type strain time.Duration

func (s *strain) add(elapsed time.Duration, wrong bool, most time.Duration) {
	if !wrong {
		elapsed = -elapsed
	}
	*s = strain(min(max(time.Duration(*s)+elapsed, 0), 2*most))
}

// watchDisk keeps count of the time for which the master's disk holds it back.
func (n *Node) watchDisk(now clock.Instant, elapsed time.Duration) {
	n.master.slowLog.add(elapsed, n.writes.lag(now, n.commit) > n.cfg.hiccup(), n.cfg.logPatience())
	n.master.stuckStore.add(elapsed, n.storeIsBehind(), n.cfg.storePatience())
}

// Busy says that this process has used much of the CPU that it can, for a period that ends now. If it is
// master and seems slow, the load is then the cause, and no client may depose it so (P11).
func (n *Node) Busy(now clock.Instant, period time.Duration) {
	if m := n.master; m != nil {
		m.busyUntil = min(max(m.busyUntil, now).Add(busyFactor*period), now.Add(busyFor))
	}
}

// Sickness says why this replica, if it is master, should Resign. It is empty if there is no reason.
func (n *Node) Sickness(now clock.Instant) string {
	switch {
	case n.master == nil:
		return ""
	case time.Duration(n.master.slowLog) > n.cfg.logPatience():
		return "its disk is far slower than the others'"
	case time.Duration(n.master.stuckStore) > n.cfg.storePatience():
		return "its store is stuck, and its log is full"
	case n.commitsStalled(n.cfg.commitPatience()):
		return stallReason
	}
	complaints := 0
	for _, f := range n.master.followers {
		if f.complains && n.answers(now, f) && n.position.members.isVoter(f.name) && n.counts(f) {
			complaints++
		}
	}
	if complaints >= n.position.members.majority() && now >= n.master.busyUntil {
		return "it answers much more slowly than the other replicas: its network is slow, or its process is short of CPU"
	}
	return ""
}

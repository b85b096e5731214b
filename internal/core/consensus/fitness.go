package consensus

import (
	"slices"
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
	// a complaint, the next master is left alone for probation, or until it has been well for healthyFor.
	probation  = time.Minute
	healthyFor = 2 * time.Second
	// But the load moves with the mastership. A replica that is still slow for so long after it has
	// lost that has a fault of its own, which says nothing about the next.
	ownFaultAfter = time.Second

	// cutOffAfter is for how long a voter must answer no heartbeat before the others can complain on its behalf.
	cutOffAfter = time.Second
)

const probeReason = "calls of real size were not getting through to it, or back: check its link's MTU and speed, and that its port is open"

// A slowMasterDetector is a follower's opinion of its master's speed.
type slowMasterDetector struct {
	master string
	term   uint64 // of the master
	// suspicion is the sum of its pings' lateness, less their punctuality. It complains at
	// Config.slowLimit, and goes no higher than twice that.
	suspicion time.Duration
	complains bool
	wasHeeded bool          // the master has resigned as sick, while suspected
	lateAt    clock.Instant // when the master was last not well, or the term began
	quietTo   clock.Instant // there is no complaint before then, unless the accused have faults of their own

	// accused are the former masters whose complaints began or renewed the probation. It is suspended only while all of them
	// are slow, and a majority is not. So a load whose effects linger can depose a minority, but cannot go round the cell.
	accused   []string
	stillSlow stress // of all the accused together
	// With several accused, a slow master may be no slower than a majority, and must not
	// pass for well. So masked counts the time for which it is slow beside the quickest voter.
	masked stress
}

// watchAccused keeps count of the time for which all the accused have been slow without being master.
func (d *slowMasterDetector) watchAccused(now clock.Instant, elapsed time.Duration, peers *peerHealth) {
	isCleared := func(name string) bool { return name == d.master || !peers.isSlow(now, name) }
	d.stillSlow.add(elapsed, len(d.accused) > 0 && !slices.ContainsFunc(d.accused, isCleared), ownFaultAfter)
	d.masked.add(elapsed, len(d.accused) > 1 && peers.isSlowerThanSome(now, d.master), healthyFor/4)
}

// weigh takes the delays that pings have shown, to the master of a term and to a majority without it.
func (d *slowMasterDetector) weigh(now clock.Instant, cfg Config, name string, term uint64, master, others time.Duration) {
	if term != d.term {
		if d.complains || d.wasHeeded {
			d.quietTo, d.accused, d.stillSlow = now.Add(probation), append(d.accused, d.master), 0
		}
		d.master, d.term, d.suspicion, d.lateAt = name, term, 0, now
		d.wasHeeded = false
	}
	lateness := min(master-slowFactor*others-cfg.slowMargin(), cfg.slowLimit()/8) // so that one stall is not enough
	d.suspicion = min(max(d.suspicion+lateness, 0), 2*cfg.slowLimit())
	if d.suspicion >= cfg.slowLimit()/4 || time.Duration(d.masked) >= healthyFor/4 { // on busy machines, some pings are always late
		d.lateAt = now
	} else if now.Sub(d.lateAt) >= healthyFor {
		d.quietTo = 0
	}
	if now >= d.quietTo {
		d.accused = nil
	}
	d.complains = d.suspicion >= cfg.slowLimit() && d.mayComplain(now)
}

// mayComplain reports whether the probation is over, or suspended.
func (d *slowMasterDetector) mayComplain(now clock.Instant) bool {
	return now >= d.quietTo || time.Duration(d.stillSlow) >= ownFaultAfter
}

// A stress measures how much longer something has been wrong than right, lately.
type stress time.Duration

func (s *stress) add(elapsed time.Duration, wrong bool, most time.Duration) {
	if !wrong {
		elapsed = -elapsed
	}
	*s = stress(min(max(time.Duration(*s)+elapsed, 0), 2*most))
}

// watchDisk keeps count of the time for which the master's disk holds it back.
func (ld *leader) watchDisk(now clock.Instant, elapsed time.Duration) {
	ld.slowLog.add(elapsed, ld.log.writes.lag(now, ld.log.commit) > ld.cfg.normalDelay(), ld.cfg.slowDiskTimeout())
	ld.stuckStore.add(elapsed, ld.log.storeIsBehind(), ld.cfg.stuckStoreTimeout())

	// Clients' writes stop before the log is full, so it may never be. But a flood
	// leaves no room in the log of a store that works, so each flush starts the count again (P11).
	if ld.flushed != ld.log.durable {
		ld.flushed, ld.noRoom = ld.log.durable, 0
	}
	stopsWrites := ld.log.room() == 0 && ld.tracker.majoritySays(now, func(f *progress) bool { return f.hasRoom })
	ld.noRoom.add(elapsed, stopsWrites, ld.cfg.stuckStoreTimeout())
}

// Busy says that this process has used much of the CPU that it can, for a period that ends now. If it is
// master and seems slow, the load is then the cause, and no client may depose it so (P11).
func (n *Node) Busy(now clock.Instant, period time.Duration) {
	if m := n.leader; m != nil {
		m.busyUntil = extendExcuse(m.busyUntil, now, period)
	}
}

// extendExcuse returns until when a master's load explains complaints, after one more period of it.
func extendExcuse(until, now clock.Instant, period time.Duration) clock.Instant {
	return min(max(until, now).Add(busyFactor*period), now.Add(busyFor))
}

// ResignReason says why this replica, if it is master, should Resign. It is empty if there is no reason.
func (n *Node) ResignReason(now clock.Instant) string {
	if n.leader == nil {
		return ""
	}
	return n.leader.resignReason(now)
}

func (ld *leader) resignReason(now clock.Instant) string {
	switch {
	case time.Duration(ld.slowLog) > ld.cfg.slowDiskTimeout():
		return "its disk is far slower than the others'"
	case time.Duration(max(ld.stuckStore, ld.noRoom)) > ld.cfg.stuckStoreTimeout():
		return "its store is stuck, and its log is full"
	case ld.commitsStalled(ld.cfg.commitTimeout()):
		return stallReason
	case now < ld.busyUntil:
	case !ld.isOnlyLoaded(now) && ld.tracker.majorityComplains(now, ld.isFoundSlowBy):
		return "it answers much more slowly than the other replicas: its network is slow, or its process is short of CPU"
	case ld.tracker.majorityComplains(now, func(f *progress) bool { return f.probesFail && (ld.tracker.counts(f) || !ld.streams[f.name]) }):
		return probeReason
	}
	return ""
}

// isFoundSlowBy reports whether a follower complains of slow pings, or bears out the master's own symptoms.
// Snapshots may be the cause, so one that has been sent its own is not heeded until those sent beside it have ended.
func (ld *leader) isFoundSlowBy(f *progress) bool {
	return (f.complains || f.suspects && ld.isSick()) && ld.tracker.counts(f) && !f.sharedLink // mutant:P10-sharedLink
}

// majorityComplains reports whether a majority of the voters would do better without this master. A voter that is cut
// off from it cannot say so, and counts if the probes of a follower that does complain get through to it.
// Until then its last word stands, since on a full link each connection stalls and goes on at times of its own.
//
// A voter need not have acknowledged any of this master's entries, since the fault of which it complains may keep them from it.
// But a complaint of slow pings waits for that, and so does any from a voter that is being sent a snapshot, which may be the cause.
func (t *progressTracker) majorityComplains(now clock.Instant, complains func(*progress) bool) bool {
	members := t.log.position.members
	isCutOff := func(f *progress) bool { return now.Sub(f.reportedAt) >= max(cutOffAfter, t.cfg.ElectionTimeout) }
	isHeard := func(f *progress) bool {
		return complains(f) && !isCutOff(f) && members.isVoter(f.name) && t.weighRun(Member{Name: f.name, ID: f.id}) == sure
	}
	count := 0
	for _, f := range t.followers {
		speaksFor := func(other *progress) bool { return isHeard(other) && slices.Contains(other.reaches, f.name) }
		if isHeard(f) || isCutOff(f) && members.isVoter(f.name) && slices.ContainsFunc(t.sorted(), speaksFor) {
			count++
		}
	}
	return count >= members.majority()
}

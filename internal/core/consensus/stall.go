package consensus

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// Followers help no candidate against a master whose heartbeats they hear, and those need neither
// a disk nor the connection that carries entries. So a master can keep its
// majority and yet commit nothing, or commit very late. It must notice that for itself (P10).

const stallReason = "its entries were not committing, though a majority answered its heartbeats"

// heldUpAfter is how long an entry waits before the followers are asked whom they reach.
const heldUpAfter = 250 * time.Millisecond

// A commitWatch times the commit of one entry after another.
type commitWatch struct {
	index   uint64        // the entry being timed, if it is past the commit index
	waited  time.Duration // in which the disks were not to blame, and no transfer was an excuse
	total   time.Duration // likewise, but with the transfers
	fetched uint64        // the sum of the last indexes of the voters that are far behind
	ticked  clock.Instant // when waited was last brought up to date

	replaceable bool // see othersCouldCommit
}

// isHeldUp reports whether an entry is slow to commit, or has been in a queue of others for twice as long.
func (ld *leader) isHeldUp(now clock.Instant) bool {
	return ld.commits.index > ld.log.commit && ld.commits.total >= heldUpAfter || ld.lease.oldestWait(now) >= 2*heldUpAfter
}

// watchCommits counts only the time in which another master might do better. That is not so
// while every voter is still syncing the entry, as when every disk stalls. Nor is it while a voter is
// being sent a snapshot, old entries or one slow message, since a change of master would set that back.
// But no transfer is an excuse if a majority could do without both it and this master.
//
// Time for which the master is kept from running counts too. But one gap between ticks counts for no
// more than the followers would bear with. If they bore with more, they were stopped as well.
func (ld *leader) watchCommits(now clock.Instant) {
	w := &ld.commits
	synced, fetched, streaming, receiving, idle := ld.tracker.synced, uint64(0), false, false, false
	for _, f := range ld.tracker.followers {
		if !ld.log.position.members.isVoter(f.name) {
			continue
		}
		answers := ld.tracker.answers(w.ticked, f) // later replies may be unread
		synced, streaming = max(synced, f.match), streaming || ld.streams[f.name]
		idle, receiving = idle || f.idle && answers, receiving || f.receiving && answers
		if ld.tracker.isFarBehind(f) {
			fetched += f.match
		}
	}
	var elapsed time.Duration
	if synced >= w.index || idle {
		elapsed = min(now.Sub(w.ticked), 2*ld.cfg.ElectionTimeout)
	}
	w.replaceable = ld.othersCouldCommit(w.ticked)
	advanced := receiving || fetched != w.fetched
	switch {
	case w.index <= ld.log.commit:
		*w, elapsed = commitWatch{index: ld.entryToTime()}, 0
	case !streaming && !advanced, w.replaceable:
		w.waited += elapsed
	case advanced:
		w.waited = 0
	}
	w.total, w.fetched, w.ticked = w.total+elapsed, fetched, now
}

// othersCouldCommit reports whether some follower reaches a majority that leaves out this master, and every voter that
// we know to be catching up or held back by its disk. Of one that we cannot hear, we know nothing.
func (ld *leader) othersCouldCommit(now clock.Instant) bool {
	t := &ld.tracker
	isReady := func(f *progress) bool {
		proven := t.weighRun(Member{Name: f.name, ID: f.id}) == sure
		behind := ld.streams[f.name] || f.match != 0 && t.isFarBehind(f) // a new master has yet to learn how far its followers are
		return ld.log.position.members.isVoter(f.name) && proven && t.answers(now, f) && !behind &&
			!f.backlogged && (f.idle || f.match >= ld.commits.index)
	}
	for _, f := range t.followers {
		count := 1
		for _, other := range t.followers {
			if slices.Contains(f.reaches, other.name) && (isReady(other) || !t.answers(now, other)) {
				count++
			}
		}
		if count >= ld.log.position.members.majority() && isReady(f) {
			return true
		}
	}
	return false
}

// entryToTime returns the newest entry that has no more than a message's worth
// ahead of it. One further back may be late only because clients are writing a great deal.
func (ld *leader) entryToTime() uint64 {
	index := ld.log.commit
	for index < ld.log.tail.last() && ld.log.tail.bytesAfter(ld.log.commit)-ld.log.tail.bytesAfter(index) < maxMessageBytes {
		index++
	}
	return index
}

// commitsStalled reports whether an entry has waited for longer than timeout. A
// master whose own disk is slow allows for that too, if the others' may be no quicker.
func (ld *leader) commitsStalled(timeout time.Duration) bool {
	w := ld.commits
	if !w.replaceable {
		timeout += ld.log.writes.took
	}
	return w.index > ld.log.commit && w.waited > timeout
}

// stepDownTimeout is how long an entry may wait before the leader steps down with no handover. It would have
// resigned by then, if it could. One that has yet to serve has less time if its predecessor served until it
// resigned as sick, since clients may have waited for half of P10's limit already. The next one has
// the usual time again unless others could commit, so a cell in which every first commit is slow still gets a master.
func (ld *leader) stepDownTimeout() time.Duration {
	const roundTrips = 3 // that the first commit of a term can take
	usual := ld.cfg.commitTimeout() + ld.cfg.ElectionTimeout
	if ld.predecessor.sick && ld.lease.from == clock.Never && (ld.predecessor.served || ld.commits.replaceable) {
		return min(ld.cfg.commitTimeout()/2+roundTrips*ld.peers.roundTrip, usual)
	}
	return usual
}

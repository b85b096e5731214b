package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// Followers help no candidate against a master whose heartbeats they hear, and those need neither
// a disk nor the connection that carries entries. So a master can keep its
// majority and yet commit nothing, or commit very late. It must notice that for itself (P10).

const stallReason = "its entries were not committing, though a majority answered its heartbeats"

// A commitWatch times the commit of one entry after another.
type commitWatch struct {
	index   uint64        // the entry being timed, if it is past the commit index
	waited  time.Duration // in which the disks were not to blame
	fetched uint64        // the sum of the last indexes of the voters that are far behind
	ticked  clock.Instant // when waited was last brought up to date
}

// watchCommits counts only the time in which another master might do better. That is not so
// while every voter is still syncing the entry, as when every disk stalls. Nor is it while a
// voter that the commit may need is catching up, since a change of master would set that back.
//
// Time for which the master is kept from running counts too. But one gap between ticks counts for no
// more than the followers would bear with. If they bore with more, they were stopped as well.
func (ld *leader) watchCommits(now clock.Instant) {
	synced, fetched, streaming, idle := ld.tracker.synced, uint64(0), false, false
	for _, f := range ld.tracker.followers {
		if !ld.log.position.members.isVoter(f.name) {
			continue
		}
		synced, streaming = max(synced, f.match), streaming || ld.streams[f.name]
		idle = idle || f.idle && ld.tracker.answers(ld.commits.ticked, f) // later replies may be unread
		if ld.tracker.isFarBehind(f) {
			fetched += f.match
		}
	}
	switch w := &ld.commits; {
	case w.index <= ld.log.commit || fetched != w.fetched:
		*w = commitWatch{index: ld.entryToTime(), fetched: fetched}
	case !streaming && (synced >= w.index || idle):
		w.waited += min(now.Sub(w.ticked), 2*ld.cfg.ElectionTimeout)
	}
	ld.commits.ticked = now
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
// master whose own disk is slow allows for that too, as the others' may be no quicker.
func (ld *leader) commitsStalled(timeout time.Duration) bool {
	w := ld.commits
	return w.index > ld.log.commit && w.waited > timeout+ld.log.writes.took
}

// stepDownTimeout is how long an entry may wait before the leader steps down with no handover. It would have
// resigned by then, if it could. One that has yet to serve has less time if its predecessor served until it
// resigned as sick, since clients may have waited for half of P10's limit already. The next one has
// the usual time again, so a cell in which every first commit is slow still gets a master.
func (ld *leader) stepDownTimeout() time.Duration {
	const roundTrips = 3 // that the first commit of a term can take
	usual := ld.cfg.commitTimeout() + ld.cfg.ElectionTimeout
	if ld.predecessor.sick && ld.predecessor.served && ld.lease.from == clock.Never {
		return min(ld.cfg.commitTimeout()/2+roundTrips*ld.peers.roundTrip, usual)
	}
	return usual
}

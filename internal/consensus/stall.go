package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// Followers are loyal to a master whose heartbeats they hear, and those need neither
// a disk nor the connection that carries entries. So a master can keep a majority
// loyal and yet commit nothing, or commit very late. It must notice that for itself (P10).

const stallReason = "its entries were not committing, though a majority answered its heartbeats"

// A commitWatch times the commit of one entry after another.
type commitWatch struct {
	index   uint64        // the entry being timed, if it is past the commit index
	waited  time.Duration // in which the disks were not to blame
	fetched uint64        // the sum of the last indexes of the voters that are far behind
}

// watchCommits counts only the time in which another master might do better. That is not so
// while every voter is still syncing the entry, as when every disk stalls. Nor is it while a
// voter that the commit may need is catching up, since a change of master would set that back.
func (n *Node) watchCommits(now clock.Instant, elapsed time.Duration) {
	synced, fetched, streaming, idle := n.master.synced, uint64(0), false, false
	for _, f := range n.master.followers {
		if !n.position.members.isVoter(f.name) {
			continue
		}
		synced, streaming = max(synced, f.match), streaming || n.streaming[f.name]
		idle = idle || f.idle && n.answers(now, f)
		if n.isFarBehind(f) {
			fetched += f.match
		}
	}
	switch w := &n.master.commits; {
	case w.index <= n.commit || fetched != w.fetched:
		*w = commitWatch{index: n.entryToTime(), fetched: fetched}
	case !streaming && (synced >= w.index || idle):
		w.waited += elapsed
	}
}

// entryToTime returns the newest entry that has no more than a message's worth
// ahead of it. One further back may be late only because clients are writing a great deal.
func (n *Node) entryToTime() uint64 {
	index := n.commit
	for index < n.tail.last() && n.tail.bytesAfter(n.commit)-n.tail.bytesAfter(index) < maxMessageBytes {
		index++
	}
	return index
}

// commitsStalled reports whether an entry has waited for longer than patience. A
// master whose own disk is slow allows for that too, as the others' may be no quicker.
func (n *Node) commitsStalled(patience time.Duration) bool {
	w := n.master.commits
	return w.index > n.commit && w.waited > patience+n.writes.took
}

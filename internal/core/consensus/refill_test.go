package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// cellWithRefiller returns a cell of three, one of which has dropped its state for a snapshot that does not come.
func cellWithRefiller(t *testing.T) (c *cell, master, refiller, other *replica) {
	c, master, rest := cellWithSmallLogs(t)
	c.streamTime = time.Hour
	c.split(rest[0])
	c.write(master, 200)
	c.heal()
	c.await("it drops its state", func() bool { return c.drops == 1 })
	return c, master, rest[0], rest[1]
}

// offerTo returns the header of a snapshot that r, which is master, would send if its log began now.
func (r *replica) offerTo(to *replica) *pb.PeerMessage {
	header, at := r.headerTo(to, r.node.self.term), r.node.Position()
	header.Index, header.LogTerm, header.Commit, header.CommitTerm = at.Index, at.Term, at.Index, at.Term
	return header
}

// grantsVote reports whether r gives its pre-vote to a candidate whose log ends at an entry.
func (r *replica) grantsVote(candidate *replica, last entryID, asLearner bool) bool {
	ask := candidate.node.self.message(pb.PeerMessage_PRE_VOTE, peer{name: r.as, id: founderID(r.as)}, r.node.self.term+1)
	ask.Index, ask.LogTerm, ask.Urgent, ask.ToLearner = last.index, last.term, true, asLearner
	replies := r.hold(func(msg *pb.PeerMessage) bool { return msg.Kind == pb.PeerMessage_PRE_VOTE_REPLY })
	r.deliver(ask)
	r.await("it answers", func() bool { return len(*replies) > 0 })
	r.intercept = nil
	return !(*replies)[0].Reject
}

func TestFollowerDropsItsStateBeforeASnapshotAndSaysSo(t *testing.T) {
	c, master, r, _ := cellWithRefiller(t)
	c.run(timeout)
	if r.disk.store.at.Index != 0 || len(r.disk.log.Entries) != 0 {
		c.fail("its disk still has a state or a log")
	}
	if own, masters := r.status(), master.status(); own.Role != Behind || !strings.HasPrefix(own.Detail, "refilling") ||
		!strings.Contains(masters.Detail, r.name+" is refilling") || masters.Spare != 0 {
		c.fail("it says %+v, and the master %+v", own, masters)
	}
	c.streamTime = time.Millisecond
	master.node.SnapshotSent(master.clock(), r.name, false)
	c.settle()
	if r.node.log.isRefilling() || c.installs != 1 {
		c.fail("it is still refilling after %d snapshots", c.installs)
	}
}

func TestRefillingVoterRefusesLogsThatEndBeforeItsFloor(t *testing.T) {
	c, _, r, other := cellWithRefiller(t)
	floor := r.node.log.floor
	for _, restart := range []func(){func() {}, r.kill, r.crash} {
		restart()
		r.start()
		for _, asLearner := range []bool{false, true} {
			if r.grantsVote(other, entryID{floor.index - 1, floor.term}, asLearner) || !r.grantsVote(other, floor, asLearner) {
				c.fail("it does not vote by its floor, when asked as a learner: %v", asLearner)
			}
		}
	}
}

func TestRefillingVoterIsNoBadDisk(t *testing.T) {
	c, master, r, other := cellWithRefiller(t)
	c.run(timeout)
	r.kill()
	r.start()
	master.crash()
	c.streamTime = time.Millisecond
	if c.settle() != other {
		c.fail("the one that was refilling is master")
	}
}

func TestCrashAtEachStepOfADropKeepsTheFloorOrTheLog(t *testing.T) {
	for steps := range 4 {
		c, master, rest := cellWithSmallLogs(t)
		r := rest[0]
		c.write(master, 5)
		c.run(timeout)
		had := r.disk.tail()
		c.split(r)
		c.write(master, 200)
		r.node.PrepareForSnapshot(r.clock(), master.offerTo(r), true)
		writes := r.node.Ready(r.clock()).Writes
		last := writes[len(writes)-1]
		parts := append(writes[:len(writes)-1], Write{Reset: last.Reset, Sync: true}, Write{Drop: true})
		r.queue = nil
		r.begin(parts[:min(steps, len(parts))])
		r.save(parts[:min(steps, len(parts))])
		r.kill()
		r.start()
		if r.node.self.state != proven || r.grantsVote(rest[1], entryID{had.last() - 1, had.lastTerm()}, false) {
			c.fail("after %d steps it is %v, or has forgotten its log", steps, r.node.self.state)
		}
		c.heal()
		c.settle()
	}
}

func TestFollowerDropsOnlyForALaterCommitOfItsOwnTerm(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	r := rest[0]
	c.split(r)
	c.write(master, 200)
	own := r.node.log.tail.lastID()
	for why, change := range map[string]func(*pb.PeerMessage){
		"is of an earlier term":       func(h *pb.PeerMessage) { h.Term, h.CommitTerm = h.Term-1, h.Term-1 },
		"is of a term not yet saved":  func(h *pb.PeerMessage) { h.Term++ },
		"names its own last entry":    func(h *pb.PeerMessage) { h.Commit = own.index },
		"names no commit":             func(h *pb.PeerMessage) { h.Commit, h.CommitTerm = 0, 0 },
		"has a log that will do":      func(h *pb.PeerMessage) { h.Index = own.index },
		"comes from some other cell,": func(h *pb.PeerMessage) { h.Cell++ },
	} {
		header := master.offerTo(r)
		change(header)
		if r.node.PrepareForSnapshot(r.clock(), header, true) == TakeSnapshotAfterDrop {
			c.fail("it drops for an offer that %s", why)
		}
	}
	if r.node.PrepareForSnapshot(r.clock(), master.offerTo(r), true) != TakeSnapshotAfterDrop {
		c.fail("it does not drop for a sound offer")
	}
}

func TestMasterNamesOnlyACommittedEntryAsAFloor(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	c.split(rest[0])
	c.write(master, 200)
	c.split(rest[1])
	master.propose()
	c.await("it drops its state", func() bool { return c.drops == 1 })
	if floor := rest[0].disk.floor(); floor.index > master.node.log.commit {
		c.fail("its floor is %d, but only %d is committed", floor.index, master.node.log.commit)
	}
}

// A master that has restarted may have no later snapshot.
func TestSnapshotFromBeforeTheFloorLeavesItInForce(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	r := rest[0]
	c.streamTime = time.Hour
	c.split(r)
	old := master.store
	c.write(master, 100)
	lower := master.offerTo(r)
	c.write(master, 100)
	r.node.PrepareForSnapshot(r.clock(), master.offerTo(r), true)
	floor := r.node.log.floor
	c.await("it drops its state", func() bool { return c.drops == 1 && r.node.log.installing == nil })
	r.staged = old
	if !r.node.OfferSnapshot(r.clock(), lower, old.at) {
		c.fail("it refuses a snapshot from before its floor")
	}
	campaigns := c.hold(func(msg *pb.PeerMessage) bool { return msg.From == r.name && msg.Kind == pb.PeerMessage_PRE_VOTE })
	c.never("it campaigns", func() bool { return len(*campaigns) > 0 })
	if r.node.PrepareForSnapshot(r.clock(), lower, true) != TakeSnapshotAfterDrop || r.node.log.floor != floor {
		c.fail("its floor is %v, and was %v", r.node.log.floor, floor)
	}
}

// The offer comes so late that the follower had caught up meanwhile.
func TestMasterForgetsWhatAFollowerHasDropped(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	r := rest[0]
	c.split(r)
	c.write(master, 3)
	r.node.PrepareForSnapshot(r.clock(), master.offerTo(r), true)
	c.heal()
	if !c.within(3*timeout, func() bool { return c.installs == 1 }) {
		c.fail("it was sent no snapshot")
	}
	c.settle()
}

func TestNeedlessSnapshotIsRefusedBeforeItComes(t *testing.T) {
	c, master, rest := cellWithSmallLogs(t)
	r := rest[0]
	c.split(r)
	c.write(master, 200)
	c.heal()
	c.hold(func(msg *pb.PeerMessage) bool {
		return msg.From == r.name && msg.Kind == pb.PeerMessage_APPEND_REPLY && !msg.Reject
	})
	c.await("it installs a snapshot", func() bool { return c.installs == 1 })
	c.run(timeout)
	c.intercept = nil
	c.settle()
	if c.installs != 1 || c.drops != 1 {
		c.fail("a lost acknowledgement cost %d snapshots and %d drops", c.installs, c.drops)
	}
}

package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func pollingEarly(c *cell) { c.pollsEarly = true }

func (r *replica) pollEarly() {
	if synced, committed := r.node.Synced(); synced > committed {
		for _, msg := range r.node.PollEarly(r.clock(), false) {
			r.transmit(r, msg)
		}
	}
	if answer := r.node.AnswerPoll(); answer != nil {
		r.transmit(r, answer)
	}
}

func TestRandomFaultsWithEarlyPolls(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0.3, pollingEarly)
		})
	}
}

// cellWithDeafMaster returns a cell whose master hears no acknowledgements, and the followers that it names.
func cellWithDeafMaster(t *testing.T, size int) (c *cell, master *replica, named []*replica) {
	c, master, _ = servingCell(t, size, pollingEarly)
	c.write(master, 1)
	c.run(20 * time.Millisecond)
	for _, f := range master.node.leader.named {
		named = append(named, c.replica(f.name))
	}
	c.hold(func(msg *pb.PeerMessage) bool { return msg.Kind == pb.PeerMessage_APPEND_REPLY })
	return c, master, named
}

// learnersOf has the master propose an entry, and returns those who soon apply it.
func (c *cell) learnersOf(master *replica) []*replica {
	if !master.propose() {
		c.fail("the master takes no proposal")
	}
	index := master.node.leader.last
	c.run(50 * time.Millisecond)
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r.store.at.Index < index })
}

func TestNamedFollowersLearnOfACommitBeforeTheMaster(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, master, named := cellWithDeafMaster(t, size)
		if learners := c.learnersOf(master); len(learners) != size/2 || !slices.Contains(learners, named[0]) {
			c.fail("%d of %d replicas have applied the entry", len(learners), size)
		}
	}
}

func TestNobodyLearnsOfACommitUntilEveryNamedDiskHasTheEntry(t *testing.T) {
	for slow := range 3 {
		c, master, named := cellWithDeafMaster(t, 5)
		append(named, master)[slow].syncTime = time.Second
		if len(c.learnersOf(master)) > 0 {
			c.fail("an entry was applied while disk %d of the named three lacked it", slow)
		}
	}
}

func TestEarlyPollCountsTheMasterOnlyForWhatItHasSynced(t *testing.T) {
	c, master, _ := cellWithDeafMaster(t, 5)
	master.syncTime = time.Second
	c.learnersOf(master)
	c.deliver(master.node.PollEarly(master.clock(), false)...)
	if len(c.learnersOf(master)) > 0 || c.committed >= master.node.leader.last-1 {
		c.fail("an entry was committed on a disk that had not synced it")
	}
}

func TestFollowerTakesOnlyTheNamedRunsWordInItsOwnTerm(t *testing.T) {
	for what, alter := range map[string]func(*pb.PeerMessage){
		"another run":  func(msg *pb.PeerMessage) { msg.FromRun++ },
		"another term": func(msg *pb.PeerMessage) { msg.Term++ },
	} {
		c, master, _ := cellWithDeafMaster(t, 5)
		c.intercept = func(msg *pb.PeerMessage) bool {
			if msg.Kind == pb.PeerMessage_HOLDS {
				alter(msg)
			}
			return msg.Kind == pb.PeerMessage_APPEND_REPLY
		}
		if len(c.learnersOf(master)) > 0 {
			c.fail("an entry was applied on the word of %s", what)
		}
	}
}

func TestFollowerForgetsWhoHeldWhatInAnEarlierTerm(t *testing.T) {
	c, master, named := cellWithDeafMaster(t, 5)
	c.learnersOf(master)
	c.intercept = nil
	c.pollsEarly = false
	c.crash(master)
	c.awaitMaster()
	if l := named[0].node.learner(); l.poll != nil || len(l.heard) > 0 {
		c.fail("%s still has the poll of term %d", named[0].name, l.poll.GetTerm())
	}
}

func TestEarlyPollCommitsNoEntryOfAnEarlierTerm(t *testing.T) {
	c, master, named := cellWithDeafMaster(t, 3)
	c.pollsEarly = false
	c.learnersOf(master)
	n, index := named[0].node, master.node.leader.last
	n.self.term++ // as if it followed a successor, whose own first entry it has yet to get
	l := n.learner()
	l.acked = index
	l.poll = &pb.PeerMessage{Index: index + 1}
	if n.learnCommit(named[0].clock()); n.log.commit >= index {
		c.fail("an entry of an earlier term was committed by counting its copies")
	}
}

func TestMasterNamesNobodyWithoutASettledQuorum(t *testing.T) {
	c, master, named := cellWithDeafMaster(t, 3)
	ld := master.node.leader
	other := c.except(master, named[0])[0]
	other.crash()
	other.start()
	c.await("its admission is proposed", func() bool { return ld.log.electorate.admissions[founderID(other.as)].run == other.node.self.run })
	if len(master.node.PollEarly(master.clock(), false)) > 0 {
		c.fail("the master polls early while an admission is not committed")
	}

	c, master, _ = cellWithDeafMaster(t, 5)
	for _, f := range master.node.leader.tracker.sorted()[1:] {
		f.runInfo = runInfo{run: 1} // as when it has just met new runs of three followers
	}
	if len(master.node.PollEarly(master.clock(), false)) > 0 {
		c.fail("the master names followers that make no quorum")
	}
}

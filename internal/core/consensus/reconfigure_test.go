package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/pb"
)

// proposeRemoval returns as soon as the master has appended the removal, after any announcement of it.
func (c *cell) proposeRemoval(master *replica, rs ...*replica) {
	c.t.Helper()
	var names []string
	for _, r := range rs {
		names = append(names, r.as)
	}
	ld := master.node.leader
	c.check(master.node.RemoveMember(master.clock(), c.images, names...))
	master.more = true
	c.await("the removal is proposed", func() bool { return ld.change == nil })
}

func (c *cell) remove(master *replica, rs ...*replica) {
	c.t.Helper()
	c.proposeRemoval(master, rs...)
	c.await(rs[0].name+" is removed", func() bool { return master.store.at.members.find(rs[0].as) < 0 })
}

// replace puts a new replica in the place of a voter, and returns the master afterwards.
func (c *cell) replace(master, old *replica) *replica {
	c.t.Helper()
	c.add(master)
	if old == master {
		c.check(master.node.HandOver(master.clock(), "", nil))
		master = c.settle()
		c.run(timeout)
	}
	c.remove(master, old)
	old.crash()
	return master
}

func TestEveryReplicaIsReplaced(t *testing.T) {
	c, master, _ := servingCell(t, 3)
	c.images = ImagesDestroyed
	for _, old := range c.except() {
		master = c.replace(master, old)
	}
	c.settle()
	c.crash(c.replicas...)
	c.start(c.replicas[3:]...)
	c.settle()
}

func TestCellGrowsFromOneAndShrinksBack(t *testing.T) {
	c, master, _ := servingCell(t, 1)
	c.images = ImagesDestroyed
	for range 4 {
		c.add(master)
	}
	c.remove(master, c.replicas[1:3]...)
	c.remove(master, c.replicas[3:]...)
	c.never("a removed replica disturbed the master", func() bool { return !master.holdsLease() })
}

func TestAbsentLearnerIsNotPromoted(t *testing.T) {
	c, master, _ := servingCell(t, 2)
	r := c.addReplica()
	c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
	c.never("it got a vote", func() bool { return master.store.at.members.isVoter(r.name) })
	c.remove(master, r)
}

func TestPowerCutAsLearnerIsPromoted(t *testing.T) {
	c, master, rest := servingCell(t, 2)
	r := c.addReplica()
	r.syncTime = timeout / 4
	r.start()
	c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
	added := master.node.leader.changed
	c.intercept = func(msg *pb.PeerMessage) bool { // it is slow to learn that it is proven
		if msg.To == r.name && c.now < 5*time.Second {
			msg.Commit = min(msg.Commit, added)
		}
		return false
	}
	c.await("it is a voter", func() bool {
		return master.disk.store.at.members.isVoter(r.name) && rest[0].store.at.members.isVoter(r.name)
	})
	c.crash(c.replicas...)
	rest[0].restartWith(image{}) // so that the newcomer is needed
	c.start(c.replicas...)
	c.settle()
}

func TestHandOverToAReplicaThatIsBeingRemoved(t *testing.T) {
	c, master, rest := servingCell(t, 2)
	r := rest[0]
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, r.name))
	if err := master.node.HandOver(master.clock(), r.name, nil); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v, want ErrBusy", err)
	}
	c.run(timeout)
	c.settle()
}

func TestRemovedReplicaHasTheLongestLog(t *testing.T) {
	c, master, rest := servingCell(t, 2)
	r := rest[0]
	c.write(master, 1)
	master.noFlush = true
	c.proposeRemoval(master, r)
	c.await("the master's disk has the removal", func() bool { log := master.disk.tail(); return log.last() >= master.node.leader.changed })

	// The next entry reaches the replica that is leaving, and never the master's own disk.
	master.syncTime = time.Hour
	master.propose()
	c.await("it knows that it is removed", func() bool { return r.store.at.members.find(r.name) < 0 })
	master.queue, master.syncTime, master.noFlush = nil, time.Millisecond, false
	master.crash()
	master.start()
	c.settle()
}

func TestUnwiseChangesAreRefused(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.add(master)
	rest[0].crash()
	c.run(2 * timeout)
	n, now := master.node, master.clock()
	for why, err := range map[string]error{
		"removes the master":      n.RemoveMember(now, ImagesMayExist, master.name),
		"leaves no quorum":        n.RemoveMember(now, ImagesMayExist, rest[1].name),
		"reuses a name":           n.AddMember(now, rest[0].name, "elsewhere:1", ImagesMayExist),
		"reuses an address":       n.AddMember(now, "z", rest[0].addr(), ImagesMayExist),
		"has no address":          n.AddMember(now, "z", "", ImagesMayExist),
		"is asked of a follower ": rest[1].node.RemoveMember(now, ImagesMayExist, rest[0].name),
	} {
		if err == nil {
			c.fail("accepted a change that %s", why)
		}
	}
	c.check(n.RemoveMember(now, ImagesMayExist, rest[0].name))
	if err := n.AddMember(now, "z", "z:1", ImagesMayExist); !errors.Is(err, ErrBusy) {
		c.fail("a second change at once got %v", err)
	}
}

// After a full restart the newest voter has the longest log, so only it can
// win; but its store does not yet say that it is a voter.
func TestNewVoterLearnsOfItsVoteFromACandidate(t *testing.T) {
	c, master, _ := servingCell(t, 4)
	r := c.addReplica()
	r.noFlush = true
	r.start()
	c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
	c.run(10 * time.Millisecond)
	master.disk.store = master.store // so that the snapshot is past the first change
	c.await("it is a voter", func() bool { return master.store.at.members.isVoter(r.name) })
	c.settle()

	c.hold(func(m *pb.PeerMessage) bool { return m.To != r.name })
	master.syncTime = time.Hour
	master.propose()
	c.run(10 * time.Millisecond)
	master.queue, master.syncTime, c.intercept = nil, r.syncTime, nil
	c.crash(c.replicas...)
	c.start(c.replicas...)
	if c.settle() != r {
		c.fail("%s was to have the longest log", r.name)
	}
}

func TestRemovalIsDurableOnlyOnceAMajorityHaveFlushedIt(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	gone, flushes := rest[0], append(rest[1:], c.add(master))
	gone.crash()
	for _, r := range flushes {
		r.noFlush = true
	}
	c.remove(master, gone)
	c.check(master.node.HandOver(master.clock(), flushes[0].name, nil))
	next := c.settle()
	for _, r := range flushes[:2] {
		c.never("fewer than three of the five had flushed it", next.node.MembersAreDurable)
		r.noFlush = false
	}
	c.await("it is durable", next.node.MembersAreDurable)
	c.crash(c.replicas...)
	c.start(c.except(gone)...)
	c.settle()
}

func TestRestartRecallsThatAnEarlierChangeCommitted(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	r := rest[0]
	r.noFlush = true
	c.remove(master, rest[2], rest[3])
	c.check(master.node.AddMember(master.clock(), "z", "z:1", ImagesMayExist))
	master.more = true
	c.run(10 * time.Millisecond)
	c.crash(c.replicas...)
	r.start()
	c.run(time.Millisecond)
	if got := len(r.node.Position().Members()); got != 3 {
		c.fail("with two changes in its log it would campaign among %d members, want 3", got)
	}
}

// One of three replicas is being removed when all lose power, and the master loses its disk. The one that is
// leaving has the longest log. But that log has the removal too, and the two that remain are no longer a majority.
func TestStatusWhenADiskIsLostDuringARemoval(t *testing.T) {
	withEachUnstampedLog(t, testStatusWhenADiskIsLostDuringARemoval)
}

func testStatusWhenADiskIsLostDuringARemoval(t *testing.T, founding func(*cell)) {
	c, leaving, staying := cellThatLostADiskDuringARemoval(t, founding, func(*cell, *replica) {})
	advised := func() bool { return strings.Contains(staying.status().Detail, "too many disks have lost data") }
	if !c.within(5*timeout, advised) {
		c.fail("%s does not advise a salvage, though %s cannot be elected either", staying.name, leaving.name)
	}
}

func (c *cell) checkServes() error {
	if !c.within(20*timeout, c.hasMaster) {
		return errors.New("the cell has no master")
	}
	return nil
}

// The longer log is from a later term, and lacks the removal. Its replica is only slow to campaign.
func TestStatusAdvisesNoSalvageForARemovalThatWillBeOverwritten(t *testing.T) {
	withEachUnstampedLog(t, testStatusAdvisesNoSalvageForARemovalThatWillBeOverwritten)
}

func testStatusAdvisesNoSalvageForARemovalThatWillBeOverwritten(t *testing.T, founding func(*cell)) {
	c, other, staying := cellThatLostADiskDuringARemoval(t, founding, func(c *cell, r *replica) {
		log := &r.disk.log
		at := slices.IndexFunc(log.Entries, changesMembers)
		term := log.HardState.GetTerm() + 1
		log.Entries = append(slices.Clone(log.Entries[:at]), &raftpb.Entry{Index: log.Entries[at].Index, Term: &term})
		log.HardState = &raftpb.HardState{Term: &term}
		c.intercept = func(m *pb.PeerMessage) bool { return m.From == r.name && m.Kind == pb.PeerMessage_PRE_VOTE }
	})
	staying.awaitDetail("a longer log")
	c.never("it advises a salvage", func() bool { return strings.Contains(staying.status().Detail, "lost data") })
	c.intercept = nil
	if c.settle() != other {
		c.fail("the longer log did not prevail")
	}
}

func cellThatLostADiskDuringARemoval(t *testing.T, founding func(*cell), whileDown func(c *cell, leaving *replica)) (c *cell, leaving, staying *replica) {
	c, master, rest := servingCell(t, 3, founding)
	leaving, staying = rest[0], rest[1]
	c.intercept = func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_APPEND_REPLY }
	c.proposeAsOfOld(master, master.store.at.members.without(leaving.name))
	c.run(20 * time.Millisecond)
	staying.crash()
	master.propose()
	c.run(20 * time.Millisecond)
	c.crash(master, leaving)
	c.intercept = nil
	whileDown(c, leaving)
	master.restartWith(image{})
	c.start(leaving, staying)
	c.vouchIfUndated(leaving, staying)
	return c, leaving, staying
}

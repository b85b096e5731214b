package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// dialListedOnly loses each request to a replica whose address its sender lacks, as the real network does.
func (c *cell) dialListedOnly() {
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		from := c.replicas[m.From[0]-'a']
		if m.ToRun == 0 && pb.FindAddress(from.node.Replicas(), m.To) == nil {
			return nil
		}
		return m
	}
}

// cutPower restarts every replica with no witness.
func (c *cell) cutPower() {
	c.savesHang = false
	for _, r := range c.replicas {
		r.witness = consensus.PrivateMemory{}
		r.restart()
	}
}

// addLearner starts a replica on an empty disk, and has the master propose it.
func (c *cell) addLearner(master *replica, name string) *replica {
	r := &replica{cell: c, name: name, state: master.state, store: map[string][]byte{}}
	c.replicas = append(c.replicas, r)
	r.restart()
	if err := master.node.AddMember(c.now, name, name+":1", consensus.ImagesDestroyed); err != nil {
		c.t.Fatal(err)
	}
	return r
}

// hasAnnounced reports whether r's log says that a learner is about to become a voter.
func (r *replica) hasAnnounced(learner *replica) bool {
	return slices.ContainsFunc(r.log.Entries, func(e *raftpb.Entry) bool {
		var stamp pb.PeerStamp
		isStamp := len(e.Data) > 0 && stamp.UnmarshalVT(e.Data[1:]) == nil
		return isStamp && slices.Contains(stamp.Joining, learner.node.ID().Member)
	})
}

// cellThatLostPowerAsItGrew was going from three voters to five. The promotion had been announced, and not yet proposed.
// Every disk is sound. If storesLag, none of the stores has the addition of the last learner, which only the logs do.
func cellThatLostPowerAsItGrew(t *testing.T, storesLag bool) *cell {
	c := newCell(t)
	c.snapshots = true
	c.dialListedOnly()
	master := c.awaitMaster()
	c.runAndFlush(2 * time.Second)
	c.addLearner(master, "d")
	c.runAndFlush(2 * time.Second)
	c.savesHang = storesLag
	last := c.addLearner(master, "e")
	last.paused = true
	c.run(time.Second)
	last.paused = false
	for end := c.now.Add(5 * time.Second); !master.hasAnnounced(last); c.run(time.Millisecond) {
		if c.now > end {
			t.Fatalf("no promotion was announced: %v", master.node.Status(c.now))
		}
	}
	if isSaved := len(master.position.Members()) == 5; isSaved == storesLag {
		t.Fatalf("the master's store has the members %v", master.position.Members())
	}
	c.cutPower()
	return c
}

func (c *cell) checkElects() error {
	c.runAndFlush(5 * time.Second)
	var details []string
	for _, r := range c.replicas {
		if r.epoch() != 0 {
			return nil
		}
		details = append(details, r.node.Status(c.now).Detail)
	}
	return fmt.Errorf("there is no master: %q", details)
}

func TestCellThatLosesPowerAsItGrowsElects(t *testing.T) {
	if err := cellThatLostPowerAsItGrew(t, false).checkElects(); err != nil {
		t.Error(err)
	}
}

// The election needs the learner's answer, but a replica dials only the members that it has applied.
func TestKnownIssuePowerCutBeforeALearnerIsSavedNeedsAVouch(t *testing.T) {
	c := cellThatLostPowerAsItGrew(t, true)
	knownbug.Expect(t, c.checkElects)
	for _, r := range c.replicas[:3] {
		r.administer(&pb.AdminRequest{Vouch: true})
	}
	if err := c.checkElects(); err != nil {
		t.Errorf("after a vouch, %v", err)
	}
}

// Such a store lacks the cell's id, so a snapshot of it is refused. A sound majority lets a later one be saved.
func TestEmptyDiskCatchesUpThoughNoStoreWasEverSaved(t *testing.T) {
	c := newCell(t)
	c.snapshots = true
	c.savesHang = true
	c.awaitMaster()
	c.run(time.Second)
	c.savesHang = false
	for _, r := range c.replicas[:2] {
		if r.position.Index != 1 {
			t.Fatalf("the store of %s is at %d", r.name, r.position.Index)
		}
		r.restart()
	}
	c.replicas[2].replaceDisk()
}

// Images of the other two from before the suspension need no learner's answer.
func TestWordForAGrowthMustBeGivenAgainAfterASuspension(t *testing.T) {
	c := newCell(t)
	c.snapshots = true
	master := c.awaitMaster()
	c.runAndFlush(2 * time.Second)
	c.addLearner(master, "d")
	c.runAndFlush(2 * time.Second)
	last := c.addLearner(master, "e")
	last.paused = true
	c.run(time.Second)
	request := &pb.AdminRequest{Add: &pb.Address{Name: "e", Addr: "e:1"}, KnowsLearners: true, ImagesDestroyed: true}
	request.WordGivenAt = master.administer(request).Index

	c.replicas[slices.IndexFunc(c.replicas, func(r *replica) bool { return r != master })].paused = true
	c.runAndFlush(time.Minute)
	last.paused = false
	c.runAndFlush(2 * time.Second)
	if err := master.administer(request).Error; err.GetCode() != pb.Code_CONFLICT || !strings.Contains(err.Message, "--images-destroyed") {
		t.Fatalf("the old word gets %v", err)
	}
	request.WordGivenAt = 0
	request.WordGivenAt = master.administer(request).Index
	c.runAndFlush(2 * time.Second)
	if reply := master.administer(request); reply.Error != nil || reply.Learner {
		t.Errorf("a new word gets %v", reply)
	}
}

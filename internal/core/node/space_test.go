package node_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func (r *replica) setCap(disk int) {
	r.node.SetSpace(node.Space{Cap: state.Footprint{Disk: disk}, Log: math.MaxInt, Store: math.MaxInt})
}

// cellWithAVoterAway returns a cell whose master has never heard the report of one voter, as after a restart.
// An earlier master did hear that its cap is awayCap. The other voter that is up is that earlier master.
func cellWithAVoterAway(t *testing.T, masterCap, otherCap, awayCap int) (c *cell, master, other *replica) {
	c = newCell(t)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Digest != nil && (other == nil || m.To != other.name && m.From != other.name) {
			return nil
		}
		return m
	}
	other = c.awaitMaster()
	var away *replica
	for _, r := range c.replicas {
		if r != other {
			master, away = r, master
		}
	}
	master.setCap(masterCap)
	other.setCap(otherCap)
	away.setCap(awayCap)
	c.run(2 * time.Second)
	away.paused = true
	if err := other.node.HandOver(c.now, master.name); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	if master.epoch() == 0 {
		t.Fatal("the handover failed")
	}
	return c, master, other
}

func TestMasterGoesByTheSavedCapOfAVoterThatItHasNotHeard(t *testing.T) {
	const small, large = 7 << 20, 100 << 20
	for _, caps := range []struct{ master, away int }{{small, large}, {large, small}} {
		c, master, other := cellWithAVoterAway(t, caps.master, large, caps.away)
		for _, step := range []int{small, large, small} {
			other.setCap(step)
			c.run(time.Second)
			if got := master.node.Metrics(c.now).Cap.Disk; got != step {
				t.Errorf("with caps of %+v and %d, the cell's is %d", caps, step, got)
			}
		}
	}
}

func TestReplicaWhoseDiskIsFullIsNotSpare(t *testing.T) {
	c := newCell(t)
	master := c.awaitMaster()
	full := c.replicas[0]
	if full == master {
		full = c.replicas[1]
	}
	for want, stuck := range []bool{true, false} {
		full.node.SetSpace(node.Space{Log: math.MaxInt, Store: math.MaxInt, Stuck: stuck})
		c.run(time.Second)
		if spare := int(master.node.Status(c.now).Spare); spare != want {
			t.Errorf("with a disk that is full: %v, %d are spare", stuck, spare)
		}
	}
}

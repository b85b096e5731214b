package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
)

// A full log waits for a flush, which waits for a confirmation, which takes a master.

var smallLog = node.Space{Log: 1, Store: 1 << 30}

// fillLog has a master write more than a smallLog takes.
func (r *replica) fillLog() {
	for range 20 {
		r.call(&pb.Request{Change: writeOf(strings.Repeat("x", pb.MaxFile))})
		r.run(10 * time.Millisecond)
	}
}

// restartWithFullLogs returns a cell whose stores hung until the logs were at their bound, and which has just been restarted.
func restartWithFullLogs(t *testing.T, size int, powerCut bool) *cell {
	c, rs := cellWithFile(t, size)
	c.savesHang = true
	rs[0].fillLog()
	rs[0].call(&pb.Request{Change: writeOf("last")})
	c.run(time.Second)
	c.savesHang = false
	for _, r := range rs {
		if powerCut {
			r.witness = consensus.PrivateMemory{}
		}
		r.restart()
		r.node.SetSpace(smallLog)
	}
	return c
}

// runAndFlush runs the cell, and flushes each store when it is asked to.
func (c *cell) runAndFlush(d time.Duration) {
	for end := c.now.Add(d); c.now < end; c.run(10 * time.Millisecond) {
		for _, r := range c.replicas {
			if r.flushes > 0 {
				r.flushes = 0
				r.node.Durable(r.saved)
			}
		}
	}
}

func TestCellWithFullLogsRestarts(t *testing.T) {
	for _, size := range []int{1, 3} {
		for _, powerCut := range []bool{false, true} {
			c := restartWithFullLogs(t, size, powerCut)
			c.runAndFlush(3 * time.Second)
			c.wantServed("last")
		}
	}
}

// The logs reach their bound just as the master dies, with its last entry committed and not yet confirmed.
func TestCellWithFullLogsReplacesItsMaster(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	rs[0].fillLog()
	c.run(time.Second)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_POLL_REPLY {
			return nil
		}
		return m
	}
	rs[0].call(&pb.Request{Change: writeOf("last")})
	c.run(15 * time.Millisecond)
	for _, r := range rs {
		r.flushes = 0
		r.node.SetSpace(smallLog)
	}
	rs[0].paused, c.network = true, nil
	c.runAndFlush(10 * time.Second)
	c.wantServed("last")
}

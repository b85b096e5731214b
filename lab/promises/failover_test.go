//go:build linux

package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func TestLoadThroughLossOfMaster(t *testing.T) {
	eachLoss(t, roomy, func(_ context.Context, _ *testing.T, c *cell, how loss) {
		c.addProxy()
		l := startLoad(c)
		for range 2 {
			old := c.master()
			how.begin(c, old)
			c.master(old)
			l.advance()
			how.end(c, old)
			c.settle()
		}
		l.finish()
	})
}

// Each new master is lost in its first moments, before it has its sessions back.
func TestLoadThroughMastersInQuickSuccession(t *testing.T) {
	parallel(t)
	c := startCell(t, cuttable)
	l := startLoad(c)
	for _, how := range []loss{killed, paused, isolated, paused, killed, isolated} {
		c.failOver(how)
		time.Sleep(rand.N(300 * time.Millisecond))
	}
	l.finish()
}

func TestLoadThroughLossOfTwoForGood(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	first := c.master()
	kill(first)
	l.advance()
	kill(c.master(first))
	l.finish()
}

// The first outage is of the processes. The second is of the machines, and lasts until every session's lease has run out.
func TestLoadThroughDeathOfWholeCell(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	kill(c.replicas...)
	start(c.replicas...)
	l.advance()
	reboot(c.replicas...)
	eventually(t, "every session is in jeopardy", func() bool {
		return !slices.ContainsFunc(l.sessions, func(s *bastion.Client) bool { return s.State() != bastion.Jeopardy })
	})
	start(c.replicas...)
	l.finish()
}

// A master that wakes with its followers, after every lease has run out by its
// clock, must not take the silence for the death of its clients.
func TestLoadThroughPauseOfWholeCell(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	for _, r := range c.replicas {
		r.pause()
	}
	time.Sleep(c.lease + 2*time.Second)
	for _, r := range c.replicas {
		r.resume()
	}
	l.finish()
}

func TestLoadThroughLossOfProxy(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	frozen, dead := c.addProxy(), c.addProxy()
	l := startLoad(c)
	frozen.pause()
	kill(dead)
	l.advance()
	c.failOver(killed)
	frozen.resume()
	l.finish()
}

func TestLoadThroughOddPartitions(t *testing.T) {
	parallel(t)
	c := startCell(t, cuttable)
	l := startLoad(c)
	for _, cut := range []func(master *process){
		func(m *process) { c.net.block(everyone, m.host) },
		func(m *process) { c.net.block(m.host, everyone) },
		func(m *process) { // it keeps one follower, which still hears everyone
			for _, r := range c.except(m)[1:] {
				c.net.block(m.host, r.host)
				c.net.block(r.host, m.host)
			}
		},
	} {
		old := c.master()
		cut(old)
		c.master(old)
		l.advance()
		c.net.heal()
		c.settle()
	}
	l.finish()
}

func TestLoadOnSmallCells(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			parallel(t)
			c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: size})
			l := startLoad(c)
			old := c.master()
			kill(old)
			if size > 1 {
				l.advance()
			}
			old.start()
			c.settle()
			l.finish()
		})
	}
}

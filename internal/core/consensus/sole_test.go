package consensus

import (
	"strings"
	"testing"
)

func atVersionNine(c *cell) { c.options.GuardsSoleVoters = true }

func (c *cell) raiseToVersionNine() {
	atVersionNine(c)
	for _, r := range c.replicas {
		if r.node != nil {
			r.node.GuardSoleVoters(true)
		}
	}
	c.run(timeout)
}

// growToThree gives the word. Below version 9 that leaves the log which release 0.8 wrote without it.
func (c *cell) growToThree(master *replica) {
	c.images = ImagesDestroyed
	c.add(master)
	c.add(master)
	c.wantVoters(master, 3)
	c.images = ImagesMayExist
}

// soleVoters are the ways to a sole voter of a cell that allows for no bad disks.
var soleVoters = map[string]func(*testing.T, ...func(*cell)) (*cell, *replica){
	"founded": func(t *testing.T, options ...func(*cell)) (*cell, *replica) {
		c, master, _ := servingCell(t, 1, append(options, allowingFor(0), withFastCalendar)...)
		c.run(timeout)
		return c, master
	},
	"shrunk": func(t *testing.T, options ...func(*cell)) (*cell, *replica) {
		c, master, rest := servingCell(t, 3, append(options, allowingFor(0), withFastCalendar)...)
		c.run(timeout)
		c.images = ImagesDestroyed
		c.remove(master, rest...)
		c.crash(rest...)
		c.images = ImagesMayExist
		c.runDays(10)
		return c, master
	},
}

func TestGrowthFromOneTakesTheWordThoughNoDiskMayBeBad(t *testing.T) {
	for _, soleVoter := range soleVoters {
		for _, options := range [][]func(*cell){nil, {atVersionNine}} {
			c, master := soleVoter(t, options...)
			c.add(master)
			c.wantGrowthRefused(master, "any member's disk, former or present")
		}
	}
}

// handOverAndAdd leaves a former sole voter ready to be replaced, and returns the new master.
func (c *cell) handOverAndAdd(sole *replica) *replica {
	c.check(sole.node.HandOver(sole.clock(), "", nil))
	c.await("another leads", leads(c.except(sole)...))
	master := c.awaitMaster()
	c.run(2 * timeout)
	c.add(master)
	return master
}

func TestSoleVoterOfVersionEightLeavesOnlyOnTheWord(t *testing.T) {
	for name, plan := range map[string]struct {
		soleVoter string
		wait      func(*cell)
	}{
		"never raised":                 {"founded", func(c *cell) { c.runDays(12) }},
		"raised once it was forgotten": {"founded", func(c *cell) { c.runDays(12); c.raiseToVersionNine() }},
		"raised while it was recent":   {"shrunk", func(c *cell) { c.raiseToVersionNine(); c.runDays(12) }},
	} {
		t.Run(name, func(t *testing.T) {
			c, sole := soleVoters[plan.soleVoter](t)
			c.growToThree(sole)
			plan.wait(c)
			master := c.handOverAndAdd(sole)
			err := master.node.RemoveMember(master.clock(), ImagesMayExist, sole.name)
			if err == nil || !strings.HasSuffix(err.Error(), "repeat this with --images-destroyed") {
				c.fail("the removal got %v", err)
			}
			c.images = ImagesDestroyed
			c.remove(master, sole)
		})
	}
}

func TestWordAtVersionNineIsNotAskedForAgain(t *testing.T) {
	for _, soleVoter := range soleVoters {
		c, sole := soleVoter(t, atVersionNine)
		c.growToThree(sole)
		c.remove(c.handOverAndAdd(sole), sole)
	}
}

// The cell may have grown, and replaced this voter, under release 0.8.
func TestSoleVotersImageOfVersionEightExpires(t *testing.T) {
	for _, soleVoter := range soleVoters {
		c, sole := soleVoter(t)
		image := disksOf(sole)
		c.growToThree(sole)
		c.runDays(9.5)
		if c.electsInThePast(image, sole) {
			c.fail("the image elected itself")
		}
		sole.awaitDetail("over a week ago")
	}
}

func TestSoleVoterOfVersionNineDoesNotExpire(t *testing.T) {
	for _, soleVoter := range soleVoters {
		c, sole := soleVoter(t)
		c.raiseToVersionNine()
		sole.crash()
		c.timeOff = 30 * day
		sole.start()
		c.awaitMaster()
	}
	c := newCell(t, 1, 1, allowingFor(0), atVersionNine)
	c.timeOff = 30 * day
	c.start(c.replicas...)
	c.awaitMaster()
}

// An image may be made between the end of the command and the learner's start.
func TestWordDoesNotOutliveItsCommand(t *testing.T) {
	for size, learners := range map[int]int{1: 1, 3: 3} {
		c, master, _ := servingCell(t, size)
		c.run(timeout)
		for range learners {
			c.add(master)
		}
		voters, late := size+learners-1, c.addReplica()
		c.wantGrowthRefused(master, everyMembersDisk)
		c.check(master.node.AddMember(master.clock(), late.name, late.addr(), ImagesDestroyed))
		c.run(timeout)
		late.start()
		c.settle()
		c.wantVoters(master, voters)
		master.awaitDetail("--images-destroyed")

		c.images = ImagesDestroyed
		c.awaitJoining(master, late)
		c.wantVoters(master, voters+2)
	}
}

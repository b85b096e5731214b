package consensus

import "testing"

// beginGrowth adds two learners on the operator's word. The second has yet to start.
func (c *cell) beginGrowth(master *replica) (first, second *replica) {
	c.t.Helper()
	first, second = c.add(master), c.addReplica()
	c.wantGrowthRefused(master, "--images-destroyed")
	c.check(master.node.AddMember(master.clock(), second.name, second.addr(), ImagesDestroyed))
	c.run(timeout)
	return first, second
}

func (c *cell) finishGrowth(master, second *replica) {
	c.t.Helper()
	second.start()
	c.images = ImagesDestroyed
	c.awaitJoining(master, second)
	c.images = ImagesMayExist
	c.write(master, 1)
}

func TestImageFromDuringAGrowthFromOneDoesNotElectItself(t *testing.T) {
	for name, options := range map[string][]func(*cell){
		"version 8":               nil,
		"version 9":               {atVersionNine},
		"no bad disks, version 8": {allowingFor(0)},
		"no bad disks, version 9": {allowingFor(0), atVersionNine},
	} {
		t.Run(name, func(t *testing.T) {
			c, sole, _ := servingCell(t, 1, options...)
			c.run(timeout)
			_, second := c.beginGrowth(sole)
			image := disksOf(sole)
			c.finishGrowth(sole, second)
			if c.electsInThePast(image, sole) {
				c.fail("the image elected itself")
			}
			sole.awaitDetail("waiting for")
		})
	}
}

// By then all three may be former members.
func TestImagesFromDuringAGrowthFromOneExpire(t *testing.T) {
	c, sole, _ := servingCell(t, 1, withFastCalendar)
	c.run(timeout)
	first, second := c.beginGrowth(sole)
	second.start()
	c.settle()
	images := disksOf(sole, first, second)
	c.images = ImagesDestroyed
	c.awaitJoining(sole, second)
	c.runDays(9.5)
	if c.electsInThePast(images, sole, first, second) {
		c.fail("the images elected a master")
	}
	sole.awaitDetail("over a week ago")
}

func TestImagesFromDuringAGrowthBesideASuspendedVoterElectNobody(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	c.crash(rest[0])
	c.awaitSuspension(master, rest[0])
	_, second := c.beginGrowth(master)
	images := disksOf(master, rest[1])
	c.finishGrowth(master, second)
	if c.electsInThePast(images, master, rest[1]) {
		c.fail("the images elected a master")
	}
}

func TestPowerCutDuringAGrowthFromOneNeedsOnlyItsLearners(t *testing.T) {
	c, sole, _ := servingCell(t, 1)
	c.run(timeout)
	_, second := c.beginGrowth(sole)
	sole.kill()
	sole.start()
	c.awaitMaster()

	second.start()
	c.settle()
	c.cutPower(c.replicas...)
	c.awaitMaster()
}

func TestSoleVoterNeedsNobodyOnceItsGrowthIsGivenUp(t *testing.T) {
	c, sole, _ := servingCell(t, 1)
	c.run(timeout)
	first, second := c.beginGrowth(sole)
	c.crash(first)
	c.cutPower(sole)
	sole.awaitDetail(vouchAdvice(sole.name))
	c.check(sole.node.Vouch(sole.clock()))
	c.awaitMaster()

	c.run(timeout)
	c.remove(sole, second)
	c.cutPower(sole)
	c.awaitMaster()
}

func TestWordLapsesWhenAVoterIsSuspendedOrReturns(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	before := master.node.Position().Index
	c.crash(rest[0])
	c.awaitSuspension(master, rest[0])
	if !master.node.WordHasLapsed(before) {
		c.fail("a word from before the suspension stands")
	}
	during := master.node.Position().Index
	c.cutPower(rest[1])
	master = c.awaitMaster()
	if master.node.WordHasLapsed(during) {
		c.fail("a word from after the suspension has lapsed")
	}
	rest[0].start()
	if !c.settle().node.WordHasLapsed(during) {
		c.fail("a word from before the return stands")
	}
}

// beginGrowthWithNoWord adds two learners that have yet to start to a cell of three, and then has a voter suspended.
func beginGrowthWithNoWord(t *testing.T) (c *cell, master, follower, away *replica, learners []*replica) {
	t.Helper()
	c, master, rest := servingCell(t, 3, suspendingSoon)
	c.run(timeout)
	for range 2 {
		learner := c.addReplica()
		c.check(master.node.AddMember(master.clock(), learner.name, learner.addr(), ImagesMayExist))
		c.run(timeout)
		learners = append(learners, learner)
	}
	c.crash(rest[0])
	c.awaitSuspension(master, rest[0])
	c.run(timeout)
	return c, master, rest[1], rest[0], learners
}

func TestPowerCutNeedsNoLearnerThatWasAddedWithNoWord(t *testing.T) {
	c, master, follower, _, _ := beginGrowthWithNoWord(t)
	c.cutPower(master, follower)
	c.awaitMaster()
}

func TestWordsAnnouncementOutlastsStampsAndTerms(t *testing.T) {
	c, master, follower, _, learners := beginGrowthWithNoWord(t)
	c.check(master.node.AddMember(master.clock(), learners[1].name, learners[1].addr(), ImagesDestroyed))
	c.run(timeout)
	master.kill()
	master.start()
	c.awaitMaster()
	c.run(2 * stampEvery)
	images := disksOf(master, follower)
	learners[0].start()
	c.finishGrowth(c.awaitMaster(), learners[1])
	if c.electsInThePast(images, master, follower) {
		c.fail("the images elected a master")
	}
}

func TestPowerCutNeedsNoLearnerOnceTheSuspendedVoterHasReturned(t *testing.T) {
	c, master, follower, away, learners := beginGrowthWithNoWord(t)
	c.check(master.node.AddMember(master.clock(), learners[1].name, learners[1].addr(), ImagesDestroyed))
	away.start()
	c.run(5 * timeout)
	c.cutPower(master, follower, away)
	c.awaitMaster()
}

func TestPowerCutJustAfterTheWordNeedsNoVouch(t *testing.T) {
	c, sole, _ := servingCell(t, 1)
	c.run(timeout)
	c.add(sole)
	second := c.addReplica()
	sole.noFlush = true
	c.check(sole.node.AddMember(sole.clock(), second.name, second.addr(), ImagesDestroyed))
	c.run(timeout / 4)
	second.start()
	c.cutPower(sole)
	if len(sole.node.Position().Members()) != 2 || len(sole.node.Peers()) != 3 {
		c.fail("it has applied %v, and calls %v", sole.node.Position().Members(), sole.node.Peers())
	}
	second.node.VouchEmpty()
	c.awaitMaster()
}

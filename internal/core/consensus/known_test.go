package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Three grow to five, and the change is committed but in no flushed store. The power fails, and two of the first three lose their disks.
// The other three see just what they would if those two had withdrawn the change, and committed writes by themselves.
func TestKnownIssueGrowthThatLosesTwoOldDisksBeforeItIsDurableNeedsASalvage(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.run(timeout)
	c.add(master)
	last := c.addReplica()
	last.start()
	c.check(master.node.AddMember(master.clock(), last.name, last.addr(), ImagesMayExist))
	c.await("the change is committed", func() bool { return master.node.log.position.members.voters() == 5 })
	if master.node.MembersAreDurable() {
		c.fail("the operator's command has succeeded already")
	}
	c.crash(c.replicas...)
	c.run(timeout) // so that no message on its way tells of the commit
	master.restartWith(image{})
	rest[0].restartWith(image{})
	c.start(c.replicas...)
	knownbug.Expect(t, c.checkServes)
}

// Beside an empty disk, which may be a former member's, it takes one more than a majority of voters. The damaged one does not count.
func TestKnownIssuePowerCutWithADamagedAndAnEmptyDiskNeedsAVouch(t *testing.T) {
	cutPower := func(isDamaged bool) *cell {
		c, _, rest := servingCell(t, 5, leavingEmptyDisks)
		c.cutPower(c.replicas...)
		rest[0].restartWith(image{})
		if isDamaged {
			disk := disksOf(rest[1])[0]
			disk.log.Entries, disk.log.Damaged = nil, true
			rest[1].restartWith(disk)
		}
		return c
	}
	if err := cutPower(false).checkServes(); err != nil {
		t.Fatal("with only the empty disk: ", err)
	}
	knownbug.Expect(t, cutPower(true).checkServes)
}

// The only majority that is left includes a voter that has dropped its state, and takes 10 s over a snapshot.
func TestKnownIssueCommitsWaitForAVoterThatIsRefilling(t *testing.T) {
	c := newCell(t, 1, 3)
	for _, r := range c.replicas {
		r.cfg.LogBytes = smallLog
	}
	c.start(c.replicas...)
	master := c.settle()
	c.padding = smallLog / 10
	c.refill(master, c.except(master)[0], 10*smallLog, smallLog)
	c.await("it has dropped its state", func() bool { return c.drops > 0 })
	master.kill()
	c.await("another is elected", leads(c.except(master)...))
	knownbug.Expect(t, func() error {
		if !c.within(5*time.Second, func() bool { return c.latestMaster() != nil }) {
			return errors.New("no master serves after 5 s")
		}
		return nil
	})
}

// The image's log is what release 0.8 wrote, before it let the cell grow with no word. It is just like that of a cell which never grew.
func TestKnownIssueYoungImageOfASoleVoterOfVersionEightElectsItself(t *testing.T) {
	c, sole := soleVoters["founded"](t)
	image := disksOf(sole)
	c.growToThree(sole)
	c.raiseToVersionNine()
	c.write(sole, 1)
	knownbug.Expect(t, func() error {
		if c.electsInThePast(image, sole) {
			return errors.New("the image elected itself")
		}
		return nil
	})
}

// Its disk is just like the image of a voter that release 0.8 has since replaced with no word, which must not elect itself.
func TestKnownIssueSoleVoterOfVersionEightWithNoBadDisksExpires(t *testing.T) {
	c, sole := soleVoters["founded"](t)
	sole.crash()
	c.timeOff = 30 * day
	sole.start()
	knownbug.Expect(t, c.checkServes)
}

// Its disk is just like an image from that time, and the silent learner may since have become a voter.
func TestKnownIssuePowerCutDuringAGrowthOnTheWordNeedsItsLearners(t *testing.T) {
	c, sole, _ := servingCell(t, 1)
	c.run(timeout)
	c.beginGrowth(sole)
	c.cutPower(sole)
	knownbug.Expect(t, c.checkServes)
}

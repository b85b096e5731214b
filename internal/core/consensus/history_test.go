package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// withFastCalendar makes a day pass in each second.
func withFastCalendar(c *cell) { c.calendarSpeed = int64(day / time.Second) }

func (c *cell) runDays(days float64) {
	c.run(time.Duration(days * float64(day) / float64(c.calendarSpeed)))
}

func (c *cell) cutPower(rs ...*replica) {
	c.crash(rs...)
	c.start(rs...)
}

// withholdEntries lets no entry reach some replicas. They still answer heartbeats.
func (c *cell) withholdEntries(rs ...*replica) {
	c.hold(func(m *pb.PeerMessage) bool {
		return m.Kind == pb.PeerMessage_APPEND && slices.Contains(rs, c.replica(m.To))
	})
}

// wantGrowthRefused is for a cell that has one learner.
func (c *cell) wantGrowthRefused(master *replica, want string) {
	c.t.Helper()
	if err := master.node.AddMember(master.clock(), "z", "z:1", ImagesMayExist); err == nil || !strings.Contains(err.Error(), want) {
		c.fail("a second learner got %v, want an error about %q", err, want)
	}
}

// One voter of three is replaced while another hears nothing of it. Then the master's disk goes back to before that, as does
// the former member's. Only one of the present voters has a bad disk, but the three see just what they would after a power cut.
func TestFormerMembersOnOldDisksLoseNoWrite(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	former, absent := rest[0], rest[1]
	c.run(timeout)
	old := disksOf(master, former)
	c.add(master)
	c.withholdEntries(absent)
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, former.name))
	c.never("the voters changed, unknown to one that stays", func() bool { return !master.store.at.members.isVoter(former.name) })
	if err := master.node.RemoveMember(master.clock(), ImagesDestroyed, former.name); !errors.Is(err, ErrVoterIsNeeded) {
		c.fail("once that has fallen behind, the removal got %v", err)
	}

	c.intercept = nil
	c.settle()
	c.remove(master, former)
	c.withholdEntries(absent)
	c.write(master, 1)
	c.intercept = nil
	if c.electsInThePast(old, master, former, absent) {
		c.fail("the first three elected a master that lacks a write")
	}
}

// As above, but the third voter has the announcement, and nothing after it.
func TestLogThatEndsInAnAnnouncementNeedsTheNewcomer(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	former, behind := rest[0], rest[1]
	newcomer := c.add(master)
	old := disksOf(master, former)
	c.hold(func(m *pb.PeerMessage) bool { return m.To == behind.name && master.node.leader.change == nil })
	c.remove(master, former)
	c.write(master, 1)
	c.intercept = nil
	if c.electsInThePast(old, master, former, behind) {
		c.fail("the first three elected a master that lacks a write")
	}
	behind.awaitDetail("waiting for " + newcomer.name)

	newcomer.tickAt += time.Hour // so that the others campaign first
	c.heal()
	c.never("the newcomer let them", leads(master, former, behind))
	newcomer.tickAt -= time.Hour
	c.settle()
}

func TestAnnouncedLearnerWithTheLongestLogStopsNobody(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	newcomer := c.add(master)
	c.hold(func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_APPEND_REPLY })
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name))
	master.more = true
	c.run(20 * time.Millisecond)
	c.crash(rest...)
	master.propose()
	c.run(20 * time.Millisecond)
	c.intercept = nil
	master.restartWith(image{})
	c.cutPower(newcomer, rest[0], rest[1])
	c.check(c.checkServes())
}

// The voters stand at each step of a replacement, a growth and a shrinking when the power goes.
func TestPowerCutDuringAChangeNeedsNoOperator(t *testing.T) {
	for what, begin := range map[string]func(c *cell, master *replica, rest []*replica){
		"replace": func(c *cell, master *replica, rest []*replica) {
			c.add(master)
			c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name))
		},
		"shrink": func(c *cell, master *replica, rest []*replica) {
			c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name, rest[1].name))
		},
		"grow": func(c *cell, master *replica, _ []*replica) {
			c.add(master)
			r := c.addReplica()
			r.start()
			c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
			c.await("the growth is announced", func() bool { return master.node.leader.change != nil })
		},
	} {
		for delay := time.Duration(0); delay <= 30*time.Millisecond; delay += 2 * time.Millisecond {
			t.Run(fmt.Sprint(what, delay), func(t *testing.T) {
				c, master, rest := servingCell(t, 5)
				c.run(timeout)
				begin(c, master, rest)
				master.more = true
				c.run(delay)
				c.cutPower(c.replicas...)
				c.check(c.checkServes())
			})
		}
	}
}

func TestAnnouncementIsWithdrawnIfTheChangeCannotBeMade(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	newcomer := c.add(master)
	c.withholdEntries(rest[1])
	c.proposeRemoval(master, rest[0])
	c.intercept = nil
	newcomer.crash()
	c.run(timeout)
	c.cutPower(c.except(newcomer)...)
	c.check(c.checkServes())
}

func TestMajorityIsReplacedWithinAWeekOnlyOnTheOperatorsWord(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, master, rest := servingCell(t, size, withFastCalendar)
		c.runDays(10)
		for _, r := range rest[:size/2] {
			c.replace(master, r)
		}
		c.add(master)
		c.cutPower(c.except(rest[:size/2]...)...) // the next master knows of them from its disk
		master = c.settle()
		c.run(timeout)
		founder := slices.DeleteFunc(c.except(rest[:size/2]...), func(r *replica) bool { return r == master })[0]
		c.wantRefusal(master, "the disks of former members, and of any that leave now, and then repeat this with --images-destroyed; or wait ", founder.name)
		c.images = ImagesDestroyed
		c.remove(master, founder)
	}
}

// The clock that stamps is a day ahead, and those of the old images are a day behind.
func TestFormerMembersElectNobodyOnceTheirPastIsForgotten(t *testing.T) {
	c, master, rest := servingCell(t, 3, withFastCalendar)
	master.wallError = wallClockError
	c.add(master)
	c.runDays(1)
	first := []*replica{master, rest[0], rest[1]}
	old := disksOf(first...)
	c.remove(master, rest[0])
	c.add(master)
	c.await("a second founder may leave", func() bool { return master.node.RemoveMember(master.clock(), ImagesMayExist, rest[1].name) == nil })
	c.await("it has left", func() bool { return master.store.at.members.find(rest[1].name) < 0 })
	for _, r := range first {
		r.wallError = -wallClockError
	}
	if c.electsInThePast(old, first...) {
		c.fail("the first three elected a master")
	}
}

func TestGrowthFromThreeNeedsAllThree(t *testing.T) {
	growBesideOldDisks(servingCell(t, 3))
	growBesideOldDisks(shrunkenCell(t))
}

func growBesideOldDisks(c *cell, master *replica, rest []*replica) {
	c.add(master)
	rest[1].crash()
	c.run(2 * timeout)
	c.wantGrowthRefused(master, rest[1].name+" does not answer")

	old := disksOf(master, rest[0])
	rest[1].start()
	c.settle()
	c.await("it is spare", func() bool { return master.status().Spare == 1 })
	c.add(master)
	c.wantVoters(master, 5)
	c.split(master, rest[0], rest[1])
	master.restartWith(old[0])
	rest[0].restartWith(old[1])
	c.never("two old disks and a proven voter elected a master", leads(master, rest[0], rest[1]))
	if c.electsInThePast(old, master, rest[0], rest[1]) {
		c.fail("the first three elected a master of their own")
	}
	c.heal()
	c.settle()
}

func TestGrowthFromOneTakesTheOperatorsWord(t *testing.T) {
	c, master, _ := servingCell(t, 1)
	c.add(master)
	c.wantGrowthRefused(master, "any member's disk, former or present")

	// The word is not in the log, so a new master must be given it again.
	second := c.addReplica()
	c.check(master.node.AddMember(master.clock(), second.name, second.addr(), ImagesDestroyed))
	c.run(timeout)
	c.cutPower(c.replicas...)
	master.awaitDetail("'bastion member add' must be repeated")
	c.wantVoters(master, 1)
	c.check(master.node.AddMember(master.clock(), second.name, second.addr(), ImagesDestroyed))
	c.wantVoters(master, 3)
}

func TestCellThatWasOffForAWeekNeedsAVouch(t *testing.T) {
	for off, want := range map[time.Duration]string{6 * day: "", -day: "", 8 * day: "over a week ago", -3 * day: "in the future"} {
		c, _, _ := servingCell(t, 3)
		c.run(timeout)
		c.crash(c.replicas...)
		c.timeOff = off
		c.start(c.replicas...)
		if want != "" {
			c.replicas[0].awaitDetail("last written on 2030-01-01, which by this machine's clock is " + want)
			c.vouchAsAdvised(c.replicas...)
		}
		c.settle()
		c.run(timeout)
		c.cutPower(c.replicas...)
		c.settle()
	}
}

func TestProofsAndSoleVotersDoNotExpire(t *testing.T) {
	for size, stop := range map[int]func(*replica){1: (*replica).crash, 3: (*replica).kill} {
		c, _, _ := servingCell(t, size)
		for _, r := range c.replicas {
			stop(r)
		}
		c.timeOff = 30 * day
		c.start(c.replicas...)
		c.settle()
	}
}

// Founders' images that are made before the first start have no stamp of a master's.
func TestPreparedDisksExpire(t *testing.T) {
	c := newCell(t, 1, 3)
	c.timeOff = 8 * day
	c.start(c.replicas...)
	c.vouchAsAdvised(c.replicas...)
	c.settle()
}

// A master that no other can reach goes on stamping, and then wakes beside old disks.
func TestMasterThatCannotCommitDoesNotRenewItsLog(t *testing.T) {
	c, sleeper, rest := servingCell(t, 3, withFastCalendar)
	c.run(timeout)
	c.crash(rest...)
	cutOffAt := sleeper.node.log.calendar.now()
	c.timeOff = 8 * day
	c.runDays(0.8)
	if date := sleeper.node.log.electorate.lastCommit(); date.After(cutOffAt) {
		t.Errorf("its log is of %v, though it was cut off at %v", date, cutOffAt)
	}
	before := sleeper.node.log.commit
	c.start(rest...)
	c.never("it committed with no sure majority", func() bool { return sleeper.node.log.commit > before })
}

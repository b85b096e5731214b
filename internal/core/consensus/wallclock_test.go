package consensus

import (
	"fmt"
	"testing"
	"time"
)

// The replica with the wrong clock is master when the power fails, and has the longest log.
func TestOneWrongWallClockMakesNoLogExpire(t *testing.T) {
	for _, wallError := range []time.Duration{47 * time.Hour, 49 * time.Hour, 50 * time.Hour, 51 * time.Hour, 3 * day, 30 * day, -49 * time.Hour, -8 * day, -20000 * day} {
		for _, isPutRight := range []bool{false, true} {
			t.Run(fmt.Sprint(wallError, isPutRight), func(t *testing.T) {
				c, master, rest := servingCell(t, 3)
				wrong := rest[0]
				wrong.wallError = wallError
				c.run(2 * pingEvery)
				c.check(master.node.HandOver(master.clock(), wrong.name, nil))
				c.await("it is master", wrong.holdsLease)
				c.run(3 * time.Second)
				c.crash(c.except(wrong)...)
				wrong.propose()
				c.run(20 * time.Millisecond)
				if isPutRight {
					wrong.wallError = 0
				}
				c.cutPower(c.replicas...)
				c.check(c.checkServes())
			})
		}
	}
}

// The clock jumps just as it is read for a stamp, before any pong has shown that.
func TestStampOfAClockThatHasJustJumpedIsReplacedAtOnce(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	wrong := rest[0]
	wrong.wallError = 3 * day
	c.check(master.node.HandOver(master.clock(), wrong.name, nil))
	c.await("it is master", wrong.holdsLease)
	c.run(3 * time.Second)
	wrong.wallError = 0
	c.cutPower(c.replicas...)
	c.check(c.checkServes())
}

func TestClocksThatBootWrongDoNotOutvoteARightOne(t *testing.T) {
	c, _, rest := servingCell(t, 3)
	c.crash(c.replicas...)
	for _, r := range rest {
		r.wallError = -20000 * day
	}
	c.start(c.replicas...)
	c.check(c.checkServes())
}

func TestWallClocksThatAreRightToADayAreNotCorrected(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.timeOff = 5 * day // so that the slow ones are nearer to the last commit
	master.wallError = wallClockError
	for _, r := range rest {
		r.wallError = -wallClockError
	}
	c.run(2 * pingEvery)
	c.never("the master went by the others", func() bool { return !master.node.log.calendar.now().Equal(master.timeOfDay()) })
}

// The third voter is dead, so the clocks are one against one.
func TestLogBreaksATieOfWallClocks(t *testing.T) {
	for _, wallError := range []time.Duration{30 * day, -30 * day} {
		for wrong := range 2 {
			for last := range 2 {
				c, master, rest := servingCell(t, 3, suspendingSoon)
				rest[1].crash()
				c.awaitSuspension(master, rest[1])
				living := []*replica{master, rest[0]}
				living[wrong].wallError = wallError
				c.run(2 * pingEvery)
				for _, next := range []*replica{rest[0], master}[:last+1] { // each term has a new stamp
					from := c.settle()
					c.check(from.node.HandOver(from.clock(), next.name, nil))
					c.await("it is master", next.holdsLease)
					c.run(time.Second)
				}
				living[wrong].wallError = 0
				c.cutPower(living...)
				c.settle()
			}
		}
	}
}

// misdated returns a running replica whose log, or whose idea of the time though its clock is right, is days wrong.
func (c *cell) misdated(rs ...*replica) string {
	for _, r := range rs {
		truth := r.timeOfDay().Add(-r.wallError)
		if off := r.node.log.electorate.lastCommit().Sub(truth); off.Abs() > day {
			return fmt.Sprintf("%s's log is dated %v from now", r.name, off)
		}
		if r.wallError == 0 && r.node.log.calendar.now().Sub(truth).Abs() > day && !r.node.self.leading {
			return r.name + " has given up its right clock"
		}
	}
	return ""
}

// The steps come at different points between two pings. The last is read for a regular stamp.
func TestStepsOfAMastersClockNeverMisdateTheLog(t *testing.T) {
	for _, step := range []time.Duration{9 * day, -9 * day, 4 * day} {
		for _, isOneDown := range []bool{false, true} {
			t.Run(fmt.Sprint(step, isOneDown), func(t *testing.T) {
				c, master, rest := servingCell(t, 3)
				if isOneDown {
					rest[1].crash()
					rest = rest[:1]
				}
				c.run(2 * absentAfter)
				watch := func(d time.Duration) {
					t.Helper()
					if c.within(d, func() bool { return c.misdated(rest...) != "" }) {
						t.Fatal(c.misdated(rest...))
					}
				}
				for _, wallError := range []time.Duration{step, 0, step, 0} {
					master.wallError = wallError
					watch(time.Second + pingEvery/3)
				}
				watch(master.node.leader.stamps.dueAt.Sub(master.clock()) - time.Millisecond)
				master.wallError = step
				watch(stampEvery + time.Second)
			})
		}
	}
}

func TestStepOfAMastersClockDuringAPauseDoesNotMisdateTheLog(t *testing.T) {
	for _, step := range []time.Duration{9 * day, -9 * day} {
		c, master, rest := servingCell(t, 3)
		rest[1].crash()
		c.run(2 * absentAfter)
		master.pause(2 * absentAfter)
		master.wallError = step
		c.run(4 * absentAfter)
		if c.within(2*stampEvery, func() bool { return c.misdated(rest[0]) != "" }) {
			t.Fatal(c.misdated(rest[0]))
		}
	}
}

// A master of an earlier release may stamp what its clock showed just after a step.
func TestFollowerGoesBackToItsOwnClockOnceAWrongStampIsReplaced(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	rest[1].crash()
	c.run(2 * absentAfter)
	master.wallError = -9 * day
	c.run(2 * pingEvery)
	follower := rest[0].node.log
	date := follower.electorate.history.stamp
	follower.electorate.history.stamp = master.timeOfDay().UnixNano()
	c.await("the follower goes by the master", func() bool { return follower.calendar.correction != 0 })
	follower.electorate.history.stamp = date
	c.await("it goes by its own clock", func() bool { return follower.calendar.correction == 0 })
}

// Every machine is frozen for days, and no monotonic clock shows it. The last pongs must not keep the logs young.
func TestLogsExpireAtOnceWhenAllClocksStepTogether(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.run(time.Second)
	c.timeOff = 9 * day
	for _, r := range c.replicas {
		if !r.node.log.electorate.hasExpired() {
			t.Errorf("%s's log has not expired", r.name)
		}
	}
	c.await("the log is dated again", func() bool { return c.misdated(master, rest[0], rest[1]) == "" })
}

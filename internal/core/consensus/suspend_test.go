package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func suspendingSoon(c *cell) { suspendingAfter(4 * time.Second)(c) }

// awaitSuspension waits until every replica that the master reaches has applied the suspensions of some others.
func (c *cell) awaitSuspension(master *replica, rs ...*replica) {
	c.t.Helper()
	for _, r := range rs {
		c.await(r.name+" is suspended", func() bool { return master.store.at.admissions[founderID(r.name)].isSuspension() })
	}
	c.run(timeout / 2)
}

// hasSuspension reports whether the last admission of a founder in r's log is a suspension.
func (r *replica) hasSuspension(of *replica) bool {
	return r.node.log.electorate.admissions[founderID(of.name)].isSuspension()
}

func TestRebootsBesideSuspendedVotersNeedNoOperator(t *testing.T) {
	for _, cell := range []struct{ size, dead int }{{3, 1}, {5, 1}, {5, 2}} {
		c, master, rest := servingCell(t, cell.size, suspendingSoon)
		dead := rest[:cell.dead]
		c.crash(dead...)
		c.awaitSuspension(master, dead...)
		master.awaitDetail(dead[0].name + " does not answer, and is suspended")
		living := c.except(dead...)
		for rebooted := len(living); rebooted > 0; rebooted-- {
			c.cutPower(living[:rebooted]...)
			c.settle()
		}
		c.start(dead...)
		master = c.settle()
		c.await("they are spare again", func() bool { return master.status().Spare == cell.size/2 })
	}
}

func TestVoterIsSuspendedWithinAMinuteThoughTheMasterChanges(t *testing.T) {
	t.Parallel()
	c, master, rest := servingCell(t, 3)
	rest[0].crash()
	c.run(40 * time.Second)
	c.check(master.node.HandOver(master.clock(), "", nil))
	c.run(5 * time.Second)
	if master.hasSuspension(rest[0]) {
		c.fail("it was suspended after 45 s")
	}
	c.run(10 * time.Second)
	c.cutPower(master, rest[1])
	c.settle()
}

func TestNobodyIsSuspendedAtVersionThree(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon, atVersionThree)
	rest[0].crash()
	c.run(6 * time.Second)
	if master.hasSuspension(rest[0]) || master.store.at.history.proto() != nil {
		c.fail("the log has what an earlier release cannot read")
	}
}

func TestTwoOldDisksBesideASuspendedVoterLoseNothing(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingSoon)
	rest[0].crash()
	c.awaitSuspension(master, rest[0])
	old := disksOf(master, rest[1])
	c.withholdEntries(rest[2])
	c.write(master, 1)
	c.intercept = nil
	if c.electsInThePast(old, master, rest[1], rest[2]) {
		c.fail("three of the four elected a master that lacks a write")
	}
	c.heal()
	c.settle()
}

// The suspension reaches only the master's own disk. The others go on, with the voter that it names.
func TestUncommittedSuspensionExcusesNobody(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	away, other := rest[0], rest[1]
	c.split(away)
	c.hold(func(m *pb.PeerMessage) bool { return m.From == master.name && master.hasSuspension(away) })
	c.await("the master proposes it", func() bool { return master.hasSuspension(away) })
	old := disksOf(other)
	c.split(master)
	c.intercept = nil
	c.await("the others have a master", func() bool { return slices.Contains(rest, c.master()) })
	c.write(c.master(), 1)
	if c.electsInThePast(old, other, master) {
		c.fail("the two elected a master that lacks a write")
	}
}

// The follower has the return, and has not heard that it is committed. The master's disk goes back.
func TestPendingReturnEndsTheExcuse(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	away, other := rest[0], rest[1]
	away.crash()
	c.awaitSuspension(master, away)
	old := disksOf(master)
	c.hold(func(m *pb.PeerMessage) bool { return m.To == other.name && !other.hasSuspension(away) })
	away.start()
	c.await("it has returned", away.proven)
	c.write(master, 1)
	c.intercept = nil
	if c.electsInThePast(old, master, other) {
		c.fail("the two elected a master that lacks a write")
	}
}

// If the two could commit, the third and an old disk of the master's would later elect a master without that commit.
func TestSuspendedVoterDoesNotHelpItsOwnReturn(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		c, master, rest := servingCell(t, 3, suspendingSoon)
		away, lost := rest[0], rest[1]
		c.split(away)
		c.awaitSuspension(master, away)
		lost.crash()
		c.run(10 * time.Millisecond)
		if c.heal(); reboots {
			c.cutPower(away)
		}
		lost.restartWith(image{})
		before := master.node.log.commit
		c.never("it helped to commit", func() bool { return master.node.log.commit > before })

		for _, r := range []*replica{master, away} {
			r.awaitDetail("only a master can end the suspension of " + away.name)
			if s := r.status(); !s.AwaitsVouch || !strings.Contains(s.Detail, vouchAdvice(away.name)) {
				c.fail("%s says %q", r.name, s.Detail)
			}
		}
		c.check(away.node.Vouch(away.clock()))
		c.settle()
	}
}

func TestVouchDoesNotOutliveASuspension(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	away := rest[0]
	c.split(away)
	c.check(away.node.Vouch(away.clock()))
	c.awaitSuspension(master, away)
	c.split(rest[1])
	c.run(10 * time.Millisecond)
	before := master.node.log.commit
	c.never("it helped to commit", func() bool { return master.node.log.commit > before })
}

func TestVoteIsNotConfirmedAfterFollowingAnotherMasterOfItsTerm(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	voter, candidate := rest[0].node, rest[1].node.self
	c.run(timeout)
	to, term := peer{name: rest[0].name, id: founderID(rest[0].name)}, candidate.term+1
	isConfirmed := func() bool {
		voter.Step(rest[0].clock(), candidate.message(pb.PeerMessage_CONFIRM, to, term))
		return slices.ContainsFunc(voter.Ready(rest[0].clock()).Messages, func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_CONFIRM_REPLY })
	}
	request := candidate.message(pb.PeerMessage_VOTE, to, term)
	request.Index, request.LogTerm = voter.log.tail.last(), voter.log.tail.lastTerm()
	voter.Step(rest[0].clock(), request)
	if !isConfirmed() {
		c.fail("it did not vote")
	}
	voter.Step(rest[0].clock(), master.node.self.message(pb.PeerMessage_HEARTBEAT, to, term))
	if isConfirmed() {
		c.fail("it confirmed its vote")
	}
}

// Images of the three survivors from that minute could elect a master, and one of them is to be a former member.
func TestSurvivorOfALostZoneIsReplacedOnlyOnTheOperatorsWord(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingSoon)
	zone := rest[:2]
	c.crash(zone...)
	c.awaitSuspension(master, zone...)
	c.start(zone...)
	c.settle()
	c.add(master)
	c.wantRefusal(master, "repeat this with --images-destroyed; or wait 9.4 days", rest[2].name)
	c.images = ImagesDestroyed
	c.remove(master, rest[2])
}

func TestSuspendedVotersAreReplacedOrRemoved(t *testing.T) {
	for _, shrinks := range []bool{false, true} {
		c, master, rest := servingCell(t, 5, suspendingSoon)
		dead := rest[:2]
		c.crash(dead...)
		c.awaitSuspension(master, dead...)
		if shrinks {
			c.remove(master, dead...)
		} else {
			c.replace(master, dead[0])
			c.replace(master, dead[1])
		}
		c.await("the change is durable", master.node.MembersAreDurable)
		c.cutPower(c.except(dead...)...)
		c.settle()
	}
}

func TestPowerCutAfterSuspensionsInTurnNeedsNoOperator(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	for _, r := range c.replicas {
		r.noFlush = true
	}
	for _, r := range rest {
		c.split(r)
		c.awaitSuspension(master, r)
		c.heal()
		c.settle()
	}
	c.cutPower(c.replicas...)
	c.settle()
}

// Each of the two is needed for the overlap that the other's replacement asks for.
func TestTwoDeadVotersAreReplacedAfterAnEarlierAbsence(t *testing.T) {
	for what, earlier := range map[string]func(c *cell, master *replica, rest []*replica){
		"a third was replaced": func(c *cell, master *replica, rest []*replica) { c.replace(master, rest[2]) },
		"a third was away":     func(c *cell, master *replica, rest []*replica) { c.suspendForAWhile(master, rest[2]) },
		"each was away with a third": func(c *cell, master *replica, rest []*replica) {
			c.suspendForAWhile(master, rest[0], rest[2])
			c.suspendForAWhile(master, rest[1], rest[2])
		},
	} {
		t.Run(what, func(t *testing.T) {
			c, master, rest := servingCell(t, 5, suspendingSoon)
			earlier(c, master, rest)
			c.crash(rest[:2]...)
			c.awaitSuspension(master, rest[:2]...)
			for _, dead := range rest[:2] {
				c.add(master)
				c.wantRefusal(master, "--images-destroyed", dead.name)
				c.images = ImagesDestroyed
				c.remove(master, dead)
			}
			c.await("two may fail again", func() bool { return master.status().Spare == 2 })
		})
	}
}

func (c *cell) suspendForAWhile(master *replica, rs ...*replica) {
	c.t.Helper()
	c.crash(rs...)
	c.awaitSuspension(master, rs...)
	c.start(rs...)
	c.settle()
}

// A power cut also starts the dead one's process. It answers the new master, and then fails as it did before, or cannot catch up.
func TestSuspendedVoterThatStirsAfterAPowerCutStopsNobody(t *testing.T) {
	for _, dies := range []bool{true, false} {
		c, master, rest := servingCell(t, 5, suspendingSoon)
		sick := rest[0]
		sick.crash()
		c.awaitSuspension(master, sick)
		c.intercept = func(m *pb.PeerMessage) bool {
			if dies && m.From == sick.name && (m.Kind == pb.PeerMessage_APPEND_REPLY || m.Kind == pb.PeerMessage_HEARTBEAT_REPLY) {
				c.after(0, sick.crash)
			}
			return m.From == sick.name && m.Kind == pb.PeerMessage_APPEND_REPLY && !m.Reject
		}
		c.cutPower(c.replicas...)
		c.check(c.checkServes())
		c.run(10 * timeout)
		c.write(c.awaitMaster(), 1)
	}
}

func TestPowerCutAsASuspendedVoterIsReplacedOrReturnsNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		for delay := time.Duration(0); delay <= 40*time.Millisecond; delay += 4 * time.Millisecond {
			c, master, rest := servingCell(t, 5, suspendingSoon)
			c.crash(rest[:2]...)
			c.awaitSuspension(master, rest[:2]...)
			dead := rest[:2]
			if returns {
				dead = rest[1:2]
				rest[0].start()
				c.await("its return is proposed", func() bool { return !master.hasSuspension(rest[0]) })
			} else {
				c.add(master)
				c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name))
				master.more = true
			}
			c.run(delay)
			c.cutPower(c.except(dead...)...)
			c.settle()
		}
	}
}

package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// atVersionThree makes a cell one that an earlier release founded, and whose version has not been raised.
func atVersionThree(c *cell) {
	c.atVersionThree = true
	c.options.Date = time.Time{}
}

// neverStamping keeps a cell as this release's are until their first stamp: its logs have only the date of its founding.
func neverStamping(c *cell) { c.atVersionThree = true }

// withEachUnstampedLog runs a test on a cell that this release founded, and on one that an earlier release did.
func withEachUnstampedLog(t *testing.T, test func(t *testing.T, founding func(*cell))) {
	t.Run("dated", func(t *testing.T) { test(t, neverStamping) })
	t.Run("undated", func(t *testing.T) { test(t, atVersionThree) })
}

// vouchIfUndated gives the word that sound disks need if their logs bear no date.
func (c *cell) vouchIfUndated(sound ...*replica) {
	c.t.Helper()
	if !c.options.Date.IsZero() {
		return
	}
	c.run(2 * timeout) // so that each has heard of its earlier runs
	for _, r := range sound {
		c.check(r.vouchThoughBehind())
	}
}

func requiringProof(c *cell) { c.options.RequireProof = true }

func (c *cell) raiseVersion() {
	c.atVersionThree = false
	for _, r := range c.replicas {
		if r.node != nil {
			r.node.KeepHistory(true)
		}
	}
	c.run(timeout)
}

// cellFoundedToGrow is servingCell for one that an earlier release founded with room for five voters.
func cellFoundedToGrow(t *testing.T, size int) (*cell, *replica, []*replica) {
	c := newCell(t, 1, size, atVersionThree)
	for _, r := range c.replicas {
		r.disk.store.at.founding.raised = 2
	}
	c.start(c.replicas...)
	c.vouchAsAdvised(c.replicas...)
	master := c.settle()
	return c, master, c.except(master)
}

// vouchAsAdvised sees that some replicas elect nobody and ask for a vouch, and then gives it.
func (c *cell) vouchAsAdvised(rs ...*replica) {
	c.t.Helper()
	c.never("they elected a master with no vouch", leads(rs...))
	if !slices.ContainsFunc(rs, func(r *replica) bool { return r.status().AwaitsVouch }) {
		c.fail("nobody says how to end the wait")
	}
	for _, r := range rs {
		c.check(r.node.Vouch(r.clock()))
	}
}

// vouchThoughBehind is for a sound disk, which may lack entries that it was never sent.
func (r *replica) vouchThoughBehind() error {
	r.owed = 0
	return r.node.Vouch(r.clock())
}

// proposeAsOfOld proposes any membership, unannounced, as earlier releases did. Logs may still hold such changes.
func (c *cell) proposeAsOfOld(master *replica, members membership) {
	c.t.Helper()
	c.check(master.node.leader.proposeMembers(master.clock(), members))
	master.node.drain(master.clock())
	master.more = true
}

// joinAsOfOld adds one voter, whatever the limit.
func (c *cell) joinAsOfOld(master *replica) *replica {
	c.t.Helper()
	r := c.addReplica()
	r.start()
	c.proposeAsOfOld(master, append(master.node.Position().Members(), Member{Name: r.name, Addr: r.addr(), ID: c.rand.Uint64() | 1, Learner: true}))
	c.await(r.name+" has joined", func() bool { return master.node.HasJoined(master.clock(), r.name) })
	if members := master.store.at.members; !members.isVoter(r.name) {
		c.proposeAsOfOld(master, members.promote(r.name))
	}
	c.await(r.name+" is a voter", func() bool { return master.store.at.members.isVoter(r.name) })
	return r
}

// removeAsOfOld removes one voter, with nobody in its place.
func (c *cell) removeAsOfOld(master, r *replica) {
	c.t.Helper()
	c.proposeAsOfOld(master, master.store.at.members.without(r.as))
	c.await(r.name+" is removed", func() bool { return master.store.at.members.find(r.as) < 0 })
}

func disksOf(rs ...*replica) (disks []image) {
	for _, r := range rs {
		disks = append(disks, r.disk)
	}
	return disks
}

// electsInThePast gives the first replicas old disks, cuts them all off from the rest, and reports whether one comes to lead.
func (c *cell) electsInThePast(disks []image, rs ...*replica) bool {
	c.crash(rs...)
	c.split(rs...)
	for i, disk := range disks {
		rs[i].restartWith(disk)
	}
	c.start(rs...)
	return c.within(10*timeout, leads(rs...))
}

// growUnheard grows a cell of one or three to five. It returns its first members, of which
// a third hears nothing of the growth, and the disks that the others had before it.
func (c *cell) growUnheard(master *replica, rest []*replica, join func(*replica) *replica) (early []*replica, old []image) {
	early = append([]*replica{master}, rest...)
	old = disksOf(early[:min(len(early), 2)]...)
	c.crash(early[len(old):]...)
	for master.store.at.members.voters() < 5 {
		join(master)
	}
	c.write(master, 1)
	return early, old
}

func TestCellDoesNotGrowPastItsLimit(t *testing.T) {
	for size, most := range map[int]int{1: 2, 2: 4, 3: 4, 5: 6} {
		c, master, _ := servingCell(t, size, atVersionThree)
		for len(c.replicas) < most {
			c.add(master)
		}
		if err := master.node.AddMember(master.clock(), "z", "z:1", ImagesDestroyed); err == nil || !strings.Contains(err.Error(), "below cell version 4") {
			c.fail("a cell that was founded as %d has %d members, and says to one more: %v", size, most, err)
		}
	}
}

func TestExistingCellGrowsOnceItsVersionIsRaised(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, master, _ := servingCell(t, size, atVersionThree)
		c.raiseVersion()
		c.add(master)
		c.add(master)
		c.wantVoters(master, size+2)
		c.cutPower(c.replicas...)
		c.settle()
	}
}

// An image of a machine brings its old --members back too.
func TestOldDisksOfASmallerCellElectNobodyWhateverTheyAreTold(t *testing.T) {
	for _, size := range []int{1, 3} {
		c, master, rest := cellFoundedToGrow(t, size)
		early, old := c.growUnheard(master, rest, c.add)
		if c.electsInThePast(old, early...) {
			c.fail("the first %d elected a master of their own", size)
		}
		c.await("status warns of the growth", func() bool {
			return slices.ContainsFunc(early, func(r *replica) bool { return strings.Contains(r.status().Detail, "may have grown") })
		})
		c.heal()
		for _, sound := range early[len(old):] {
			c.check(sound.vouchThoughBehind())
		}
		c.settle()
	}
}

func TestOldDisksOfACellThatShrankAndGrewAgainElectNobody(t *testing.T) {
	withEachUnstampedLog(t, testOldDisksOfACellThatShrankAndGrewAgainElectNobody)
}

func testOldDisksOfACellThatShrankAndGrewAgainElectNobody(t *testing.T, founding func(*cell)) {
	c, master, rest := shrunkenCell(t, founding)
	early, old := c.growUnheard(master, rest[:2], c.add)
	if c.electsInThePast(old, early...) {
		c.fail("the three elected a master of their own")
	}
	c.heal()
	c.vouchIfUndated(early[len(old):]...)
	c.settle()
}

// shrunkenCell returns a cell that was founded as five and has three voters left, its master, and the other two.
func shrunkenCell(t *testing.T, options ...func(*cell)) (*cell, *replica, []*replica) {
	c, master, rest := servingCell(t, 5, options...)
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[2].name, rest[3].name))
	master.more = true
	c.wantVoters(master, 3)
	c.crash(rest[2:]...)
	return c, master, rest[:2]
}

func TestShrunkenCellRestartsUnattended(t *testing.T) {
	c, master, rest := shrunkenCell(t)
	c.cutPower(master, rest[0])
	c.check(c.checkServes())
	c.cutPower(master, rest[0], rest[1])
	c.check(c.checkServes())
}

func TestOldDisksOfACellThatGrewAgainElectNobodyBesideAProvenVoter(t *testing.T) {
	withEachUnstampedLog(t, testOldDisksOfACellThatGrewAgainElectNobodyBesideAProvenVoter)
}

func testOldDisksOfACellThatGrewAgainElectNobodyBesideAProvenVoter(t *testing.T, founding func(*cell)) {
	c, master, rest := shrunkenCell(t, founding)
	three, old := []*replica{master, rest[0], rest[1]}, disksOf(master, rest[0])
	c.addReplica()
	c.addReplica()
	c.split(rest[1])
	for _, r := range c.replicas[5:] {
		r.start()
		c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
		c.run(2 * timeout)
	}
	c.wantVoters(master, 5)
	c.write(master, 1)
	c.crash(master, rest[0])
	c.split(three...)
	master.restartWith(old[0])
	rest[0].restartWith(old[1])
	c.never("the three elected a master that lacks a write", leads(three...))
	if !rest[1].proven() {
		c.fail("the third has lost its proof")
	}
}

func TestCellThatHasReachedItsSizeRestartsUnattendedOnceItsVersionIsRaised(t *testing.T) {
	c, master, _ := cellFoundedToGrow(t, 3)
	c.restartProcess(master) // the witness serves a cell of any size
	master = c.settle()
	c.add(master)
	c.add(master)
	c.raiseVersion()
	c.crash(c.replicas...)
	c.start(c.replicas...)
	c.settle()
}

func TestFoundersMustShareTheirOptions(t *testing.T) {
	c := newCell(t, 1, 3)
	requiringProof(c)
	c.prepare(c.replicas[0], c.replicas)
	c.start(c.replicas...)
	c.never("founders with different options made a cell", func() bool { return c.replicas[1].node.Cell() != 0 })
	if s := c.replicas[0].status(); len(s.Refusals) != 2 || !strings.Contains(s.Refusals[0], "members or options") {
		c.fail("its refusals are %q", s.Refusals)
	}
}

// An older release must find the cell's id as it was, so the usual limit is not written.
func TestUsualLimitIsNotRecorded(t *testing.T) {
	members := []Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
	at, err := Found(members, "a", 1, 0)
	var saved pb.PeerPosition
	if err := errors.Join(err, saved.UnmarshalVT(at.Marshal())); err != nil || saved.Founding.Limit != 0 {
		t.Errorf("got %v, %v", saved.Founding, err)
	}
}

func TestCellThatGrewUnderAnEarlierReleaseCanReplaceItsMembers(t *testing.T) {
	c, master, _ := servingCell(t, 1, atVersionThree)
	for range 4 {
		c.joinAsOfOld(master)
	}
	dead := c.except(master)[0]
	dead.crash()
	c.replace(master, dead)
	c.run(timeout)
	c.cutPower(c.except(dead)...)
	c.vouchAsAdvised(c.except(dead)...)
	master = c.settle()
	c.add(master)
	if master.node.AddMember(master.clock(), "z", "z:1", ImagesMayExist) == nil {
		c.fail("it may grow further still")
	}
}

// One voter of three is replaced while another hears nothing of it. Then the master's disk goes back to before that, as does the former member's.
func TestFormerMembersOnOldDisksCannotHarmACellThatRequiresProof(t *testing.T) {
	c, master, rest := servingCell(t, 3, requiringProof)
	former, absent := rest[0], rest[1]
	c.run(timeout)
	old := disksOf(master, former)
	c.add(master)
	c.hold(func(m *pb.PeerMessage) bool { return m.To == absent.name && m.Kind == pb.PeerMessage_APPEND })
	c.remove(master, former)
	c.write(master, 1)
	c.intercept = nil
	if c.electsInThePast(old, master, former, absent) {
		c.fail("the first three elected a master that lacks a write")
	}
}

func TestCellThatRequiresProofStillDoesOnceItsVersionIsRaised(t *testing.T) {
	withEachUnstampedLog(t, testCellThatRequiresProofStillDoesOnceItsVersionIsRaised)
}

func testCellThatRequiresProofStillDoesOnceItsVersionIsRaised(t *testing.T, founding func(*cell)) {
	c, _, _ := servingCell(t, 3, founding, requiringProof)
	c.raiseVersion()
	c.cutPower(c.replicas...)
	c.vouchAsAdvised(c.replicas...)
	c.settle()
}

// An image from that time may hold a program that knows nothing of expiry.
func TestVotersFromBeforeTheRaiseAreNeverForgotten(t *testing.T) {
	c, master, rest := servingCell(t, 3, atVersionThree, withFastCalendar)
	c.raiseVersion()
	c.replace(master, rest[0])
	c.runDays(12)
	c.add(master)
	c.wantRefusal(master, "--images-destroyed", rest[1].name)
	c.images = ImagesDestroyed
	c.remove(master, rest[1])

	c.images = ImagesMayExist // the word is needed once
	c.runDays(10)
	c.replace(master, master)
}

// The former member and two old disks of the five would be all the first three.
func TestGrowthAllowsForAMemberThatLeftBeforeTheRaise(t *testing.T) {
	c, master, rest := servingCell(t, 3, atVersionThree)
	c.replace(master, rest[0])
	c.raiseVersion()
	c.add(master)
	c.wantGrowthRefused(master, "--images-destroyed")
}

func TestMembersThatHaveJustLeftBeforeTheRaiseElectNobody(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		c, master, _ := servingCell(t, size, atVersionThree)
		founders, old := c.except(), disksOf(c.replicas...)
		for _, r := range founders {
			master = c.replace(master, r)
		}
		if c.electsInThePast(old, founders...) {
			c.fail("the %d former members elected a master", size)
		}
	}
}

// No step of an upgrade needs a vouch, even where a replica loses its witness, as in a new container.
// But a sole voter that loses it may be a former member's image.
func TestUndatedLogsOutlastRestartsOfOneMachineAtATime(t *testing.T) {
	for size := 2; size <= 5; size++ {
		c, _, _ := servingCell(t, size, atVersionThree)
		for _, r := range c.replicas {
			c.cutPower(r)
			c.settle()
		}
		for _, r := range c.replicas {
			r.kill()
		}
		c.start(c.replicas...)
		c.settle()
	}
}

// Its disks look just like those of the tests above. This is a step of its upgrade, since no cell runs on such logs.
func TestUndatedCellThatHasRebootedServesAfterAVouch(t *testing.T) {
	c, _, _ := servingCell(t, 3, atVersionThree)
	c.cutPower(c.replicas...)
	c.vouchAsAdvised(c.replicas...)
	c.settle()
}

// The empty disks look just like former members', beside three that are old.
func TestKnownIssuePowerCutWithTwoEmptyDisksNeedsAVouch(t *testing.T) {
	c, _, rest := servingCell(t, 5, leavingEmptyDisks)
	c.cutPower(c.replicas...)
	rest[0].restartWith(image{})
	rest[1].restartWith(image{})
	knownbug.Expect(t, c.checkServes)
}

func TestUndatedSoleVoterNeedsAVouchOnlyAfterAReboot(t *testing.T) {
	c, r, _ := servingCell(t, 1, atVersionThree)
	c.restartProcess(r)
	c.settle()
	c.cutPower(r)
	c.vouchAsAdvised(r)
	c.settle()
}

// Below cell version 4 it could be replaced without its operator's word that its images were destroyed.
func TestUndatedSoleVotersImageDoesNotElectItself(t *testing.T) {
	c, first, _ := servingCell(t, 1, atVersionThree)
	old := disksOf(first)
	second := c.joinAsOfOld(first)
	c.run(timeout)
	c.check(first.node.HandOver(first.clock(), second.name, nil))
	c.settle()
	c.removeAsOfOld(second, first)
	c.write(second, 1)
	second.crash()
	c.masters = map[uint64]uint64{} // so that the cell's own checks let the test go on
	c.revealed = 0
	c.lastTerm = 0
	if c.electsInThePast(old, first) {
		c.fail("the former member elected itself, and lacks a write")
	}
}

// electsAfterEarlierGrowth reports whether the first three of a cell that grew with no limit elect a master on old disks, some time later.
func electsAfterEarlierGrowth(t *testing.T, later time.Duration) bool {
	c, master, rest := servingCell(t, 3, atVersionThree)
	early, old := c.growUnheard(master, rest, c.joinAsOfOld)
	c.timeOff = later
	return c.electsInThePast(old, early...)
}

func TestOldDisksOfACellThatGrewUnderAnEarlierReleaseLoseNoWrite(t *testing.T) {
	if electsAfterEarlierGrowth(t, 8*day) {
		t.Error("the first three elected a master that lacks a write")
	}
}

// The change was made before there was a rule of overlap, and the three see just what they would after a power cut.
func TestRecentChangeUnderAnEarlierReleaseLosesNoWrite(t *testing.T) {
	for _, later := range []time.Duration{0, 6 * day} {
		if electsAfterEarlierGrowth(t, later) {
			t.Errorf("after %v the first three elected a master that lacks a write", later)
		}
	}
}

// With two changes of membership in its log, a replica applies the first as it starts.
func TestReplayDoesNotRenewALogFromBeforeTheRaise(t *testing.T) {
	c, master, _ := servingCell(t, 3, atVersionThree)
	for _, r := range c.replicas {
		r.noFlush = true
	}
	voters := c.except()
	c.remove(master, c.add(master))
	c.run(timeout)
	c.crash(c.replicas...)
	c.timeOff = 8 * day
	c.start(voters...)
	c.vouchAsAdvised(voters...)
	c.settle()
}

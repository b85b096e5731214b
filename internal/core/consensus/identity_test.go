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

// awaitRefusal waits until a stray replica knows why it is refused, and the master shows it.
func (c *cell) awaitRefusal(stray *replica, reason string) {
	c.t.Helper()
	c.await(stray.name+" is refused: "+reason, func() bool {
		m, s := c.master(), stray.status()
		shown := m != nil && slices.ContainsFunc(m.status().Refusals, func(text string) bool { return strings.Contains(text, reason) })
		return shown && s.Role == Refused && strings.Contains(s.Detail, reason)
	})
}

func leads(rs ...*replica) func() bool {
	return func() bool {
		return slices.ContainsFunc(rs, func(r *replica) bool { return r.node != nil && r.node.leader != nil })
	}
}

// replaceUnheard removes a replica that is cut off, and so never learns of it,
// and adds another of its name.
func (c *cell) replaceUnheard(master, old *replica) *replica {
	c.t.Helper()
	c.split(old)
	c.run(2 * timeout)
	c.removeAsOfOld(master, old)
	successor := c.addNamesake(old, image{})
	c.split(old)
	successor.start()
	c.check(master.node.AddMember(master.clock(), old.as, old.addr(), ImagesMayExist))
	c.await("the new one is a voter", func() bool { return master.store.at.members.isVoter(old.as) })
	c.settle()
	return successor
}

func TestRemovedReplicaMakesNoSecondMaster(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	removed := rest[0]
	c.replaceUnheard(master, removed)
	c.heal()
	c.awaitRefusal(removed, "a member that was removed")
	if removed.node.Vouch(removed.clock()) == nil {
		c.fail("an operator could vouch for it")
	}

	c.split(removed, rest[1], rest[2])
	c.never("it made a second majority", leads(removed, rest[1], rest[2]))
	c.write(master, 1)
}

// A removed replica is not one of the bad disks that are allowed for: it must
// not stand in for its successor even when every voter is asked.
func TestRemovedReplicaDoesNotAnswerForItsSuccessor(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	removed := rest[0]
	successor := c.replaceUnheard(master, removed)
	old := []image{master.disk, rest[1].disk}
	c.split(master, rest[1], successor)
	c.write(master, 1)
	c.crash(master, successor, rest[1])
	c.heal()
	master.restartWith(old[0])
	rest[1].restartWith(old[1])
	c.never("five names elected a master without the write", leads(c.replicas...))
	successor.start()
	c.settle()
}

func TestEmptyDiskTakesNoIDFromALateMessage(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	r := rest[0]
	late := c.hold(func(m *pb.PeerMessage) bool { return m.To == r.name && m.Kind == pb.PeerMessage_HEARTBEAT })
	c.run(timeout / 4)
	c.intercept = nil
	r.crash()
	c.removeAsOfOld(master, r)
	r.restartWith(image{})
	c.deliver(*late...)
	c.run(timeout)
	c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
	c.await("it is a voter", func() bool { return master.store.at.members.isVoter(r.name) })
}

// The master is paused while the others remove a member. It wakes beside the empty disk that is to have that member's name.
func TestEmptyDiskTakesNoIDFromADeposedMaster(t *testing.T) {
	c, deposed, rest := servingCell(t, 5)
	r := rest[0]
	r.crash()
	deposed.tickAt += time.Hour
	c.split(deposed)
	c.await("a successor serves", func() bool { return c.master() != nil && c.master() != deposed })
	master := c.master()
	c.removeAsOfOld(master, r)
	c.split(deposed, r)
	r.restartWith(image{})
	deposed.tickAt -= time.Hour
	c.run(timeout)
	c.heal()
	c.check(master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist))
	if !c.within(10*timeout, func() bool { return master.store.at.members.isVoter(r.name) }) {
		c.fail("it never joins")
	}
}

func TestMasterThatCannotCommitDoesNotFloodAnEmptyDisk(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.split(rest[0])
	rest[1].restartWith(image{})
	appends := 0
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.Kind == pb.PeerMessage_APPEND && m.To == rest[1].name {
			appends++
		}
		return false
	}
	master.propose()
	c.run(timeout)
	if appends > 10 {
		c.fail("it sent %d appends", appends)
	}
}

func TestAddingARemovedReplicaSaysWhatToDo(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	r := rest[0]
	c.removeAsOfOld(master, r)
	c.await("the master explains", func() bool {
		err := master.node.AddMember(master.clock(), r.name, r.addr(), ImagesMayExist)
		return err != nil && strings.Contains(err.Error(), "start it on an empty directory")
	})
	r.restartWith(image{})
	c.await("it is a voter", func() bool { return master.store.at.members.isVoter(r.name) })
}

// The copy takes the original's place while that is cut off. The original,
// which is proven and knows nothing of it, then meets the other two.
func TestCopiedDirectoryMakesNoSecondMaster(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	original := rest[0]
	duplicate := c.addNamesake(original, original.disk)
	c.split(original)
	duplicate.start()
	c.await("the copy is proven", duplicate.proven)
	c.run(timeout / 2)

	c.split(original, rest[1], rest[2])
	c.write(master, 1)
	c.never("the original made a second majority", leads(original, rest[1], rest[2]))

	// The original is admitted again once the copy has gone.
	duplicate.crash()
	c.heal()
	c.settle()
	c.crash(rest[1], rest[2])
	c.write(master, 1)
}

// The admission of the copy reaches only one other replica, so the original may
// still elect a master with the rest. The copy must not count meanwhile.
func TestCopyDoesNotCountUntilItsAdmissionIsCommitted(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	duplicate := c.addNamesake(rest[0], rest[0].disk)
	c.split(master, rest[1], duplicate)
	duplicate.start()
	before := c.lastData
	master.propose()
	c.never("the copy helped to commit", func() bool { return c.lastData > before || duplicate.proven() })
	if !slices.Contains([]*replica{rest[0], rest[2], rest[3]}, c.master()) {
		c.fail("the original was to elect another master")
	}
}

// The original is proven by an admission from before the copy's. It is admitted
// again, but that is not committed, so the copy may still count elsewhere.
func TestEarlierProofDoesNotServeALaterAdmission(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	original := rest[0]
	duplicate := c.addNamesake(original, original.disk)
	original.tickAt += time.Hour
	c.split(original)
	duplicate.start()
	c.await("the copy is proven", duplicate.proven)
	c.run(timeout / 2)

	c.split(master, rest[1], original)
	before := c.lastData
	master.propose()
	c.never("the original helped to commit", func() bool { return c.lastData > before })
	if !slices.Contains([]*replica{duplicate, rest[2], rest[3]}, c.master()) {
		c.fail("the copy was to elect another master")
	}
}

func TestCopyThatIsNotAtTheAddressIsToldWhy(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	duplicate := c.addNamesake(rest[0], rest[0].disk)
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.To != rest[0].name || m.Kind == pb.PeerMessage_REFUSAL {
			return false
		}
		c.deliver(m)
		return true
	}
	duplicate.start()
	c.awaitRefusal(duplicate, "its data directory has been copied")
	if role := rest[0].status().Role; role != Follower {
		c.fail("the original is %s", role)
	}
	c.write(master, 1)
}

func TestReplicaOfAnEarlierCellIsRefused(t *testing.T) {
	earlier := newCell(t, 2, 5)
	earlier.start(earlier.replicas...)
	for range 5 {
		m := earlier.settle()
		earlier.write(m, 20)
		earlier.check(m.node.HandOver(m.clock(), "", nil))
	}
	earlier.settle()

	c, master, rest := servingCell(t, 5)
	stray := c.addNamesake(rest[0], earlier.replica(rest[0].name).disk)
	stray.foreign = true
	stray.start()
	c.awaitRefusal(stray, "which only share a name")
	master.crash()
	c.never("it was elected", leads(stray))
	c.settle()
}

func TestFoundersDoNotJoinAnEarlierCell(t *testing.T) {
	c, _, _ := servingCell(t, 5)
	c.crash(c.replicas...)
	for _, r := range c.replicas[:4] {
		c.prepare(r, c.replicas)
	}
	c.start(c.replicas...)
	c.never("four new founders and an old replica made a cell", leads(c.replicas...))
	c.replicas[0].awaitDetail("waiting for e: a new cell needs every founder")
	if s := c.replicas[0].status(); len(s.Refusals) != 1 || !strings.Contains(s.Refusals[0], "e belongs to one that exists") {
		c.fail("a founder's refusals are %q", s.Refusals)
	}
}

func TestFounderPreparedAgainIsRefused(t *testing.T) {
	c, _, rest := servingCell(t, 3)
	rest[0].crash()
	c.prepare(rest[0], c.replicas)
	rest[0].start()
	c.awaitRefusal(rest[0], "without 'bastion init'")
}

func TestFoundersMustAgreeOnWhatTheyFound(t *testing.T) {
	c := newCell(t, 1, 3)
	odd := c.replicas[0]
	var err error
	odd.disk.store.at, err = Found(odd.disk.store.at.Members(), odd.name, 1, 42)
	c.check(err)
	c.start(c.replicas...)
	c.never("founders with different contents made a cell", leads(c.replicas...))
	if s := odd.status(); len(s.Refusals) != 2 || !strings.Contains(s.Refusals[0], "from different backups") {
		c.fail("its refusals are %q", s.Refusals)
	}
}

func TestFounderRolledBackToItsPreparationCatchesUp(t *testing.T) {
	c := newCell(t, 1, 3)
	r, prepared := c.replicas[0], c.replicas[0].disk
	c.start(c.replicas...)
	master := c.settle()
	c.images = ImagesDestroyed
	for _, founder := range c.replicas[1:3] {
		master = c.replace(master, founder)
	}
	r.restartWith(prepared)
	c.await("it is proven", r.proven)
}

func TestHalvesOfDifferentCellsDoNotStart(t *testing.T) {
	_, ours, _ := servingCell(t, 1)
	other := newCell(t, 2, 1)
	other.start(other.replicas...)
	disk := ours.disk.log
	disk.Position = other.settle().store.at
	if _, err := New(Config{Name: ours.name}, disk, 1); err == nil || !strings.Contains(err.Error(), "different cells") {
		t.Errorf("got %v", err)
	}
}

// The cell grew under a release that had no limit, so only --members tells of its size.
func TestDisksRolledBackToASmallerCellDoNotTakeOver(t *testing.T) {
	withEachUnstampedLog(t, testDisksRolledBackToASmallerCellDoNotTakeOver)
}

func testDisksRolledBackToASmallerCellDoNotTakeOver(t *testing.T, founding func(*cell)) {
	for _, size := range []int{1, 2, 3} {
		c, master, _ := servingCell(t, size, founding)
		early := slices.Clone(c.replicas)
		var old []image
		for _, r := range early {
			old = append(old, r.disk)
		}
		spoiled := slices.DeleteFunc(slices.Clone(early), func(r *replica) bool { return size == 3 && r == c.except(master)[0] })
		c.intercept = func(m *pb.PeerMessage) bool { // of three, one hears nothing more
			return slices.Contains(early, c.replica(m.To)) && !slices.Contains(spoiled, c.replica(m.To))
		}
		for len(c.replicas) < 5 {
			c.joinAsOfOld(master)
		}
		c.write(master, 1)

		c.intercept = nil
		c.split(early...)
		for _, r := range spoiled {
			r.cfg.Listed = []string{"a", "b", "c", "d", "e"}
			r.restartWith(old[slices.Index(early, r)])
		}
		c.never("the early members elected a master of their own", leads(early...))
		spoiled[0].awaitDetail("--members lists 5")
		c.heal()
		c.settle()
	}
}

func TestShrunkenCellRestartsOnceItIsVouchedFor(t *testing.T) {
	withEachUnstampedLog(t, testShrunkenCellRestartsOnceItIsVouchedFor)
}

func testShrunkenCellRestartsOnceItIsVouchedFor(t *testing.T, founding func(*cell)) {
	c, master, rest := servingCell(t, 5, founding)
	c.remove(master, rest[0], rest[1])
	c.settle()
	c.crash(c.replicas...)
	rest[2].disk = image{}
	for _, r := range c.except(rest[:2]...) {
		r.cfg.Listed = []string{"a", "b", "c", "d", "e"}
		r.start()
	}
	c.vouchAsAdvised(master, rest[3])
	c.settle()
}

// A promotion is committed, and then a write. A replica holds the promotion but
// has not heard that it is committed, and two others go back to before it.
func TestElectionNeedsBothMemberships(t *testing.T) {
	withEachUnstampedLog(t, testElectionNeedsBothMemberships)
}

func testElectionNeedsBothMemberships(t *testing.T, founding func(*cell)) {
	c, a, rest := servingCell(t, 5, founding)
	b, holder, behind, fifth := rest[0], rest[1], rest[2], rest[3]
	fifth.crash()
	c.removeAsOfOld(a, fifth)
	for _, r := range []*replica{a, b, holder, behind} {
		c.await("the removal is flushed", func() bool { return r.disk.store.at.members.voters() == 4 })
	}
	c.check(a.node.AddMember(a.clock(), fifth.name, fifth.addr(), ImagesMayExist))
	c.run(50 * time.Millisecond)
	oldA, oldB, added := a.disk, b.disk, a.node.leader.changed

	c.intercept = func(m *pb.PeerMessage) bool {
		promoted := a.node.leader.changed
		return promoted > added && (m.To == behind.name || m.To == holder.name && m.Commit >= promoted)
	}
	fifth.disk = image{}
	fifth.start()
	c.await("there are five voters", func() bool { return a.disk.store.at.members.voters() == 5 })
	c.write(a, 1)

	c.intercept = nil
	c.crash(c.replicas...)
	a.restartWith(oldA)
	b.restartWith(oldB)
	c.start(holder, behind)
	c.never("the four of the old membership elected a master without the write", leads(c.replicas...))
	fifth.start()
	c.vouchIfUndated(holder, behind, fifth)
	c.settle()
}

func TestChangeOfMembershipIsCommittedInBoth(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	leaving := rest[0]
	c.add(master)
	c.proposeRemoval(master, leaving)
	removal := master.node.leader.changed
	c.split(master, leaving, rest[1]) // three of the old five, but two of the new
	c.never("the old majority alone committed it", func() bool { return master.node.log.commit >= removal })
}

func TestCopyOfTheMasterIsToldWhy(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	duplicate := c.addNamesake(master, master.disk)
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.To != master.name || m.Kind == pb.PeerMessage_REFUSAL {
			return false
		}
		c.deliver(m)
		return true
	}
	duplicate.start()
	duplicate.awaitDetail("its data directory has been copied")
	if role, shown := duplicate.status().Role, rest[0].status().Refusals; role != Refused || len(shown) != 1 {
		c.fail("the copy is %s, and a follower's refusals are %q", role, shown)
	}
	c.write(master, 1)
}

// The others hold a learner's promotion, and have not heard that it is committed.
func TestStatusNamesAVoterWhosePromotionIsPending(t *testing.T) {
	c, master, rest := servingCell(t, 2)
	joiner := c.addReplica()
	joiner.start()
	c.check(master.node.AddMember(master.clock(), joiner.name, joiner.addr(), ImagesMayExist))
	c.await("the promotion is proposed", func() bool { return master.node.log.electorate.isVoter(joiner.node.self.identity.member) })
	c.hold(func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_APPEND_REPLY })
	c.run(timeout / 4)
	c.intercept = nil
	c.crash(c.replicas...)
	c.start(master, rest[0])
	master.awaitDetail("waiting for " + joiner.name + ":")
	joiner.start()
	c.settle()
}

// The master of a cell of three is paused while the others grow it to five, under a release that had no limit. They
// go back to their old disks, and are all the voters that it knows of when it wakes.
func TestSleepingMasterOfASmallerCellCommitsNothing(t *testing.T) {
	withEachUnstampedLog(t, testSleepingMasterOfASmallerCellCommitsNothing)
}

func testSleepingMasterOfASmallerCellCommitsNothing(t *testing.T, founding func(*cell)) {
	c, sleeper, rest := servingCell(t, 3, founding)
	old := []image{rest[0].disk, rest[1].disk}
	sleeper.tickAt += time.Hour // paused
	c.split(sleeper)
	var master *replica
	c.await("a successor", func() bool {
		for _, r := range rest {
			if r.node.leader.serving(r.clock()) {
				master = r
			}
		}
		return master != nil
	})
	c.intercept = func(m *pb.PeerMessage) bool { return m.To == sleeper.name || m.From == sleeper.name }
	for range 2 {
		c.await("it may change the members", func() bool { return master.node.leader.mayChangeMembers(master.clock()) == nil })
		c.joinAsOfOld(master)
	}
	c.write(master, 1)
	c.intercept = nil
	c.split(sleeper, rest[0], rest[1])
	for i, r := range rest {
		r.cfg.Listed = []string{"a", "b", "c", "d", "e"}
		r.restartWith(old[i])
	}
	before := sleeper.node.log.commit
	sleeper.tickAt -= time.Hour
	c.never("the old master committed", func() bool { return sleeper.node.log.commit > before })
}

// The operator's word was true when it was given.
func TestVouchDoesNotCoverALaterCopy(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	original := rest[0]
	c.split(original)
	original.restartWith(original.disk)
	c.check(original.node.Vouch(original.clock()))
	c.run(timeout)
	duplicate := c.addNamesake(original, original.disk)
	c.split(original)
	duplicate.start()
	c.await("the copy is proven", duplicate.proven)
	c.run(timeout / 2)
	c.split(original, rest[1], rest[2])
	c.write(master, 1)
	c.never("the original made a second majority", leads(original, rest[1], rest[2]))
}

// The original is admitted again by a master that then loses its majority to the copy.
func TestVouchDoesNotServeForAnAdmissionAfterACopy(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	original := rest[0]
	c.split(original)
	original.restartWith(original.disk)
	c.check(original.node.Vouch(original.clock()))
	original.tickAt += time.Hour
	duplicate := c.addNamesake(original, original.disk)
	c.split(original)
	duplicate.start()
	c.await("the copy is proven", duplicate.proven)
	c.run(timeout / 2)

	c.split(master, rest[1], original)
	before := c.lastData
	master.propose()
	c.never("the original helped to commit", func() bool { return c.lastData > before })
}

// The others hold the admission of a run that died before it could write it.
func TestVouchCoversAnAdmissionThatTheDiskNeverGot(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	r := rest[0]
	c.split(master, r, rest[2])
	c.hold(func(m *pb.PeerMessage) bool { return m.To == r.name && m.Kind == pb.PeerMessage_APPEND })
	r.restartWith(r.disk)
	c.await("another holds the admission", func() bool { return rest[2].node.log.electorate.admissions[founderID(r.name)].run == r.node.self.run })
	c.intercept = nil
	c.crash(master, rest[1], r)
	c.heal()
	r.start()
	c.never("there was an election", leads(c.replicas...))
	c.check(r.node.Vouch(r.clock()))
	c.settle()
}

// As above, but the word is given before the holder of that admission is up, and so cannot cover it.
func TestStatusAsksAgainForAVouchThatCameTooEarly(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	r, holder := rest[0], rest[2]
	c.split(master, r, holder)
	c.hold(func(m *pb.PeerMessage) bool { return m.To == r.name && m.Kind == pb.PeerMessage_APPEND })
	r.restartWith(r.disk)
	c.await("another holds the admission", func() bool { return holder.node.log.electorate.admissions[founderID(r.name)].run == r.node.self.run })
	c.run(10 * time.Millisecond) // it is synced
	c.intercept = nil
	c.crash(c.replicas...)
	c.heal()
	for _, survivor := range []*replica{r, holder, rest[3]} {
		survivor.start()
		c.check(survivor.node.Vouch(survivor.clock()))
	}
	c.await("status asks for another vouch", func() bool { return strings.HasPrefix(holder.status().Detail, r.name+" was vouched for before") })
	knownbug.Expect(t, func() error {
		if c.run(10 * timeout); c.master() == nil {
			return errors.New("a majority were truly vouched for, and there is no master")
		}
		return nil
	})
	c.check(r.node.Vouch(r.clock()))
	c.settle()
}

// With a shorter timeout than the others', it campaigns while they are still following its last run.
func TestMasterThatRestartsAtOnceIsNotTakenForACopy(t *testing.T) {
	c, master, _ := servingCell(t, 5)
	master.crash()
	master.cfg.ElectionTimeout = timeout / 10
	master.start()
	c.never("a replica was refused", func() bool {
		return slices.ContainsFunc(c.replicas, func(r *replica) bool { return len(r.status().Refusals) > 0 })
	})
}

// Their campaigns come in turn, and each must not make the followers forget the other's.
func TestTwoCopiesOfTheMasterAreToldWhy(t *testing.T) {
	c, master, _ := servingCell(t, 3)
	copies := []*replica{c.addNamesake(master, master.disk), c.addNamesake(master, master.disk)}
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.To != master.name || m.Kind == pb.PeerMessage_REFUSAL {
			return false
		}
		c.deliver(m)
		return true
	}
	for _, r := range copies {
		r.start()
	}
	c.run(5 * timeout)
	for _, r := range copies {
		if detail := r.status().Detail; !strings.Contains(detail, "its data directory has been copied") {
			c.fail("a copy says %q", detail)
		}
	}
}

func TestRemovedReplicaIsNotTakenForItsNamesakeByItsPongs(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	silent, former := rest[0], rest[0].node.ID()
	former.Member++
	if ping := (&pb.PeerMessage{Kind: pb.PeerMessage_PING, Cell: former.Cell, ToId: silent.node.MemberID()}); Pong(ping, former, time.Time{}) != nil {
		c.fail("it answers a ping that is meant for another")
	}
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.From == silent.name {
			m.FromId = 0 // as in an earlier release
		}
		return m.From == silent.name && m.Kind != pb.PeerMessage_PONG
	}
	if c.run(2 * absentAfter); master.node.HasFound(master.clock(), silent.name) || !rest[1].node.HasFound(rest[1].clock(), master.name) {
		c.fail("a search would end at whatever answers pings, or would never end")
	}
}

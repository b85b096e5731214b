package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func leavingEmptyDisks(c *cell) { c.leavesEmptyDisks = true }

// isAskedFor reports whether some replica's status advises a vouch for r.
func (c *cell) isAskedFor(r *replica) bool {
	return slices.ContainsFunc(c.replicas, func(asker *replica) bool {
		if asker.node == nil {
			return false
		}
		_, names, _ := strings.Cut(asker.status().Detail, vouchCommand)
		return slices.Contains(strings.Fields(strings.TrimSuffix(names, "'")), r.as)
	})
}

// cellThatNeedsASuspendedVoter returns a cell of three, of which one is back from a suspension and another is down.
func cellThatNeedsASuspendedVoter(t *testing.T) (c *cell, survivor, suspended, missing *replica) {
	c, survivor, rest := servingCell(t, 3, suspendingSoon, leavingEmptyDisks)
	suspended, missing = rest[0], rest[1]
	suspended.kill()
	c.awaitSuspension(survivor, suspended)
	missing.crash()
	c.await("the master steps down", func() bool { return !leads(survivor)() })
	suspended.start()
	c.run(5 * timeout)
	return c, survivor, suspended, missing
}

// Had the two committed anything, the third and an old disk of the survivor's could elect a master without it.
func TestVouchForASuspendedVoterPassesOverNobody(t *testing.T) {
	c, survivor, suspended, missing := cellThatNeedsASuspendedVoter(t)
	old := disksOf(survivor)
	c.check(suspended.node.Vouch(suspended.clock()))
	c.never("the two elected a master", leads(survivor, suspended))
	if !c.electsInThePast(old, survivor, missing) {
		c.fail("the voters that were never suspended have no master")
	}
	c.heal()
	c.settle()
}

func TestSuspendedVoterReturnsBesideAnEmptyDisk(t *testing.T) {
	for _, timeOff := range []time.Duration{0, 8 * day} {
		c, survivor, suspended, missing := cellThatNeedsASuspendedVoter(t)
		c.timeOff = timeOff
		for _, r := range []*replica{survivor, suspended} {
			r.awaitDetail("start the missing replicas, on empty directories if")
		}
		if c.isAskedFor(suspended) {
			c.fail("status advises a vouch that cannot help")
		}
		missing.restartWith(image{})
		survivor.awaitDetail(vouchAdvice(suspended.name))
		c.check(suspended.node.Vouch(suspended.clock()))
		c.settle()
	}
}

// The new master hears the empty disk first. If that admission were its last, it could be proven with a log that excuses the other.
func TestLostVoterIsAdmittedAfterAReturnAndInTheSameCommit(t *testing.T) {
	c, survivor, suspended, missing := cellThatNeedsASuspendedVoter(t)
	admitted := func(r *replica) admission { return survivor.node.log.electorate.admissions[founderID(r.name)] }
	missing.restartWith(image{})
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.From != suspended.name || survivor.node.leader == nil {
			return false
		}
		if m.Kind == pb.PeerMessage_APPEND_REPLY && !m.Reject {
			m.Index = min(m.Index, admitted(suspended).index) // it is slow to sync what follows its return
		}
		return admitted(missing).run != missing.node.self.run
	}
	before := survivor.node.log.commit
	c.check(suspended.node.Vouch(suspended.clock()))
	c.await("the return is proposed", func() bool { return !survivor.hasSuspension(suspended) })
	if c.within(timeout, func() bool { return survivor.node.log.commit > before }) {
		c.fail("the return was committed with no later admission of the empty disk")
	}
	c.intercept = nil
	c.settle()
	if !admitted(missing).isAfter(admitted(suspended)) {
		c.fail("the empty disk was last admitted before the return")
	}
}

// A copy of a voter answers for it while a suspended one returns. If the copy's admission were then
// overwritten, the original would speak for that voter again, with a log that excuses the other.
func TestDoubtfulRunHelpsNoCommitThatLacksItsAdmission(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	suspended, original := rest[0], rest[1]
	admitted := func(r *replica) admission { return master.node.log.electorate.admissions[founderID(r.name)] }
	suspended.crash()
	c.awaitSuspension(master, suspended)
	duplicate := c.addNamesake(original, original.disk)
	c.split(original)
	suspended.start()
	c.await("the return is proposed", func() bool { return !master.hasSuspension(suspended) })
	returned := admitted(suspended).index
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.From == suspended.name && m.Kind == pb.PeerMessage_APPEND_REPLY && !m.Reject {
			m.Index = min(m.Index, returned)
		}
		return false
	}
	duplicate.start()
	c.await("the copy is admitted", func() bool { return admitted(original).index > returned })
	if c.within(timeout, func() bool { return master.node.log.commit >= returned }) {
		c.fail("the return was committed without the copy's admission")
	}
}

// A voter and the newcomer could hold only the announcement. With the former member and two old disks they would elect without the change.
func TestNobodyReturnsBetweenAnAnnouncementAndItsChange(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingSoon)
	suspended, leaving := rest[0], rest[1]
	suspended.crash()
	c.awaitSuspension(master, suspended)
	c.add(master)
	leaving.crash()
	c.run(2 * timeout)
	rest[2].syncTime = timeout / 4
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, leaving.name))
	suspended.start()
	c.await("the return is proposed", func() bool { return !master.hasSuspension(suspended) })
	if master.node.leader.change != nil {
		c.fail("it returned before the change was proposed")
	}
	c.settle()
	c.await("the change is made", func() bool { return master.store.at.members.find(leaving.name) < 0 })
}

func TestEmptiedFormerMemberHelpsNoOldDisks(t *testing.T) {
	c, master, rest := servingCell(t, 3, leavingEmptyDisks)
	former := rest[0]
	disks := append(disksOf(master, rest[1]), image{})
	c.replace(master, former)
	c.images = ImagesDestroyed
	c.add(master)
	c.add(master)
	c.wantVoters(master, 5)
	c.write(master, 1)
	if c.electsInThePast(disks, master, rest[1], former) {
		c.fail("two old disks of five elected a master that lacks a write")
	}
}

// For all that this master can tell, it has slept through the removal of the one and a growth.
func TestEmptyDiskHelpsNoBareMajorityToCommit(t *testing.T) {
	c, master, rest := servingCell(t, 3, leavingEmptyDisks)
	c.crash(rest...)
	c.run(10 * time.Millisecond)
	before := master.node.log.commit
	rest[0].restartWith(image{})
	rest[1].start()
	c.never("it committed", func() bool { return master.node.log.commit > before })
}

func TestLostReplicaOfAnEarlierReleaseIsAnonymous(t *testing.T) {
	if got := runInfoOf(&pb.PeerMessage{FromRun: 1, RejoinState: lost}).weighLoss(); got != anonymous {
		t.Errorf("its answer has the weight %d", got)
	}
}

func TestDiskWithNoIDSaysSoUntilItIsVouchedFor(t *testing.T) {
	for _, disk := range []Disk{{}, {SetAside: []MemberID{{1, 1}}}} {
		c, master, rest := servingCell(t, 3, leavingEmptyDisks)
		rest[0].restartWith(image{log: disk})
		mayBeFormer := func() bool { return MayBeFromFormerMember(rest[0].node.Envelope(Member{Name: master.name})) }
		if !mayBeFormer() {
			c.fail("%+v passes for a member's disk", disk)
		}
		if rest[0].node.VouchEmpty(); mayBeFormer() {
			c.fail("%+v does not take the word", disk)
		}
	}
}

func TestDamagedDiskDoesNotAnswerAsAnEarlierMemberOfItsName(t *testing.T) {
	c, master, rest := servingCell(t, 3, leavingEmptyDisks)
	former := rest[0]
	namesake := MemberID{Cell: former.node.Cell(), Member: former.node.MemberID() + 1}
	disks := append(disksOf(master, rest[1]), image{log: Disk{SetAside: []MemberID{namesake}}})
	c.replace(master, former)
	c.images = ImagesDestroyed
	c.add(master)
	c.add(master)
	c.wantVoters(master, 5)
	c.write(master, 1)
	if c.electsInThePast(disks, master, rest[1], former) {
		c.fail("two old disks of five elected a master that lacks a write")
	}
}

func TestEmptyDisksNeedAVouchOnlyBesideABareMajority(t *testing.T) {
	for _, cut := range []struct {
		size, emptied int
		isDamaged     bool
		needsVouch    bool
	}{
		{size: 3, emptied: 1, needsVouch: true},
		{size: 5, emptied: 2, needsVouch: true},
		{size: 5, emptied: 1},
		{size: 3, emptied: 1, isDamaged: true},
		{size: 5, emptied: 2, isDamaged: true},
	} {
		c, _, _ := servingCell(t, cut.size, leavingEmptyDisks)
		emptied, disks := c.replicas[:cut.emptied], make([]Disk, cut.emptied)
		for i, r := range emptied {
			if cut.isDamaged {
				disks[i].SetAside = []MemberID{{r.node.Cell(), r.node.MemberID()}}
			}
		}
		c.crash(c.replicas...)
		for i, r := range emptied {
			r.restartWith(image{log: disks[i]})
		}
		c.start(c.replicas...)
		if cut.needsVouch {
			c.await("status asks for the empty disks alone", func() bool {
				return !slices.ContainsFunc(c.replicas, func(r *replica) bool { return c.isAskedFor(r) != slices.Contains(emptied, r) })
			})
			c.never("they elected a master with no vouch", leads(c.replicas...))
			for _, r := range emptied {
				r.node.VouchEmpty()
			}
		}
		c.settle()
	}
}

// Four founders stay, and with an empty disk in place of the fifth their old disks could elect a master.
func TestRefusalNamesEveryImageIfMoreThanABareMajorityStay(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingSoon)
	c.replace(master, rest[0])
	rest[1].crash()
	c.awaitSuspension(master, rest[1])
	c.add(master)
	c.wantGrowthRefused(master, "any member's disk, former or present")
}

// In these histories nobody vouches for an empty disk until the faults have stopped, and then only if status asks.
func TestRandomFaultsWithAnonymousDisks(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0, leavingEmptyDisks, func(c *cell) { c.after(stormLength, c.vouchForEmptyDisksAsAsked) })
		})
	}
}

func (c *cell) vouchForEmptyDisksAsAsked() {
	for _, r := range c.replicas {
		if r.node != nil && c.isAskedFor(r) {
			r.node.VouchEmpty()
		}
	}
	c.after(timeout, c.vouchForEmptyDisksAsAsked)
}

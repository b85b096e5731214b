package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// upgradeOnly makes the other replicas act as the last release does: they count any lost replica, and identify none.
func (c *cell) upgradeOnly(upgraded *replica) {
	c.intercept = func(m *pb.PeerMessage) bool {
		m.SupportsVersion7 = m.To != upgraded.name // so that they withhold nothing
		m.Identified = m.To != upgraded.name
		return false
	}
}

func TestOneUpgradedReplicaKeepsOldDisksFromElecting(t *testing.T) {
	for upgraded := range 2 {
		c, master, rest := servingCell(t, 3, leavingEmptyDisks)
		former := rest[0]
		disks := append(disksOf(master, rest[1]), image{})
		c.replace(master, former)
		c.images = ImagesDestroyed
		c.add(master)
		c.add(master)
		c.wantVoters(master, 5)
		c.write(master, 1)
		c.upgradeOnly(rest[upgraded])
		if c.electsInThePast(disks, master, rest[1], former) {
			c.fail("two old disks of five elected a master that lacks a write")
		}
	}
}

func TestOneUpgradedReplicaKeepsAnOldMasterFromCommitting(t *testing.T) {
	for upgraded := range 2 {
		c, master, rest := servingCell(t, 3, leavingEmptyDisks)
		c.crash(rest...)
		c.run(10 * time.Millisecond)
		before := master.node.log.commit
		c.upgradeOnly(rest[upgraded])
		rest[0].restartWith(image{})
		rest[1].start()
		c.never("it committed", func() bool { return master.node.log.commit > before })
	}
}

func TestDiskIsReplacedUnderAnOldMasterWithNoVouch(t *testing.T) {
	c, master, rest := servingCell(t, 3, leavingEmptyDisks)
	c.upgradeOnly(rest[0])
	for life := range 50 { // so that a run dies at each step of its admission
		rest[0].restartWith(image{})
		c.run(time.Duration(life) * time.Millisecond)
		rest[0].restartWith(image{})
		if c.settle() != master {
			c.fail("it took a change of master")
		}
	}
}

func TestPowerCutInAnUpgradeNeedsAVouchOnlyForAnEmptyDisk(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, _, rest := servingCell(t, size, leavingEmptyDisks)
		upgraded := rest[0]
		c.upgradeOnly(upgraded)
		upgraded.crash()
		c.settle() // so that its log is too short to win
		c.cutPower(c.replicas...)
		c.settle()

		c.crash(c.replicas...)
		upgraded.restartWith(image{})
		c.start(c.replicas...)
		upgraded.awaitDetail(vouchAdvice("--empty", upgraded.name))
		upgraded.node.VouchEmpty()
		c.settle()
	}
}

// The empty disk answers no ping, so the voter learns of the vouch by its own campaign.
func TestUpgradedVoterHelpsAnOldCandidateBesideAVouchedEmptyDisk(t *testing.T) {
	c, old, rest := servingCell(t, 3, leavingEmptyDisks)
	voter, emptied := rest[0], rest[1]
	voter.crash()
	c.settle()
	c.intercept = func(m *pb.PeerMessage) bool {
		m.SupportsVersion7 = m.From != old.name
		return false
	}
	c.crash(c.replicas...)
	emptied.restartWith(image{})
	c.start(c.replicas...)
	voter.awaitDetail(vouchAdvice("--empty", emptied.name))
	emptied.node.VouchEmpty()
	c.settle()
}

func TestCandidatesTakeTheWordForAnEmptyDiskOfAnEarlierRelease(t *testing.T) {
	c, _, rest := servingCell(t, 3, leavingEmptyDisks)
	old := rest[0]
	c.intercept = func(m *pb.PeerMessage) bool {
		m.Identified = false
		return false
	}
	vouch := func() {
		for _, r := range c.except(old) {
			c.check(r.node.VouchEmptyFor(old.name))
		}
	}
	if rest[1].node.VouchEmptyFor(old.name) == nil {
		c.fail("a word was taken before any empty disk had answered")
	}
	c.crash(c.replicas...)
	old.restartWith(image{})
	c.start(c.replicas...)
	c.never("they elected a master with no vouch", leads(c.replicas...))
	old.crash()
	c.run(timeout)
	vouch()
	old.start()
	c.never("the word covered a later run", leads(c.replicas...))
	vouch()
	c.settle()
}

// In these histories a, c and e withhold nothing, and the others take them for replicas of an earlier release.
func TestRandomFaultsInAnUpgrade(t *testing.T) {
	isOld := func(name string) bool { return name[0]%2 == 1 }
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0.3, leavingEmptyDisks, func(c *cell) {
				c.intercept = func(m *pb.PeerMessage) bool {
					m.SupportsVersion7 = isOld(m.To) || !isOld(m.From)
					return false
				}
				c.after(stormLength, c.vouchForEmptyDisksAsAsked)
			})
		})
	}
}

func TestEarlierReleaseIsNotToldOfAVouch(t *testing.T) {
	c, old, rest := servingCell(t, 3, leavingEmptyDisks)
	behind := rest[0]
	c.crash(rest...)
	old.node.Propose(old.clock(), []byte("for all that the others know, this is a suspension"))
	c.run(timeout)
	c.crash(c.replicas...)
	c.intercept = func(m *pb.PeerMessage) bool {
		m.SupportsVersion7 = m.From != old.name
		return false
	}
	c.start(old, behind)
	c.run(5 * timeout)
	c.check(behind.node.Vouch(behind.clock()))
	asOld := c.intercept
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.To == old.name && m.RejoinState == vouched {
			c.fail("it was told, and would count a suspended voter as sure")
		}
		return asOld(m)
	}
	c.run(5 * timeout)
	behind.awaitDetail("upgrade it")
}

func TestVouchedCandidateOfAnEarlierReleaseGetsNoVote(t *testing.T) {
	c, old, rest := servingCell(t, 3, leavingEmptyDisks)
	voter := rest[0]
	c.crash(old, rest[1])
	c.intercept = func(m *pb.PeerMessage) bool {
		m.SupportsVersion7 = m.From != old.name
		return m.From == voter.name && m.Kind == pb.PeerMessage_PRE_VOTE
	}
	old.start()
	c.check(old.node.Vouch(old.clock()))
	c.never("it was elected, as it would be if it were suspended", leads(old))
	c.intercept = func(m *pb.PeerMessage) bool {
		m.SupportsVersion7 = m.From != old.name
		return false
	}
	if c.settle() != voter {
		c.fail("the upgraded replica did not use the vouch")
	}
}

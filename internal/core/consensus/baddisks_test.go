package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func allowingFor(badDisks int) func(*cell) {
	return func(c *cell) { c.options.BadDisks = &badDisks }
}

// declaredCell returns a cell whose log has had its first stamp.
func declaredCell(t *testing.T, size, badDisks int) (*cell, *replica, []*replica) {
	c, master, rest := servingCell(t, size, allowingFor(badDisks))
	c.write(master, 1)
	c.run(timeout)
	return c, master, rest
}

func TestPowerCutNeedsNoOperatorWhileTheSilentAndTheBadAreAMinority(t *testing.T) {
	for _, plan := range []struct{ size, badDisks, silent int }{{3, 0, 1}, {3, 1, 0}, {5, 0, 2}, {5, 1, 1}, {5, 2, 0}, {7, 1, 2}, {7, 2, 1}} {
		c, master, _ := declaredCell(t, plan.size, plan.badDisks)
		if got := master.status().Tolerance; got != (Tolerance{plan.badDisks, plan.silent}) {
			c.fail("%+v can take %+v", plan, got)
		}
		c.leavesEmptyDisks = true
		c.crash(c.replicas...)
		dead, late, rest := c.replicas[:plan.silent], c.replicas[plan.silent], c.replicas[plan.silent+1:]
		for _, r := range rest[:plan.badDisks] {
			r.restartWith(image{})
		}
		c.start(rest...)
		c.never(fmt.Sprintf("%+v had a master with %d silent", plan, len(dead)+1), c.hasMaster)
		late.start()
		c.write(c.awaitMaster(), 1)
	}
}

func TestStatusSaysHowManyOfTheSilentAreNeeded(t *testing.T) {
	c, _, _ := declaredCell(t, 5, 1)
	c.crash(c.replicas...)
	c.start(c.replicas[2:]...)
	c.await("it says so", func() bool { return strings.Contains(c.replicas[2].status().Detail, "waiting for 1 of a, b") })
}

// A write is on three of five. One of them is silent and one has forgotten it, so the third must be heard.
func TestSilentVoterAndOldDiskHideNoWrite(t *testing.T) {
	c, master, rest := declaredCell(t, 5, 1)
	old := disksOf(master)
	c.withholdEntries(rest[2], rest[3])
	c.write(master, 1)
	c.crash(c.replicas...)
	c.intercept = nil
	if c.electsInThePast(old, master, rest[2], rest[3]) {
		c.fail("three that lack a write elected a master")
	}
	c.split(master, rest[1], rest[2], rest[3])
	rest[1].start()
	if elected := c.awaitMaster(); elected != rest[1] {
		c.fail("%s was elected without the write", elected.name)
	}
}

// Two of three commit the change. One is then silent and the other goes back to the announcement, as do the two that left.
func TestNobodyMayBeSilentWhileFewerVotersAreAnnounced(t *testing.T) {
	c, master, rest := declaredCell(t, 5, 1)
	behind, leavers := rest[0], rest[2:]
	var old []image
	c.hold(func(m *pb.PeerMessage) bool {
		isProposed := master.node.leader.change == nil && len(master.node.log.electorate.memberships) > 1
		if old == nil && isProposed {
			old = disksOf(master, leavers[0], leavers[1])
		}
		return old != nil && m.To == behind.name
	})
	c.remove(master, leavers...)
	c.write(master, 1)
	c.crash(c.replicas...)
	c.intercept = nil
	if c.electsInThePast(old, master, leavers[0], leavers[1], behind) {
		c.fail("four of the first five elected a master that lacks a write")
	}
}

func TestFiveThatMayMissOneShrinkOnlyBesideAllThreeThatStay(t *testing.T) {
	c, master, rest := declaredCell(t, 5, 1)
	c.withholdEntries(rest[0])
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[2].name, rest[3].name))
	c.never("the voters changed, unknown to one that stays", func() bool { return master.store.at.members.voters() == 3 })
	c.intercept = nil
	c.settle()
	c.run(timeout)
	c.remove(master, rest[2], rest[3])

	// The past of five still asks for all three.
	c.add(master)
	if err := master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name); err == nil || !strings.Contains(err.Error(), "3 of its 3 voters") {
		c.fail("a replacement afterwards got %v", err)
	}
}

func TestAnnouncedLearnerMayNotBeSilent(t *testing.T) {
	c, master, rest := declaredCell(t, 5, 1)
	newcomer := c.add(master)
	c.proposeRemoval(master, rest[0])
	first := c.except(newcomer)
	announced := disksOf(first...) // the change is on none yet
	c.crash(c.replicas...)
	c.run(timeout) // it was on its way to them
	if c.electsInThePast(announced, first...) {
		c.fail("the first five elected a master without the newcomer")
	}
	c.heal()
	newcomer.start()
	c.awaitMaster()
}

func TestEmptyDisksThatCountWidenTheWordThatIsNeeded(t *testing.T) {
	p, members := past{voters: []uint64{1, 2, 3}, size: 3}, membership{{ID: 1}, {ID: 2}, {ID: 4}, {ID: 5}, {ID: 6}}
	if !p.electsWithoutFormers(members, declaration(2)) || p.electsWithoutFormers(members, declaration(3)) {
		t.Error("two of three that stay can elect beside an empty disk just where that needs no vouch")
	}
}

func TestMasterSaysWhenNoMoreDisksMayBeBad(t *testing.T) {
	c, master, rest := declaredCell(t, 5, 1)
	c.streamTime = 10 * timeout
	rest[0].restartWith(image{})
	c.await("it warns", func() bool { return strings.Contains(master.status().Detail, "no more bad disks until "+rest[0].name) })
}

func TestBadDisksAreCheckedAndMustBeShared(t *testing.T) {
	members := []Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
	for _, o := range []FoundOptions{{BadDisks: new(2)}, {BadDisks: new(-1)}, {BadDisks: new(1), RequireProof: true}} {
		if _, err := o.Found(members, "a", 1, 0); err == nil {
			t.Errorf("%d bad disks were accepted", *o.BadDisks)
		}
	}
	c := newCell(t, 1, 3, allowingFor(0))
	c.options.BadDisks = new(1)
	c.prepare(c.replicas[0], c.replicas)
	c.start(c.replicas...)
	c.never("founders that differ elected a master", c.hasMaster)
	if !slices.ContainsFunc(c.replicas[0].status().Refusals, func(reason string) bool { return strings.Contains(reason, "options") }) {
		c.fail("its refusals are %q", c.replicas[0].status().Refusals)
	}
}

func TestRandomFaultsWithDeclaredBadDisks(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0.2, func(c *cell) { c.options.BadDisks = new(min(len(c.replicas)/2, 1)) })
		})
	}
}

package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// plannedCell is servingCell for a cell that has a plan, and needs a vouch at its first start.
func plannedCell(t *testing.T, size int, plan Plan) (*cell, *replica, []*replica) {
	c := newCell(t, 1, size)
	c.plan = plan
	for _, r := range c.replicas {
		c.prepare(r, c.replicas)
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

// joinAsOfOld adds a replica as the releases did that had no limit.
func (c *cell) joinAsOfOld(master *replica) *replica {
	c.t.Helper()
	r := c.addReplica()
	r.start()
	members := append(master.node.Position().Members(), Member{Name: r.name, Addr: r.addr(), ID: c.rand.Uint64() | 1, Learner: true})
	c.check(master.node.proposeMembers(master.clock(), members))
	c.await(r.name+" is a voter", func() bool { return master.store.at.members.isVoter(r.name) })
	return r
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
		c, master, _ := servingCell(t, size)
		for len(c.replicas) < most {
			c.join(master)
		}
		if err := master.node.AddMember(master.clock(), "z", "z:1"); err == nil || !strings.Contains(err.Error(), "--grow-to") {
			c.fail("a cell that was founded as %d has %d members, and says to one more: %v", size, most, err)
		}
	}
}

// An image of a machine brings its old --members back too.
func TestOldDisksOfASmallerCellElectNobodyWhateverTheyAreTold(t *testing.T) {
	for _, size := range []int{1, 3} {
		c, master, rest := plannedCell(t, size, Plan{GrowTo: 5})
		early, old := c.growUnheard(master, rest, c.join)
		if c.electsInThePast(old, early...) {
			c.fail("the first %d elected a master of their own", size)
		}
		c.await("status warns of the growth", func() bool {
			return slices.ContainsFunc(early, func(r *replica) bool { return strings.Contains(r.status().Detail, "may have grown") })
		})
		c.heal()
		c.settle()
	}
}

func TestOldDisksOfACellThatShrankAndGrewAgainElectNobody(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	for _, r := range rest[2:] {
		c.remove(master, r)
		r.crash()
	}
	c.run(timeout)
	early, old := c.growUnheard(master, rest[:2], c.join)
	if c.electsInThePast(old, early...) {
		c.fail("the three elected a master of their own")
	}
	c.heal()
	c.settle()
}

// shrunkenCell returns a cell that was founded as five and has three voters left, its master, and the other two.
func shrunkenCell(t *testing.T) (*cell, *replica, []*replica) {
	c, master, rest := oddCell(t, 5)
	c.check(master.node.RemoveMember(master.clock(), rest[2].name, rest[3].name))
	master.more = true
	c.wantVoters(master, 3)
	c.crash(rest[2:]...)
	return c, master, rest[:2]
}

// The third has run all along, and keeps its proof. Even so, the three see just what those of the next test do.
func TestKnownIssueShrunkenCellWaitsForAVouchAfterTwoReboots(t *testing.T) {
	c, master, rest := shrunkenCell(t)
	c.crash(master, rest[0])
	c.start(master, rest[0])
	knownbug.Expect(t, func() error {
		if !c.within(10*timeout, c.hasMaster) {
			return errors.New("all three voters are back, and there is no master")
		}
		return nil
	})
}

func TestOldDisksOfACellThatGrewAgainElectNobodyBesideAProvenVoter(t *testing.T) {
	c, master, rest := shrunkenCell(t)
	three, old := []*replica{master, rest[0], rest[1]}, disksOf(master, rest[0])
	c.addReplica()
	c.addReplica()
	c.split(rest[1])
	for _, r := range c.replicas[5:] {
		r.start()
		c.check(master.node.AddMember(master.clock(), r.name, r.addr()))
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

func TestCellThatHasReachedItsSizeRestartsUnattended(t *testing.T) {
	c, master, _ := plannedCell(t, 1, Plan{GrowTo: 3})
	c.restartProcess(master) // the witness serves a cell of any size
	c.settle()
	c.join(master)
	c.join(master)
	c.run(timeout)
	c.crash(c.replicas...)
	c.start(c.replicas...)
	c.settle()
}

func TestFoundersMustShareTheirPlan(t *testing.T) {
	c := newCell(t, 1, 3)
	c.plan = Plan{GrowTo: 5}
	c.prepare(c.replicas[0], c.replicas)
	c.start(c.replicas...)
	c.never("founders with different plans made a cell", func() bool { return c.replicas[1].node.Cell() != 0 })
	if s := c.replicas[0].status(); len(s.Refusals) != 2 || !strings.Contains(s.Refusals[0], "plans for growth") {
		c.fail("its refusals are %q", s.Refusals)
	}
}

// An older release must find the cell's id as it was, so the usual limit is not written.
func TestUsualLimitIsNotRecorded(t *testing.T) {
	members := []Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
	at, err := Plan{GrowTo: 3}.Found(members, "a", 1, 0)
	var saved pb.PeerPosition
	if err := errors.Join(err, saved.UnmarshalVT(at.Marshal())); err != nil || saved.Founding.Limit != 0 {
		t.Errorf("got %v, %v", saved.Founding, err)
	}
	if _, err := (Plan{GrowTo: 2}).Found(members, "a", 1, 0); err == nil {
		t.Error("a cell of three may grow to two")
	}
}

func TestCellThatGrewUnderAnEarlierReleaseCanReplaceItsMembers(t *testing.T) {
	c, master, _ := servingCell(t, 1)
	for range 4 {
		c.joinAsOfOld(master)
	}
	dead := c.except(master)[0]
	dead.crash()
	c.remove(master, dead)
	c.run(timeout)
	c.crash(c.replicas...)
	c.start(c.except(dead)...)
	master = c.settle()
	c.join(master)
	c.join(master)
	if master.node.AddMember(master.clock(), "z", "z:1") == nil {
		c.fail("it may grow further still")
	}
}

// replaceUnheardAndGoBack replaces one voter of three while another is down. Then the master's disk goes
// back to before that, as does the former member's. It reports whether the first three elect a master.
func (c *cell) replaceUnheardAndGoBack(master *replica, rest []*replica) bool {
	former, absent := rest[0], rest[1]
	c.run(timeout)
	old := disksOf(master, former)
	absent.crash()
	c.join(master)
	c.remove(master, former)
	c.write(master, 1)
	return c.electsInThePast(old, master, former, absent)
}

func TestFormerMembersOnOldDisksCannotHarmACellThatRequiresProof(t *testing.T) {
	c, master, rest := plannedCell(t, 3, Plan{RequireProof: true})
	if c.replaceUnheardAndGoBack(master, rest) {
		c.fail("the first three elected a master that lacks a write")
	}
}

// Only one of the present voters has a bad disk. But the first three see just what they would after a power cut.
func TestFormerMembersOnOldDisksLoseNoWrite(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	knownbug.Expect(t, func() error {
		if c.replaceUnheardAndGoBack(master, rest) {
			return errors.New("the first three elected a master that lacks a write")
		}
		return nil
	})
}

func TestOldDisksOfACellThatGrewUnderAnEarlierReleaseLoseNoWrite(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	early, old := c.growUnheard(master, rest, c.joinAsOfOld)
	knownbug.Expect(t, func() error {
		if c.electsInThePast(old, early...) {
			return errors.New("the first three elected a master that lacks a write")
		}
		return nil
	})
}

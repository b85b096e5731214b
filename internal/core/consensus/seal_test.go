package consensus

import (
	"errors"
	"reflect"
	"testing"
)

func TestAlteredMembersAreNotProposed(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	members := master.node.log.position.members
	members[members.find(rest[0].name)].Addr = rest[0].name + ":3"
	rest[1].crash()
	rest[1].start()
	c.settle() // an admission makes a new Position, which must not hide the damage
	if err := master.node.AddMember(master.clock(), "z", "z:1", ImagesMayExist); !errors.Is(err, ErrAlteredPosition) {
		c.fail("the addition got %v", err)
	}
}

func TestAlteredAnnouncementIsWithdrawn(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.add(master)
	remove := func() { c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name)) }
	isRemoved := func() bool { return master.store.at.members.find(rest[0].name) < 0 }
	remove()
	announced := master.node.leader.change.members
	announced[announced.find(rest[1].name)].Addr = rest[1].name + ":3"
	c.never("the altered members were committed", isRemoved)
	remove()
	c.await("the change is made when it is asked for again", isRemoved)
}

func TestSealCoversEveryField(t *testing.T) {
	if fields := reflect.TypeFor[Position]().NumField(); fields != 10 {
		t.Fatalf("a Position has %d fields: add the new one to its checksum, and here", fields)
	}
	for i, alter := range []func(p *Position){
		func(p *Position) { p.founding.configHash ^= 1 },
		func(p *Position) { p.founding.nonces[0] ^= 1 },
		func(p *Position) { p.founding.raised ^= 1 },
		func(p *Position) { p.ancestors[0] ^= 1 },
		func(p *Position) { p.members[0].Name = "c" },
		func(p *Position) { p.members[0].Addr = "a:3" },
		func(p *Position) { p.members[0].ID ^= 1 },
		func(p *Position) { p.members[0].Learner = true },
		func(p *Position) { p.members[0].Replaces = "b" },
		func(p *Position) { p.grownTo ^= 1 },
		func(p *Position) { p.admissions = admissions{4: p.admissions[5]} },
		func(p *Position) { p.admissions[5] = admission{run: 1} },
		func(p *Position) { p.admissions[5] = admission{index: 1} },
		func(p *Position) { p.admissions[5] = admission{term: 1} },
		func(p *Position) { p.history.begun = true },
		func(p *Position) { p.history.stamp ^= 1 },
		func(p *Position) { p.history.joining[0] ^= 1 },
		func(p *Position) { p.history.pasts[0].voters[0] ^= 1 },
		func(p *Position) { p.history.pasts[0].left ^= 1 },
		func(p *Position) { p.lease.length ^= 1 },
	} {
		p := Position{
			founding: founding{nonces: []uint64{3}}, ancestors: []uint64{4}, members: membership{{Name: "a", Addr: "a:1", ID: 5}},
			admissions: admissions{5: {}}, history: history{joining: []uint64{6}, pasts: []past{{voters: []uint64{5}}}},
		}.sealed(Position{})
		if err := p.Check(); err != nil {
			t.Fatal(err)
		}
		if alter(&p); p.Check() == nil {
			t.Errorf("alteration %d is not noticed", i)
		}
	}
}

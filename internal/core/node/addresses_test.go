package node

import (
	"maps"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestANewAddressTakesAMajorityAndTheMemberItself(t *testing.T) {
	members := []consensus.Member{{Name: "a", Addr: "old"}, {Name: "b", Addr: "b"}, {Name: "c", Addr: "c"}, {Name: "d", Addr: "d", Learner: true}}
	for _, c := range []struct {
		name, listers string
		moves         bool
	}{
		{"it and another voter", "ab", true},
		{"a copy of it that runs elsewhere", "a", false},
		{"it and a learner", "ad", false},
		{"others whose lists are out of date", "bcd", false},
	} {
		var lists addressLists
		for _, who := range c.listers {
			lists.record(0, string(who), 0, []*pb.Address{{Name: "a", Addr: "new"}, {Name: "b", Addr: "b"}})
		}
		want := map[string]string{}
		if c.moves {
			want["a"] = "new"
		}
		if got := lists.agreed(1, members); !maps.Equal(got, want) {
			t.Errorf("on the word of %s, it moves %v", c.name, got)
		}
		if got := lists.agreed(clock.Instant(listLife), members); len(got) > 0 {
			t.Errorf("on the old word of %s, it moves %v", c.name, got)
		}
	}
}

// A member whose own address is in the log no longer goes by its list, and so would lose its way to the latecomer.
func TestAMoveIsLoggedWholeOrNotAtAll(t *testing.T) {
	members := []consensus.Member{{Name: "a", Addr: "a1"}, {Name: "b", Addr: "b1"}, {Name: "c", Addr: "c1"}}
	list := []*pb.Address{{Name: "a", Addr: "a2"}, {Name: "b", Addr: "b2"}, {Name: "c", Addr: "c2"}}
	var lists addressLists
	lists.record(0, "a", 0, list)
	lists.record(0, "b", 0, list)
	if got := lists.agreed(1, members); len(got) > 0 {
		t.Errorf("before c has been heard, it moves %v", got)
	}
	if got := lists.agreed(1, members[:2]); len(got) != 2 {
		t.Errorf("once c has been removed, it moves %v", got)
	}
	lists.record(0, "c", 0, list)
	if got := lists.agreed(1, members); len(got) != 3 {
		t.Errorf("once c has been heard, it moves %v", got)
	}
}

func TestARemovedMembersListDoesNotSpeakForItsNamesake(t *testing.T) {
	var lists addressLists
	outOfDate := []*pb.Address{{Name: "a", Addr: "old"}, {Name: "b", Addr: "b"}}
	lists.record(0, "a", 1, outOfDate)
	lists.record(0, "b", 2, outOfDate)
	members := []consensus.Member{{Name: "a", ID: 3, Addr: "new", Learner: true}, {Name: "b", ID: 2, Addr: "b"}}
	if got := lists.agreed(1, members); len(got) > 0 {
		t.Errorf("it moves %v", got)
	}
}

// Member a has been replaced under its name, and a copy of the new one is started where the old one was.
func TestListsFromBeforeAReplacementDoNotLeadTheCellToACopy(t *testing.T) {
	list := []*pb.Address{{Name: "a", Addr: "old"}, {Name: "b", Addr: "b"}, {Name: "c", Addr: "c"}}
	before := []consensus.Member{{Name: "a", ID: 1, Addr: "old"}, {Name: "b", ID: 2, Addr: "b"}, {Name: "c", ID: 3, Addr: "c"}}
	after := []consensus.Member{{Name: "a", ID: 4, Addr: "new"}, before[1], before[2]}
	for restarted, seen := range map[bool][][]consensus.Member{false: {before, before[1:], after}, true: {after}} {
		lists := addressLists{name: "b", own: list}
		for _, members := range seen {
			lists.forgetReplaced(members)
		}
		lists.record(0, "b", 2, lists.own)
		lists.record(0, "a", 4, list)
		// An operator who starts a replica with that list now does mean to move the member back.
		if got := lists.agreed(1, after); len(got) > 0 != restarted {
			t.Errorf("if restarted is %v, it moves %v", restarted, got)
		}
	}
}

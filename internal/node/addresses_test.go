package node

import (
	"maps"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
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
			lists.hear(0, string(who), []*pb.Address{{Name: "a", Addr: "new"}, {Name: "b", Addr: "b"}})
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

package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestWideInvalidationGoesToNoFormerReaderOfALongList(t *testing.T) {
	var members []string
	for i := range 2 * shortList {
		members = append(members, fmt.Sprint("member", i))
	}
	for _, cachers := range []int{10, len(members), len(members) * cachersPerMember} {
		c := newFollowedCell()
		c.do(writeList("long", strings.Join(members, "\n")), writing("/d/f", 1))
		c.cache(c.alice, "/d/f")
		for i := range cachers {
			sess, _ := do(c.State, &pb.Principal{Name: members[i%len(members)]})
			c.cache(sess, "/d/f")
		}
		c.do(settingReaders("/d/f", "long"))
		if got := c.Interests.MaxCachers("/d/f"); got != cachers+1 {
			t.Fatalf("%d have an interest", got)
		}
		scope := c.Interests.WideScope("/d/f")
		if scope.MayTell(&pb.Principal{Name: "alice"}) {
			t.Errorf("with %d cachers a proxy would tell alice, who may not read it", cachers)
		}
		for _, member := range members[:min(cachers, len(members))] {
			if !scope.MayTell(&pb.Principal{Name: member}) {
				t.Fatalf("with %d cachers a proxy would not tell %s", cachers, member)
			}
		}
	}
}

func (c followedCell) cache(sess *Session, name string) {
	c.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: sess.Token, Name: name, Number: 1}}})
}

func TestWideInvalidationGoesOnlyToWhomZooKeepersACLAdmits(t *testing.T) {
	for _, version := range []uint32{ZKReadersVersion - 1, ZKReadersVersion} {
		for _, test := range zkACLCases() {
			root := newZKCellAt(t, version)
			root.want("OK", root.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/secret", Acl: test.grants})...)
			if got := root.Interests.WideScope("/zk/secret").MayTell(principals[1]); got != (test.admits || version < ZKReadersVersion) {
				t.Errorf("at version %d, under %v, it is told: %v", version, test.grants, got)
			}
		}
	}
}

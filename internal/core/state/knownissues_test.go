package state

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueScanShowsWhetherAClosedDirectoryHasAGrandchild(t *testing.T) {
	cursors := func(hidden string) (all string) {
		c := newFollowedCell()
		c.do(writing("/d/closed-x/f", pb.FeedPageBytes), writing(hidden, 1), settingReaders("/d/closed", "others"))
		for scan := "/d"; scan != ""; all += " " + scan {
			page, _, _ := c.Feed(c.alice, &pb.Feed{Path: "/d", Scan: scan}, 0)
			scan = page.Next
		}
		return all
	}
	knownbug.Expect(t, func() error {
		if without, with := cursors("/d/closed/a"), cursors("/d/closed/a/b"); without != with {
			return fmt.Errorf("alice is sent on to%s, or to%s", without, with)
		}
		return nil
	})
}

func TestKnownIssueWideInvalidationGoesToAFormerReaderOfALongList(t *testing.T) {
	c := newFollowedCell()
	var members []string
	for i := range maxWideReaders + 1 {
		members = append(members, fmt.Sprint("member", i))
	}
	c.do(writeList("long", strings.Join(members, "\n")), writing("/d/f", 1), settingReaders("/d/f", "long"))
	if got := aclNameIn(c.Access.readers("/d/f")); got != "long" {
		t.Fatalf("its readers are %q", got)
	}
	knownbug.Expect(t, func() error {
		if c.Interests.WideScope("/d/f").MayTell(&pb.Principal{Name: "alice"}) {
			return errors.New("a proxy would tell alice, who may not read it")
		}
		return nil
	})
}

func TestKnownIssueQueueAtItsQuotaCannotBeDrainedBeforeTheRise(t *testing.T) {
	root := newZKCellAt(t, freeClaimsVersion-1)
	alice := root.open(principals[1])
	root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone}})
	if err := alice.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/item"}); err != nil {
		t.Fatal(err)
	}
	root.log(root.command(&pb.Change{Quota: &pb.Quota{Principal: "alice", Files: 1}}))
	knownbug.Expect(t, func() error {
		return alice.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/item" + pb.TakenSuffix, Ephemeral: true}).Err()
	})
}

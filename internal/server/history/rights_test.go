package history_test

import (
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestANewFileDoesNotOpenThePastOfAnOldOneOfItsName(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	c.do(write("/acl/team", "alice"), readers("/", bastion.Everyone))
	then := c.do(write("/listed", "secret"), readers("/listed", "team"), write("/closed", "secret"), write("/open", "v"))
	c.do(write("/closed", "newer"), write("/open", "newer"))
	c.wantAt(alice, "/listed", then, "secret")
	c.wantAt(alice, "/closed", then, "secret")

	c.do(write("/acl/team", "bob"), readers("/closed", ""))
	c.do(bastion.OpDelete("/listed"), bastion.OpDelete("/closed"), bastion.OpDelete("/open"))
	for _, op := range []func(string) bastion.Op{
		func(path string) bastion.Op { return write(path, "hers") },
		func(path string) bastion.Op { return bastion.OpDelete(path) },
	} {
		_, err := alice.Commit(c.ctx, op("/listed"), op("/closed"), op("/open"))
		is(t, err, nil)
		c.refusesAt(alice, "/listed", then, bastion.ErrPermission)
		c.refusesAt(alice, "/closed", then, bastion.ErrPermission)
		c.wantAt(alice, "/open", then, "v")
	}
	c.wantHistory(alice, "/listed", "alice put /listed", "alice delete /listed")
}

func TestAFileThatOneTransactionClosesAndDeletesStaysClosed(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	c.do(write("/acl/team", "alice"), readers("/", bastion.Everyone))
	then := c.do(write("/gone", "secret"), write("/replaced", "secret"), write("/narrowed", "v"))
	c.do(readers("/gone", ""), deleting("/gone"),
		write("/replaced", "unseen"), readers("/replaced", ""), deleting("/replaced"), write("/replaced", "public"),
		readers("/narrowed", "team"), deleting("/narrowed"), write("/narrowed", "next"))
	c.do(deleting("/narrowed"))
	c.wantAt(alice, "/narrowed", then, "v")
	reverted := c.revert("/", then)
	for _, path := range []string{"/gone", "/replaced"} {
		c.refusesAt(alice, path, then, bastion.ErrPermission)
		c.wantAt(c.root, path, then, "secret")
		c.wantAt(alice, path, reverted, "secret")
	}
}

func TestADeletedListAdmitsNobodyToWhatWasWrittenWithItsDeletion(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	before := c.do(write("/acl/team", "alice"), write("/f", "old"), readers("/f", "team"))
	during := c.do(bastion.OpDelete("/acl/team"), write("/f", "secret"))
	c.do(write("/f", "harmless"))
	c.do(write("/acl/team", "alice"))
	alice := c.as("alice")
	c.wantAt(alice, "/f", before, "old")
	c.refusesAt(alice, "/f", during, bastion.ErrPermission)
}

func TestTheLastEventsAreTheLastThatTheReaderMaySee(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	c.do(write("/d/open", "v"), write("/d/closed/f", "v"), readers("/d", bastion.Everyone), readers("/d/open", bastion.Everyone))
	want := c.do(write("/d/open", "last"))
	for range 3 {
		c.do(write("/d/closed/f", "v"))
	}
	got, err := c.as("alice").History(bastion.HistoryQuery{Path: "/d", Recursive: true, Last: 1}).All(c.ctx)
	if err != nil || len(got) != 1 || got[0].Revision != want {
		t.Errorf("got %+v, %v; want the write of revision %d", got, err, want)
	}
}

func TestAChangeOfACLBesideAWriteIsShown(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	then := c.do(write("/f", "one"))
	want := c.describe("/f")
	c.do(write("/f", "two"), readers("/f", bastion.Everyone))
	c.wantHistory(c.root, "/f", "root put /f", "root put /f", "root set_acl /f")
	c.refusesAt(c.as("alice"), "/f", then, bastion.ErrPermission)
	c.revert("/f", then)
	if got := c.describe("/f"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestARevertFailsIfTheACLThatAFileWouldInheritChanges(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	then := c.do(write("/d/e/f", "secret"))
	want := c.describe("/d/e/f")
	for _, meanwhile := range [][]bastion.Op{
		{bastion.OpMkdir("/d/e"), readers("/d/e", bastion.Everyone)},
		{readers("/d", bastion.Everyone)},
	} {
		c.do(bastion.OpDelete("/d/e/f"), bastion.OpDelete("/d/e"))
		plan := c.plan("/d/e/f", then)
		c.do(meanwhile...)
		_, err := c.root.Revert(c.ctx, plan)
		is(t, err, bastion.ErrConflict)
		c.revert("/d/e/f", then)
		if got := c.describe("/d/e/f"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

package master_test

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// Our own client asks only after answers that it kept. Another might ask after any (C1).
func TestEntryIsGoodOnlyWithItsInterest(t *testing.T) {
	c := newCell(t)
	c.script("open a\na read /read")
	var good []bool
	entries := []*pb.Revalidate_Entry{{Name: "/read", Interest: 1}, {Name: "/read", Interest: 1000}, {Name: "/unread", Interest: 1}}
	c.client("a").session.Query(c.now, &pb.Request{Revalidate: &pb.Revalidate{Entries: entries}}, func(r *pb.Reply, _ error) {
		good = r.GetRevalidated().GetGood()
	})
	if c.settle(); !slices.Equal(good, []bool{true, false, false}) {
		t.Errorf("for its interest, a later one and none, the master said %v", good)
	}
}

// An interest outlives the right to read its name.
func TestAnInterestInAForbiddenFileTellsNothing(t *testing.T) {
	c := newCell(t)
	c.script("open root\nroot acl / read=*\nroot write /f one\nas mallory m\nm read /f\nm list /\nroot acl /f\nroot acl /")
	m := c.client("m").session
	sess := c.state.Session(pb.Token(m.Secret(), c.client("m").who))
	told := m.Stats().Invalidations
	var guesses []*pb.Revalidate_Entry
	for _, name := range []string{"/f", "//"} {
		if !c.state.Lookup(name).HasInterest(sess, 1) {
			t.Fatalf("it has no interest in %s", name)
		}
		guesses = append(guesses, &pb.Revalidate_Entry{Name: name, Version: c.state.Lookup(name).Version(), Interest: 1})
	}
	var good []bool
	m.Query(c.now, &pb.Request{Revalidate: &pb.Revalidate{Entries: guesses}}, func(r *pb.Reply, _ error) {
		good = r.GetRevalidated().GetGood()
	})
	if c.settle(); !slices.Equal(good, []bool{false, false}) {
		t.Errorf("of its right guesses the master said %v", good)
	}
	if c.script("root write /f two\nroot delete /f"); m.Stats().Invalidations > told {
		t.Error("it was told of a change")
	}
}

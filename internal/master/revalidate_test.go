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

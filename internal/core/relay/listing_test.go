package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestChangesToAListingPassThroughAndAreNotCached(t *testing.T) {
	w := newRecorder(2)
	w.announce("r1", 1)
	list := func(id ClientID, packed bool) *pb.Call {
		w.ask(id, &pb.Request{Id: 1, Read: &pb.Read{Name: "/d/", Interest: 1, Known: 1, Packed: packed}})
		w.callers()
		return w.up[0].Calls[0]
	}
	if !list(0, true).MayPack() {
		t.Error("the master may not send changes")
	}
	a := &pb.Answer{Version: 2, Listing: &pb.PackedListing{Since: 1}}
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{Answer: a}, Clients: []uint64{0}, Ids: []uint64{1}}}})
	if w.answers[0].Listing != a.Listing {
		t.Errorf("the client was sent %v", w.answers[0])
	}
	if call := list(1, false); call.CachedVersion != 0 || call.MayPack() {
		t.Errorf("a plain read went on as %v", call)
	}
}

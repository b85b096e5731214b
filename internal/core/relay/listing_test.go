package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestACachedListingIsOfferedOnlyWhereItWillDo(t *testing.T) {
	changes := &pb.Answer{Version: 2, Listing: &pb.PackedListing{Since: 1}}
	packed := &pb.Answer{Version: 2, Listing: &pb.PackedListing{Page: []byte("\x01\x01a")}}
	plain := &pb.Answer{Version: 2, Entries: []*pb.DirEntry{{Name: "a"}}}
	for what, test := range map[string]struct {
		earlier []*pb.Answer
		read    *pb.Read
		want    *pb.Answer
	}{
		"changes, to a first read":            {[]*pb.Answer{changes}, &pb.Read{Packed: true}, nil},
		"a page, to a first read":             {[]*pb.Answer{packed}, &pb.Read{Packed: true}, packed},
		"a page, to a read of changes":        {[]*pb.Answer{packed}, &pb.Read{Packed: true, Known: 1}, nil},
		"a packed page, to a plain read":      {[]*pb.Answer{packed}, &pb.Read{}, nil},
		"a plain page, to a plain read":       {[]*pb.Answer{plain}, &pb.Read{}, plain},
		"a plain page, to a packed read":      {[]*pb.Answer{plain}, &pb.Read{Packed: true}, nil},
		"a plain page and then a packed":      {[]*pb.Answer{plain, packed}, &pb.Read{Packed: true}, packed},
		"a packed page and then a plain":      {[]*pb.Answer{packed, plain}, &pb.Read{Packed: true}, packed},
		"both kinds of page, to a plain read": {[]*pb.Answer{packed, plain}, &pb.Read{}, nil},
	} {
		w := newRecorder(1)
		w.announce("r1", 1)
		list := func(read *pb.Read) *pb.Call {
			read.Name, read.Interest = "/d/", 1
			w.ask(0, &pb.Request{Id: 1, Read: read})
			w.callers()
			return w.up[0].Calls[0]
		}
		for _, a := range test.earlier {
			list(&pb.Read{Packed: a.Listing != nil, Known: a.Listing.GetSince()})
			w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{Answer: a}, Clients: []uint64{0}, Ids: []uint64{1}}}})
		}
		if call := list(test.read); call.CachedVersion != test.want.GetVersion() || call.MayPack() != test.read.Packed {
			t.Errorf("%s: the master was sent %v", what, call)
		} else if test.want != nil {
			w.FromReplica("r1", &pb.Downlink{Epoch: 1, Versions: &pb.Versions{Clients: []uint64{0}, Ids: []uint64{1}, Versions: []uint64{2}, Cacheable: []bool{false}}})
			if got := w.answers[len(test.earlier)]; got.Listing != test.want.Listing || len(got.Entries) != len(test.want.Entries) {
				t.Errorf("%s: the client was sent %v", what, got)
			}
		}
	}
}

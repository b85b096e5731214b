package relay

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func (f *fleet) subscribe(since uint64, ids ...ClientID) {
	for _, id := range ids {
		f.ask(id, &pb.Request{Feed: &pb.Feed{Path: "/d", Since: since, Wait: true}})
		f.say(&pb.Downlink{Taken: 1, Bulk: true})
	}
}

// feed answers the oldest call.
func (f *fleet) feed(through uint64) {
	f.reply(pb.FeedReply(&pb.FeedPage{Since: f.calls[0].Request.Feed.Since, Through: through}))
}

func (f *fleet) wantPages(want string, ids ...ClientID) {
	f.t.Helper()
	for _, id := range ids {
		got := ""
		for _, frame := range f.heard[id] {
			for _, page := range frame.Replies[0].Feed.GetPages() {
				got += fmt.Sprintf("(%d,%d]", page.Since, page.Through)
			}
		}
		if got != want {
			f.t.Fatalf("client %d has the pages %q, want %q", id, got, want)
		}
		delete(f.heard, id)
	}
}

func TestOnePrincipalsSubscribersShareOneCall(t *testing.T) {
	f := newFleet(t, 5)
	f.open(6, "other")
	f.subscribe(10, 1, 2)
	f.subscribe(25, 3)
	f.wantAsked(1)
	f.feed(20)
	f.wantPages("(10,20]", 1, 2)
	f.feed(30)
	f.wantPages("(25,30]", 3)
	f.subscribe(30, 3)
	f.feed(40)
	f.subscribe(27, 4)
	f.wantPages("(25,30](30,40]", 4)
	f.subscribe(15, 5)
	f.wantPages("(10,20]", 5)

	f.subscribe(20, 5) // one that is behind holds up no other
	f.subscribe(30, 6)
	f.subscribe(40, 3, 4)
	f.wantPages("", 6)
	f.wantAsked(5, 6, 3)
	for len(f.calls) > 0 {
		f.feed(50)
	}
	if f.wait(keepPagesFor); len(f.uplink.feeds.byKey)+len(f.uplink.feeds.bySent)+f.uplink.feeds.bytes != 0 {
		t.Errorf("the relay still has %+v", f.uplink.feeds)
	}
}

func TestASharedFeedOutlastsItsSenderItsMasterAndAnError(t *testing.T) {
	f := newFleet(t, 4)
	f.subscribe(10, 1, 2, 3)
	f.Disconnect(1)
	f.wantAsked(1, 2)
	f.failover()
	f.wantAsked(2)
	f.reply(&pb.Reply{Error: pb.Errorf(pb.Code_EXPIRED, "expired")})
	f.wantHeard(3, "")
	f.wantAsked(3)
	f.feed(20)
	f.wantPages("(10,20]", 3)
}

func TestReadersOfOneSubtreeShareItsPages(t *testing.T) {
	f := newFleet(t, 5)
	scan := func(id ClientID, since uint64, from string, mayLag bool) {
		f.ask(id, &pb.Request{Feed: &pb.Feed{Path: "/d", Since: since, Scan: from, MayLag: mayLag}})
		f.say(&pb.Downlink{Taken: 1, Bulk: true})
	}
	scan(1, 0, "/d", true)
	scan(2, 0, "/d", true)
	f.wantAsked(1)
	f.reply(pb.FeedReply(&pb.FeedPage{Since: 10, Through: 10, Nodes: []byte{0}, Next: "/d/m"}))
	scan(3, 0, "/d", true)
	f.wantPages("(10,10]", 1, 2, 3)

	scan(1, 10, "/d/m", true)
	scan(2, 10, "/d/m", true)
	scan(3, 10, "/d/n", true)
	scan(4, 11, "/d/m", true)
	scan(5, 0, "/d", false)
	f.wantAsked(1, 3, 4, 5)
	for len(f.calls) > 0 {
		f.feed(20)
	}
	f.wantPages("(10,20]", 1, 2, 3)
	if f.wait(keepPagesFor); len(f.uplink.scans.byKey)+f.uplink.scans.bytes != 0 {
		t.Errorf("the relay still has %+v", f.uplink.scans)
	}
}

// A gateway's callers are all on one connection.
func TestAConnectionWithManyFeedsSharesOnlySmallPages(t *testing.T) {
	const feeds = 3 * maxSharersCalls
	for size, want := range map[int]int{100: feeds, pb.FeedPageBytes: 1} {
		f := newFleet(t, 1)
		for range feeds {
			f.subscribe(10, 1)
		}
		f.wantAsked(1)
		f.reply(pb.FeedReply(&pb.FeedPage{Since: 10, Through: 20, Changes: make([]byte, size)}))
		if got := len(f.heard[1]); got != want {
			t.Errorf("a page of %d bytes went to %d calls, want %d", size, got, want)
		}
	}
}

func TestKeptPagesStayWithinTheirBudgets(t *testing.T) {
	f := newFleet(t, 1)
	body := make([]byte, pb.MaxFeedPage)
	for since := uint64(1); since < 200; since++ {
		for _, feed := range []*pb.Feed{{Path: "/d", Since: since, Wait: true}, {Path: "/d", Since: since, Scan: "/d", MayLag: true}} {
			f.ask(1, &pb.Request{Feed: feed})
			f.say(&pb.Downlink{Taken: 1, Bulk: true})
			f.reply(pb.FeedReply(&pb.FeedPage{Since: since, Through: since + 1, Changes: body}))
			if feeds, most := f.sharedFeedsFor(feed); len(feeds.kept) == 0 || len(feeds.kept)*len(body) > most {
				t.Fatalf("%d pages are kept for %v", len(feeds.kept), feed)
			}
		}
	}
}

// A purge may have returned meanwhile.
func TestALatePageIsGivenToNoCallThatCameLongAfterItWasAskedFor(t *testing.T) {
	f := newFleet(t, 4)
	f.subscribe(10, 1, 2)
	f.wait(pb.SharedPageLife)
	f.subscribe(10, 3)
	f.feed(20)
	f.wantPages("(10,20]", 1, 2)
	f.subscribe(10, 4)
	f.wantPages("", 3, 4)
	f.feed(30)
	f.wantPages("(10,30]", 3, 4)
}

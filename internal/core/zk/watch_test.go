package zk_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	created = pb.ZKEvent_CREATED
	deleted = pb.ZKEvent_DELETED
	changed = pb.ZKEvent_DATA_CHANGED
)

func TestAnEventComesBeforeTheReplyThatShowsItsChange(t *testing.T) {
	c := newRig(t).watching(get("/a", true))
	c.ask(get("/a", false))
	c.results(12, &pb.ZKResult{})
	c.expect()
	c.events(10, 12, event(11, changed, "/a"), event(12, changed, "/a"))
	c.expect("changed /a", "#2 at 12")
}

func TestAWatchFiresForJustTheChangesAfterItsRead(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(get("/a", true), get("/b", true))
	equal(t, len(c.calls), 0) // or the stream might begin after the reads
	c.events(10, 10)
	c.events(10, 13, event(11, changed, "/a"), event(13, changed, "/b"))
	c.results(12, &pb.ZKResult{}, &pb.ZKResult{})
	c.expect("#1 at 12", "#2 at 12", "changed /b")
}

func TestOnlyExistsWatchesAnAbsentNode(t *testing.T) {
	c := newRig(t).watching(get("/other", true))
	absent := &pb.ZKResult{Code: pb.ZKCode_ZK_NO_NODE}
	c.ask(get("/a", true), fields{jute.OpExists, "/b", true})
	c.results(10, absent, absent)
	c.events(10, 11, event(11, created, "/a"), event(11, created, "/b"), event(11, deleted, "/b"))
	c.check(c.granted)
	c.expect("#2 error -101", "#3 error -101", "created /b")
}

func TestPersistentWatchesGetEachEventOnce(t *testing.T) {
	r := newRig(t)
	below := r.watching(fields{jute.OpAddWatch, "/", 1})
	at := r.watching(fields{jute.OpAddWatch, "/a", 0})
	at.ask(fields{jute.OpGetChildren, "/a", true})
	at.results(10, &pb.ZKResult{})
	below.events(10, 11, event(11, created, "/a/b"))
	below.events(12, 13, event(13, changed, "/a")) // it leaves a gap
	below.events(10, 13, event(11, created, "/a/b"), event(12, created, "/a/b/c"), event(13, changed, "/a"))
	below.check(below.granted)
	at.check(at.granted)
	below.expect("created /a/b", "created /a/b/c", "changed /a")
	at.expect("#2 at 10", "children /a", "changed /a")

	at.ask(fields{jute.OpCheckWatches, "/a", 3}, fields{jute.OpRemoveWatches, "/a", 3}, fields{jute.OpCheckWatches, "/a", 3})
	below.events(13, 14, event(14, changed, "/a"))
	at.expect("#3 at 10", "#4 at 10", "#5 error -121")
}

func TestWatchesThatAreSetAgainFireForWhatWasMissed(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(fields{jute.OpSetWatches, uint64(5), []string{"/same", "/written", "/gone"}, []string{"/made", "/absent"}, []string{"/grown"}})
	c.events(10, 10)
	absent := &pb.ZKResult{Code: pb.ZKCode_ZK_NO_NODE}
	at := func(zxid uint64) *pb.ZKResult { return &pb.ZKResult{Stat: &pb.ZKStat{Mzxid: zxid, Pzxid: zxid}} }
	c.results(10, at(5), at(6), absent, at(7), absent, at(8))
	c.expect("changed /written", "deleted /gone", "created /made", "children /grown", "#1 at 0")
	c.events(10, 11, event(11, changed, "/same"), event(11, changed, "/written"), event(11, created, "/absent"))
	c.check(c.granted)
	c.expect("changed /same", "created /absent")
}

func TestManyEventsGoInTurnsAndStillBeforeTheirReply(t *testing.T) {
	const many = 20_000
	c := newRig(t).watching(fields{jute.OpAddWatch, "/", 1})
	c.ask(get("/a", false))
	equal(t, c.call().ZkRead.EventsSince, 10)
	c.results(11, &pb.ZKResult{})
	c.events(10, 11, slices.Repeat([]*pb.ZKEvent{event(11, changed, "/a")}, many)...)
	c.check(c.granted)
	equal(t, len(c.heard) > 0 && len(c.heard) < many/2, true)
	for more := true; more; {
		more = c.front.Flush(c.now)
	}
	equal(t, slices.Index(c.heard, "#2 at 11"), many)
	equal(t, c.poll.GetFeed().GetSince(), 11)
	c.check(c.granted)
	c.ask(set("/a"))
	equal(t, c.call().Change.Zk.EventsSince, 0)
}

func TestTheStreamOutlivesItsCarrierButNotAGap(t *testing.T) {
	r := newRig(t)
	carrier := r.watching(get("/a", true))
	c := r.watching(get("/a", true))
	r.front.Disconnect(carrier.id)
	r.front.Flush(r.now)
	equal(t, c.poll.Feed.Since, 10)
	c.receive(&pb.ServerFrame{Replies: []*pb.Reply{{Id: c.poll.Id, Error: &pb.Error{Code: pb.Code_MISSED}}}})
	c.expect("hangup")
}

func TestARecursiveWatchTellsNothingOfANodeThatMayNotBeRead(t *testing.T) {
	c := newRig(t).watching(get("/other", true))
	c.ask(fields{jute.OpAddWatch, "/", 1})
	c.results(10, &pb.ZKResult{})
	closed, open := event(11, created, "/a"), event(11, created, "/c")
	closed.Acl = pb.Encode(&pb.ZKGrants{Grants: []*pb.ZKGrant{{Perms: pb.ZKPermAll, Scheme: "digest", Id: "b:c"}}})
	open.Acl = []byte{}
	c.events(10, 11, closed, event(11, created, "/b"), open)
	c.check(c.granted)
	c.expect("#2 at 10", "created /c")
}

func TestAnEventWithoutItsACLDisconnectsOnlyItsRecursiveWatchers(t *testing.T) {
	r := newRig(t)
	c, below := r.watching(get("/a", true)), r.watching(fields{jute.OpAddWatch, "/a", 1})
	other, own := event(11, changed, "/b"), event(12, changed, "/a")
	other.Acl = []byte(pb.OmittedZKACL)
	own.Acl = other.Acl
	c.events(10, 11, other)
	below.expect()
	c.events(11, 12, own)
	below.expect("hangup")
	c.check(c.granted)
	c.expect("changed /a")
}

// Some clients take their last zxid from an event, where it is -1.
func TestANegativeZxidIsBeforeEveryChange(t *testing.T) {
	for _, seen := range []uint64{math.MaxUint64, 1 << 63} {
		z := newCell(t)
		z.multi(z.admin, making("/a"))
		c := z.move(seen, "/a")
		c.expect("changed /a")
		z.do(c, get("/a", false))
		equal(t, c.seen, z.state.ZKRevision())
	}
}

func TestZxidsMayHave63Bits(t *testing.T) {
	const last = math.MaxInt64
	c := newRig(t).open(named("a"))
	c.ask(fields{jute.OpSetWatches, uint64(last - 1), []string{"/same", "/written"}, 0, 0}, get("/", false))
	c.events(last, last)
	at := func(zxid uint64) *pb.ZKResult { return &pb.ZKResult{Stat: &pb.ZKStat{Mzxid: zxid}} }
	c.results(last, at(last-1), at(last))
	c.results(last, at(1))
	c.expect("changed /written", "#1 at 0", "#2 at 9223372036854775807")
}

// A closed session can no longer ask for events.
func TestACloseWaitsForTheEventsThatEarlierRepliesNeed(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		c := newRig(t).watching(get("/a", true))
		c.ask(set("/a"), fields{jute.OpClose})
		c.results(11, &pb.ZKResult{Zxid: 11})
		equal(t, len(c.calls), 0)
		if hangsUp {
			c.front.Disconnect(c.id)
			c.front.Flush(c.now)
		} else {
			c.events(10, 11, event(11, changed, "/a"))
			c.expect("changed /a", "#2 at 11")
		}
		equal(t, c.call().Change.Close, true)
	}
}

package wide

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const lease = 100

type recorder struct{ sent []*pb.Invalidation }

func (r *recorder) SendWide(f *pb.Fanout) { r.sent = append(r.sent, f.Invalidation) }

func newTable(last *pb.ProxyRoster) *Table {
	return New(last, lease, func() time.Duration { return lease })
}

func rosterOf(ids ...uint64) *pb.ProxyRoster { return &pb.ProxyRoster{Complete: true, Proxies: ids} }

func keepAlive(proxy uint64) *pb.Uplink {
	return &pb.Uplink{Tracker: proxy, KeepAlives: &pb.KeepAlives{}}
}

func (t *Table) start(now clock.Instant, id uint64, acknowledgedBy ...uint64) *Invalidation {
	inv := t.Start(now, &pb.Invalidation{Id: id}, &pb.Wide{}, clock.Never)
	for _, proxy := range acknowledgedBy {
		t.Acknowledge(&pb.Uplink{Tracker: proxy, WideAcks: []uint64{id}})
	}
	return inv
}

func TestEveryProxyWithCachesIsWaitedFor(t *testing.T) {
	table := newTable(rosterOf(1))
	table.Admit(1, keepAlive(2))
	table.Admit(1, &pb.Uplink{Tracker: 3, Calls: []*pb.Call{{Request: &pb.Request{Read: &pb.Read{Interest: 1}}}}})
	table.Admit(1, &pb.Uplink{Tracker: 4, Echo: true})
	for i, acks := range [][]uint64{{2, 3}, {1, 3}, {1, 2}} {
		if !table.start(2, uint64(i+1), acks...).IsOpen() {
			t.Errorf("it ended once %v had acknowledged", acks)
		}
	}
	if table.start(2, 4, 1, 2, 3).IsOpen() {
		t.Error("it waits for a proxy with no clients")
	}
}

func TestUnknownProxiesAreWaitedOutOnce(t *testing.T) {
	old := newTable(rosterOf())
	old.Admit(0, keepAlive(0))
	for _, table := range []*Table{old, newTable(nil), newTable(&pb.ProxyRoster{})} {
		inv := table.start(1, 1, 0)
		table.Admit(lease/2, keepAlive(0))
		table.Tick(lease - 1)
		if !inv.IsOpen() || table.IsPrompt(lease-1) {
			t.Error("it did not wait for a whole lease")
		}
		table.Tick(lease)
		if inv.IsOpen() || !inv.Lapsed {
			t.Error("a renewal prolonged the wait")
		}
	}
}

func TestProxyIsServedOnlyOnceEveryRosterAllowsIt(t *testing.T) {
	table := newTable(rosterOf(1))
	first := table.DueRoster(1)
	admitted, second := table.Admit(1, keepAlive(2))
	if admitted || !slices.Equal(second.GetProxies(), []uint64{1, 2}) {
		t.Fatalf("admitted is %v, with the roster %v", admitted, second)
	}
	table.Committed(first)
	if admitted, again := table.Admit(1, keepAlive(2)); admitted || again != nil {
		t.Fatalf("before that is committed, admitted is %v, with the roster %v", admitted, again)
	}
	table.Committed(second)
	if admitted, _ := table.Admit(1, keepAlive(2)); !admitted {
		t.Fatal("it is still not served")
	}
	if admitted, third := table.Admit(1, keepAlive(0)); admitted || third.Complete {
		t.Fatalf("for a proxy of an earlier release, admitted is %v, with the roster %v", admitted, third)
	}
}

func TestNewLinkIsSentWhatItsProxyMissed(t *testing.T) {
	table := newTable(rosterOf())
	const last = maxEnded + 2
	for id := range uint64(last) {
		table.start(1, id+1)
	}
	table.Tick(1)
	var near, far recorder
	table.Identify(&near, &pb.Uplink{Tracker: 1, LastWide: last - 1})
	table.Identify(&far, &pb.Uplink{Tracker: 2, LastWide: 1})
	if len(near.sent) != 1 || near.sent[0].Id != last {
		t.Errorf("one that missed the last was sent %v", near.sent)
	}
	if len(far.sent) != maxEnded+1 || !far.sent[0].All {
		t.Errorf("one that missed more than are kept was sent %d, and no summary", len(far.sent))
	}
}

package replica

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// toSlowProxy sends batches to a proxy that reads nothing until all are queued, and then shows it each to see.
func toSlowProxy(t *testing.T, batches []*pb.Downlink, see func(*pb.Downlink)) {
	near, far := net.Pipe()
	conn, proxy := wire.NewConn(near, wire.ServerLimits), wire.NewConn(far, wire.ServerLimits)
	defer conn.Close()
	defer proxy.Close()
	r := &Replica{toProxies: make([]linkWriter, 1), links: map[master.LinkID]*wire.Conn{1: conn}}
	for _, d := range append(batches, &pb.Downlink{Bulk: true, Taken: 1}) {
		effects{r}.ToProxy(1, d)
	}
	r.flushLinks(false, false)
	for d := (&pb.Downlink{}); d.Taken == 0; see(d) {
		d.Reset()
		if err := proxy.Receive(d); err != nil {
			t.Fatalf("the link has failed: %v", err)
		}
	}
}

// One write can wake more watchers than a link has room to answer.
func TestAFloodOfAnswersDoesNotCloseALink(t *testing.T) {
	const watchers = 5000
	large := &pb.Reply{Answer: &pb.Answer{Contents: make([]byte, pb.MaxFile)}}
	var batches []*pb.Downlink
	for range watchers {
		batches = append(batches, &pb.Downlink{Bulk: true, Replies: []*pb.Replies{{Reply: large}, {Reply: &pb.Reply{Answer: &pb.Answer{}}}}})
	}
	outcomes := map[pb.Code]int{}
	toSlowProxy(t, batches, func(d *pb.Downlink) {
		for _, r := range d.Replies {
			outcomes[r.Reply.Error.GetCode()]++
		}
	})
	if answered := outcomes[pb.Code_UNSPECIFIED]; answered < watchers+200 || answered+outcomes[pb.Code_OVERLOADED] != 2*watchers {
		t.Errorf("got %v; want all the small answers, some large ones, and the rest told to ask again", outcomes)
	}
}

// A few hundred sessions that acknowledge nothing are owed more in one turn than fits in a frame, or on a link.
func TestAFloodOfRenewalsDoesNotCloseALink(t *testing.T) {
	invalidation := &pb.Invalidation{Name: strings.Repeat("x", pb.MaxName)}
	owing := &pb.SessionRenewal{Renewal: &pb.Renewal{Unacknowledged: slices.Repeat([]*pb.Invalidation{invalidation}, 450)}}
	batch := &pb.Downlink{
		Fanouts:  slices.Repeat([]*pb.Fanout{{Invalidation: invalidation}}, 70_000),
		Renewals: append(slices.Repeat([]*pb.SessionRenewal{owing}, 2500), &pb.SessionRenewal{Session: 1}),
	}
	fanouts, renewed, renewals := 0, false, 0
	toSlowProxy(t, []*pb.Downlink{batch}, func(d *pb.Downlink) {
		fanouts += len(d.Fanouts)
		for _, r := range d.Renewals {
			renewed = renewed || r.Session == 1
			renewals++
			if owed := r.Renewal.GetUnacknowledged(); r.Session != 1 && len(owed) != 450 && (len(owed) != 1 || !owed[0].All) {
				t.Fatalf("a renewal of a session that owes 450 invalidations carries %v", owed)
			}
			if fanouts != 70_000 {
				t.Fatalf("a renewal came after only %d invalidations", fanouts)
			}
		}
	})
	if !renewed {
		t.Error("the session that owes nothing was not renewed")
	}
	if renewals != 2501 {
		t.Errorf("of 2,501 KeepAlives that the master heard, %d were answered", renewals)
	}
}

// A cell of a million sessions has so many proxies, and one tenant can have watchers at them all.
func TestFloodsOfAnswersOnManyLinksCloseNone(t *testing.T) {
	floodLinks(t, 0, 2<<30)
	floodLinks(t, 4<<30, 512<<20)
}

// floodLinks takes the machine's memory, and that which is then for the frames of servers.
func floodLinks(t *testing.T, machine, memory int) {
	const proxies = 64
	r := &Replica{toProxies: make([]linkWriter, 1), cfg: Config{MemoryBytes: machine}, links: map[master.LinkID]*wire.Conn{}}
	for link := range master.LinkID(proxies) {
		near, far := net.Pipe()
		r.links[link] = wire.NewConn(near, wire.ServerLimits)
		defer r.links[link].Close()
		defer far.Close()
	}
	large, queued := &pb.Reply{Answer: &pb.Answer{Contents: make([]byte, pb.MaxFile)}}, 0
	for link, conn := range r.links {
		for range 300 {
			effects{r}.ToProxy(link, &pb.Downlink{Bulk: true, Replies: []*pb.Replies{{Reply: large}}})
		}
		r.flushLinks(false, false)
		queued += conn.Queued()
	}
	if queued > memory*3/4 {
		t.Errorf("%d MiB wait on the links, and with their peers' they are closed at %d", queued>>20, memory>>20)
	}
}

// Each watcher of a directory can ask for a page of its own, so answers that are not large can also be many.
func TestAFloodOfSmallAnswersDoesNotFillALink(t *testing.T) {
	const watchers = 300_000
	small := &pb.Reply{Answer: &pb.Answer{Contents: make([]byte, 4000)}}
	var batches []*pb.Downlink
	for range watchers / 100 {
		batch := &pb.Downlink{Bulk: true}
		for range 100 {
			batch.Replies = append(batch.Replies, &pb.Replies{Reply: small})
		}
		batches = append(batches, batch)
	}
	outcomes := map[pb.Code]int{}
	toSlowProxy(t, batches, func(d *pb.Downlink) {
		for _, r := range d.Replies {
			outcomes[r.Reply.Error.GetCode()]++
		}
	})
	if answered := outcomes[pb.Code_UNSPECIFIED]; answered < 20_000 || answered+outcomes[pb.Code_OVERLOADED] != watchers {
		t.Errorf("got %v; want some answers, and the rest told to ask again", outcomes)
	}
}

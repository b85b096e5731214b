package replica

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A renewal must not overtake an invalidation (C5).
func TestBatchesKeepTheirOrderWhoeverWritesThem(t *testing.T) {
	const batches = 3000
	near, far := net.Pipe()
	conn, proxy := wire.NewConn(near, wire.ServerLimits), wire.NewConn(far, wire.ServerLimits)
	defer conn.Close()
	defer proxy.Close()
	r := &Replica{toProxies: newLinkWriters(), links: map[master.LinkID]*wire.Conn{1: conn}}
	defer r.aside.Close()
	for i := range uint64(batches) {
		effects{r}.ToProxy(1, &pb.Downlink{Revision: i})
		r.flushLinks(i%3 == 0, i%3 == 1)
	}
	for i := range uint64(batches) {
		d := &pb.Downlink{}
		if err := proxy.Receive(d); err != nil || d.Revision != i {
			t.Fatalf("batch %d came in the place of %d: %v", d.Revision, i, err)
		}
	}
}

// numberedBatch fills a batch with what only its number decides. Some are large enough to go in fragments.
func numberedBatch(d *pb.Downlink, number uint64) *pb.Downlink {
	r := rand.New(rand.NewPCG(number, 0))
	d.Revision = number
	d.ExpectRenewed(1)
	d.Renewed.Sessions = append(d.Renewed.Sessions, number)
	for range 1 + r.IntN(1<<r.IntN(9)) {
		d.AddReply(&pb.Reply{Answer: &pb.Answer{Contents: bytes.Repeat([]byte{byte(number)}, r.IntN(1000))}}, number, r.Uint64())
		d.AddVersion(number, r.Uint64(), r.Uint64(), true)
	}
	return d
}

func TestNoBatchIsRecycledBeforeItHasBeenEncoded(t *testing.T) {
	const links, batches = 3, 600
	r := &Replica{toProxies: make([]linkWriter, 2), links: map[master.LinkID]*wire.Conn{}}
	defer r.aside.Close()
	var proxies sync.WaitGroup
	for link := range master.LinkID(links) {
		near, far := net.Pipe()
		r.links[link] = wire.NewConn(near, wire.ServerLimits)
		r.links[link].Interleave(wire.DownlinkFragment)
		defer r.links[link].Close()
		proxies.Go(func() { expectNumberedBatches(t, wire.NewConn(far, wire.ServerLimits), batches) })
	}
	for number := range uint64(links * batches) {
		effects{r}.ToProxy(master.LinkID(number%links), numberedBatch(pb.NewDownlink(number%2 == 0), number))
		r.flushLinks(number%7 > 0, false)
	}
	proxies.Wait()
}

func expectNumberedBatches(t *testing.T, conn *wire.Conn, count int) {
	defer conn.Close()
	fragments := wire.Assembler{Conn: conn}
	for seen := map[uint64]bool{}; len(seen) < count; {
		d := &pb.Downlink{}
		if err := conn.Receive(d); err != nil {
			t.Error(err)
			return
		}
		encoded := pb.Encode(d)
		if len(d.Fragment) > 0 {
			if encoded, _ = fragments.Add(d.Fragment, d.LastFragment); encoded == nil {
				continue
			}
			_ = d.UnmarshalVT(encoded) // it is compared below
		}
		if want := numberedBatch(&pb.Downlink{Bulk: d.Revision%2 == 0}, d.Revision); seen[d.Revision] || !bytes.Equal(encoded, pb.Encode(want)) {
			t.Errorf("batch %d came twice, or has changed", d.Revision)
			return
		}
		seen[d.Revision] = true
	}
}

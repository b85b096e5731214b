package master_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

const (
	fillSessions, fillFiles = 1_000_000, 200_000
	fillLinks, fillBatch    = 16, 64
)

var reserve sync.Once

func fillPath(i uint64) string { return fmt.Sprintf("/bench/addresses/%04d/file-%06d", i/1000, i) }

// firstReads makes batches in a goroutine of its own, as a link would. A quarter
// of the reads need bytes, and the proxy has the rest.
func firstReads(epoch uint64, tokens, versions []uint64, batches int, to chan<- *pb.Uplink) {
	dice := rand.New(rand.NewPCG(1, 0))
	law := rand.NewZipf(dice, 1.01, 50, fillFiles-1)
	for range batches {
		up := &pb.Uplink{Epoch: epoch, Reads: true}
		for i := range uint64(fillBatch) {
			file := law.Uint64()
			read := &pb.Read{Name: fillPath(file), Interest: 1, First: true}
			call := &pb.Call{Client: i, Session: tokens[dice.IntN(len(tokens))], Request: &pb.Request{Id: 1, Read: read}}
			if up.Calls = append(up.Calls, call); i%4 != 0 {
				call.CachedVersion = versions[file]
			}
		}
		to <- up
	}
}

// BenchmarkFill is what one cache entry costs the master's loop, sockets apart,
// when a million sessions fill theirs in no order. Run it with -benchtime 6000000x.
func BenchmarkFill(b *testing.B) {
	reserve.Do(func() { tuning.ReserveHugePages(8 << 30) }) // as a replica does
	c := newCell(b)
	c.openBare(fillSessions)
	var tokens, versions []uint64
	for _, sess := range c.state.Sessions.Slots() {
		tokens = append(tokens, sess.Token)
	}
	for i := range uint64(fillFiles) {
		op := &pb.Op{Kind: pb.Op_WRITE, Path: fillPath(i), Parents: true, Contents: make([]byte, 200)}
		write := &pb.Command{Session: tokens[0], Request: i + 1, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
		write.Invalidated = c.state.Touches(write)
		versions = append(versions, c.apply(pb.Encode(&pb.Batch{Epoch: c.master.Epoch(), Commands: []*pb.Command{write}}))[0].Reply.Revision)
	}
	for l := range master.LinkID(fillLinks) {
		c.master.LinkUp(c.now, link+1+l)
	}
	c.settle()
	c.state.TakeChanges()

	rounds, uplinks := b.N/fillLinks/fillBatch+1, make(chan *pb.Uplink, 4*fillLinks)
	go firstReads(c.master.Epoch(), tokens, versions, rounds*fillLinks, uplinks)
	var inLoop time.Duration
	b.ResetTimer()
	for range rounds {
		var ups [fillLinks]*pb.Uplink
		for l := range ups {
			ups[l] = <-uplinks
		}
		began := time.Now()
		c.fill(ups[:])
		inLoop += time.Since(began)
	}
	b.ReportMetric(float64(inLoop)/float64(rounds*fillLinks*fillBatch), "ns/op")
}

// fill takes a batch from each link through the log, to its answers.
func (c *cell) fill(ups []*pb.Uplink) {
	c.now = c.now.Add(tick)
	for l, up := range ups {
		c.master.Receive(c.now, link+1+master.LinkID(l), up)
	}
	c.master.Propose(c.now, func(entry []byte) bool {
		c.log = append(c.log, entry)
		return true
	})
	for ; len(c.log) > 0; c.log = c.log[1:] {
		c.master.Applied(c.now, c.state.Apply(c.term, c.master.Committed(c.log[0])))
	}
	c.master.Flush(func(_ master.LinkID, d *pb.Downlink) { d.SizeVT() })
	c.state.TakeChanges()
}

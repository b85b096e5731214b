package master_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

// A fleet is sessions that all cache /f, with no clients or relay behind them.
// Every call into its master is timed.
type fleet struct {
	*cell
	tokens   []uint64 // in the order in which they renew
	renewed  int      // of those
	writes   uint64
	written  bool       // the last of them
	acks     []*pb.Acks // for the next tick
	wideAcks []uint64   // likewise

	longest map[string]time.Duration // by kind of step
	total   time.Duration
}

func newFleet(b *testing.B, sessions int) *fleet {
	reserve.Do(func() { tuning.ReserveHugePages(8 << 30) }) // as a replica does
	f := &fleet{cell: newCell(b), longest: map[string]time.Duration{}}
	f.settle()
	f.openBare(uint64(sessions))
	for _, sess := range f.state.Sessions.Slots() {
		f.tokens = append(f.tokens, sess.Token)
	}
	rand.New(rand.NewPCG(1, 0)).Shuffle(sessions, func(i, j int) { f.tokens[i], f.tokens[j] = f.tokens[j], f.tokens[i] })
	batch := &pb.Batch{Epoch: f.master.Epoch()}
	for _, token := range f.tokens {
		batch.AddedInterests = append(batch.AddedInterests, &pb.Interest{Session: token, Name: "/f", Number: 1})
	}
	f.state.Apply(f.term, batch)
	f.state.TakeChanges()
	return f
}

func (f *fleet) step(kind string, do func()) {
	began := time.Now()
	do()
	took := time.Since(began)
	f.longest[kind], f.total = max(f.longest[kind], took), f.total+took
}

func (f *fleet) receive(kind string, up *pb.Uplink) {
	up.Epoch = f.master.Epoch()
	up.Tracker = 1
	up.Tracked = true
	f.step(kind, func() { f.master.Receive(f.now, link, up) })
}

// renew sends so many more sessions' KeepAlives, in batches of a proxy's size.
func (f *fleet) renew(n int) {
	for part := range slices.Chunk(f.tokens[f.renewed:min(f.renewed+n, len(f.tokens))], 256) {
		f.receive("renew", &pb.Uplink{KeepAlives: &pb.KeepAlives{Sessions: part, Stamps: slices.Repeat([]int64{int64(f.now)}, len(part))}})
		f.renewed = (f.renewed + len(part)) % len(f.tokens)
	}
}

func (f *fleet) hear(d *pb.Downlink) {
	ack := func(inv *pb.Invalidation, sessions ...uint64) {
		f.acks = append(f.acks, &pb.Acks{Ack: &pb.Ack{Epoch: inv.Epoch, Id: inv.Id}, Sessions: sessions})
	}
	for _, fanout := range d.Fanouts {
		if fanout.Wide != nil {
			f.wideAcks = append(f.wideAcks, fanout.Invalidation.Id)
		}
		for part := range slices.Chunk(fanout.Sessions, 256) {
			ack(fanout.Invalidation, part...)
		}
	}
	for _, r := range d.Renewals {
		ack(r.Renewal.Unacknowledged[0], r.Session)
	}
	f.written = f.written || len(d.Replies) > 0
}

// pass is one tick of the loop. Sessions that are alive renew every 2 s, and acknowledge what they are told.
func (f *fleet) pass(alive bool) {
	f.now = f.now.Add(tick)
	if alive {
		f.renew(len(f.tokens) / int(2*time.Second/tick))
		f.receive("ack", &pb.Uplink{WideAcks: f.wideAcks})
		for len(f.acks) > 0 {
			n := min(len(f.acks), 1+255/len(f.acks[0].Sessions))
			f.receive("ack", &pb.Uplink{Acks: f.acks[:n]})
			f.acks = f.acks[n:]
		}
	}
	f.acks, f.wideAcks = nil, nil
	f.step("tick", func() { f.master.Tick(f.now) })
	f.step("apply", func() {
		f.master.Propose(f.now, func(entry []byte) bool {
			f.log = append(f.log, entry)
			return true
		})
		for ; len(f.log) > 0; f.log = f.log[1:] {
			f.master.Applied(f.now, f.state.Apply(f.term, f.master.Committed(f.log[0])))
		}
	})
	var sent []*pb.Downlink
	f.step("flush", func() { f.master.Flush(func(_ master.LinkID, d *pb.Downlink) { sent = append(sent, d) }) })
	for _, d := range sent {
		f.hear(d)
	}
}

// write sees a write through, in the course of which a proxy connects.
func (f *fleet) write(alive bool) {
	f.writes, f.written = f.writes+1, false
	change := &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}}
	f.receive("begin", &pb.Uplink{Calls: []*pb.Call{{Session: f.tokens[0], Request: &pb.Request{Id: f.writes, Change: change}}}})
	for passes := 0; !f.written; passes++ {
		if f.pass(alive); passes == 50 {
			f.step("link", func() { f.master.LinkUp(f.now, link+1) })
			f.master.LinkDown(link + 1)
		}
	}
}

// BenchmarkPopularWrite reports the longest step of each kind that the master
// takes in a write to a file that all cache, as the median over the writes, and
// the longest of all. Its ns/op is their sum. Run it with -benchtime 9x.
func BenchmarkPopularWrite(b *testing.B) {
	for _, cachers := range []int{30_000, 250_000, 300_000, 1_000_000} {
		for _, fate := range []string{"acknowledge", "lapse"} {
			b.Run(fmt.Sprint(cachers, "/", fate), func(b *testing.B) {
				f, longest, total := newFleet(b, cachers), map[string][]time.Duration{}, time.Duration(0)
				for b.Loop() {
					f.renewed = 0
					f.renew(cachers)
					f.pass(true)
					runtime.GC()
					f.longest, f.total = map[string]time.Duration{}, 0
					f.write(fate == "acknowledge")
					for kind, took := range f.longest {
						longest[kind] = append(longest[kind], took)
					}
					total += f.total
				}
				var worst time.Duration
				for kind, all := range longest {
					slices.Sort(all)
					worst = max(worst, all[len(all)-1])
					b.ReportMetric(all[len(all)/2].Seconds()*1000, kind+"-ms")
				}
				b.ReportMetric(worst.Seconds()*1000, "worst-ms")
				b.ReportMetric(float64(total)/float64(b.N), "ns/op")
			})
		}
	}
}

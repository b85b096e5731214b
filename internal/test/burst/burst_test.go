// Package burst measures a master under the mix of calls that a region sends it, without the cost of clients and proxies.
package burst

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/tuning"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

var burstProfile = flag.String("burst-profile", "", "BenchmarkBurst writes a CPU profile of each rate to a file with this prefix")

// What the master is sent in each second of region's burst, at scale 1. Each invalidation brings an acknowledgement and a read too.
const (
	burstKeepAlives   = 500_000
	burstReads        = 60_000 // of names that the reader does not cache
	burstWrites       = 38_000 // of names that nobody caches
	burstCachedWrites = 14_000 // of names with two cachers
	burstCreations    = 2_000

	burstLinks    = 60
	burstSessions = 120_000
	burstFiles    = 240_000 // of each kind
	burstPace     = 2 * time.Millisecond
)

// A burstLink stands in for a proxy and its clients, at little cost. It checks no answer.
type burstLink struct {
	conn *wire.Conn
	id   uint64
	dice *rand.Rand

	mu                   sync.Mutex
	epoch                uint64
	tokens               []uint64
	leases, calls, reads *pb.Uplink // to be sent
	lastID               uint64
	unanswered           map[uint64]burstCall
	changeWaits          []time.Duration
	readWaits            []time.Duration
	failed               int
}

type burstCall struct {
	*pb.Call
	at time.Time
}

func burstPath(kind string, n int) string { return fmt.Sprintf("/%s/%04d/%07d", kind, n/1000, n) }

func (l *burstLink) call(session uint64, r *pb.Request) {
	l.lastID++
	r.Id = l.lastID
	call := &pb.Call{Client: 1, Session: session, Request: r}
	l.unanswered[r.Id] = burstCall{call, time.Now()}
	if r.Read != nil {
		l.reads.Calls = append(l.reads.Calls, call)
	} else {
		l.calls.Calls = append(l.calls.Calls, call)
	}
}

var burstContents = make([]byte, 200)

// write takes the sessions in turn, so that each needs only one lane.
func (l *burstLink) write(path string) {
	op := &pb.Op{Kind: pb.Op_WRITE, Path: path, Parents: true, Contents: burstContents}
	l.call(l.tokens[l.lastID%uint64(len(l.tokens))], &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}})
}

func (l *burstLink) send() {
	var out wire.Outbox
	for _, up := range []*pb.Uplink{l.leases, l.calls, l.reads} {
		if up != nil && (len(up.Calls)+len(up.Acks) > 0 || up.KeepAlives != nil || up.Echo) {
			up.Epoch, up.ProxyId, up.Tracker, up.Tracked = l.epoch, l.id, l.id, true
			out.Send(l.conn, up, false)
		}
	}
	l.leases, l.calls, l.reads = &pb.Uplink{}, &pb.Uplink{}, &pb.Uplink{Reads: true}
	out.Flush()
}

func (l *burstLink) listen() {
	for {
		d := &pb.Downlink{}
		if l.conn.Receive(d) != nil {
			return
		}
		l.mu.Lock()
		l.hear(d)
		l.mu.Unlock()
	}
}

func (l *burstLink) hear(d *pb.Downlink) {
	if epoch := d.Report.GetStatus().GetEpoch(); epoch != 0 {
		l.epoch = epoch
		l.conn.Send(&pb.Uplink{Epoch: epoch, ProxyId: l.id, Tracker: l.id, Echo: true}, true)
	}
	for _, f := range d.Fanouts {
		l.leases.Acks = append(l.leases.Acks, &pb.Acks{Ack: &pb.Ack{Epoch: d.Epoch, Id: f.Invalidation.Id}, Sessions: f.Sessions})
		for _, session := range f.Sessions {
			l.call(session, &pb.Request{Read: &pb.Read{Name: f.Invalidation.Name, Interest: 1}})
		}
	}
	for _, id := range d.Versions.GetIds() {
		l.answered(id, &pb.Reply{})
	}
	for _, r := range d.Replies {
		for _, id := range r.Ids {
			l.answered(id, r.Reply)
		}
	}
}

func (l *burstLink) answered(id uint64, reply *pb.Reply) {
	call := l.unanswered[id]
	delete(l.unanswered, id)
	switch {
	case reply.Error != nil:
		l.failed++
	case reply.Opened != nil:
		l.tokens = append(l.tokens, pb.Token(reply.Opened.Secret, wire.Anonymous))
	case call.Request.Read != nil:
		l.readWaits = append(l.readWaits, time.Since(call.at))
	default:
		l.changeWaits = append(l.changeWaits, time.Since(call.at))
	}
}

// drive has each link add to its batches, and sends them, at burstPace until add has reported for all that it is done.
func drive(links []*burstLink, add func(l *burstLink, elapsed time.Duration) (done bool)) {
	const drivers = 2
	var running sync.WaitGroup
	var busy atomic.Int32
	busy.Store(drivers)
	for part := range slices.Chunk(links, len(links)/drivers) {
		running.Go(func() {
			began, wasDone := time.Now(), false
			for ticker := time.Tick(burstPace); busy.Load() > 0; <-ticker {
				done := true
				for _, l := range part {
					l.mu.Lock()
					done = add(l, time.Since(began)) && len(l.unanswered) == 0 && done
					l.send()
					l.mu.Unlock()
				}
				if done && !wasDone {
					wasDone = true
					busy.Add(-1)
				}
			}
		})
	}
	running.Wait()
}

// keepAlives adds so many, from the sessions in turn.
func (l *burstLink) keepAlives(from, to int) {
	if to > from && len(l.tokens) > 0 {
		l.leases.KeepAlives = &pb.KeepAlives{Stamps: make([]int64, to-from)}
		for i := from; i < to; i++ {
			l.leases.KeepAlives.Sessions = append(l.leases.KeepAlives.Sessions, l.tokens[i%len(l.tokens)])
		}
	}
}

// prepare has each link make so many calls, a few at a time.
func prepare(links []*burstLink, calls int, call func(l *burstLink, n int)) {
	var made, renewed [burstLinks + 1]int
	drive(links, func(l *burstLink, _ time.Duration) bool {
		for ; made[l.id] < calls && len(l.unanswered) < 32; made[l.id]++ {
			call(l, made[l.id]*burstLinks+int(l.id)-1)
		}
		l.keepAlives(renewed[l.id], renewed[l.id]+4)
		renewed[l.id] += 4
		return made[l.id] == calls
	})
}

func startBurst(b *testing.B) (*replica.Replica, []*burstLink) {
	cell, err := testcell.Start(1, replica.Config{})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = cell.Close() })
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	var links []*burstLink
	for id := range uint64(burstLinks) {
		nc, err := wire.Caller{Dial: dial, Cell: cell.Configs[0].Cell}.Link(b.Context(), &pb.Address{Name: "r0", Addr: cell.Addrs()})
		if err != nil {
			b.Fatal(err)
		}
		l := &burstLink{conn: wire.NewConn(nc, wire.ServerLimits), id: id + 1, dice: rand.New(rand.NewPCG(id, 0)), unanswered: map[uint64]burstCall{}}
		l.send()
		go l.listen()
		b.Cleanup(l.conn.Close)
		links = append(links, l)
	}
	drive(links, func(l *burstLink, _ time.Duration) bool { return l.epoch != 0 })
	prepare(links, burstSessions/burstLinks, func(l *burstLink, n int) {
		l.call(0, &pb.Request{Open: &pb.Open{Nonce: uint64(n), Principal: wire.Anonymous}})
	})
	prepare(links, burstFiles/burstLinks, func(l *burstLink, n int) { l.write(burstPath("state", n)) })
	prepare(links, burstFiles/burstLinks, func(l *burstLink, n int) { l.write(burstPath("cached", n)) })
	prepare(links, 2*burstFiles/burstLinks, func(l *burstLink, n int) {
		l.call(l.tokens[l.dice.IntN(len(l.tokens))], &pb.Request{Read: &pb.Read{Name: burstPath("cached", n/2), Interest: 1, First: true}})
	})
	return cell.Replicas[0], links
}

// BenchmarkBurst sends one replica some part of region's burst, by real links. It reports the waits, and for what part
// of the time each stage was busy. The load shares the process, and takes a third of its CPU. Run it with -benchtime 1x.
func BenchmarkBurst(b *testing.B) {
	tuning.Start(b.Context(), tuning.Replica)
	r, links := startBurst(b)
	for _, rate := range []float64{0.25, 0.5, 1, 1.5, 2, 3, 4} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			if *burstProfile != "" {
				file, err := os.Create(fmt.Sprint(*burstProfile, rate))
				if err != nil || pprof.StartCPUProfile(file) != nil {
					b.Fatal("cannot profile: ", err)
				}
				defer file.Close()
				defer pprof.StopCPUProfile()
			}
			runBurst(b, r, links, rate)
		})
	}
}

func runBurst(b *testing.B, r *replica.Replica, links []*burstLink, rate float64) {
	const length, mostUnanswered = 5 * time.Second, 500
	var sent [burstLinks + 1][5]int
	for _, l := range links {
		l.mu.Lock()
		l.changeWaits, l.readWaits, l.failed = nil, nil, 0
		l.mu.Unlock()
	}
	before, cpuBefore, began := r.Metrics(), cpuTime(), time.Now()
	drive(links, func(l *burstLink, elapsed time.Duration) bool {
		due := func(kind, perSecond int) (from, to int) {
			from, to = sent[l.id][kind], int(min(elapsed, length).Seconds()*rate*float64(perSecond)/burstLinks)
			sent[l.id][kind] = to
			return from, to
		}
		each := func(kind, perSecond int, do func()) {
			for n, to := due(kind, perSecond); n < to && len(l.unanswered) < mostUnanswered; n++ {
				do()
			}
		}
		if (uint64(elapsed/burstPace)+l.id)%5 == 0 {
			l.keepAlives(due(0, burstKeepAlives))
		}
		each(1, burstReads, func() {
			l.call(l.tokens[l.dice.IntN(len(l.tokens))], &pb.Request{Read: &pb.Read{Name: burstPath("state", l.dice.IntN(burstFiles))}})
		})
		each(2, burstWrites, func() { l.write(burstPath("state", int(burstFiles*l.dice.Float64()*l.dice.Float64()))) })
		each(3, burstCachedWrites, func() { l.write(burstPath("cached", l.dice.IntN(burstFiles))) })
		each(4, burstCreations, func() { l.write(burstPath("state", l.dice.IntN(burstFiles)) + fmt.Sprint("-", l.id, "-", l.lastID)) })
		return elapsed >= length
	})
	took, cpu, after := time.Since(began), cpuTime()-cpuBefore, r.Metrics()
	var changes, reads []time.Duration
	failed, shards := 0, time.Duration(0)
	for _, l := range links {
		l.mu.Lock()
		changes, reads, failed = append(changes, l.changeWaits...), append(reads, l.readWaits...), failed+l.failed
		l.mu.Unlock()
	}
	for i := range after.ShardsBusy {
		shards += after.ShardsBusy[i] - before.ShardsBusy[i]
	}
	slices.Sort(changes)
	slices.Sort(reads)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(changes))/took.Seconds(), "changes/s")
	b.ReportMetric(changes[len(changes)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(changes[len(changes)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(reads[len(reads)*99/100].Seconds()*1000, "read-p99-ms")
	b.ReportMetric(float64(failed), "failed")
	b.ReportMetric((after.LoopBusy-before.LoopBusy).Seconds()/took.Seconds(), "loop")
	b.ReportMetric((after.PlannerBusy-before.PlannerBusy).Seconds()/took.Seconds(), "planner")
	b.ReportMetric(shards.Seconds()/took.Seconds(), "shards")
	b.ReportMetric(cpu.Seconds()/took.Seconds(), "cores")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

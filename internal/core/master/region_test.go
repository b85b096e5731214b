package master_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
	"github.com/tallowmere/bastion/internal/server/workers"
	"github.com/tallowmere/bastion/internal/version"
)

const (
	regionSessions = 1_000_000
	regionFiles    = 1_000_000 // the first half are read
	regionLinks    = 80
)

// A regionMix is what comes in each millisecond.
type regionMix struct {
	name                           string
	keepAlives, firstReads, writes int
}

// A region is a master with a million sessions, behind proxies and a log that take no time.
type region struct {
	*cell
	dice    *rand.Rand
	tokens  []uint64
	request uint64
	acks    map[master.LinkID]*pb.Uplink
	spent   time.Duration // in the master and the state
}

func newRegion(b *testing.B) *region {
	reserve.Do(func() { tuning.ReserveHugePages(8 << 30) })
	r := &region{cell: newCell(b), dice: rand.New(rand.NewPCG(1, 0)), acks: map[master.LinkID]*pb.Uplink{}}
	r.state = state.New()
	r.state.Apply(0, &pb.Batch{Version: version.Cell.Newest})
	r.takeOver(master.Shards{})
	r.openBare(regionSessions)
	for _, sess := range r.state.Sessions.Slots() {
		r.tokens = append(r.tokens, sess.Token)
	}
	for file := range uint64(regionFiles) {
		write := r.write(file)
		command := &pb.Command{Session: r.tokens[0], Request: write.Id, Change: write.Change}
		command.Invalidated = r.state.Touches(command)
		r.state.Apply(r.term, &pb.Batch{Epoch: r.master.Epoch(), Version: version.Cell.Newest, Basis: r.state.Sum(), Commands: []*pb.Command{command}})
	}
	r.state.TakeChanges()
	if size := r.state.Size(); size.Nodes < regionFiles || len(r.tokens) != regionSessions {
		b.Fatalf("the region has %d nodes and %d sessions", size.Nodes, len(r.tokens))
	}
	return r
}

func (r *region) takeOver(shards master.Shards) {
	r.term++
	r.master = master.New(r.now, r.state.Epoch(r.term), r.state, master.Config{Leases: r.leases, Shards: shards}, nil, &master.WaitHistory{})
	for l := range master.LinkID(regionLinks) {
		r.master.LinkUp(r.now, l)
	}
}

func (r *region) write(file uint64) *pb.Request {
	r.request++
	return &pb.Request{Id: r.request, Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: fillPath(file), Parents: true, Contents: make([]byte, 200)})}
}

func (r *region) timed(step func()) {
	began := time.Now()
	step()
	r.spent += time.Since(began)
}

// send sends so many items, in batches of up to a size, each from the sessions of one link.
func (r *region) send(items, size int, add func(up *pb.Uplink, session uint64)) {
	for ; items > 0; items -= size {
		l, up := r.dice.IntN(regionLinks), &pb.Uplink{KeepAlives: &pb.KeepAlives{}}
		for range min(items, size) {
			add(up, r.tokens[r.dice.IntN(regionSessions/regionLinks)*regionLinks+l])
		}
		r.receive(master.LinkID(l), up)
	}
}

func (r *region) receive(l master.LinkID, up *pb.Uplink) {
	up.Epoch = r.master.Epoch()
	up.Tracker = uint64(l) + 1
	up.Tracked = true
	r.timed(func() { r.master.Receive(r.now, l, up) })
}

func (r *region) keepAlive(up *pb.Uplink, session uint64) {
	up.KeepAlives.Sessions = append(up.KeepAlives.Sessions, session)
	up.KeepAlives.Stamps = append(up.KeepAlives.Stamps, int64(r.now))
}

// millisecond sends the mix, and the acknowledgements that are owed, and takes all through the log.
func (r *region) millisecond(mix regionMix) {
	r.now = r.now.Add(time.Millisecond)
	for l, up := range r.acks {
		r.receive(l, up)
	}
	clear(r.acks)
	r.send(mix.keepAlives, 64, r.keepAlive)
	r.send(mix.firstReads, 4, func(up *pb.Uplink, session uint64) {
		read := &pb.Read{Name: fillPath(r.dice.Uint64N(regionFiles / 2)), Interest: 1, First: true}
		up.Calls = append(up.Calls, &pb.Call{Session: session, Request: &pb.Request{Id: 1, Read: read}})
	})
	r.send(mix.writes, 4, func(up *pb.Uplink, session uint64) {
		const firstWritten = regionFiles * 2 / 5 // so a sixth of them may be cached
		up.Calls = append(up.Calls, &pb.Call{Session: session, Request: r.write(firstWritten + r.dice.Uint64N(regionFiles-firstWritten))})
	})
	r.timed(r.process)
	r.master.StopShards()
	r.state.TakeChanges()
	r.timed(r.master.StartShards)
}

func (r *region) process() {
	r.master.Collect(r.now)
	r.master.Answers().Take(nil)
	for _, entry := range r.log {
		r.master.StopShards()
		r.master.Applied(r.now, r.state.Apply(r.term, r.master.Committed(entry)))
	}
	r.log = r.log[:0]
	if r.now%clock.Instant(tick) < clock.Instant(time.Millisecond) {
		r.master.Tick(r.now)
	}
	r.master.Propose(r.now, func(entry []byte) bool {
		r.log = append(r.log, entry)
		return true
	})
	r.master.Flush(func(l master.LinkID, d *pb.Downlink) {
		for _, f := range d.Fanouts {
			if r.acks[l] == nil {
				r.acks[l] = &pb.Uplink{}
			}
			r.acks[l].Acks = append(r.acks[l].Acks, &pb.Acks{Ack: &pb.Ack{Epoch: d.Epoch, Id: f.Invalidation.Id}, Sessions: f.Sessions})
		}
	})
}

// BenchmarkRegion is for how long a millisecond of the region workload at full size keeps the coordinator,
// with its shards but without consensus, saves or sockets. Run it with -benchtime 3000x.
func BenchmarkRegion(b *testing.B) {
	r, pool := newRegion(b), workers.New(runtime.GOMAXPROCS(0), func(bool, bool) {})
	mixes := []regionMix{{"keepalives", 500, 0, 0}, {"steady", 500, 50, 22}, {"burst", 500, 50, 52}, {"cold", 500, 200, 0}}
	for _, mix := range mixes {
		for _, count := range []int{1, pool.Shards()} {
			r.log = nil
			r.master.StopShards()
			r.takeOver(master.Shards{Count: count, Runner: pool})
			for range 200 {
				r.millisecond(regionMix{keepAlives: regionSessions / 50}) // so that it knows their routes
			}
			b.Run(fmt.Sprintf("%s/shards=%d", mix.name, count), func(b *testing.B) {
				r.spent = 0
				for b.Loop() {
					r.millisecond(mix)
				}
				b.ReportMetric(float64(r.spent)/float64(b.N), "ns/op")
			})
		}
	}
}

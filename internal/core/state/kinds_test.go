//go:build linux

package state_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

var (
	regionScale  = flag.Float64("scale", 0.1, "the size of BenchmarkKinds' cell: 1 is a million sessions and ten million names")
	plansApart   = flag.Bool("apart", false, "whether it plans on another thread, as a large master does")
	settlesApart = flag.Bool("settle-apart", false, "whether it settles beside the next plan, as a master does after a large entry")
	perEntry     = flag.Int("per-entry", 128, "how many changes it puts in an entry")
)

const (
	perSave    = 6400
	benchMount = "/zk"
)

// A region is a state like that of the workload, and draws each kind of change to it.
type region struct {
	*state.State
	t       testing.TB
	dice    *rand.Rand
	skew    *rand.Zipf
	files   int // the first third may be cached
	workers []uint64
	writers []uint64 // never closed
	request uint64
	index   uint64

	claims      []heldClaim // oldest first, as are these
	created     []string
	znodes      []string
	interests   []*pb.Interest
	attachments []uint64 // of the first writers
	zeros       []byte
}

type heldClaim struct{ token, request uint64 }

func regionFile(i int) string { return fmt.Sprintf("/lab/region/files/%d/%d", i/250, i) }

func newRegion(t testing.TB, scale float64) *region {
	r := &region{State: state.New(), t: t, dice: rand.New(rand.NewPCG(1, 0)), files: int(9e6 * scale), zeros: make([]byte, 1<<18)}
	r.skew = rand.NewZipf(r.dice, 1.01, 50, uint64(r.files/3))
	admin := r.one(&pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}).Opened.Token
	r.one(r.txn(admin, &pb.Op{Kind: pb.Op_WRITE, Path: pb.ListDir + "/fleet", Parents: true, Contents: []byte("worker\n")}))
	r.one(r.txn(admin, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: "fleet", Write: "fleet"}}))
	r.fill(int(30_000*scale), r.open)
	r.writers, r.workers = r.workers, nil
	r.fill(int(970_000*scale), r.open)
	file := 0
	r.fill(r.files, func(b *pb.Batch) {
		r.add(b, r.writer(), &pb.Op{Kind: pb.Op_WRITE, Path: regionFile(file), Parents: true, Contents: r.contents()})
		file++
	})
	joined := 0
	r.fill(len(r.workers), func(b *pb.Batch) {
		r.joinAs(b, r.workers[joined])
		joined++
	})
	r.fill(10*len(r.workers), r.gain)
	r.fill(int(160_000*scale), r.acquire)
	r.fill(int(500_000*scale), r.create)
	for _, token := range r.writers[:len(r.writers)/10] {
		r.attachments = append(r.attachments, r.one(r.command(token, &pb.Change{Zk: &pb.ZKCall{Mount: benchMount, Attach: true}})).Reply.Zk.Attachment)
	}
	r.fill(int(200_000*scale), r.createZnode)
	return r
}

func (r *region) batch() *pb.Batch {
	return &pb.Batch{Version: r.VersionToPropose(), Time: 1_800_000_000_000 + r.request, Cap: &pb.Footprint{Disk: 64 << 30, Memory: 16 << 30}}
}

func (r *region) one(c *pb.Command) state.Outcome {
	b := r.batch()
	b.Commands = append(b.Commands, c)
	return r.Apply(0, b)[0]
}

func (r *region) fill(n int, draw func(*pb.Batch)) {
	for n > 0 {
		b := r.batch()
		for range min(n, 1000) {
			draw(b)
			n--
		}
		r.take(r.Apply(0, b))
		r.TakeChanges()
		r.Saved()
	}
}

// take checks outcomes, and keeps the sessions that they open.
func (r *region) take(outcomes []state.Outcome) {
	for _, out := range outcomes {
		if out.Opened != nil {
			r.workers = append(r.workers, out.Opened.Token)
		}
		err := out.Reply.GetError()
		if out.Redo || err != nil && err.Code != pb.Code_BUSY && err.Code != pb.Code_CONFLICT {
			r.t.Fatal(out.Touches, err)
		}
	}
}

func (r *region) command(token uint64, change *pb.Change) *pb.Command {
	r.request++
	c := &pb.Command{Session: token, Request: r.request, Change: change}
	c.Invalidated = r.ToInvalidate(c, r.Touches(c))
	return c
}

func (r *region) txn(token uint64, ops ...*pb.Op) *pb.Command {
	return r.command(token, &pb.Change{Txn: &pb.Txn{Ops: ops}})
}

func (r *region) add(b *pb.Batch, token uint64, ops ...*pb.Op) {
	b.Commands = append(b.Commands, r.txn(token, ops...))
}

func (r *region) writer() uint64 {
	return r.writers[len(r.attachments)+r.dice.IntN(len(r.writers)-len(r.attachments))]
}

// worker draws none that is about to be closed.
func (r *region) worker() uint64 {
	const spared = 2 * perSave
	return r.workers[len(r.workers)-1-r.dice.IntN(max(len(r.workers)-spared, len(r.workers)/2))]
}

func (r *region) contents() []byte { return r.zeros[:int(300*math.Exp(r.dice.NormFloat64()))] }

func (r *region) write(file int) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: regionFile(file), Contents: r.contents()}
}

func (r *region) uncached() int { return r.files/3 + 1 + r.dice.IntN(r.files/2) }

func (r *region) overwrite(b *pb.Batch) { r.add(b, r.writer(), r.write(r.uncached())) }
func (r *region) hotName(b *pb.Batch)   { r.add(b, r.writer(), r.write(r.files-1)) }

func (r *region) overwriteCached(b *pb.Batch) {
	op := r.write(int(r.skew.Uint64()))
	r.add(b, r.writer(), op)
	b.Commands[len(b.Commands)-1].Invalidated = []string{op.Path}
}

func (r *region) failedSwap(b *pb.Batch) {
	op := r.write(r.uncached())
	op.IfGeneration = new(uint64(1))
	r.add(b, r.writer(), op)
}

func (r *region) newLane(b *pb.Batch) {
	change := &pb.Change{Lane: 1 + r.dice.Uint32N(3), Txn: &pb.Txn{Ops: []*pb.Op{r.write(r.uncached())}}}
	b.Commands = append(b.Commands, r.command(r.worker(), change))
}

func (r *region) tenWrites(b *pb.Batch) {
	ops := make([]*pb.Op, 10)
	for i := range ops {
		ops[i] = r.write(r.uncached())
	}
	r.add(b, r.writer(), ops...)
}

// create makes a file in one huge directory.
func (r *region) create(b *pb.Batch) {
	path := fmt.Sprintf("/lab/region/huge/%016x", r.dice.Uint64())
	r.created = append(r.created, path)
	r.add(b, r.writer(), &pb.Op{Kind: pb.Op_CREATE, Path: path, Parents: true, Contents: r.zeros[:100]})
}

func (r *region) delete(b *pb.Batch) {
	r.add(b, r.writer(), &pb.Op{Kind: pb.Op_DELETE, Path: r.created[0]})
	r.created = r.created[1:]
}

func (r *region) join(b *pb.Batch) { r.joinAs(b, r.worker()) }

func (r *region) joinAs(b *pb.Batch, token uint64) {
	path := fmt.Sprintf("/lab/region/groups/%d/%d", r.dice.IntN(2000), r.dice.Uint64())
	r.add(b, token, &pb.Op{Kind: pb.Op_CREATE, Path: path, Parents: true, Ephemeral: true, Contents: r.zeros[:200]})
}

func (r *region) open(b *pb.Batch) {
	r.request++
	b.Commands = append(b.Commands, &pb.Command{Open: &pb.Open{Nonce: r.request, Principal: &pb.Principal{Name: "worker"}}})
}

func (r *region) close(b *pb.Batch) {
	b.Commands = append(b.Commands, r.command(r.workers[0], &pb.Change{Close: true}))
	r.workers = r.workers[1:]
}

func (r *region) acquire(b *pb.Batch) {
	lock, token := r.dice.IntN(r.files/20), r.writers[len(r.writers)-1-r.dice.IntN(len(r.writers)/15)]
	claim := &pb.Acquire{Path: regionFile(r.files - 2 - lock), Create: true}
	b.Commands = append(b.Commands, r.command(token, &pb.Change{Acquire: claim}))
	r.claims = append(r.claims, heldClaim{token, r.request})
}

func (r *region) awaitHotLock(b *pb.Batch) {
	b.Commands = append(b.Commands, r.command(r.worker(), &pb.Change{Acquire: &pb.Acquire{Path: regionFile(0), Wait: true}}))
}

func (r *region) release(b *pb.Batch) {
	b.Commands = append(b.Commands, r.command(r.claims[0].token, &pb.Change{Lane: 1, Release: r.claims[0].request}))
	r.claims = r.claims[1:]
}

func (r *region) gain(b *pb.Batch) {
	in := &pb.Interest{Session: r.worker(), Name: regionFile(int(r.skew.Uint64())), Number: 1}
	if len(r.interests) < 1<<18 {
		r.interests = append(r.interests, in)
	}
	b.AddedInterests = append(b.AddedInterests, in)
}

func (r *region) lose(b *pb.Batch) {
	b.RemovedInterests = append(b.RemovedInterests, r.interests[0])
	r.interests = r.interests[1:]
}

func (r *region) zk(b *pb.Batch, op *pb.ZKOp) {
	i := r.dice.IntN(len(r.attachments))
	call := &pb.ZKCall{Mount: benchMount, Attachment: r.attachments[i], Ops: []*pb.ZKOp{op}}
	b.Commands = append(b.Commands, r.command(r.writers[i], &pb.Change{Zk: call}))
}

func (r *region) createZnode(b *pb.Batch) {
	path := fmt.Sprintf("/%016x", r.dice.Uint64())
	r.znodes = append(r.znodes, path)
	r.zk(b, &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, Data: r.zeros[:100], Acl: []*pb.ZKGrant{{Perms: 31, Scheme: "world", Id: "anyone"}}})
}

func (r *region) setZnode(b *pb.Batch) {
	r.zk(b, &pb.ZKOp{Kind: pb.ZKOp_SET_DATA, Path: r.znodes[r.dice.IntN(len(r.znodes))], Data: r.zeros[:100], Version: -1})
}

func (r *region) deleteZnode(b *pb.Batch) {
	r.zk(b, &pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: r.znodes[0], Version: -1})
	r.znodes = r.znodes[1:]
}

func (r *region) joinAndRead(b *pb.Batch) {
	r.join(b)
	for range 11 {
		r.gain(b)
	}
}

func (r *region) login(b *pb.Batch) {
	r.open(b)
	r.joinAndRead(b)
}

// burst draws one of the workload's 57,000 changes a second, and the interests of the sessions that come meanwhile.
func (r *region) burst(b *pb.Batch) {
	switch n := r.dice.IntN(57); {
	case n < 38:
		r.overwrite(b)
	case n < 50:
		r.overwriteCached(b)
	case n < 52:
		r.acquire(b)
	case n < 54:
		r.release(b)
	case n < 55:
		r.open(b)
	case n < 56:
		r.joinAndRead(b)
	default:
		r.close(b)
	}
}

// threadTime leaves out the time for which others had the processor.
func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // which fails only for a wrong argument
	return time.Duration(now.Nano())
}

// round applies and saves some entries that are in none of the processor's caches, and adds each step's time for one change.
func (r *region) round(draw func(*region, *pb.Batch), noise []byte, costs map[string][]float64) {
	entries := make([]*pb.Batch, perSave / *perEntry)
	for i := range entries {
		b := r.batch()
		for range *perEntry {
			draw(r, b)
		}
		entries[i], _ = state.DecodeEntry(pb.Encode(b))
	}
	for i := 0; i < len(noise); i += 64 {
		noise[i]++
	}
	spent := map[string]time.Duration{}
	last := threadTime()
	lap := func(steps ...string) {
		took := threadTime() - last
		for _, step := range steps {
			spent[step] += took
		}
		last += took
	}
	r.timed(entries, lap)
	for step, took := range spent {
		costs[step] = append(costs[step], float64(took)/float64(*perEntry*len(entries)))
	}
}

// onPlanner keeps this thread busy meanwhile, so that the other has another processor.
func (r *region) onPlanner(job func()) {
	if !*plansApart {
		job()
		return
	}
	var isDone atomic.Bool
	go func() {
		runtime.LockOSThread()
		job()
		runtime.UnlockOSThread()
		isDone.Store(true)
	}()
	for !isDone.Load() {
		continue
	}
}

func (r *region) timed(entries []*pb.Batch, lap func(steps ...string)) {
	for _, b := range entries {
		r.index++
		r.NoteEventsOf(r.index)
		var plan *state.Plan
		r.onPlanner(func() {
			lap()
			var isSettled atomic.Bool
			if *settlesApart {
				go func() { r.Settle(); isSettled.Store(true) }()
			} else {
				r.Settle()
				isSettled.Store(true)
			}
			lap("settle", "applier")
			plan = r.Plan(0, b)
			for !isSettled.Load() {
				continue
			}
			lap("plan", "applier")
		})
		lap()
		if *plansApart {
			r.Prefetch(plan)
		}
		lap("plan", "applier")
		outcomes := r.Install(plan)
		lap("install", "applier", "stopped")
		r.take(outcomes)
		lap()
	}
	r.Settle()
	lap("settle", "applier")
	for r.Contents.MustSpill() {
		r.PrepareChanges()
	}
	lap("spill", "applier", "stopped")
	changes := r.TakeChanges()
	lap("take", "applier")
	for range changes.Records() {
		continue
	}
	lap("encode")
	r.Saved()
	lap("spill", "applier", "stopped")
}

// A kind of change may need another first, so that the cell has enough to take away.
var kinds = []struct {
	name        string
	draw, first func(*region, *pb.Batch)
}{
	{name: "burst", draw: (*region).burst},
	{name: "overwrite", draw: (*region).overwrite},
	{name: "cached", draw: (*region).overwriteCached},
	{name: "hotName", draw: (*region).hotName},
	{name: "failedSwap", draw: (*region).failedSwap},
	{name: "newLane", draw: (*region).newLane},
	{name: "tenWrites", draw: (*region).tenWrites},
	{name: "acquire", draw: (*region).acquire},
	{name: "release", draw: (*region).release, first: (*region).acquire},
	{name: "hotLock", draw: (*region).awaitHotLock},
	{name: "create", draw: (*region).create},
	{name: "delete", draw: (*region).delete, first: (*region).create},
	{name: "gain", draw: (*region).gain},
	{name: "lose", draw: (*region).lose, first: (*region).gain},
	{name: "close", draw: (*region).close, first: (*region).login},
	{name: "open", draw: (*region).open},
	{name: "join", draw: (*region).join},
	{name: "login", draw: (*region).login},
	{name: "zkCreate", draw: (*region).createZnode},
	{name: "zkSet", draw: (*region).setZnode},
	{name: "zkDelete", draw: (*region).deleteZnode, first: (*region).createZnode},
}

// BenchmarkKinds reports, for each kind of change, the median time of each step. The
// applier does all but the encoding, and readers are stopped for some. Run it with -benchtime 5x.
func BenchmarkKinds(b *testing.B) {
	tuning.ReserveHugePages(16 << 30)
	r, noise := newRegion(b, *regionScale), make([]byte, 128<<20)
	for _, kind := range kinds {
		b.Run(kind.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			r.t = b
			runtime.GC()
			costs := map[string][]float64{}
			for b.Loop() {
				if kind.first != nil {
					r.fill(perSave, func(b *pb.Batch) { kind.first(r, b) })
				}
				r.round(kind.draw, noise, costs)
			}
			for step, all := range costs {
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2], "ns/"+step)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func TestLargeEntriesOfEveryKindGoAsPlanned(t *testing.T) {
	const scale = 0.003
	r, serial := newRegion(t, scale), newRegion(t, scale)
	for _, kind := range kinds {
		b := r.batch()
		for range 300 {
			kind.draw(r, b)
		}
		_, before := r.Planned()
		r.take(r.Apply(0, b))
		serial.Install(state.Forget(serial.Plan(0, b)))
		if _, after := r.Planned(); after != before {
			t.Errorf("%s: %d commands were decided while readers stood still", kind.name, after-before)
		}
		if r.Sum() != serial.Sum() || r.Size() != serial.Size() || r.Damage() != nil {
			t.Fatalf("%s: the state has %v, and without a plan %v: %v", kind.name, r.Size(), serial.Size(), r.Damage())
		}
	}
}

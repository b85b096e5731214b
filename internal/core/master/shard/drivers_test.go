package shard_test

// An experiment on real time: the same shards, driven in phases or running freely under a read lock.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/tuning"
	"github.com/tallowmere/bastion/internal/server/workers"
)

type nonePending struct{}

func (nonePending) Blocks(*state.Session, string, string) bool { return false }
func (nonePending) IsPending(string) bool                      { return false }

type input struct {
	at                time.Time
	keepAlives, reads []uint64
	writes            int
}

type bed struct {
	st      *state.State
	tokens  []uint64
	paths   []string
	renewer shard.Renewer
	batch   *shard.KeepAliveBatch
	request uint64

	busy          time.Duration
	reads, writes []time.Duration
}

func newBed(n int) *bed {
	d := &bed{st: state.New()}
	leases := &pb.Leases{Session: int64(time.Hour), Cache: int64(time.Hour)}
	d.apply(&pb.Command{Leases: leases})
	table, l := lease.NewTable(1, d.st, leases, lease.Bounds{}, nil), new(link.Table).Add(1)
	d.batch = &shard.KeepAliveBatch{From: l, Via: table.Receive(1, l, &pb.Uplink{}), Tracked: true}
	d.renewer = shard.Renewer{Sessions: table, Ledger: lease.NewLedger(1)}
	for i := range n {
		sess := d.apply(&pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "p", Role: pb.Principal_ADMIN}}})[0].Opened
		table.Add(1, sess, l)
		d.tokens = append(d.tokens, sess.Token)
		d.paths = append(d.paths, fmt.Sprintf("/bench/%04d/file-%07d", i/1000, i))
		d.apply(d.write(i))
	}
	d.st.TakeChanges()
	return d
}

func (d *bed) apply(commands ...*pb.Command) []state.Outcome {
	return d.st.Apply(1, &pb.Batch{Epoch: d.st.Epoch(1), Commands: commands})
}

func (d *bed) write(i int) *pb.Command {
	d.request++
	op := &pb.Op{Kind: pb.Op_WRITE, Path: d.paths[i], Parents: true, Contents: make([]byte, 200)}
	c := &pb.Command{Session: d.tokens[i], Request: d.request, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
	c.Invalidated = d.st.Touches(c)
	return c
}

func (d *bed) commit(in input, lock sync.Locker) {
	if in.writes == 0 {
		return
	}
	var commands []*pb.Command
	for range in.writes {
		commands = append(commands, d.write(rand.IntN(len(d.paths))))
	}
	lock.Lock()
	d.apply(commands...)
	d.st.TakeChanges()
	lock.Unlock()
	d.writes = append(d.writes, time.Since(in.at))
}

// generate sends region's rates for three seconds. Writes go to the first queue, and the rest by session to the others, if any.
func (d *bed) generate(queues []chan input) {
	var sent [3]int
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 150_000}, nil)
		due := func(kind int, rate float64) int {
			n := int(time.Since(began).Seconds()*rate*float64(len(d.tokens))) - sent[kind]
			sent[kind] += n
			return n
		}
		inputs := make([]input, len(queues))
		draw := func() (uint64, *input) {
			token := d.tokens[rand.IntN(len(d.tokens))]
			return token, &inputs[len(queues)-1-int(token%uint64(max(len(queues)-1, 1)))]
		}
		for range due(0, 0.5) {
			token, in := draw()
			in.keepAlives = append(in.keepAlives, token)
		}
		for range due(1, 0.1) {
			token, in := draw()
			in.reads = append(in.reads, token)
		}
		inputs[0].writes = due(2, 0.022)
		for i, in := range inputs {
			if in.at = time.Now(); len(in.keepAlives)+len(in.reads)+in.writes > 0 {
				queues[i] <- in
			}
		}
	}
	for _, q := range queues {
		close(q)
	}
}

type runner struct {
	set     shard.Set
	waiting []time.Time
	took    []time.Duration
}

func (d *bed) deal(r *runner, in input) {
	for _, token := range in.keepAlives {
		r.set.AddKeepAlive(shard.KeepAlive{Sender: shard.Sender{Token: token}, Batch: d.batch})
	}
	for _, token := range in.reads {
		r.set.AddQuery(shard.Sender{Token: token}, nil, shard.Read{Read: &pb.Read{Name: d.paths[rand.IntN(len(d.paths))]}})
	}
	if len(in.reads) > 0 {
		r.waiting = append(r.waiting, in.at)
	}
}

func (r *runner) run(withKeepAlives bool) {
	r.set.Run(1, withKeepAlives)
	if withKeepAlives {
		r.set.TakeKeepAlives(func(*shard.KeepAlive) {})
	}
	r.set.TakeQueries(func(*shard.Query) {})
	for _, at := range r.waiting {
		r.took = append(r.took, time.Since(at))
	}
	r.waiting = r.waiting[:0]
}

func (d *bed) inPhases(shards int) {
	r := &runner{set: shard.NewSet(shard.Config{Count: shards, Run: workers.New().Run}, d.st, nonePending{}, d.renewer)}
	queue, gathers := make(chan input, 1<<16), shards > 1 && len(d.tokens) >= 50_000
	go d.generate([]chan input{queue})
	var ranAt, tickedAt time.Time
	for in := range queue {
		now := time.Now()
		d.deal(r, in)
		d.commit(in, new(sync.Mutex))
		switch {
		case !gathers || now.Sub(tickedAt) >= 10*time.Millisecond:
			ranAt, tickedAt = now, now
			r.run(true)
		case now.Sub(ranAt) >= time.Millisecond:
			ranAt = now
			r.run(false)
		}
		d.busy += time.Since(now)
	}
	d.reads = r.took
}

func (d *bed) freely(shards int) {
	var lock sync.RWMutex
	var running sync.WaitGroup
	queues, runners := []chan input{make(chan input, 1<<16)}, []*runner{}
	for range shards {
		r, queue := &runner{set: shard.NewSet(shard.Config{}, d.st, nonePending{}, d.renewer)}, make(chan input, 1<<16)
		queues, runners = append(queues, queue), append(runners, r)
		running.Go(func() {
			for in := range queue {
				if d.deal(r, in); len(queue) == 0 || r.set.IsFull() {
					lock.RLock()
					r.run(true)
					lock.RUnlock()
				}
			}
		})
	}
	go d.generate(queues)
	for in := range queues[0] {
		began := time.Now()
		for range len(queues[0]) {
			in.writes += (<-queues[0]).writes
		}
		d.commit(in, &lock)
		d.busy += time.Since(began)
	}
	running.Wait()
	for _, r := range runners {
		d.reads = append(d.reads, r.took...)
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func BenchmarkDrivers(*testing.B) {
	tuning.ReserveHugePages(4 << 30)
	for _, sessions := range []int{5000, 1_000_000} {
		d := newBed(sessions)
		for i := range 9 {
			d.busy, d.reads, d.writes = 0, nil, nil
			cpu, began := cpuTime(), time.Now()
			[]func(){func() { d.inPhases(1) }, func() { d.inPhases(10) }, func() { d.freely(4) }}[i%3]()
			took := time.Since(began).Seconds()
			slices.Sort(d.reads)
			slices.Sort(d.writes)
			at := func(s []time.Duration, percent int) int64 { return s[len(s)*percent/100].Microseconds() }
			fmt.Printf("%d %s: coordinator %.2f, cores %.2f, reads %d/%d µs, writes %d/%d µs\n", sessions, []string{"serial", "phases", "free"}[i%3],
				d.busy.Seconds()/took, (cpuTime()-cpu).Seconds()/took, at(d.reads, 50), at(d.reads, 99), at(d.writes, 50), at(d.writes, 99))
		}
	}
}

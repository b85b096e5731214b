package replica

// One goroutine, the loop, owns the node. All others do I/O, and post what they
// learn to one of its four queues:
//
//	peers, disk and snapshots ─────────────────────────────── urgent ─┐
//	KeepAlives and acknowledgements ───────────────────────── leases ─┤
//	clients' changes and checks ────────────────────────────── calls ─┼─ loop
//	clients' reads ─────────────────────────────────────────── reads ─┘
//
// The loop never waits for I/O: what the node asks for goes to queues whose
// bounds the node keeps to.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	tick = 10 * time.Millisecond
	// If a pass of the loop takes this long, and more is waiting, another goroutine
	// writes to the proxies. Otherwise waking a thread costs more than it saves.
	// The master of a large cell has no time to write at all.
	longPass = 250 * time.Microsecond
	// A large master that will wake within maxGathering anyway lets batches gather until then.
	// That saves a waking for each, and their cache misses overlap.
	maxGathering = time.Millisecond
)

func (r *Replica) loop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	defer close(r.inputs.ended)
	defer r.shards.Close()
	defer r.aside.Close()
	defer r.flush(0) // closing a connection waits for its writer
	defer close(r.writer.saves)
	alarm, alarmAt := time.NewTimer(tick), clock.Never
	defer alarm.Stop()
	for began := time.Now(); r.ctx.Err() == nil; {
		now := clock.Now()
		more := r.node.Process(now)
		r.publishCell() // before any report says that this replica has joined
		at := r.node.Deadline()
		if at != alarmAt && now < at && at < now.Add(tick) {
			alarmAt = at
			alarm.Reset(at.Sub(now))
		} else if at > alarmAt { // most polls are answered before theirs
			alarmAt = clock.Never
			alarm.Stop()
		}
		r.flush(time.Since(began))
		r.busy += time.Since(began)
		var first input
		if !more {
			first = r.await(ticker, alarm, r.inputs.isLarge && now < at && at <= now.Add(maxGathering))
		}
		if began = time.Now(); first != nil {
			first(clock.Now())
		}
		r.inputs.runUrgent()
		r.inputs.takeTurns()
		r.takeCalls()
		select {
		case <-ticker.C:
			r.tick(clock.Now())
		default:
		}
	}
}

// await returns the next input, or nil if there is only something to process. If it gathers, proxies' batches do not end the wait.
func (r *Replica) await(ticker *time.Ticker, alarm *time.Timer, gathers bool) (in input) {
	var leases, calls, reads chan input
	if !gathers {
		leases, calls, reads = r.inputs.leases, r.inputs.calls, r.inputs.reads
	}
	select {
	case in = <-r.inputs.urgent:
	case in = <-leases:
	case in = <-calls:
	case in = <-reads:
	case <-ticker.C:
		in = r.tick
	case <-alarm.C:
	case <-r.ctx.Done():
	}
	return in
}

// flush writes what a pass of the loop has sent.
func (r *Replica) flush(pass time.Duration) {
	isLarge := r.node.IsLargeMaster()
	flushOutbox(&r.peers.out, isLarge)
	r.flushLinks(isLarge, pass >= longPass && r.inputs.waiting() > 0)
	r.peers.writesAside = isLarge
}

// flushOutbox encodes and writes in the caller's goroutine, or aside in another.
func flushOutbox(out *wire.Outbox, aside bool) {
	if !aside || out.Empty() {
		out.Flush()
		return
	}
	taken := out.Take()
	go taken.Flush()
}

func (r *Replica) tick(now clock.Instant) {
	if gap := r.peers.repeater.takePause(); gap > 0 {
		r.node.Paused(gap)
	}
	r.node.Tick(now)
	r.inputs.isLarge = r.node.IsLargeMaster()
	if now >= r.refreshAt {
		r.refresh(now)
	}
}

// refresh keeps the node and its surroundings in step on what changes slowly.
func (r *Replica) refresh(now clock.Instant) {
	r.refreshAt = now.Add(pb.Heartbeat)
	r.node.Durable(r.disk.store.Durable())
	r.node.SetSpace(r.watch.report(r.cfg.standby || r.disk.dir.WaitingForSpace(), r.cfg.MemoryBytes, r.cfg.Logger))
	r.unpinStore()
	r.node.NoteLoad(now, r.cpu.load(now, r.busy))
	r.crawl.measure(r.inputs.now)
	r.publishCell()
	r.status.Store(r.node.Status(now))
	r.peers.connect(r.ctx, r.node.Replicas()) // which goes by that status: see refuseOld
	r.publishMetrics(now)
}

// publishCell tells the other goroutines, and the replica's own proxy, once the node has joined a cell.
func (r *Replica) publishCell() {
	if cell := r.node.Cell(); r.cell.Load() != cell {
		r.cell.Store(cell)
		r.proxy.BelongTo(cell, r.node.Replicas())
	}
}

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
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	tick     = 10 * time.Millisecond
	queueLen = 4096
	// turn is how long the loop takes calls, and then reads, before it settles
	// them and looks for something urgent again.
	turn = 500 * time.Microsecond
	// leaseTurn gives leases most of the time if they need it (L5). But not all: a new
	// master is owed a whole fleet's at once, and must keep up its own heartbeats.
	leaseTurn = 25 * time.Millisecond
	// While they are behind they get so many turns to the others' one. A single batch
	// of changes can outlast a turn, and bring on far more acknowledgements than it.
	maxLeaseTurns = 4
	// If a pass of the loop takes this long, and more is waiting, another goroutine
	// writes to the proxies. Otherwise waking a thread costs more than it saves.
	longPass = 250 * time.Microsecond
)

// An input is something for the loop to tell the node.
type input func(now clock.Instant)

func (r *Replica) loop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	defer close(r.looped)
	defer r.flush(0) // closing a connection waits for its writer
	defer close(r.saves)
	alarm, alarmAt := time.NewTimer(tick), clock.Never
	defer alarm.Stop()
	for began := clock.Now(); r.ctx.Err() == nil; {
		now := clock.Now()
		more := r.node.Settle(now)
		if at := r.node.Deadline(); at != alarmAt && now < at && at < now.Add(tick) {
			alarmAt = at
			alarm.Reset(at.Sub(now))
		}
		r.flush(clock.Now().Sub(began))
		var first input
		if !more {
			first = r.await(ticker, alarm)
		}
		if began = clock.Now(); first != nil {
			first(began)
		}
		for n := len(r.urgent); n > 0; n-- {
			in := <-r.urgent
			in(clock.Now())
		}
		r.takeTurns()
		select {
		case <-ticker.C:
			r.tick(clock.Now())
		default:
		}
	}
}

// await returns the next input, or nil if there is only something to settle.
func (r *Replica) await(ticker *time.Ticker, alarm *time.Timer) (in input) {
	select {
	case in = <-r.urgent:
	case in = <-r.leases:
	case in = <-r.calls:
	case in = <-r.reads:
	case <-ticker.C:
		in = r.tick
	case <-alarm.C:
	case <-r.ctx.Done():
	}
	return in
}

// flush writes what a pass of the loop has sent.
func (r *Replica) flush(pass time.Duration) {
	r.toPeers.Flush()
	waiting := len(r.urgent) + len(r.leases) + len(r.calls) + len(r.reads)
	if pass < longPass || waiting == 0 || r.toProxies.Empty() {
		r.toProxies.Flush()
		return
	}
	out := r.toProxies.Take()
	go out.Flush()
}

func (r *Replica) takeTurns() {
	takeTurn(r.leases, leaseTurn)
	if r.leaseTurns++; len(r.leases) > 0 && r.leaseTurns < maxLeaseTurns {
		return
	}
	r.leaseTurns = 0
	takeTurn(r.calls, turn)
	takeTurn(r.reads, turn)
}

func takeTurn(queue chan input, turn time.Duration) {
	for end := clock.Now().Add(turn); len(queue) > 0 && clock.Now() < end; {
		in := <-queue
		in(clock.Now())
	}
}

func (r *Replica) tick(now clock.Instant) {
	r.node.Tick(now)
	if now >= r.refreshAt {
		r.refresh(now)
	}
}

// refresh keeps the node and its surroundings in step on what changes slowly.
func (r *Replica) refresh(now clock.Instant) {
	r.refreshAt = now.Add(pb.Heartbeat)
	r.node.Durable(r.disk.store.Durable())
	r.node.SetSpace(r.space())
	r.node.Busy(now, r.cpu.busyPeriod(now))
	r.entries.Connect(r.ctx, r.node.Replicas())
	r.control.Connect(r.ctx, r.node.Replicas())
	if cell := r.node.Cell(); r.cell.Swap(cell) != cell {
		r.proxy.BelongTo(cell, r.node.Replicas())
	}
	r.status.Store(r.node.Status(now))
	r.publishVitals(now)
}

// post queues an input for the loop, and reports false if that has ended.
func (r *Replica) post(queue chan input, in input) bool {
	select {
	case queue <- in:
		return true
	case <-r.ctx.Done():
		return false
	}
}

// ask runs an input in the loop, and waits until it has been run or never will be.
func (r *Replica) ask(in input) {
	ran := make(chan struct{})
	r.post(r.urgent, func(now clock.Instant) {
		in(now)
		close(ran)
	})
	select {
	case <-ran:
	case <-r.looped:
	}
}

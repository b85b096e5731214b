package replica

// One goroutine, the loop, is the node's coordinator. The others do I/O, and give what they learn to the stage that needs it:
//
//	peers' messages, and the log's writes ─────────── the consensus stage (consensus.go)
//	proxies' KeepAlives, reads and changes ────────── the master's shards (service.go)
//	the store, snapshots, links and operators ─────── the loop (queues.go)
//
// The loop never waits for I/O: what the node asks for goes to queues whose
// bounds the node keeps to. While it sleeps, another goroutine may run a pass: see inline.go.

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
	// retryAfter is the pause between passes that leave the node's deadline unmet.
	retryAfter = time.Millisecond
)

func (r *Replica) loop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	defer close(r.inputs.ended)
	defer r.shards.Close()
	defer r.planner.Close()
	defer r.aside.Close()
	defer r.closeStage()
	alarm := new(newAlarm())
	defer alarm.timer.Stop()
	r.inputs.owner.Lock() // it still has that when it ends, so no pass follows
	r.inputs.pass = func() bool { return r.ctx.Err() == nil && r.pass(alarm, false) }
	for ticked := false; r.ctx.Err() == nil; {
		if !r.pass(alarm, ticked) && !r.inputs.isDue() {
			ticked = r.await(ticker, alarm)
			continue
		}
		select {
		case <-ticker.C:
			ticked = true
		default:
			ticked = false
		}
	}
}

// pass gives the node what is waiting, and carries out what follows. It reports whether the node has more to do.
func (r *Replica) pass(alarm *alarm, ticked bool) (more bool) {
	began := time.Now()
	select {
	case <-r.inputs.wake: // this pass serves it
	default:
	}
	r.inputs.delivered.Store(false)
	defer func() { r.busy += time.Since(began) }()
	defer r.node.WorkAhead()
	r.stage.Lock()
	defer r.stage.Unlock()
	r.inputs.runWaiting(r.stage.inputs)
	r.inputs.runWaiting(r.inputs.urgent)
	now := clock.Now()
	r.stage.passedAt = now // mutant:P10-passedAt
	if ticked {
		r.tick(now)
	}
	if r.ctx.Err() != nil { // as after a Save that has failed
		return false
	}
	more = r.node.Process(now)
	r.publishCell() // before any report says that this replica has joined
	at, isLarge := r.node.Deadline(), r.node.IsLargeMaster()
	alarm.set(now, at)
	r.inputs.gathers.Store(isLarge && now < at && at <= now.Add(maxGathering))
	r.inputs.passIsShort.Store(r.node.IsQuietFollower())
	r.peers.writesAside = isLarge
	took := time.Since(began)
	r.endStep(now, took >= longPass && r.inputs.delivered.Load())
	return more
}

// hearShard takes a shard's word that it has something for another stage.
func (r *Replica) hearShard(hasAnswers, hasResults bool) {
	if hasAnswers {
		signal(r.stage.wake)
	}
	if hasResults {
		r.inputs.wakeLoop()
	}
}

// closeStage ends all steps of the consensus stage.
func (r *Replica) closeStage() {
	r.stage.Lock()
	defer r.stage.Unlock()
	r.endStep(clock.Now(), false) // closing a connection waits for its writer
	r.stage.isClosed = true
	r.stage.alarm.timer.Stop()
	close(r.writer.saves)
}

// await gives up the node until there is something to do, and reports whether that is a tick.
func (r *Replica) await(ticker *time.Ticker, alarm *alarm) (ticked bool) {
	r.inputs.release(false)
	defer r.inputs.owner.Lock()
	select {
	case <-ticker.C:
		return true
	case <-r.inputs.wake:
	case <-alarm.timer.C:
	case <-r.ctx.Done():
	}
	return false
}

// An alarm wakes the loop at the node's deadline, if that is before the next tick.
type alarm struct {
	timer *time.Timer
	at    clock.Instant
}

func newAlarm() alarm { return alarm{timer: time.NewTimer(tick), at: clock.Never} }

// set rings at once for a deadline that has passed. If the last pass had the same one, it cannot be met yet, as while the log refuses entries.
func (a *alarm) set(now, at clock.Instant) {
	switch {
	case at >= now.Add(tick):
		at = clock.Never
		if a.at != at {
			a.timer.Stop()
		}
	case at <= now && at == a.at:
		a.timer.Reset(retryAfter)
	default:
		a.timer.Reset(at.Sub(now))
	}
	a.at = at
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
	r.stage.tickedAt = now
	r.node.NoteSnapshotBytes(now, r.snapshots.received.Load())
	r.node.Tick(now)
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
	r.publishLineage(now)
	r.silent.Store(new(r.node.SilentReplicas(now)))
	r.noteCopying()
	r.status.Store(r.node.Status(now))
	r.peers.connect(r.ctx, r.node.Peers())
	r.publishMetrics(now)
	if r.node.WantsEarlier(now) {
		signal(r.wantsEarlier)
	}
}

// publishCell tells the other goroutines, and the replica's own proxy, once the node has joined a cell.
func (r *Replica) publishCell() {
	r.member.Store(r.node.ID().Member)
	if cell := r.node.Cell(); r.cell.Load() != cell {
		r.cell.Store(cell)
		r.proxy.BelongTo(cell, r.node.Replicas())
	}
}

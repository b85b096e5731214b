// Package replica runs a node against a real disk, real sockets and a real clock.
//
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
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/node"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/proxy"
	"github.com/tallowmere/bastion/internal/storage"
	"github.com/tallowmere/bastion/internal/tally"
	"github.com/tallowmere/bastion/internal/trust"
	"github.com/tallowmere/bastion/internal/wire"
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

var errStopped = errors.New("the replica has been stopped")

// An input is something for the loop to tell the node.
type input func(now clock.Instant)

// A Replica is one running member of a cell, with its embedded proxy.
type Replica struct {
	cfg      Config
	listener net.Listener
	disk     *disk
	proxy    *proxy.Proxy
	peers    wire.Mesh
	refusals *trust.Refusals

	ctx     context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	looped  chan struct{} // closed when the loop has ended
	done    chan struct{}
	err     error // why it stopped, once done is closed

	urgent, leases chan input
	calls, reads   chan input
	writes         chan consensus.Write
	saves          chan node.Save
	saving         sync.WaitGroup // the Save that is queued or under way
	staged         chan *storage.Staged
	intake         intake
	lastLink       atomic.Uint64
	status         atomic.Pointer[pb.ReplicaStatus]
	vitals         atomic.Pointer[Vitals]

	// Only the loop uses these.
	node       *node.Node
	links      map[master.LinkID]*wire.Conn
	callers    map[string]*wire.Conn // peers' connections to us
	toPeers    wire.Outbox
	toProxies  wire.Outbox
	refreshAt  clock.Instant
	logWrites  tally.Histogram
	leaseTurns int // since the others had theirs
}

// Start opens the data directory and begins to serve. With an empty directory
// the replica joins the cell and catches up; only Found begins a new one.
func Start(cfg Config) (r *Replica, err error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	r = &Replica{
		cfg: cfg, refusals: trust.NewRefusals(cfg.Logger), looped: make(chan struct{}), done: make(chan struct{}),
		urgent: make(chan input, queueLen), leases: make(chan input, queueLen),
		calls: make(chan input, queueLen), reads: make(chan input, queueLen),
		writes: make(chan consensus.Write, consensus.MaxPendingWrites),
		saves:  make(chan node.Save, 1), staged: make(chan *storage.Staged, 1),
		links: map[master.LinkID]*wire.Conn{}, callers: map[string]*wire.Conn{},
	}
	if r.disk, err = lockDisk(cfg); err != nil {
		return nil, err
	}
	if err := r.open(); err != nil {
		return nil, errors.Join(err, r.disk.close())
	}
	if r.proxy, err = proxy.Embed(r.listener.Addr(), cfg.Cell, r.node.Replicas(), cfg.Credentials, cfg.Logger); err != nil {
		return nil, errors.Join(err, r.listener.Close(), r.disk.close())
	}
	r.ctx, r.stop = context.WithCancelCause(context.Background())
	r.peers = wire.Mesh{
		Caller: wire.Caller{Dial: cfg.Credentials.ServerDialer(wire.DialerFrom(r.listener.Addr())), Cell: cfg.Cell, Replica: cfg.Name},
		Role:   pb.Hello_PEER, Log: cfg.Logger, Listen: r.hearPeer,
	}
	r.refresh(clock.Now())
	r.running.Go(r.loop)
	r.running.Go(r.writeLog)
	r.running.Go(r.writeStore)
	r.running.Go(func() { wire.Serve(r.ctx, wire.Secure(r.listener, cfg.Credentials, cfg.Logger), service{r}) })
	go r.shutDown()
	return r, nil
}

// open takes the port first, so that a mistake there leaves the disk untouched.
func (r *Replica) open() (err error) {
	if r.listener, err = wire.Listen(r.cfg.ListenAddr()); err != nil {
		return err
	}
	found, st, err := r.disk.recover()
	if err == nil {
		r.node, err = node.New(clock.Now(), node.Config{
			Consensus: consensus.Config{Name: r.cfg.Name, Seed: rand.Uint64(), ElectionTimeout: r.cfg.ElectionTimeout, LogBytes: r.cfg.LogBytes},
			Leases:    r.cfg.leases(),
			Seeds:     r.cfg.seeds(),
		}, found, st, effects{r})
	}
	if err != nil {
		_ = r.listener.Close()
	}
	return err
}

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
	r.peers.Connect(r.ctx, r.node.Replicas())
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

// effects carries out what the node asks, from within the loop.
type effects struct{ r *Replica }

func (e effects) ToPeer(m *pb.PeerMessage) { e.r.toPeer(m) }
func (e effects) Write(w consensus.Write)  { e.r.writes <- w }
func (e effects) Notice(text string)       { e.r.cfg.Logger.Info(text) }

func (e effects) ToProxy(link master.LinkID, d *pb.Downlink) {
	e.r.toProxies.Send(e.r.links[link], d, !d.Bulk)
}

func (e effects) Diverged(err error) { e.r.stop(fmt.Errorf("%w: %w", storage.ErrDamaged, err)) }

func (e effects) Save(s node.Save) {
	e.r.saving.Add(1)
	e.r.saves <- s
}

func (e effects) Fetch(f *node.Fetch) { e.r.running.Go(func() { e.r.fetch(f) }) }

func (e effects) SendSnapshot(req consensus.SnapshotRequest) {
	replicas := e.r.node.Replicas()
	e.r.running.Go(func() { e.r.sendSnapshot(req, replicas) })
}

// Addr returns the address that clients, proxies and peers connect to.
func (r *Replica) Addr() string { return r.listener.Addr().String() }

// Dialer reaches the replica's proxy from within this process.
func (r *Replica) Dialer() wire.Dialer { return r.proxy.Dialer() }

// Ready returns nil if the replica has caught up and can reach a master.
func (r *Replica) Ready() error {
	if err := context.Cause(r.ctx); err != nil {
		return err
	}
	if s := r.status.Load(); s.State == string(consensus.Unproven) {
		return fmt.Errorf("unproven: %s", s.Detail)
	}
	return r.proxy.Ready()
}

// Done is closed when the replica has stopped, by Close or by a failure.
func (r *Replica) Done() <-chan struct{} { return r.done }

// Err returns the failure that stopped the replica, if it has stopped.
func (r *Replica) Err() error {
	select {
	case <-r.done:
		return r.err
	default:
		return nil
	}
}

// Close hands over the mastership, stops the replica, and returns Err.
func (r *Replica) Close() error {
	r.stepDown()
	return r.Abort()
}

// Abort is Close without the handover: to the others it is a crash.
func (r *Replica) Abort() error {
	r.stop(errStopped)
	<-r.done
	return r.err
}

func (r *Replica) shutDown() {
	<-r.ctx.Done()
	_ = r.proxy.Close() // it cannot fail
	r.running.Wait()
	r.peers.Wait()
	if len(r.staged) > 0 {
		(<-r.staged).Discard()
	}
	switch cause := context.Cause(r.ctx); {
	case errors.Is(cause, storage.ErrDamaged):
		r.err = errors.Join(fmt.Errorf("%w; start it again, and it will repair itself from the others", cause), r.disk.quarantine(cause))
	case !errors.Is(cause, errStopped):
		r.err = cause
	}
	r.err = cmp.Or(r.err, r.disk.close())
	close(r.done)
}

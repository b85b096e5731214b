package packed

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

// lookEvery is how often a proxy is asked whether it has a master.
const lookEvery = 20 * time.Millisecond

// maxTurnFrames is as many as a real proxy reads from its clients before it sends a batch.
const maxTurnFrames = 1024

// somewhere is every session's address, which the master is told and keeps.
var somewhere = netip.MustParseAddrPort("192.0.2.1:50000")

// A host is one proxy, through all its restarts. One goroutine at a time may signal it.
type host struct {
	Proxy
	system *System
	log    *slog.Logger
	run    atomic.Pointer[run]
	resume chan struct{} // nil unless it is paused
}

// A run is a proxy from its start until it is killed, with the frames on their way to and from it.
type run struct {
	host  *host
	proxy *proxy.Proxy

	up   *queue // to the proxy
	down *queue // to the sessions

	clients                                atomic.Int64
	hasCell, hasMaster, isPaused, isKilled atomic.Bool
	resumedAt                              atomic.Int64 // the clock.Instant at which its last pause ended

	links   []message // by relay.ClientID, each with no frame, or zero; guarded by the proxy's lock
	stop    context.CancelFunc
	running sync.WaitGroup
}

// A link stands for one connection of a session to a proxy.
type link struct {
	client *client
	run    *run

	// These belong to carryUp.
	id     relay.ClientID
	handle relay.Handle
}

// A message is a frame on a link, or its beginning or end. With nothing set it is the end.
type message struct {
	link     *link
	client   *client // the link's, so that it can be fetched without that
	hello    *pb.Hello
	toProxy  *pb.ClientFrame
	toClient *pb.ServerFrame
}

func (h *host) signal(signal cell.Signal) error {
	switch signal {
	case cell.Restart:
		return h.start()
	case cell.Kill:
		h.kill()
	case cell.Pause:
		h.pause()
	case cell.Resume:
		h.unpause()
	default:
		return fmt.Errorf("there is no signal %q", signal)
	}
	return nil
}

func (h *host) start() error {
	p, err := proxy.Start(proxy.Config{Listen: h.Addr, Cell: h.system.Replicas, Zone: h.Zone, Credentials: h.system.credentials, Logger: h.log})
	if err != nil {
		return fmt.Errorf("start %s: %w", h.Name, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &run{host: h, proxy: p, up: newQueue(), down: newQueue(), stop: stop}
	p.WithLocals(func(locals proxy.Locals) { locals.DeliverAll(r.deliver) })
	r.running.Go(func() { r.carryUp(ctx) })
	r.running.Go(func() { r.carryDown(ctx) })
	r.running.Go(func() { r.lookForMaster(ctx) })
	h.run.Store(r)
	return nil
}

// kill breaks the proxy's links. If it was paused, as when the power is cut, its sessions are not told.
func (h *host) kill() {
	r := h.run.Load()
	if r == nil || r.isKilled.Swap(true) {
		return
	}
	isSilent := h.resume != nil
	r.stop()
	h.unpause()
	r.proxy.Halt()
	r.running.Wait()
	unsent := r.up.close()
	r.down.close()
	if isSilent {
		return
	}
	for _, m := range slices.Concat(r.links, unsent) {
		if l := m.link; l != nil {
			l.client.take(message{link: l}, readClock())
		}
	}
}

// pause holds the proxy's lock, without which it does nothing.
func (h *host) pause() {
	r, resume := h.run.Load(), make(chan struct{})
	if h.resume != nil || r.isKilled.Load() {
		return
	}
	h.resume = resume
	r.isPaused.Store(true)
	r.running.Go(func() { r.proxy.WithLocals(func(proxy.Locals) { <-resume }) })
}

func (h *host) unpause() {
	if h.resume == nil {
		return
	}
	r := h.run.Load()
	r.resumedAt.Store(int64(readClock()))
	r.isPaused.Store(false)
	close(h.resume)
	h.resume = nil
}

// answers reports whether the proxy would welcome a client.
func (r *run) answers() bool { return r.hasCell.Load() && !r.isPaused.Load() && !r.isKilled.Load() }

func (r *run) lookForMaster(ctx context.Context) {
	for clock.Sleep(ctx, lookEvery) {
		isReady := r.proxy.Ready() == nil
		r.hasMaster.Store(isReady)
		if isReady {
			r.hasCell.Store(true)
		}
	}
}

// carryUp passes sessions' frames to the proxy in turns, as its poller would from their sockets. So the master gets batches of the usual size.
func (r *run) carryUp(ctx context.Context) {
	var batch []message
	var restedUntil clock.Instant
	for r.up.await(ctx) {
		var since clock.Instant
		batch, since = r.up.take(batch)
		began := readClock()
		var turn time.Duration
		for rest := batch; len(rest) > 0; {
			part := rest[:min(len(rest), maxTurnFrames)]
			rest = rest[len(part):]
			r.proxy.WithLocals(func(locals proxy.Locals) {
				r.passUp(locals, part)
				turn = locals.TurnLength(len(batch))
			})
		}
		r.up.finish()
		now := readClock()
		r.noteDelay(len(batch), max(since, restedUntil), now)
		restedUntil = began.Add(turn)
		if now < restedUntil {
			time.Sleep(restedUntil.Sub(now))
		}
	}
}

func (r *run) passUp(locals proxy.Locals, batch []message) {
	for i, m := range batch {
		for _, next := range prefetch.Next(batch, i) {
			prefetch.Object(next.link)
			prefetch.Object(next.toProxy)
		}
		for _, next := range prefetch.Next(batch, i) {
			prefetch.Object(next.link.handle)
		}
		switch l := m.link; {
		case m.toProxy != nil:
			locals.SendFrom(l.handle, m.toProxy)
			recycle(m.toProxy)
		case m.hello != nil:
			l.id = locals.Connect(m.hello, somewhere, nil)
			l.handle = locals.Handle(l.id)
			r.links = append(r.links, make([]message, int(l.id)+1-len(r.links))...)
			r.links[l.id] = message{link: l, client: l.client}
		default:
			locals.Disconnect(l.id)
			r.links[l.id] = message{}
		}
	}
}

// deliver drops what is for a connection to the proxy's port. Only other proxies come there, to ask if it has a master.
func (r *run) deliver(id relay.ClientID, f *pb.ServerFrame) {
	if int(id) < len(r.links) && r.links[id].link != nil {
		m := r.links[id]
		m.toClient = f
		r.down.put(m)
	}
}

func (r *run) carryDown(ctx context.Context) {
	var batch []message
	for r.down.await(ctx) {
		var since clock.Instant
		batch, since = r.down.take(batch)
		for i, m := range batch {
			for _, next := range ahead(batch, i, 3) {
				next.client.prefetch()
			}
			for _, next := range ahead(batch, i, 1) {
				prefetch.Object(next.client.hitsUntil.Load())
			}
			m.client.take(m, readClock())
		}
		r.down.finish()
		r.noteDelay(len(batch), since, readClock())
	}
}

// isBehind reports whether a frame has been waiting for long, either way.
func (r *run) isBehind(now clock.Instant) bool {
	const long = 50 * time.Millisecond
	return now.Sub(min(r.up.oldest(), r.down.oldest())) > long
}

// noteDelay leaves out the time for which the proxy was paused.
func (r *run) noteDelay(frames int, since, until clock.Instant) {
	if !r.isKilled.Load() {
		r.host.system.NoteDelay(frames, until.Sub(max(since, clock.Instant(r.resumedAt.Load()))))
	}
}

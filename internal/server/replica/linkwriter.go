package replica

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A link on which longBacklog bytes wait may be stalled.
const longBacklog = 64 << 10

// A downlink is a batch on its way to a proxy.
type downlink struct {
	conn  *wire.Conn
	batch *pb.Downlink
	share int // of the memory for queued answers; see pb.Downlink.Shed
}

// A recycled batch has its memory used again as soon as it has been encoded.
type recycled struct{ *pb.Downlink }

// Encoded implements wire.Disposable.
func (r recycled) Encoded() { r.Recycle() }

// A linkWriter measures, encodes and writes the batches of some of the links, in order. It never waits for
// the network. When it is behind, all that has gathered for a link goes in one write, so it catches up.
type linkWriter struct {
	added []downlink // since the last flush; the consensus stage's lock guards it

	mu      sync.Mutex
	queued  []downlink
	running bool

	// These belong to whoever runs it, and are kept only for their memory.
	taken []downlink
	out   wire.Outbox

	busy atomic.Int64 // nanoseconds
}

func newLinkWriters() []linkWriter { return make([]linkWriter, max(runtime.GOMAXPROCS(0)*3/8, 1)) }

// flushLinks starts to write what has been added: each writer in its own goroutine if the
// cell is large, and otherwise all in one, which is the caller's unless it has more pressing work.
func (r *Replica) flushLinks(isLarge, isPressed bool) {
	var started []*linkWriter
	for i := range r.toProxies {
		switch w := &r.toProxies[i]; {
		case !w.queueAdded():
		case isLarge:
			r.aside.Go(func() { w.run(&r.writePace) })
		case isPressed:
			started = append(started, w)
		default:
			w.run(nil)
		}
	}
	if len(started) > 0 {
		r.aside.Go(func() {
			for _, w := range started {
				w.run(nil)
			}
		})
	}
}

// queueAdded reports whether the caller must have the writer run.
func (w *linkWriter) queueAdded() (mustRun bool) {
	if len(w.added) == 0 {
		return false
	}
	w.mu.Lock()
	w.queued = append(w.queued, w.added...)
	wasRunning := w.running
	w.running = true
	w.mu.Unlock()

	clear(w.added)
	w.added = w.added[:0]
	return !wasRunning
}

// run rests between its writes if it is given a pace.
func (w *linkWriter) run(pace *linkPace) {
	for queued := w.take(); len(queued) > 0; queued = w.take() {
		began := time.Now()
		for i, d := range queued {
			if i+1 < len(queued) {
				prefetch.Object(queued[i+1].batch)
			}
			w.send(d)
		}
		writes := w.out.Len()
		w.out.Flush()
		clear(queued)
		w.busy.Add(int64(time.Since(began)))
		if pace != nil {
			time.Sleep(pace.restAfter(clock.Now(), writes))
		}
	}
}

func (w *linkWriter) send(d downlink) {
	d.batch.Prefetch()
	for part := range d.batch.Split {
		backlog := d.conn.Queued()
		part.Shed(backlog, d.share)
		if backlog >= longBacklog {
			part.DropSpareRoom()
		}
		w.out.Send(d.conn, recycled{part}, !part.Bulk)
	}
}

// take empties the queue. If that was empty already, the caller is no longer the one that is running.
func (w *linkWriter) take() []downlink {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.taken, w.queued = w.queued, w.taken[:0]
	w.running = len(w.taken) > 0
	return w.taken
}

package replica

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A downlink is a batch on its way to a proxy.
type downlink struct {
	conn  *wire.Conn
	batch *pb.Downlink
	share int // of the memory for queued answers; see pb.Downlink.Shed
}

// A linkWriter measures, encodes and writes the batches of some of the links, in order. It never waits for
// the network. When it is behind, all that has gathered for a link goes in one write, so it catches up.
type linkWriter struct {
	added []downlink // since the last flush; only the loop uses it

	mu      sync.Mutex
	queued  []downlink
	running bool

	busy atomic.Int64 // nanoseconds
}

func newLinkWriters() []linkWriter { return make([]linkWriter, max(runtime.GOMAXPROCS(0)*3/8, 1)) }

// flush starts to write what has been added: in the caller's goroutine, or aside in another.
func (w *linkWriter) flush(aside bool, goroutines *sync.WaitGroup) {
	if len(w.added) == 0 {
		return
	}
	w.mu.Lock()
	w.queued = append(w.queued, w.added...)
	wasRunning := w.running
	w.running = true
	w.mu.Unlock()

	clear(w.added)
	w.added = w.added[:0]
	switch {
	case wasRunning:
	case aside:
		goroutines.Go(w.run)
	default:
		w.run()
	}
}

func (w *linkWriter) run() {
	for queued := w.take(); len(queued) > 0; queued = w.take() {
		began := time.Now()
		var out wire.Outbox
		for _, d := range queued {
			for part := range d.batch.Split {
				part.Shed(d.conn.Queued(), d.share)
				out.Send(d.conn, part, !part.Bulk)
			}
		}
		out.Flush()
		w.busy.Add(int64(time.Since(began)))
	}
}

// take empties the queue. If that was empty already, the caller is no longer the one that is running.
func (w *linkWriter) take() []downlink {
	w.mu.Lock()
	defer w.mu.Unlock()
	queued := w.queued
	w.queued = nil
	w.running = len(queued) > 0
	return queued
}

package wire

import (
	"runtime"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const (
	// inlineBytes is the most that Flush writes to one connection itself.
	inlineBytes = 64 << 10
	// inlineConns is how many connections Flush writes to itself, in a
	// millisecond or so. More are a fan-out.
	inlineConns = 128
	// To copy bytesPerWrite takes about as long as to make one small write.
	bytesPerWrite = 4 << 10
	// minWriterWork is the fewest such writes that are worth a goroutine.
	minWriterWork = 48
	// fewWrites take about as long as it does to wake a thread.
	fewWrites = 16
)

// An Outbox gathers what one step of a core sends, to be written after it.
//
// Conn.Send starts a goroutine, and waking a thread for that costs more than
// the write does. Flush instead writes from the calling goroutine, whatever the
// sockets take without blocking. The zero Outbox is empty.
type Outbox struct {
	conns []*Conn
	bytes int // of the frames that made them its to write
}

// Send is Conn.Send, but nothing may be written before Flush.
func (o *Outbox) Send(c *Conn, m pb.Message, urgent bool) { o.add(c, frame{m, m.SizeVT()}, urgent) }

func (o *Outbox) add(c *Conn, f frame, urgent bool) {
	if c.enqueue(f, urgent) {
		o.conns, o.bytes = append(o.conns, c), o.bytes+f.size
	}
}

// Take empties the Outbox into another, to be flushed outside a lock.
func (o *Outbox) Take() Outbox {
	taken := *o
	*o = Outbox{}
	return taken
}

// Len returns to how many connections Flush will write.
func (o *Outbox) Len() int { return len(o.conns) }

// Empty reports whether Flush has nothing to do.
func (o *Outbox) Empty() bool { return len(o.conns) == 0 }

// Flush starts to write all that has been sent. It never waits for the network.
func (o *Outbox) Flush() {
	if o.work() <= inlineConns || len(o.conns) == 1 {
		flushAll(o.conns)
		*o = Outbox{conns: slices.Delete(o.conns, 0, len(o.conns))}
		return
	}
	taken := o.Take()
	taken.startWriters(func(job func()) { go job() })
}

// work returns how many small writes would take as long as all that has been sent.
func (o *Outbox) work() int { return len(o.conns) + o.bytes/bytesPerWrite }

// startWriters leaves threads to read the answers, or all else would queue behind them.
func (o *Outbox) startWriters(start func(job func())) {
	writers := max(min(runtime.GOMAXPROCS(0)/2, o.work()/minWriterWork), 1)
	for share := range slices.Chunk(o.conns, (len(o.conns)+writers-1)/writers) {
		start(func() { flushAll(share) })
	}
}

// FlushAside is Flush for a caller with more pressing work. It leaves all but a few writes to some workers.
func (o *Outbox) FlushAside(workers *Workers) {
	if len(o.conns) <= fewWrites {
		o.Flush()
		return
	}
	taken := o.Take()
	taken.startWriters(workers.do)
}

func flushAll(conns []*Conn) {
	if len(conns) == 0 {
		return
	}
	conns[0].Prefetch()
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	for i, c := range conns {
		if i+2 < len(conns) {
			prefetch.Object(conns[i+2])
		}
		if i+1 < len(conns) {
			conns[i+1].Prefetch()
		}
		c.flush(buf)
	}
}

// flush writes what it can at once, and leaves the rest to a goroutine.
func (c *Conn) flush(buf *[]byte) {
	for room := inlineBytes; ; room -= len(*buf) {
		c.mu.Lock()
		small := c.queued <= room && !c.needsBursts()
		c.mu.Unlock()
		if !small || c.socket == nil || c.socket.backlogged() {
			go c.write()
			return
		}
		if !c.writeSome(buf) {
			return
		}
	}
}

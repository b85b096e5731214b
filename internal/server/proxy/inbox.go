package proxy

import (
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const (
	// From so many frames on, a reader passes them to the relay if nobody else is using that.
	inboxBatch = 16
	// From so many bytes on, it waits to do so. The relay has yet to charge anybody for them.
	maxInboxBytes = 32 << 10
)

// An inbox has clients' frames that have been decoded, in order, until the relay takes them. Were each reader to take
// the proxy's lock for each frame, they would spend more time passing the relay's memory from core to core than using it.
type inbox struct {
	mu     sync.Mutex
	frames []arrival
	bytes  int // that they had on the wire

	spare []arrival // the memory of the last batch; guarded by the proxy's lock
}

type arrival struct {
	from     relay.Handle
	frame    *pb.ClientFrame // from clientFrames
	readWait time.Duration
}

var clientFrames = sync.Pool{New: func() any { return new(pb.ClientFrame) }}

// accept has the relay given a frame, in the next step or sooner.
func (p *Proxy) accept(a arrival, size int) {
	in := &p.inbox
	in.mu.Lock()
	in.frames = append(in.frames, a)
	in.bytes += size
	frames, bytes := len(in.frames), in.bytes
	in.mu.Unlock()
	if bytes >= maxInboxBytes {
		p.mu.Lock()
	} else if frames < inboxBatch || !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	p.emptyInbox()
}

// emptyInbox gives the relay all that is in the inbox, and sets p.now. It is used under p.mu.
func (p *Proxy) emptyInbox() {
	in := &p.inbox
	in.mu.Lock()
	batch := in.frames
	in.frames = in.spare
	in.bytes = 0
	in.mu.Unlock()
	p.now = clock.Now() // only now, so that no frame in the batch was sent later (C10)
	for i, a := range batch {
		for _, next := range prefetch.Next(batch, i) {
			prefetch.Object(next.frame)
			prefetch.Object(next.from)
		}
		for _, next := range prefetch.Next(batch, i) {
			if len(next.frame.Requests) > 0 {
				prefetch.Object(next.frame.Requests[0])
			}
		}
		p.relay.SetReadWait(a.from, a.readWait)
		p.relay.FromHandle(p.now, a.from, a.frame)
		*a.frame = pb.ClientFrame{}
		clientFrames.Put(a.frame)
	}
	clear(batch)
	in.spare = batch[:0]
}

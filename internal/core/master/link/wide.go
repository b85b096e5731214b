package link

import (
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/pb"
)

// A wideQueue has the wide invalidations that a link's shard has yet to send. The shard
// looks here after it has made its renewals and before it sends them, so none overtakes one (C10).
type wideQueue struct {
	mu      sync.Mutex
	fanouts []*pb.Fanout
	hasAny  atomic.Bool
}

// SendWide implements wide.Link. The link's shard may be running, and must be made to flush.
func (l *Link) SendWide(f *pb.Fanout) {
	q := &l.wide
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fanouts = append(q.fanouts, f)
	q.hasAny.Store(true)
}

func (q *wideQueue) take() []*pb.Fanout {
	if !q.hasAny.Load() {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	fanouts := q.fanouts
	q.fanouts = nil
	q.hasAny.Store(false)
	return fanouts
}

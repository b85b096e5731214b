package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// repeatEvery is how often a follower hears that its master is alive.
const repeatEvery = 10 * time.Millisecond

// minRepeatTime is the least that a loop must be stuck for to be deposed. An overloaded
// one can take half of that over a pass, and a successor would have more to do.
const minRepeatTime = time.Second

// A repeater sends each follower the master's last heartbeat again and again, from
// a goroutine of its own. So the followers can use a short timeout for a master that
// has stopped altogether, and still bear with one whose loop has a long step to take.
type repeater struct {
	// timeout is for how long after a pass of the loop heartbeats are sent. A loop that is stuck for longer is deposed.
	timeout time.Duration
	wake    chan struct{} // says that beats is no longer empty
	pause   atomic.Int64  // see takePause

	mu    sync.Mutex
	beats map[string]beat // by follower
}

type beat struct {
	message     *pb.PeerMessage
	conn        *wire.Conn
	from, until clock.Instant
}

func newRepeater(timeout time.Duration) *repeater {
	return &repeater{timeout: max(timeout, minRepeatTime), wake: make(chan struct{}, 1), beats: map[string]beat{}}
}

// repeat takes a heartbeat that is being sent on conn, and when the loop was last known to be running.
func (r *repeater) repeat(heartbeat *pb.PeerMessage, conn *wire.Conn, passedAt clock.Instant) {
	again := proto.CloneOf(heartbeat)
	again.Repeated = true
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.beats) == 0 && len(r.wake) == 0 {
		r.wake <- struct{}{}
	}
	now := clock.Now()
	r.beats[heartbeat.To] = beat{message: again, conn: conn, from: now.Add(consensus.RepeatDelay(heartbeat)), until: passedAt.Add(r.timeout)}
}

func (r *repeater) run(ctx context.Context) {
	for {
		select {
		case <-r.wake:
		case <-ctx.Done():
			return
		}
		for asleep := time.Now(); clock.Sleep(ctx, repeatEvery); asleep = time.Now() {
			if gap := time.Since(asleep); gap >= consensus.MinPause {
				r.pause.Store(int64(gap))
			}
			out := r.due(clock.Now())
			if out == nil {
				break
			}
			out.Flush()
		}
	}
}

// takePause returns for how long the repeater last overslept, or zero if it has not since the last call.
// It waits for no loop, so that is time for which the process was kept from running.
func (r *repeater) takePause() time.Duration { return time.Duration(r.pause.Swap(0)) }

// due returns the heartbeats to send, or nil if there are none left to repeat.
func (r *repeater) due(now clock.Instant) *wire.Outbox {
	r.mu.Lock()
	defer r.mu.Unlock()
	var out wire.Outbox
	for name, b := range r.beats {
		switch {
		case now >= b.until:
			delete(r.beats, name)
		case now >= b.from:
			out.Send(b.conn, b.message, false)
		}
	}
	if len(r.beats) == 0 {
		return nil
	}
	return &out
}

package bastion

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// settle is how long a client that could not move stays where it is.
const settle = 30 * time.Second

// A move looks for a new connection while the old one is still in use, and
// hangs that up only when it has found one. What was unanswered is then sent
// again, as after any break (P8), so the application notices nothing.
type move struct {
	cancel   context.CancelFunc
	draining bool
	done     chan struct{}
	found    line // once done is closed
}

// consider starts to do as a proxy asks, unless there is reason not to. It
// returns the move that is now the latest.
func (k *connector) consider(ctx context.Context, asked *pb.Move, latest *move, from *wire.Conn, secret uint64) *move {
	to, now := k.book.destinations(asked), clock.Now()
	if len(to) == 0 || !asked.Draining && now < k.settledUntil || latest != nil && latest.draining {
		return latest
	}
	if latest != nil && latest.end().conn != nil {
		return latest // it has just succeeded
	}
	k.settledUntil = now.Add(settle) // arrive lifts it
	m := &move{draining: asked.Draining, done: make(chan struct{})}
	ctx, m.cancel = context.WithCancel(ctx)
	go func(c caller) {
		defer close(m.done)
		// Unless anywhere will do, an address that from here leads somewhere else is no good.
		m.found = c.seek(ctx, to, secret, func(l line) bool { return m.draining || l.welcome.Addr == l.addr })
		if m.found.conn != nil {
			from.Hangup()
		}
	}(k.caller)
	return m
}

// seek returns the first good line to be had, if any.
func (c caller) seek(ctx context.Context, to []string, secret uint64, good func(line) bool) line {
	for _, addr := range to {
		attempt, cancel := context.WithTimeout(ctx, dialTimeout)
		l, err := c.call(attempt, addr, secret)
		cancel()
		switch {
		case ctx.Err() != nil && err != nil:
			return line{}
		case err != nil:
		case good(l):
			return l
		default:
			l.conn.Close()
		}
	}
	return line{}
}

func (m *move) end() line {
	m.cancel()
	<-m.done
	return m.found
}

// arrive ends a move, which may be nil, and returns the line that it found, or else the one that a search did.
func (k *connector) arrive(m *move, found line) line {
	if m != nil && m.end().conn != nil {
		if found.conn != nil {
			found.conn.Close()
		}
		k.settledUntil, found = 0, m.found
	}
	if found.conn != nil {
		k.learn(found)
		k.book.tried(found.addr)
	}
	return found
}

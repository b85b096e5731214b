package bastion

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// moveCooldown is how long a client that could not move stays where it is.
const moveCooldown = 30 * time.Second

// A move looks for a new connection while the old one is still in use, and
// hangs that up only when it has found one. What was unanswered is then sent
// again, as after any break (P8), so the application notices nothing.
type move struct {
	cancel   context.CancelFunc
	draining bool
	done     chan struct{}
	found    dialResult // once done is closed
}

// startMove starts to do as a proxy asks, unless there is reason not to. It
// returns the move that is now the latest.
func (k *connector) startMove(ctx context.Context, asked *pb.Move, latest *move, from *wire.Conn, secret uint64) *move {
	to, now := k.book.destinations(asked), clock.Now()
	if len(to) == 0 || !asked.Draining && now < k.cooldownUntil || latest != nil && latest.draining {
		return latest
	}
	if latest != nil && latest.end().conn != nil {
		return latest // it has just succeeded
	}
	k.cooldownUntil = now.Add(moveCooldown) // finishMove lifts it
	m := &move{draining: asked.Draining, done: make(chan struct{})}
	ctx, m.cancel = context.WithCancel(ctx)
	queue := addressQueue{untried: to, replicas: k.book.knownReplicas()}
	go func(c dialer) {
		defer close(m.done)
		// Unless anywhere will do, an address that from here leads somewhere else is no good. Nor is
		// a proxy that has lost its master since the list of proxies was made.
		m.found = c.dialFirst(ctx, queue, secret, func(l dialResult) bool {
			return m.draining || l.welcome.Addr == l.addr && !l.welcome.NoMaster
		})
		if m.found.conn != nil {
			from.Hangup()
		}
	}(k.dialer)
	return m
}

// dialFirst returns the first good connection to be had, if any.
func (c dialer) dialFirst(ctx context.Context, to addressQueue, secret uint64, good func(dialResult) bool) dialResult {
	dial := func(ctx context.Context, addr string) (dialResult, error) { return c.dial(ctx, addr, secret) }
	for len(to.untried) > 0 && ctx.Err() == nil {
		r := &race{dial: dial, queue: &to, connectTimeout: dialTimeout, handshakeTimeout: dialTimeout, roundTrip: c.roundTrip}
		r.run(ctx)
		switch {
		case r.winner == nil || r.winner.err != nil:
		case good(r.winner.result):
			return r.winner.result
		default:
			r.winner.result.conn.Close()
		}
	}
	return dialResult{}
}

func (m *move) end() dialResult {
	m.cancel()
	<-m.done
	return m.found
}

// finishMove ends a move, which may be nil, and returns the connection that it found, or else the one that a search did.
func (k *connector) finishMove(m *move, found dialResult) dialResult {
	if m != nil && m.end().conn != nil {
		if found.conn != nil {
			found.conn.Close()
		}
		k.cooldownUntil, found = 0, m.found
	}
	if found.conn != nil {
		k.learn(found)
		k.book.tried(found.addr)
	}
	return found
}

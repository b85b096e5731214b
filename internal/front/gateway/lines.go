package gateway

// An agent's server is across the network. A connection for each call would cost several round trips, and
// would leave a port unusable for a minute. So an agent keeps a caller's connections for its next calls.
//
// A line carries one exchange at a time, and is kept only if that was answered. Nothing is sent on an idle one, so it renews nothing (L2).

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
)

const (
	// lineLingers is longer than the default time between a caller's KeepAlives.
	lineLingers = 5 * time.Second
	// A kept line is taken for dead if a pong is so late, and three times as late as its greeting took.
	leastLinePatience = 250 * time.Millisecond
)

// A line is a connection to a server in the name of one session.
type line struct {
	*wire.Conn
	session  uint64
	route    context.Context
	patience time.Duration
	seen     uint64 // as its caller gave for the hello

	// repeatedThrough is the highest request that was sent more than once. A second reply to such a one may
	// still come, and could be taken for the reply to another request with the same number.
	repeatedThrough uint64
	expiry          *time.Timer // while it is idle
}

// Lines keeps connections between calls. A nil Lines keeps none. It is safe for concurrent use.
type Lines struct {
	most  int
	route func() context.Context
	doubt func(context.Context) (stop func() bool)

	mu   sync.Mutex
	open int                // in use, or idle
	idle map[uint64][]*line // by session, the latest last; nil once closed
}

// NewLines returns a Lines that closes idle connections so as to have no more than so many open.
// Route returns a context that ends when another server is to be used. Doubt is called as a kept
// connection is used again, and its result once the server has been heard.
func NewLines(most int, route func() context.Context, doubt func(context.Context) (stop func() bool)) *Lines {
	return &Lines{most: most, route: route, doubt: doubt, idle: map[uint64][]*line{}}
}

// Close closes the idle connections, and keeps no more.
func (ls *Lines) Close() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for session := range ls.idle {
		ls.closeIdle(session)
	}
	ls.idle = nil
}

// take returns an idle line that can carry a request with that number, or a KeepAlive if that is zero. It may return nil.
func (ls *Lines) take(session, request uint64) *line {
	if ls == nil {
		return nil
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range slices.Backward(ls.idle[session]) {
		if l.route.Err() == nil && (request == 0 || request > l.repeatedThrough) {
			ls.removeIdle(l)
			return l
		}
	}
	return nil
}

// newLine returns one that has yet to be given its connection, and must be passed to discard or keep.
func (ls *Lines) newLine(session uint64) *line {
	l := &line{session: session}
	if ls == nil {
		return l
	}
	l.route = ls.route()
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.open++
	for other := range ls.idle {
		if ls.open <= ls.most {
			break
		}
		ls.closeIdle(other)
	}
	return l
}

// keep takes a line whose exchange has been answered.
func (ls *Lines) keep(l *line) {
	if ls == nil || l.session == 0 {
		ls.discard(l)
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.idle == nil {
		l.Close()
		return
	}
	ls.idle[l.session] = append(ls.idle[l.session], l)
	l.expiry = time.AfterFunc(lineLingers, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if ls.removeIdle(l) {
			ls.open--
			l.Close()
		}
	})
}

func (ls *Lines) discard(l *line) {
	if l.Conn != nil {
		l.Close()
	}
	if ls != nil {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		ls.open--
	}
}

// distrust closes a session's idle lines, since whatever has ended one of them may have ended all.
func (ls *Lines) distrust(session uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.closeIdle(session)
}

// closeIdle is used under ls.mu.
func (ls *Lines) closeIdle(session uint64) {
	for _, l := range ls.idle[session] {
		l.expiry.Stop()
		l.Close()
		ls.open--
	}
	delete(ls.idle, session)
}

// removeIdle reports whether the line was idle. It is used under ls.mu.
func (ls *Lines) removeIdle(l *line) bool {
	idle := ls.idle[l.session]
	i := slices.Index(idle, l)
	if i < 0 {
		return false
	}
	l.expiry.Stop()
	if len(idle) == 1 {
		delete(ls.idle, l.session)
	} else {
		ls.idle[l.session] = slices.Delete(idle, i, i+1)
	}
	return true
}

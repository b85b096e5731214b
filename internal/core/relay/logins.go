package relay

// An Open is cheap, but its client then joins a group and fills a cache, and a whole fleet may start at once.
// So Opens wait here, where a client costs least, and only a window of them is at the master: see loginwindow.go.
// Each principal has its own queue and window, so that none can keep another from logging in (P11).

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// One turn in latecomersTurn goes to the newest client, if it came latecomerAfter the oldest.
const (
	latecomersTurn = 4
	latecomerAfter = time.Second
)

// loginQueues has the principals that have lately had Opens unanswered.
type loginQueues struct {
	byPrincipal map[string]*loginQueue
	quickest    time.Duration // that the master has answered an Open; zero until it has
	waiting     int           // in all queues
}

type loginQueue struct {
	clients []*client // oldest first; some have left
	pruneAt int       // the length at which to drop those
	turns   int       // that have been given

	window   loginWindow
	atMaster int           // Opens that have had their turn, and no answer
	movedAt  clock.Instant // when the queue was made, or an Open was last answered
	crowd    int           // the most that have waited since none did
}

// add queues a client's Open, unless the window has room for it. It reports whether it did.
func (l *loginQueues) add(now clock.Instant, c *client) bool {
	q := l.byPrincipal[c.principal.GetName()]
	if q == nil {
		q = &loginQueue{window: loginWindow{size: firstLoginWindow}, movedAt: now}
		l.byPrincipal[c.principal.GetName()] = q
	}
	if len(q.clients) == 0 && q.hasRoom() {
		q.atMaster++
		q.crowd, q.window.found = 0, 0
		return false
	}
	if len(q.clients) >= q.pruneAt {
		q.clients = slices.DeleteFunc(q.clients, func(c *client) bool { return !c.awaitsLogin })
		q.pruneAt = 2*len(q.clients) + minPruned
	}
	q.clients = append(q.clients, c)
	q.crowd = max(q.crowd, len(q.clients))
	c.awaitsLogin = true
	l.waiting++
	return true
}

func (q *loginQueue) hasRoom() bool { return float64(q.atMaster) < q.window.size }

// next returns a client of a principal whose turn has come, or nil.
func (l *loginQueues) next(principal string) *client {
	for q := l.byPrincipal[principal]; len(q.clients) > 0 && q.hasRoom(); {
		if c := q.pop(); c.awaitsLogin {
			c.awaitsLogin = false
			l.waiting--
			q.atMaster++
			return c
		}
	}
	return nil
}

// pop takes the oldest client, but now and then one that has come long after it. A service that restarts then need not wait for its whole fleet.
func (q *loginQueue) pop() *client {
	oldest, newest := q.clients[0], q.clients[len(q.clients)-1]
	q.turns++
	if q.turns%latecomersTurn == 0 && newest.connectedAt.Sub(oldest.connectedAt) >= latecomerAfter {
		q.clients = slices.Delete(q.clients, len(q.clients)-1, len(q.clients))
		return newest
	}
	q.clients[0] = nil
	q.clients = q.clients[1:]
	return oldest
}

// remove forgets a client's Open, which has been answered or given up.
func (l *loginQueues) remove(c *client) {
	if !c.awaitsLogin {
		l.byPrincipal[c.principal.GetName()].atMaster--
		return
	}
	c.awaitsLogin = false
	l.waiting--
}

// paceLogins learns from a call that has been answered.
func (r *Relay) paceLogins(c *client, k *call) {
	l, took := &r.logins, max(r.now.Sub(k.queuedAt), 1)
	switch {
	case k.Open != nil:
		l.quickest = min(cmp.Or(l.quickest, took), took)
		q := l.byPrincipal[c.principal.GetName()]
		q.movedAt = r.now
		if len(q.clients) > 0 { // otherwise the window is not what holds anybody back
			q.window.adjust(r.now, took, l.quickest, q.crowd)
		}
	case k.Read.GetFirst():
		if q := l.byPrincipal[c.principal.GetName()]; q != nil {
			q.window.firstReads.add(r.now, took)
		}
	case k.Change != nil && k.kind() == kindJoin:
		if q := l.byPrincipal[c.principal.GetName()]; q != nil {
			q.window.joins.add(r.now, took)
		}
	}
}

// isWorthWaiting reports whether a client is in a queue that moves.
func (l *loginQueues) isWorthWaiting(now clock.Instant, c *client) bool {
	return c.awaitsLogin && now.Sub(l.byPrincipal[c.principal.GetName()].movedAt) < stuckAfter
}

func (l *loginQueues) forgetIdle(now clock.Instant) {
	maps.DeleteFunc(l.byPrincipal, func(_ string, q *loginQueue) bool { return q.atMaster == 0 && now.Sub(q.movedAt) >= stuckAfter })
}

// startLogin passes a new Open on, or tells its client that it waits.
func (r *Relay) startLogin(c *client) {
	if !r.logins.add(r.now, c) {
		r.forward(c, c.opening)
	} else if pong := r.pongFor(c); pong.Stay {
		r.out.ToClient(c.id, pong, true)
	}
}

// endLogin gives the place of a client's Open to the next.
func (r *Relay) endLogin(c *client) {
	r.logins.remove(c)
	principal := c.principal.GetName()
	for next := r.logins.next(principal); next != nil; next = r.logins.next(principal) {
		next.opening.queuedAt = r.now
		if !next.sawLostPast { // which is about to be hung up on (R2)
			r.forward(next, next.opening)
		}
	}
}

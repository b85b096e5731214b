package bastion

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
)

// dialStagger lets a search begin two dials to proxies and five to replicas within the second that it is sure to have.
const dialStagger = 125 * time.Millisecond

// A searcher looks for another connection whenever the session doubts the present one,
// which is kept meanwhile. It hangs that up only if another server answers while the
// doubt lasts, or the same server if the session has asked for any new connection.
// So a client that is slow itself, or far from every server, stays where it is.
//
// It lasts as long as one connection, and for so long the driver's mu guards
// both it and its connector's dialer and address book.
type searcher struct {
	connector *connector
	from      dialResult

	unreachable []string // the replicas that the proxy has just said that it cannot reach

	cancel  context.CancelFunc // ends the latest search; nil if there has been none
	running sync.WaitGroup
	won     sync.Once
	found   dialResult // once running has been waited for
}

// do starts or stops a search, as the session asks.
func (s *searcher) do(search session.Search, secret uint64) {
	if search == session.NoSearch {
		return
	}
	s.stop()
	if search == session.StopSearch {
		return
	}
	s.from.server.PutLast()
	c, book := s.connector.dialer, &s.connector.book
	c.cellID = cmp.Or(c.cellID, s.connector.lastCellID) // even before the session is open (P13)
	c.roundTrip = 0                                     // a slow handshake is no sign of a better server, and it may be our own link that is full
	few := search == session.SearchFewReplicas
	var answers atomic.Int64
	if few { // of any more than a minority, one has a master if the cell does
		c.transport = untilAnswered(c.transport, &answers, max(1, len(s.unreachable)-len(book.members)/2))
	}
	dial, to := c.dialFirst, addressQueue{untried: book.alternatives(s.from, few || search == session.SearchReplicas, s.unreachable)}
	reconnect := search == session.SearchNewConnection
	switch {
	case reconnect:
		to = addressQueue{untried: book.round(), replicas: book.knownReplicas()}
	case search == session.SearchAnyServer: // the first to answer ends it, so a long list costs no more handshakes
		to = addressQueue{untried: book.others(s.from), replicas: book.knownReplicas()}
	case len(s.unreachable) > 0:
		dial = c.dialStaggered // most of them may be dead, or hidden from this client too
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.running.Go(func() {
		l := dial(ctx, to, secret, func(l dialResult) bool {
			answers.Add(1)
			isBetter := l.remote != s.from.remote && (search == session.SearchAnyServer || !l.welcome.NoMaster)
			return l.welcome.CellId != 0 && (reconnect || isBetter)
		})
		if l.conn != nil {
			s.take(l)
		}
	})
}

var errEnoughAnswers = errors.New("enough servers have answered")

// untilAnswered returns a dialer that dials no more once there are enough answers. Only a server's own answer counts.
// Silence, a refusal or a closed connection may come from a firewall, in front of a server that is well (P10).
func untilAnswered(dial wire.Dialer, answers *atomic.Int64, enough int) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if answers.Load() >= int64(enough) {
			return nil, errEnoughAnswers
		}
		return dial(ctx, addr)
	}
}

// take keeps the first connection that is found. A search that was stopped may find one too.
func (s *searcher) take(l dialResult) {
	s.won.Do(func() { s.found, l = l, s.from })
	l.conn.Hangup()
}

func (s *searcher) stop() {
	if s.cancel != nil {
		s.cancel()
	}
}

// end returns what was found, if anything. The driver must no longer use the searcher.
func (s *searcher) end() dialResult {
	s.stop()
	s.running.Wait()
	return s.found
}

// dialStaggered is dialFirst, but it overlaps handshakes too: it waits no longer than dialStagger for one address before it tries the next as well.
func (c dialer) dialStaggered(ctx context.Context, queue addressQueue, secret uint64, good func(dialResult) bool) (found dialResult) {
	to := queue.untried
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	for running := 0; running > 0 || len(to) > 0 && ctx.Err() == nil; {
		var next <-chan time.Time
		if len(to) > 0 && ctx.Err() == nil {
			go func(addr []string) { results <- c.dialFirst(ctx, addressQueue{untried: addr}, secret, good) }(to[:1])
			to, running, next = to[1:], running+1, time.After(dialStagger)
		}
		select {
		case <-next:
		case l := <-results:
			running--
			if l.conn != nil && found.conn == nil {
				found = l
				cancel()
			} else if l.conn != nil {
				l.conn.Close()
			}
		}
	}
	return found
}

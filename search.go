package bastion

import (
	"context"
	"sync"

	"github.com/tallowmere/bastion/internal/session"
)

// A searcher looks for another connection whenever the session doubts the present one,
// which is kept meanwhile. It hangs that up only if another server answers while the
// doubt lasts. So a client that is slow itself, or far from every server, stays where it is.
//
// It lasts as long as one connection, and for so long the Client's mu guards
// both it and its connector's caller and address book.
type searcher struct {
	connector *connector
	from      line

	cancel  context.CancelFunc // ends the latest search; nil if there has been none
	running sync.WaitGroup
	won     sync.Once
	found   line // once running has been waited for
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
	c, to := s.connector.caller, s.connector.book.alternatives(s.from, search == session.SearchReplicas)
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.running.Go(func() {
		l := c.seek(ctx, to, secret, func(l line) bool {
			return l.remote != s.from.remote && l.welcome.CellId != 0 && (search == session.SearchAnyServer || !l.welcome.Adrift)
		})
		if l.conn != nil {
			s.take(l)
		}
	})
}

// take keeps the first line that is found. A search that was stopped may find one too.
func (s *searcher) take(l line) {
	s.won.Do(func() { s.found, l = l, s.from })
	l.conn.Hangup()
}

func (s *searcher) stop() {
	if s.cancel != nil {
		s.cancel()
	}
}

// end returns what was found, if anything. The Client must no longer use the searcher.
func (s *searcher) end() line {
	s.stop()
	s.running.Wait()
	return s.found
}

package zk

// ZooKeeper's protocol has no "try again", and a leader must step down if it loses its connection. So a principal
// that has used its share of the memory is slowed: its reads wait to be sent, and its events to be offered (P11).
// A connection is closed only for what it holds itself. Requests are bounded by whoever reads them: see Outbox.Finished.

import (
	"errors"
	"maps"
	"slices"
)

const (
	// A read tells the master how many bytes of results it has memory for, and is told if it needs more. It first tries with usualReadLimit.
	usualReadLimit = 32 << 10
	// resultCopies is how many times a result is in memory on its way from the link's buffer to a packet.
	resultCopies = 4
	// A connection is stuck once it has taken none of its events for stuckAfter.
	stuckAfter = renewEvery
)

var (
	errNoRoomForWatches = errors.New("this principal has used its share of the server's memory for watches")
	errNoRoomForReply   = errors.New("the server has no memory for a reply of several MiB")
	errNoRoomForEvents  = errors.New("its unsent events have filled the server's memory for those")
)

// reserveForRead reports whether the connection may send a read. If not, it is woken when its turn has come.
func (c *conn) reserveForRead(q *request) bool {
	f, name := c.front, c.who.Principal.GetName()
	switch {
	case q.resultsCost > 0:
		return true // only its end will free its earlier parts
	case c.hasReserve, c.awaitsReserve:
	case len(f.readers[name]) == 0 && c.takeReserve():
	default:
		c.awaitsReserve = true
		f.readers[name] = append(f.readers[name], c)
	}
	return c.hasReserve
}

func (c *conn) takeReserve() bool {
	c.hasReserve = c.front.results.Fits(c.who.Principal.GetName(), c.readReserve()) // mutant:Z-reserve
	if c.hasReserve {
		c.resultsCharge.Grow(c.readReserve())
	}
	return c.hasReserve
}

func (c *conn) readLimit() int   { return max(c.lastReadBytes, usualReadLimit) }
func (c *conn) readReserve() int { return resultCopies * c.readLimit() }

// expectReadsOf sizes the next read by the last, with some slack for a node that grows. The connection must have no reserve.
func (c *conn) expectReadsOf(bytes int) { c.lastReadBytes = min(bytes+bytes/4, maxCallReply) }

func (c *conn) releaseReserve() {
	if c.hasReserve {
		c.hasReserve = false
		c.resultsCharge.Grow(-c.readReserve())
	}
}

// admitReaders gives the room that there is to those that have waited longest.
func (f *Front) admitReaders() {
	for _, name := range slices.Sorted(maps.Keys(f.readers)) {
		line := f.readers[name]
		for ; len(line) > 0 && (line[0].phase == closed || line[0].takeReserve()); line = line[1:] {
			line[0].awaitsReserve = false
			line[0].wake()
		}
		if f.readers[name] = line; len(line) == 0 {
			delete(f.readers, name)
		}
	}
}

// holdResult charges for a request's growth. What one call brings is always kept, for it has come already.
func (c *conn) holdResult(q *request, growth int) (ok bool) {
	pool := c.front.results
	q.resultsCost += growth
	c.resultsCharge.Grow(growth)
	isOverdrawn := pool.Used() > pool.Size()
	if isOverdrawn && growth > 0 && q.resultsCost > maxCallReply { // mutant:Z-hold
		c.close(errNoRoomForReply)
		return false
	}
	return true
}

func (s *stream) hasRoom() bool { return s.front.events.Fits(s.key.principal, 1) }

// makeRoomForEvents closes the connections that hold the most, while a stream waits for room and those are stuck.
func (f *Front) makeRoomForEvents() {
	for slices.ContainsFunc(f.behind, func(s *stream) bool { return !s.hasRoom() }) {
		var most *conn
		for _, c := range f.ordered {
			holdsMore := len(c.hits) > 0 && (most == nil || c.eventsCharge.Size() > most.eventsCharge.Size())
			if holdsMore && !f.events.Fits(c.who.Principal.GetName(), 1) {
				most = c
			}
		}
		if most == nil || most.leaseCheck.request != nil || f.now.Sub(most.hitsMovedAt) < stuckAfter {
			return
		}
		most.close(errNoRoomForEvents)
	}
}

package zookeeper

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A readLag is how far a reader may be behind its client: all the time that it has spent away from the socket since the client last paused.
// An empty socket is not yet a pause, since the client's kernel may hold more.
type readLag struct {
	foundAt clock.Instant // when the reader came upon the last packet
	behind  time.Duration
}

// notePacket takes when the reader began to look for a packet, and when it found the start of one.
func (l *readLag) notePacket(readyAt, foundAt clock.Instant) {
	if l.foundAt == 0 || foundAt.Sub(readyAt) > slowPacket {
		l.behind = 0
	} else {
		l.behind += readyAt.Sub(l.foundAt)
	}
	l.foundAt = foundAt
}

// earliestArrival returns when the last packet could have been found, had the reader never waited.
func (l *readLag) earliestArrival() clock.Instant { return l.foundAt.Add(-l.behind) }

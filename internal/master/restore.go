package master

// A cell that was restored from a backup knows nothing of the old cell's clients,
// and cannot reach them. Until their leases run out they may still read their caches
// and act as holders. Nor does the backup say how long those leases are, since the
// old cell may have been given longer ones afterwards. So the new cell waits for the
// longest that any cell may grant (R1): it makes no write for pb.MaxCacheLease, and
// grants no lock for pb.MaxSessionLease and pb.MaxLockDelay. Reads do not wait.
//
// Each replica counts the waits from the first entry of the new cell that it applies, by
// when the operator has stopped the old cell. So a change of master does not start them
// again, but a restart of the successor does. The end of each is written in the log.

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// restoreWait is what a master keeps while the old cell's leases may be running.
type restoreWait struct {
	writesAt, locksAt clock.Instant
	held              []*change // accepted, and waiting for writesAt
}

func (m *Master) startRestoreWait(since clock.Instant) {
	// A backup from before leases had an upper bound may name longer ones.
	known := m.state.Leases()
	cache := max(pb.MaxCacheLease, time.Duration(known.GetCache()))
	session := max(pb.MaxSessionLease, time.Duration(known.GetSession()))
	if m.state.WritesBarred() {
		m.restore.writesAt = m.delays.add(since, cache, stepOwner{}, &pb.Command{UnbarWrites: true})
	}
	if m.state.Barred() {
		m.restore.locksAt = m.delays.add(since, session+pb.MaxLockDelay, stepOwner{}, &pb.Command{Unbar: true})
	}
}

// holdForRestore keeps back a change to names that the old cell's clients may have cached.
func (m *Master) holdForRestore(ch *change) {
	m.restore.held = append(m.restore.held, ch)
	m.logbook.blocked++
}

func (m *Master) releaseHeldWrites() {
	held := m.restore.held
	m.restore.held = nil
	m.logbook.blocked -= len(held)
	for _, ch := range held {
		m.prepare(ch, m.state.Touches(ch.command))
	}
}

// RestoreStatus says what a restored cell is still waiting for, or returns "".
func (m *Master) RestoreStatus(now clock.Instant) string {
	left := func(until clock.Instant) time.Duration { return max(until.Sub(now), time.Second).Round(time.Second) }
	var waits []string
	if m.state.WritesBarred() {
		waits = append(waits, fmt.Sprintf("writes wait %v more", left(m.restore.writesAt)))
	}
	if m.state.Barred() {
		waits = append(waits, fmt.Sprintf("locks wait %v more", left(m.restore.locksAt)))
	}
	if len(waits) == 0 {
		return ""
	}
	return "restored from a backup: " + strings.Join(waits, " and ") + ", until the old cell's leases have run out"
}

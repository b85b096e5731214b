package lease

// The sweep looks at every session twice a second, and starts the end of those that may be expired (expiry.go).
//
// When a zone is lost, a third of the sessions are overdue at once. Only a window of their expiries is in the log
// at a time, so they go as fast as the cell has time for, and the living wait behind no more than that.
// It can still take many seconds. Others are waiting for the locks of a few of them,
// so meanwhile a second sweep goes ahead, and expires only those.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// sweepTicks is how many Ticks it takes to look at every session.
	sweepTicks = 50
	// maxExpiring bounds the expiries that have begun, with those that wait for cachers.
	maxExpiring = 4096
	// expiryWindow bounds the sessions in the log, and the things that they leave. Holders have a quarter more.
	expiryWindow = 6144
	// smallExpiry is the most that an expiry may cost and not wait for a turn.
	smallExpiry = 256
	// maxSkip is the longest that the sweep goes by what it has found of a session's grace period.
	maxSkip = 5 * time.Second
)

// An expiration is the command that ends a session which will be renewed no more.
type expiration struct {
	Command   *pb.Command
	Principal string
	Expensive bool // it must be paced as a step; if not, it is counted in the table's expiring
}

// Sweep looks at one Tick's share of the sessions, and returns those that are to be expired.
// It is given the work of those that are still in the log.
func (t *Table) Sweep(now clock.Instant, logged int) []expiration {
	t.Lagged(now, now.Sub(t.sweptAt)) // mutant:L5-sweep
	t.expiry.pauses = t.expiry.pauses.with(t.sweptAt, now)
	t.sweptAt = now
	t.verifyTime(now)

	due, isBehind := t.sweepOn(now, &t.sweepSlot, t.window.Of(expiryWindow)-logged, false)
	if !isBehind {
		t.holdersSlot = t.sweepSlot
		return due
	}
	holders, _ := t.sweepOn(now, &t.holdersSlot, expiryWindow/4, true)
	return append(holders, due...)
}

// NoteLoad says whether the master's loop was saturated in the last period. The dead take the time that the living leave.
func (t *Table) NoteLoad(saturated bool) { t.window.NoteLoad(saturated) }

// sweepOn goes on from a slot, and reports whether it had to stop short of its share.
func (t *Table) sweepOn(now clock.Instant, slot *int, room int, holdersOnly bool) (due []expiration, isBehind bool) {
	slots, work := t.state.Sessions.Slots(), 0
	mostExpiring := maxExpiring
	if holdersOnly {
		mostExpiring += maxExpiring / 4
	}
	for left := min(len(slots), max(len(slots)/sweepTicks, 256)); left > 0; left-- {
		if t.expiring >= mostExpiring || work >= room {
			return due, true
		}
		*slot++
		if *slot >= len(slots) {
			*slot = 0
		}
		if *slot == 0 && !holdersOnly {
			t.expiry.endSweep()
		}
		if t.isPageLeased(now, slots, *slot) {
			skipped := min(pageLen-*slot%pageLen, len(slots)-*slot, left) - 1
			*slot += skipped
			left -= skipped
			continue
		}
		// The leases lie in order, and nearly always say enough. The sessions are all over the heap.
		sess, lease := slots[*slot], t.leases.at(*slot)
		if sess == nil || lease.Expiring || now < lease.sessionUntil || !t.isDue(now, sess, lease, holdersOnly) { // mutant:L4-sweep
			continue
		}
		lease.Expiring = true
		command := &pb.Command{Session: sess.Token, Expire: true}
		cost := t.state.Work(command)
		due = append(due, expiration{command, sess.Principal(), cost > smallExpiry})
		work++
		if cost <= smallExpiry {
			t.expiring++
			work += cost
		}
	}
	return due, false
}

// isPageLeased reports whether every session in a slot's page is known to have its lease still.
// So the records of a healthy fleet are read once in each lease, and not at every sweep.
func (t *Table) isPageLeased(now clock.Instant, slots []*state.Session, slot int) bool {
	until := t.leasedUntil.at(slot / pageLen)
	if now >= *until && slot%pageLen == 0 {
		*until = clock.Never
		for i, sess := range slots[slot:min(slot+pageLen, len(slots))] {
			if sess != nil {
				*until = min(*until, t.leases.at(slot+i).sessionUntil)
			}
		}
	}
	return now < *until
}

// isDue reports whether a sweep should expire a session whose lease may have ended.
func (t *Table) isDue(now clock.Instant, sess *state.Session, lease *Record, holdersOnly bool) bool {
	if now < lease.skipUntil || holdersOnly && lease.skipUntil != 0 {
		return false
	}
	d := t.expiry.deadlines(now, sess, lease)
	if !sess.HasClaims() {
		lease.skipUntil = max(min(d.expire, now.Add(maxSkip)), now)
		return now >= d.expire && !holdersOnly
	}
	if d.inGrace(now) && !holdersOnly {
		t.expiry.noteKept(d.grace)
	}
	return now >= d.expire
}

// Expired notes that the log has an expiration that was not expensive.
func (t *Table) Expired() { t.expiring-- }

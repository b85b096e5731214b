package relay

// By answering the master's heartbeats a relay says that any silence is its clients' own (the contact rule).
// That is untrue of a client whose frames wait to be read, so it names those. It is untrue of
// all while the process keeps freezing, though no one freeze be long, so it then does not answer.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// unsteadyFrom is how much lost time keeps clients from being sent here: by then its own have begun to leave.
	unsteadyFrom = pb.MaxEchoGap / 3
	// maxUnread bounds the sessions that one batch names.
	maxUnread = 4096
)

// A freezeMeter adds up the time that the process has lately lost.
type freezeMeter struct {
	lost      time.Duration // frozen, less the time for which it has run since; at most pb.MaxEchoGap
	muteUntil clock.Instant // no heartbeat is answered before this
}

// noteStep takes the times of the relay's last step and of this one. It reports whether a freeze has just shown it to be unsteady.
func (m *freezeMeter) noteStep(last, now clock.Instant) (isUnsteady bool) {
	gap := now.Sub(last)
	if last == 0 || gap <= 0 {
		return false
	}
	if gap < frozenAfter {
		m.lost = max(m.lost-gap, 0)
		return false
	}
	if m.lost > 0 && m.lost+gap > pb.MaxEchoGap { // the master sees one long freeze for itself
		m.muteUntil = now.Add(pb.MaxEchoGap)
	}
	m.lost = min(m.lost+gap, pb.MaxEchoGap)
	return m.lost >= unsteadyFrom
}

// NoteUnread says that a client's frames have been waiting to be read. The client may have left since.
// Call it again every second or so while they wait, since a new master must be told too.
func (r *Relay) NoteUnread(c Handle) {
	if r.uplink.master != "" && c.token != 0 && !c.sawLostPast {
		r.uplink.unread = append(r.uplink.unread, c.token)
	}
}

func (r *Relay) reportUnread() {
	for tokens := range slices.Chunk(r.uplink.unread, maxUnread) {
		r.toMaster(&pb.Uplink{Epoch: r.uplink.epoch, Unread: tokens})
	}
	r.uplink.unread = nil
}

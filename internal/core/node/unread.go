package node

// Only a sole voter may have unread files (S6). It gives no snapshot and takes no new member meanwhile, so every other
// replica has all the contents. If a learner becomes a voter even so, this one makes way, and is repaired as any other is.

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
)

// HasAllContents reports whether no file is unread, in a state that has not failed a check.
func (n *Node) HasAllContents() bool {
	return n.halted == nil && n.state.Contents.CountUnread() == 0
}

// Refilled reports that the store has the contents of an unread file again.
func (n *Node) Refilled(key string) {
	n.stopReaders()
	n.state.Contents.Refilled(key)
}

// describeUnread is for a status, which any client may see. It is empty if no file is unread.
func (n *Node) describeUnread() string {
	if n.state.Contents.CountUnread() == 0 {
		return ""
	}
	if n.cfg.InTheClear {
		return "it " + n.state.Contents.DescribeUnread() + seeUnread
	}
	return "it " + n.state.Contents.DescribeUnreadToAnybody() + seeUnread
}

const seeUnread = `; see "Unread files" in docs/runbook.md`

func (n *Node) othersHaveUnread() bool { return n.state.Contents.CountUnread() > 0 && !n.IsSoleVoter() }

func (n *Node) unreadResignReason() string {
	if !n.othersHaveUnread() {
		return ""
	}
	return "it cannot read some contents that the others have"
}

// divergeIfUnread waits for another master, so that the cell can do without this disk.
func (n *Node) divergeIfUnread(now clock.Instant) {
	if !n.othersHaveUnread() {
		return
	}
	if master := n.consensus.Status(now).Master; master != "" && master != n.cfg.Consensus.Name { // mutant:S6-diverge
		n.diverge(now, fmt.Errorf("%w: %s", state.ErrBadContents, n.describeUnread()))
	}
}

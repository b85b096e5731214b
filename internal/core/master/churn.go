package master

// When a fleet starts, or a zone is lost, thousands of groups each change many times a second. To tell every
// watcher of every change would then take the time that the joins need. No one of those fan-outs is large, so
// their budget (busy.go) would hardly put them off.
//
// So the listings that churn, which is to keep changing, take turns at telling their watchers. One that churns
// alone is never put off for this, and one with few watchers waits only for as many of each other's (P11).

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
)

const (
	// A listing churns once it is churnBurst changes ahead of one in each churnInterval.
	churnInterval = quietAfter / 4
	churnBurst    = 8
	// churnAnswerTime is what one answer counts for in a round of turns. It allows 12,500 a second.
	churnAnswerTime = 80 * time.Microsecond
)

// A churnHistory is one name's part in the churnTable.
type churnHistory struct {
	paidAt  clock.Instant // each change moves it on by churnInterval
	cachers int           // as the table has counted them; zero unless it churns
}

// The churnTable sums the listings that churn.
type churnTable struct{ listings, cachers int }

// noteChange takes a change that has been applied to a name with a history.
func (t *churnTable) noteChange(now clock.Instant, of string, h *changeHistory) {
	if _, isListing := name.Parse(of); isListing {
		latest := now.Add(churnBurst*churnInterval + quietAfter) // so that it has stopped when its history is dropped
		h.churn.paidAt = min(max(h.churn.paidAt, now).Add(churnInterval), latest)
		t.review(now, h)
	}
}

// review counts a name afresh.
func (t *churnTable) review(now clock.Instant, h *changeHistory) {
	cachers := 0
	if h.churn.paidAt > now.Add(churnBurst*churnInterval) {
		cachers = h.cachers
	}
	t.listings += min(cachers, 1) - min(h.churn.cachers, 1)
	t.cachers += cachers - h.churn.cachers
	h.churn.cachers = cachers
}

// lag returns how long a name's watchers wait for their turn.
func (t *churnTable) lag(h *changeHistory) time.Duration {
	own := h.churn.cachers
	ahead := min(t.cachers-own, (t.listings-1)*own)
	return min(time.Duration(ahead)*churnAnswerTime, maxWatchersLag)
}

// merges reports whether a name would change again while its watchers waited, so that to cache it is of no use.
func (t *churnTable) merges(h *changeHistory) bool { return t.lag(h) >= churnInterval/2 }

package master

// When a fleet starts, or a zone is lost, thousands of groups each change many times a second. To tell every
// watcher of every change would then take the time that the joins need. No one of those fan-outs is large, so
// their budget (busy.go) would hardly put them off.
//
// So the listings that churn, which is to keep changing, take turns at telling their watchers. One that churns
// alone is never put off for this, and one with few watchers waits only for as many of each other's (P11).
//
// The slower the master, the less often any one listing changes. So while it has no time to spare, every listing
// that changes takes turns. Their watchers then cost a bounded number of answers a second, whatever the rate of joins,
// and the longer the overload lasts the fewer they are allowed.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
)

const (
	// A listing churns once it has had so many changes with no quiet second between them. A higher
	// rate would not do as the test, since changes that wait for the watchers never reach it.
	churnStreak = 8
	// churnAnswerTime is what one answer counts for in a round of turns. It allows 12,500 a second.
	churnAnswerTime = 80 * time.Microsecond

	// overloadedAfter is how long the master must have had no time to spare. The backlog of a failover takes less.
	overloadedAfter = maxWatchersLag / 2
	// maxOverloadedLag bounds a round however long that lasts, within the 5 s of P10.
	maxOverloadedLag = 4 * maxWatchersLag
)

// A churnHistory is one name's part in the churnTable.
type churnHistory struct {
	changes int
	cachers int           // as the table has counted them; zero unless it churns
	turnAt  clock.Instant // when its watchers are to be told of its last change
}

// The churnTable sums the listings that churn.
type churnTable struct {
	listings, cachers int
	// overload is how much longer the master has lately been saturated than not.
	// A round may be that long, since watchers that asked more often would only queue.
	overload time.Duration
}

func (t *churnTable) noteLoad(period time.Duration, saturated bool) {
	if !saturated {
		period = -period
	}
	t.overload = min(max(t.overload+period, 0), maxOverloadedLag)
}

// noteChange takes a change that has been applied to a name with a history.
func (t *churnTable) noteChange(now clock.Instant, of string, h *changeHistory) {
	if _, isListing := name.Parse(of); !isListing {
		return
	}
	h.churn.changes++
	if h.churn.changes >= churnStreak || t.overload >= overloadedAfter {
		t.count(h, h.cachers)
	} else {
		t.count(h, 0)
	}
	if h.churn.turnAt < now {
		h.churn.turnAt = max(now, h.churn.turnAt.Add(t.round(h)))
	}
}

// review takes a name out of the table once it is quiet, as it is before its history is dropped.
func (t *churnTable) review(now clock.Instant, h *changeHistory) {
	if now >= t.quietAt(h) {
		t.count(h, 0)
		h.churn.turnAt = 0
	}
}

// quietAt returns when a name will be quiet if it changes no more. That takes at least a round, or none would merge anything.
func (t *churnTable) quietAt(h *changeHistory) clock.Instant {
	return h.changedAt.Add(max(quietAfter, t.round(h)))
}

// count sets how many of a name's cachers take turns.
func (t *churnTable) count(h *changeHistory, cachers int) {
	t.listings += min(cachers, 1) - min(h.churn.cachers, 1)
	t.cachers += cachers - h.churn.cachers
	h.churn.cachers = cachers
}

// round returns the least time from one of a name's turns to the next.
func (t *churnTable) round(h *changeHistory) time.Duration {
	own := h.churn.cachers
	ahead := min(t.cachers-own, (t.listings-1)*own)
	answerTime := churnAnswerTime * max(t.overload, overloadedAfter) / overloadedAfter
	return min(time.Duration(ahead)*answerTime, max(maxWatchersLag, t.overload))
}

// lag returns how long after its last change a name has its turn.
func (t *churnTable) lag(h *changeHistory) time.Duration {
	return max(h.churn.turnAt.Sub(h.changedAt), 0)
}

// merges reports whether a name's turns are so far apart that its changes should not wait for its cachers.
func (t *churnTable) merges(h *changeHistory) bool { return t.round(h) >= maxWatchersLag/8 }

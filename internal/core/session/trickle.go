package session

// The bytes of a large frame count as an answer, or no large read could ever finish on a narrow link. But it may be
// the proxy's end of the link that is narrow, while other proxies are well (P10). A client cannot tell which
// without trying. So when a call has long been waiting while bytes trickle in, it searches for another server.
//
// A move starts every call again. If two have not helped, the narrow link is taken to be the client's own, and it stays.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	trickleAfter = 2 * time.Second
	// maxTrickleGap is the longest time between the reports of one trickle.
	maxTrickleGap = time.Second
	// trickleSearchFor ends a search, since its handshakes may be taking up the narrow link too.
	trickleSearchFor   = 1500 * time.Millisecond
	maxTrickleSearches = 2

	// The searches are counted afresh once no call has waited behind a trickle for so long.
	forgetTrickleAfter = 10 * time.Second
	forgetOwnLinkAfter = 10 * time.Minute // if they did not help
)

// A trickleDetector says when to search because of slow frames. It outlasts a connection.
type trickleDetector struct {
	since      clock.Instant // when the trickle began, or the last search; zero if there is none on this connection
	reportedAt clock.Instant

	searches int           // since the count was last forgotten
	forgetAt clock.Instant // that count
}

// report notes that a frame is slowly on its way, and reports whether to search.
// The oldest call that is due a reply was sent at calledAt, which is Never if there is none.
func (t *trickleDetector) report(now, calledAt clock.Instant, slack time.Duration) (search bool) {
	if t.since == 0 || now.Sub(t.reportedAt) > maxTrickleGap {
		t.since = now
	}
	t.reportedAt = now
	if calledAt == clock.Never || now < max(t.since, calledAt).Add(trickleAfter+slack) {
		return false
	}
	if now >= t.forgetAt {
		t.searches = 0
	}
	if t.searches == maxTrickleSearches {
		t.forgetAt = now.Add(forgetOwnLinkAfter)
		return false
	}
	t.searches++
	t.since, t.forgetAt = now, now.Add(forgetTrickleAfter)
	return true
}

// oldestDue returns when the oldest call that is due a reply was sent on this connection, or Never.
func (t *callTable) oldestDue() clock.Instant {
	oldest := clock.Never
	for _, c := range t.inFlight {
		if c.unanswered && !c.mayBlock {
			oldest = min(oldest, c.sentAt)
		}
	}
	return oldest
}

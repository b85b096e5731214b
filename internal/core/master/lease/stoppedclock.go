package lease

// A master that was paused with its clock, as in a live migration, sees no break in its proxies' answers.
// Their clocks have run on, and each answer has a reading. So a streak is broken by a gap on either clock.
// A proxy on the master's own machine has noticed nothing, but any other can prove the stop, which breaks every streak.
// So a session is not expired until one of those has answered after its lease, or all have fallen silent.

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/pb"
)

// echoTimes are those of one answer to a heartbeat. They are zero in an inherited streak, or from a proxy of an earlier release.
type echoTimes struct {
	askedAt    clock.Instant // on the master's clock
	answeredAt clock.Instant // on the proxy's
}

// compareClocks takes a proxy's answer, before that is counted.
func (t *streakTable) compareClocks(now clock.Instant, proxy link.ProxyKey, up *pb.Uplink) {
	i := slices.IndexFunc(t.current, func(c *Streak) bool { return c.proxy == proxy })
	if i < 0 {
		return
	}
	last := t.current[i].lastEcho
	answeredAt := cmp.Or(last.answeredAt, clock.Instant(up.LastEchoedAt))
	gap := clock.Instant(up.EchoedAt).Sub(answeredAt)
	if answeredAt == 0 || gap <= t.timeout {
		return
	}
	// Both answers were made between askedAt and now, whatever delayed them.
	hasStopped := last.askedAt != 0 && gap > clock.PlusDrift(now.Sub(last.askedAt))+pb.Heartbeat
	for _, c := range t.current {
		if c.proxy == proxy || hasStopped {
			c.heardAt = min(c.heardAt, now.Add(-t.timeout-1))
		}
	}
}

// twoHeardAt returns until when two proxies have answered, so one that is not the master's own. It is Never if there are not two to wait for.
func (t *streakTable) twoHeardAt(now clock.Instant) clock.Instant {
	var latest, second clock.Instant
	for _, c := range t.current {
		if !t.isBroken(now, c.heardAt) && c.lastEcho.answeredAt != 0 {
			second = max(second, min(latest, c.heardAt))
			latest = max(latest, c.heardAt)
		}
	}
	return cmp.Or(second, clock.Never)
}

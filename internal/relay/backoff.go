package relay

// A large change that the master refuses has already crossed the link and been
// decoded, ahead of other principals' calls. The library waits before it sends one
// again, but a hostile client does not. So the proxy backs off on its principal's behalf.

import (
	"maps"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// largeChange is the size from which a change costs more to carry than to refuse.
	largeChange = 4 << 10
	// A principal's large changes may be refused at this many bytes a second, and refusalBurst's worth at once.
	refusedPerSecond = 4 << 20
	refusalBurst     = 250 * time.Millisecond
)

// errBackoff is not marked as shed, since an earlier master may have had the change (P8).
var errBackoff = &pb.Reply{Error: pb.Errorf(pb.Code_OVERLOADED, "the master is refusing this principal's large changes; try again")}

// A backoff says, by principal, when its refused bytes will have been paid for.
type backoff struct{ paidAt map[string]clock.Instant }

func (k *call) isLargeChange() bool {
	return k != nil && k.Change != nil && k.size >= largeChange && !k.Change.Frees()
}

// refused notes that the master had no room for a call, which may be nil.
func (b *backoff) refused(now clock.Instant, principal string, k *call) {
	if !k.isLargeChange() {
		return
	}
	if b.paidAt == nil {
		b.paidAt = map[string]clock.Instant{}
	}
	b.paidAt[principal] = max(b.paidAt[principal], now).Add(time.Duration(k.size) * time.Second / refusedPerSecond)
}

// blocks reports whether a call should be refused here, and not sent.
func (b *backoff) blocks(now clock.Instant, principal string, k *call) bool {
	return k.isLargeChange() && b.paidAt[principal] > now.Add(refusalBurst)
}

func (b *backoff) expire(now clock.Instant) {
	maps.DeleteFunc(b.paidAt, func(_ string, paidAt clock.Instant) bool { return paidAt <= now })
}

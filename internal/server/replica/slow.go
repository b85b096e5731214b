package replica

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/slow"
)

// slowHost is a replica as a slow.Host.
type slowHost struct{ r *Replica }

func (slowHost) Now() clock.Instant { return clock.Now() }

func (h slowHost) SlowestSync(since clock.Instant) time.Duration {
	return h.r.SlowestSyncSince(since).Took
}

// SlowChanges counts those that this replica has answered as master.
func (r *Replica) SlowChanges() slow.Counts { return r.slow.Counts() }

package replica

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/node"
	"github.com/tallowmere/bastion/internal/relay"
	"github.com/tallowmere/bastion/internal/tally"
)

// Vitals are a snapshot of a replica. The loop publishes one at each heartbeat,
// so whoever reads them neither waits for it nor holds it up.
type Vitals struct {
	node.Vitals
	Taken     clock.Instant
	LogWrites tally.Histogram // each group, with its sync
	Disk      *DiskVitals     // nil if it has not been measured
}

func (r *Replica) publishVitals(now clock.Instant) {
	r.vitals.Store(&Vitals{r.node.Vitals(now), now, r.logWrites, r.watch.latest.Load()})
}

// Vitals returns the latest snapshot.
func (r *Replica) Vitals() *Vitals { return r.vitals.Load() }

// ProxyVitals describes the embedded proxy.
func (r *Replica) ProxyVitals() relay.Vitals { return r.proxy.ProxyVitals() }

// QuarantineBytes returns the room taken by data that this replica has set aside. It reads the disk.
func (r *Replica) QuarantineBytes() (int64, error) { return r.disk.dir.QuarantineBytes() }

package torture

import (
	"fmt"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// Timing is what the replicas are started with.
type Timing struct {
	record.Leases
	ElectionTimeout time.Duration // zero for the default
}

// Shipped is the timing of a cell that is told nothing.
var Shipped = Timing{Leases: record.Leases{Session: bastion.DefaultSessionLease, Cache: bastion.DefaultCacheLease, Grace: bastion.DefaultGrace}}

// TimingFor gives odd seeds leases so short that most faults outlast one.
func TimingFor(seed uint64) Timing {
	if seed%2 == 0 {
		return Shipped
	}
	return Timing{record.Leases{Session: 2 * time.Second, Cache: 600 * time.Millisecond, Grace: 3 * time.Second}, 200 * time.Millisecond}
}

func (t Timing) flags() []string {
	flags := []string{"--session-lease", t.Session.String(), "--cache-lease", t.Cache.String(), "--grace", t.Grace.String()}
	if t.ElectionTimeout != 0 {
		flags = append(flags, "--election-timeout", t.ElectionTimeout.String())
	}
	return flags
}

func (t Timing) String() string {
	return fmt.Sprintf("session lease %v, cache lease %v, grace %v", t.Session, t.Cache, t.Grace)
}

package shard

// Threads cost a request two meetings, and a cache miss four or more. That is worth it only if the coordinator
// has no time for the work. So a Set counts what it is given, in KeepAlives. This can cost only time.

const (
	// queryLoad is about how many KeepAlives or acknowledgements take as long as one query.
	queryLoad = 8
	// defaultLightLoad takes about a quarter of the time between two ticks.
	defaultLightLoad = 2500
)

// A loadMeter has the work that the shards were given since the last tick, and in the tick before.
type loadMeter struct {
	limit         int
	present, last int
}

func newLoadMeter(cfg Config) loadMeter {
	if cfg.RunFrom == 0 {
		return loadMeter{limit: defaultLightLoad}
	}
	return loadMeter{limit: cfg.LightLoad}
}

func (l *loadMeter) add(leases, queries int) { l.present += leases + queries*queryLoad }

// Tick begins the next period in which work is counted.
func (set *Set) Tick() {
	set.load.last = set.load.present
	set.load.present = 0
}

// IsLight reports whether the shards have lately had so little work that the coordinator should Run them itself.
func (set *Set) IsLight() bool {
	if max(set.load.present, set.load.last) >= set.load.limit {
		return false
	}
	return !set.isBehind
}

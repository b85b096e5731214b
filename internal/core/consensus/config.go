package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Defaults for the zero fields of a Config.
const (
	DefaultElectionTimeout = 200 * time.Millisecond
	DefaultLease           = 20 * time.Millisecond
	DefaultLogBytes        = 256 << 20
	DefaultSuspendAfter    = 50 * time.Second // so that it is on every disk within the minute
)

// MaxPendingWrites bounds the Writes that a Node has handed out and not yet
// been told are done, so a queue of this length never blocks its caller.
const MaxPendingWrites = 4096

const (
	maxMessageBytes     = 1 << 20 // entries in one message, unless a single entry is larger
	maxInflightBytes    = 8 << 20 // unacknowledged by one follower: what a heartbeat may queue behind
	maxInflightMessages = 512
	maxApplyBytes       = 4 << 20  // committed entries in one Ready, unless a single entry is larger
	maxApplyEntries     = 32       // likewise: an entry of a few bytes can be a millisecond of work
	denseEntryBytes     = 48 << 10 // about the least that a ZooKeeper multi with the most operations takes
	maxUncommittedBytes = 32 << 20 // proposed and not yet applied
	maxProposals        = 1024     // likewise, in entries
	maxBacklogBytes     = 128 << 20
)

// Config is what a replica is told when it starts. Replicas may differ in
// every field.
type Config struct {
	// Name is this replica's name among the members.
	Name string

	// Listed names the members that the operator says the cell has. It may be empty.
	// See electorate.isSuspect for its one use.
	Listed []string

	// Seed is the source of all randomness. It must be drawn afresh for every
	// start, as it is how the others tell that this replica has restarted.
	Seed uint64

	// ElectionTimeout is the longest that a master may be silent before a follower
	// campaigns. While its heartbeats are regular, a quarter of that is enough.
	ElectionTimeout time.Duration

	// Lease is the shortest master lease. It is longer where commits are slow.
	Lease time.Duration

	// LogBytes is the most of the log that is kept while no member needs more. Up to eight times as much is kept for one
	// that is catching up. For that one, or one that is away, the state's own size may be kept, up to sixteen times LogBytes.
	LogBytes int

	// SuspendAfter is how long a voter may be silent before the master suspends it.
	SuspendAfter time.Duration

	// TimeOfDay reads the wall clock, for the expiry rule alone. If it is nil, the wall clock stands still.
	TimeOfDay func() time.Time
	// CalendarSpeed is how many times faster than the monotonic clock that runs. Only a simulation sets it, to see weeks pass.
	CalendarSpeed int64
}

// WithDefaults returns c with its zero fields filled in, or says what is wrong with it. New does this too.
func (c Config) WithDefaults() (Config, error) {
	if c.ElectionTimeout == 0 {
		c.ElectionTimeout = DefaultElectionTimeout
	}
	if c.Lease == 0 {
		c.Lease = DefaultLease
	}
	if c.LogBytes == 0 {
		c.LogBytes = DefaultLogBytes
	}
	c.SuspendAfter = cmp.Or(c.SuspendAfter, DefaultSuspendAfter)
	c.CalendarSpeed = cmp.Or(c.CalendarSpeed, 1)
	if c.TimeOfDay == nil {
		c.TimeOfDay = func() time.Time { return time.Unix(0, 0) }
	}
	switch {
	case c.Name == "":
		return c, errors.New("the replica has no name: give it one from the list of members")
	case c.ElectionTimeout < 10*time.Millisecond || c.ElectionTimeout > maxLease:
		return c, fmt.Errorf("election timeout %v is out of range: choose one from 10ms to %v", c.ElectionTimeout, maxLease)
	case c.Lease < 0 || c.Lease > maxLease:
		return c, fmt.Errorf("master lease %v is out of range: choose one of at most %v", c.Lease, maxLease)
	case c.LogBytes < 0:
		return c, fmt.Errorf("cannot keep %d bytes of log: give a positive size, or zero for the default", c.LogBytes)
	}
	return c, nil
}

// scaled returns how long some time of the calendar takes on the monotonic clock.
func (c Config) scaled(d time.Duration) time.Duration { return d / time.Duration(c.CalendarSpeed) }

// heartbeatInterval does not grow with the election timeout, since the followers' may be shorter than ours.
func (c Config) heartbeatInterval() time.Duration {
	return min(c.ElectionTimeout, DefaultElectionTimeout) / 8
}

// idleCommitInterval is how often a master with nothing to say commits an entry, which shows that it still can.
func (c Config) idleCommitInterval() time.Duration {
	return min(c.ElectionTimeout, DefaultElectionTimeout) / 2
}

// normalDelay is the longest delay of a tick or a sync that is taken as normal.
func (c Config) normalDelay() time.Duration { return c.ElectionTimeout / 3 }

// slowLimit is how much lateness of a master's pings adds up to a complaint. Like slowMargin,
// it grows with the election timeout, which is how an operator says that the machines are uneven.
func (c Config) slowLimit() time.Duration { return max(c.ElectionTimeout, DefaultElectionTimeout) }

// slowMargin is how much slower than the rest a replica may always be.
func (c Config) slowMargin() time.Duration { return c.slowLimit() * 3 / 200 }

// probeTimeout is when a probe is taken to be lost, and not merely late.
func (c Config) probeTimeout() time.Duration { return max(2*c.ElectionTimeout, time.Second) }

// quorumTimeout is how long a master goes on leading though too few followers answer. It
// outlasts the gap in their replies when the whole network suddenly becomes slow.
func (c Config) quorumTimeout() time.Duration { return 5 * c.ElectionTimeout }

// slowDiskTimeout is how long a master bears with a disk that lags behind the others'. There
// is no hurry, since commits go on without it.
func (c Config) slowDiskTimeout() time.Duration { return 3 * c.ElectionTimeout }

// commitTimeout is how long it bears with an entry that does not commit, though followers answer.
func (c Config) commitTimeout() time.Duration { return max(c.quorumTimeout(), 2*time.Second) }

// lagTimeout is how much later than a majority a replica may sync an entry, and still be counted on.
func (c Config) lagTimeout() time.Duration { return c.commitTimeout() / 2 }

// stuckStoreTimeout is how long it bears with a full log, which a burst of writes can cause for a while.
func (c Config) stuckStoreTimeout() time.Duration { return min(10*c.ElectionTimeout, 2*time.Second) }

package consensus

import (
	"errors"
	"fmt"
	"time"
)

// Defaults for the zero fields of a Config.
const (
	DefaultElectionTimeout = 200 * time.Millisecond
	DefaultLogBytes        = 256 << 20
)

// MaxPendingWrites bounds the Writes that a Node has handed out and not yet
// been told are done, so a queue of this length never blocks its caller.
const MaxPendingWrites = 4096

const (
	maxMessageBytes     = 1 << 20 // entries in one message, unless a single entry is larger
	maxInflightBytes    = 8 << 20 // unacknowledged by one follower: what a heartbeat may queue behind
	maxInflightMessages = 512
	maxApplyBytes       = 4 << 20  // committed entries in one Ready, unless a single entry is larger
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

	// ElectionTimeout is how long a master must be silent before the first
	// follower campaigns; the last waits half as long again. Every other
	// period, the master lease included, is derived from it.
	ElectionTimeout time.Duration

	// LogBytes is how much of the log is kept for followers that fall behind.
	// Up to eight times as much is kept for one that is catching up.
	LogBytes int
}

func (c Config) withDefaults() (Config, error) {
	if c.ElectionTimeout == 0 {
		c.ElectionTimeout = DefaultElectionTimeout
	}
	if c.LogBytes == 0 {
		c.LogBytes = DefaultLogBytes
	}
	switch {
	case c.Name == "":
		return c, errors.New("the replica has no name: give it one from the list of members")
	case c.ElectionTimeout < 10*time.Millisecond || c.ElectionTimeout > maxLease:
		return c, fmt.Errorf("election timeout %v is out of range: choose one from 10ms to %v", c.ElectionTimeout, maxLease)
	case c.LogBytes < 0:
		return c, fmt.Errorf("cannot keep %d bytes of log: give a positive size, or zero for the default", c.LogBytes)
	}
	return c, nil
}

func (c Config) heartbeat() time.Duration { return c.ElectionTimeout / 8 }

// lease is M. With drift added it is still shorter than the election timeout,
// so a successor has waited it out by the time it campaigns.
func (c Config) lease() time.Duration { return c.ElectionTimeout * 19 / 20 }

// loyalty is how long after hearing from its master a follower refuses to help
// a rival. It is well short of the rival's timeout, as the two may have heard
// their last heartbeats at different times.
func (c Config) loyalty() time.Duration { return c.ElectionTimeout * 2 / 3 }

// hiccup is the longest delay of a tick or a sync that is taken as normal.
func (c Config) hiccup() time.Duration { return c.ElectionTimeout / 3 }

func (c Config) catchUpBytes() int { return 8 * c.LogBytes }

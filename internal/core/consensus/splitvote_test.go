package consensus

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// servesOnSlowLinks starts all of a new cell at once, and reports whether a master serves within 30 round trips.
func servesOnSlowLinks(t *testing.T, seed uint64, size int, roundTrip time.Duration) bool {
	c := newCell(t, seed, size)
	for _, r := range c.replicas {
		r.cfg = Config{ElectionTimeout: DefaultElectionTimeout, Lease: DefaultLease}
		r.repeats = true
		c.delays[r.name] = roundTrip / 2
	}
	c.start(c.replicas...)
	for range 30 {
		if c.run(roundTrip); c.latestMaster() != nil {
			return true
		}
	}
	return false
}

// Replicas that start together know no round trip yet, so they all campaign at once.
func TestReplicasThatStartTogetherOnSlowLinksStopSplittingTheirVotes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5, 7} {
		for _, roundTrip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(size, " at ", roundTrip), func(t *testing.T) {
				for seed := range uint64(3) {
					if !servesOnSlowLinks(t, seed, size, roundTrip) {
						t.Errorf("seed %d has no master", seed)
					}
				}
			})
		}
	}
}

func TestKnownIssueNoMasterBeginsOnTheSlowestLinks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, func() error {
		if !servesOnSlowLinks(t, 1, 3, 1400*time.Millisecond) {
			return errors.New("no master serves")
		}
		return nil
	})
}

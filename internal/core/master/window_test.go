package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// Two principals always have more to write. The log commits all that it has in a fixed time, and more for each change.
func TestWindowSuitsTheSpeedOfTheLog(t *testing.T) {
	s, now, session := newScheduler(), start, uint64(0)
	onTheirWay := map[string]int{}
	for _, log := range []struct{ fixed, perChange time.Duration }{
		{2 * time.Millisecond, 5 * time.Microsecond},
		{4 * time.Millisecond, 50 * time.Microsecond},
		{50 * time.Millisecond, 20 * time.Microsecond},
	} {
		var logged []*change
		var took time.Duration
		for range cycleRounds {
			logged = nil
			for _, principal := range []string{"a", "b"} {
				for ; onTheirWay[principal] < 3000; onTheirWay[principal]++ {
					session++
					logged = append(logged, s.add(now, &change{command: &pb.Command{Session: session}, principal: principal, size: changeOverhead})...)
				}
			}
			logged = append(logged, s.release(now)...)
			took = log.fixed + time.Duration(len(logged))*log.perChange
			now = now.Add(took)
			for _, ch := range logged {
				s.applied(now, ch)
				onTheirWay[ch.principal]--
			}
		}
		if took < 3*log.fixed/2 || took > 2*log.fixed+2*queueDelay {
			t.Errorf("a log that takes %v, and %v a change, was given %d changes at once, which took %v", log.fixed, log.perChange, len(logged), took)
		}
	}
}

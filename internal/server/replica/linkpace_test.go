package replica

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// busyWriter has something for each of its links whenever it wakes, and takes a millisecond for a round at least.
func busyWriter(p *linkPace, now clock.Instant, links int) (writes int, longestRest time.Duration, end clock.Instant) {
	for until := now.Add(time.Second); now < until; writes += links {
		rest := p.restAfter(now, links)
		longestRest = max(longestRest, rest)
		now = now.Add(max(rest, time.Millisecond))
	}
	return writes, longestRest, now
}

func TestWritersRestOnlyWhileTheyHaveManyBusyLinks(t *testing.T) {
	var p linkPace
	if _, rest, _ := busyWriter(&p, 1, 18); rest > 0 {
		t.Errorf("with 18 links it rested for %v", rest)
	}
	p = linkPace{}
	if writes, _, _ := busyWriter(&p, 1, 50); writes < linkWritesPerSecond || writes > linkWritesPerSecond*21/20 {
		t.Errorf("with 50 links it wrote %d times in a second", writes)
	}
	p = linkPace{}
	_, rest, end := busyWriter(&p, 1, 1000)
	if rest != maxLinkRest {
		t.Errorf("with 1,000 links it rested for %v", rest)
	}
	if rest := p.restAfter(end.Add(linkBurst), 72); rest > 0 {
		t.Errorf("a tick after that load it rested for %v", rest)
	}
}

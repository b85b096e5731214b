package session_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// renewAfter sends a KeepAlive, and answers it after a delay.
func (c *client) renewAfter(delay time.Duration, epoch uint64, h *pb.Horizon) {
	c.Connected(c.now)
	r := &pb.Renewal{KeepAlive: int64(c.now), Epoch: epoch, Horizon: h}
	r.Leases = &pb.Leases{Session: int64(time.Minute), Cache: int64(cacheLease), Grace: int64(time.Minute)}
	if h != nil {
		h.Checksum ^= h.ComputeChecksum(epoch)
	}
	c.now = c.now.Add(delay)
	c.Receive(c.now, &pb.ServerFrame{Renewal: r})
}

func TestLapsedCacheOutlivesAFailoverOnlyWithinItsHorizon(t *testing.T) {
	const grantedAt = 1000
	horizon := grantedAt + int64(clock.LessDrift(cacheLease))
	naming := func(changedAt int64, epochs ...uint64) *pb.Horizon {
		return &pb.Horizon{GrantedAt: 1, EarlierEpochs: epochs, ChangedAt: changedAt}
	}
	for name, test := range map[string]struct {
		lastIsLate, lastHasNone, hasNoEpoch bool

		next   *pb.Horizon
		isKept bool
	}{
		"the last change was just within it": {next: naming(horizon-1, 5), isKept: true},
		"the last change was at it":          {next: naming(horizon, 5)},
		"a master between made no change":    {next: naming(horizon-1, 6, 5), isKept: true},
		"a master between made one":          {next: naming(1, 6)},
		"only an earlier master made one":    {next: naming(2*horizon, 5, 4), isKept: true},
		"the new master gives no horizon":    {},
		"the new renewal has no epoch":       {next: naming(1, 5), hasNoEpoch: true},
		"its horizon is altered":             {next: &pb.Horizon{EarlierEpochs: []uint64{5}, Checksum: 1}},
		"the last renewal came too late":     {next: naming(1, 5), lastIsLate: true},
		"the last renewal gave no horizon":   {next: naming(0, 5, 4), lastHasNone: true},
	} {
		c := open(1 << 20)
		c.renewAfter(0, 5, &pb.Horizon{GrantedAt: grantedAt})
		c.fill("/f")
		c.now = c.now.Add(time.Second)
		if test.lastIsLate {
			c.renewAfter(cacheLease, 5, &pb.Horizon{GrantedAt: grantedAt})
		}
		if test.lastHasNone {
			c.renewAfter(0, 5, nil)
		}
		c.now = c.now.Add(cacheLease)
		epoch := uint64(7)
		if test.hasNoEpoch {
			epoch = 0
		}
		c.renewAfter(0, epoch, test.next)
		if kept := c.caches("/f"); kept != test.isKept {
			t.Errorf("when %s, that the cache is kept is %v", name, kept)
		}
	}
}

// Or the new master would be given a revalidation by every client that had wanted to read.
func TestReadsWaitForARenewalWhileThereIsNoMaster(t *testing.T) {
	for outage, begin := range map[string]func(*client){
		"the proxy has no master": func(c *client) { c.Receive(c.now, &pb.ServerFrame{Pong: true, NoMaster: true, Outage: true}) },
		"no server answers":       func(c *client) { c.Disconnected() },
	} {
		c := open(1 << 20)
		c.fill("/f")
		c.now = askedAt.Add(cacheLease)
		var seen []uint64
		c.read("/f", &seen)
		for range 4 {
			begin(c)
			c.now = c.now.Add(time.Second)
			c.Tick(c.now)
		}
		c.Connected(c.now)
		if asked, _ := c.sent(); len(asked) > 0 {
			t.Errorf("while %s, it asked %v", outage, asked)
		}
		c.now = c.now.Add(3 * time.Second)
		c.Tick(c.now)
		if asked, _ := c.sent(); len(asked) != 1 {
			t.Errorf("some seconds after %s, and with no renewal, it asked %v", outage, asked)
		}
	}
}

func TestReadsWaitForANewMastersSecondRenewal(t *testing.T) {
	c := open(1 << 20)
	c.renewAfter(0, 5, &pb.Horizon{GrantedAt: 1000})
	c.fill("/f")
	c.now = c.now.Add(time.Second)
	var seen []uint64
	for want := range 2 {
		c.renewAfter(cacheLease, 7, &pb.Horizon{GrantedAt: 1, EarlierEpochs: []uint64{5}})
		c.read("/f", &seen)
		if asked, _ := c.sent(); len(asked) != want {
			t.Errorf("after %d late renewals it asked %v", want+1, asked)
		}
	}
}

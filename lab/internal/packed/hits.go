package packed

import (
	"iter"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// DeferHits implements system.PackedSession.
func (c *client) DeferHits(hitsUntil *atomic.Int64, user system.HitDeferrer) {
	c.step(func(clock.Instant) {
		c.hitsUntil.Store(hitsUntil)
		c.deferrer = user
	})
}

func (c *client) publishHitsUntil() {
	var until history.Time
	if c.core.AreWatchedValid() && c.core.SafeUntil() != 0 {
		until = timeOf(c.core.CacheUntil())
	}
	c.publish(until)
}

func (c *client) publish(until history.Time) {
	if c.deferrer != nil && until != c.published {
		c.published = until
		c.hitsUntil.Load().Store(int64(until))
	}
}

// makeHitsVoidedBy has the deferred hits made that a frame may leave the cache unable to answer.
func (c *client) makeHitsVoidedBy(f *pb.ServerFrame) {
	if f.Ended {
		c.makeHits("")
	}
	if r := f.Renewal; r != nil {
		// The cache may well outlive a failover. To keep the hits is right either way.
		isSameMaster := r.Epoch != 0 && r.Epoch == c.epoch
		if hasLapsed := c.now >= c.core.CacheUntil(); hasLapsed && !isSameMaster {
			c.keepHits()
		}
		c.epoch = r.Epoch
	}
	for _, list := range [][]*pb.Invalidation{f.Invalidations, f.Renewal.GetUnacknowledged()} {
		for _, inv := range list {
			if inv.All {
				c.keepHits()
				continue
			}
			path, _ := name.Parse(inv.Name)
			c.makeHits(path)
		}
	}
}

func (c *client) keepHits() {
	if c.deferrer != nil {
		c.publish(0) // until the end of the step
		c.deferrer.KeepDeferredHits(c.Cache())
	}
}

func (c *client) makeHits(path string) {
	if c.deferrer != nil {
		c.publish(0) // until the end of the step
		c.deferrer.MakeDeferredHits(path, c.Cache())
	}
}

// A cache is a client that is within a step.
type cache client

// Cache implements system.PackedSession.
func (c *client) Cache() system.Cache { return (*cache)(c) }

// Read implements system.Cache.
func (c *cache) Read(path string, began history.Time) (system.File, bool) {
	a := c.core.CachedUnderLease(instantOf(began), path, false)
	return fileOf(a), a != nil
}

// List implements system.Cache.
func (c *cache) List(dir string, began history.Time) (system.Listing, bool) {
	a := c.core.CachedUnderLease(instantOf(began), name.Listing(dir), false)
	return listing{a}, a != nil
}

type listing struct{ answer *session.Answer }

func (l listing) Version() uint64         { return l.answer.Version }
func (l listing) Names() iter.Seq[string] { return namesOf(l.answer) }

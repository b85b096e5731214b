package relay

// A wide invalidation names no session (C10). The relay tells the connections that may cache the name, and acknowledges
// once each of them has, or has outlived the cache lease that it held. One that has closed counts too, since its client
// may still be using its cache. A renewal does not prolong the wait, for it carries the invalidation (renewal.go).
// Package master/wide has the other half, and model/wide.pml checks both.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// An event numbers something that happened at this relay. Later ones have higher numbers, and none has zero.
type event uint64

func (r *Relay) nextEvent() event {
	r.lastEvent++
	return r.lastEvent
}

// wideInvalidations is what a relay keeps of them. It outlasts links and masters.
type wideInvalidations struct {
	open     []*wideInvalidation // or ended since the last Tick
	onNotice []*wideInvalidation // those of them for which a cacher has taken notice

	epoch, lastID uint64 // of the newest; all of that epoch with lower ids have come too, or a summary of them

	// When the last one came: of any kind, for whole caches, and for the names whose keys end alike.
	lastAt, lastAllAt event
	lastByKey         [1024]event

	reckoning reckoning

	untrackedAt clock.Instant // when an untracked connection was last given a lease, or leave that we could not record
}

type wideInvalidation struct {
	frame   *pb.ServerFrame
	key     uint64
	cameAt  event
	cachers []*wideCacher // cut short as those at its end are settled
	until   clock.Instant // the end of the leases of untracked connections, and of the notice that cachers have taken
	ended   bool

	began  clock.Instant
	silent uint64 // the token of the last session whose lease it waited out, or zero
}

// A wideCacher is a connection that may have a copy of what a wideInvalidation is for.
type wideCacher struct {
	of     *wideInvalidation
	client *client
	until  clock.Instant // when that copy is certain to have expired
	// It is settled once it has acknowledged, or that time has passed.
	told, settled bool
}

func (w *wideInvalidation) is(epoch, id uint64) bool {
	return w.message().Epoch == epoch && w.message().Id == id
}

func (w *wideInvalidation) message() *pb.Invalidation { return w.frame.Invalidations[0] }

// cameSince reports whether one may have come since an event, for any of some names.
func (ws *wideInvalidations) cameSince(since event, keys ...uint64) bool {
	return ws.lastAt > since && slices.ContainsFunc(keys, func(key uint64) bool {
		return max(ws.lastAllAt, *ws.lastOf(key)) > since
	})
}

func (ws *wideInvalidations) lastOf(key uint64) *event {
	return &ws.lastByKey[key%uint64(len(ws.lastByKey))]
}

// lastIn returns the id of the newest of an epoch, or zero.
func (ws *wideInvalidations) lastIn(epoch uint64) uint64 {
	if epoch != ws.epoch {
		return 0
	}
	return ws.lastID
}

// takeWide takes a wide invalidation. The master repeats those that are open on each new link.
func (r *Relay) takeWide(message *pb.Invalidation, scope *pb.Wide) {
	ws := &r.wide
	if message.Id <= ws.lastIn(message.Epoch) {
		isOpen := func(w *wideInvalidation) bool { return !w.ended && w.is(message.Epoch, message.Id) }
		if !slices.ContainsFunc(ws.open, isOpen) { // mutant:C10-takeWide
			r.uplink.queueWideAck(message, 0)
		}
		return
	}
	if message.Epoch >= ws.epoch {
		ws.epoch = message.Epoch
		ws.lastID = message.Id
	}
	w := &wideInvalidation{
		frame: &pb.ServerFrame{Invalidations: []*pb.Invalidation{message}},
		key:   pb.InterestKey(r.id, message.Name), cameAt: r.nextEvent(), began: r.now,
	}
	ws.lastAt = w.cameAt
	*ws.lastOf(w.key) = w.cameAt
	if message.All {
		ws.lastAllAt = w.cameAt
	}
	r.checkIndex(w.key)
	if ws.untrackedAt != 0 {
		w.until = ws.untrackedAt.Add(time.Duration(scope.CacheLease))
	}
	r.findCachers(w, scope)
	ws.open = append(ws.open, w)
	cachers := w.cachers
	r.fanouts.startNews(len(cachers), func(i int) *client { return cachers[i].client }, func(i int) { r.tellInTurn(w, cachers, i) })
	r.advanceWide(w)
}

// findCachers notes who must be told of a new invalidation.
func (r *Relay) findCachers(w *wideInvalidation, scope *pb.Wide) {
	if w.message().All {
		for _, c := range r.lists.all {
			isRevoked := scope.Principal == pb.Everyone || scope.Principal == c.principal.GetName()
			if isRevoked && c.cache.interests.len() > 0 { // mutant:A2-findCachers
				w.cachers = append(w.cachers, &wideCacher{client: c})
			}
		}
	} else {
		interests := r.interests.byKey[w.key]
		w.cachers = make([]*wideCacher, 0, len(interests))
		for i, in := range interests {
			for _, next := range prefetch.Next(interests, i) {
				prefetch.Object(next.client)
			}
			if in.leaveAt != 0 && scope.MayTell(in.client.principal) { // mutant:A2-mayTell
				w.cachers = append(w.cachers, &wideCacher{client: in.client})
			}
		}
	}
	for i, cacher := range w.cachers {
		prefetchCachers(w.cachers, i)
		cacher.of = w
		cacher.until = cacher.client.cache.leasedAt.Add(time.Duration(scope.CacheLease))
		r.owe(cacher)
	}
}

// tell sends a cacher all that it has yet to be sent. Names that change together then share one write, and keep their order.
func (r *Relay) tell(cacher *wideCacher) {
	c := cacher.client
	if cacher.told || c.hasLeft {
		return
	}
	for _, owed := range c.cache.owed {
		if !owed.told {
			owed.told = true
			r.sendLeaseFrame(c, owed.of.frame)
		}
	}
}

// settle stops waiting for a cacher, which can no longer use a copy from before the invalidation.
func (r *Relay) settle(cacher *wideCacher) {
	if cacher.settled {
		return
	}
	cacher.settled = true
	withdrawLeave := func(key uint64) {
		if in := r.interests.find(cacher.client, key); in != nil && in.leaveAt < cacher.of.cameAt { // mutant:C10-settle
			r.interests.setLeave(key, in, 0)
		}
	}
	if !cacher.of.message().All {
		withdrawLeave(cacher.of.key)
		return
	}
	for key := range cacher.client.cache.interests.all() {
		withdrawLeave(key)
	}
}

// noteSessionEnded stops waiting for a client, which has dropped its cache or outlived it (L4).
func (r *Relay) noteSessionEnded(c *client) {
	r.interests.removeAll(c)
	for _, cacher := range c.cache.owed {
		r.settle(cacher)
	}
}

// advanceWide drops the cachers that are done with, and after the last of them acknowledges.
func (r *Relay) advanceWide(w *wideInvalidation) {
	for len(w.cachers) > 0 {
		last := w.cachers[len(w.cachers)-1]
		if !last.settled && r.now < last.until { // mutant:C10-advanceWide
			return
		}
		if !last.settled && last.until > w.began {
			w.silent = last.client.token
		}
		r.settle(last)
		w.cachers = w.cachers[:len(w.cachers)-1]
	}
	w.cachers = nil // or one client that never acknowledges would keep them all in memory
	if !w.ended && r.now >= w.until {
		w.ended = true
		r.uplink.noteAllTold(w.message().Name)
		r.uplink.queueWideAck(w.message(), w.silent)
	}
}

// tickWide stops waiting for the cachers whose leases have lapsed.
func (r *Relay) tickWide() {
	r.wide.open = slices.DeleteFunc(r.wide.open, func(w *wideInvalidation) bool {
		r.advanceWide(w)
		return w.ended
	})
}

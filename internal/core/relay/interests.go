package relay

// A relay knows which of its connections may cache which names, so that the master need not say whom to tell (C10).
//
// It learns that from every leave to cache that it passes on. That is the whole of it for a session that was opened
// here. One that was resumed may have cached anything elsewhere, so it is untracked until the master has listed its
// interests in a renewal. The master itself adds wide invalidations to the renewals of an untracked session.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// interestBytes is the memory of an interest in a name that has no other.
const interestBytes = 128

// An interestIndex has the interests of a relay's connections, by pb.InterestKey.
type interestIndex struct {
	byKey map[uint64][]interest
	sums  map[uint64]uint64 // see indexsum.go
	pool  *share.Pool
}

// An interest is one connection's in one name. It lasts until the client forgets the name.
type interest struct {
	client *client
	// leaveAt is when it was last given leave to cache, or zero once a later wide invalidation has been settled.
	leaveAt event
	// The master has said that the interest of this number was committed while the name had this version. Both may be zero.
	number, version uint64
}

// A clientCache is what a relay knows of the cache behind one connection.
type clientCache struct {
	interests smallMap[int32] // by key, its place in interestIndex.byKey
	charge    share.Charge    // for those
	tracked   bool            // it caches no other name

	// Its cache lease was asked for no later than this, whether through this connection or an earlier one.
	leasedAt clock.Instant
	askedAt  event // when the oldest of its unanswered KeepAlives came

	owed []*wideCacher // the wide invalidations that it has yet to acknowledge, oldest first
	// These came with the renewal from which it has been tracked, and it has yet to acknowledge them too.
	inherited []*pb.Invalidation
	// Unless this is zero it also owes a summary, which voids its whole cache and stands for all that came before then.
	summaryAt event
	epochSalt uint64 // see renewal.go
}

// LimitInterests is for tests with few clients, before any has come: it sets how many interests fill the index.
func (r *Relay) LimitInterests(n int) { r.interests.pool = share.NewPool(n * interestBytes) }

// find returns an interest, or nil. It is good until the next is added or removed.
func (x *interestIndex) find(c *client, key uint64) *interest {
	if at, ok := c.cache.interests.get(key); ok {
		return &x.byKey[key][at]
	}
	return nil
}

// add is find, but makes the interest if there is room for it.
func (x *interestIndex) add(c *client, key uint64) *interest {
	if in := x.find(c, key); in != nil {
		return in
	}
	if !x.pool.Fits(c.principal.GetName(), interestBytes) {
		return nil
	}
	if c.cache.interests.len() == 0 {
		c.cache.charge = x.pool.Force(c.principal.GetName(), interestBytes)
	} else {
		c.cache.charge.Grow(interestBytes)
	}
	all := append(x.byKey[key], interest{client: c})
	x.byKey[key] = all
	c.cache.interests.set(key, int32(len(all)-1))
	return &all[len(all)-1]
}

// remove removes an interest that exists.
func (x *interestIndex) remove(c *client, key uint64) {
	all := x.byKey[key]
	at, _ := c.cache.interests.get(key)
	x.setLeave(key, &all[at], 0)
	last := len(all) - 1
	all[at] = all[last]
	all[at].client.cache.interests.set(key, at)
	all[last] = interest{}
	switch {
	case last == 0:
		delete(x.byKey, key)
	case last < cap(all)/4:
		x.byKey[key] = append([]interest(nil), all[:last]...)
	default:
		x.byKey[key] = all[:last]
	}
	c.cache.interests.remove(key)
	if c.cache.interests.len() == 0 {
		c.cache.charge.Release()
	} else {
		c.cache.charge.Grow(-interestBytes)
	}
}

func (x *interestIndex) removeAll(c *client) {
	for key := range c.cache.interests.all() { // in any order, since no two keys share a list
		x.remove(c, key)
	}
}

// noteForgets takes a client's word that it has dropped some entries (L4).
func (r *Relay) noteForgets(c *client, forgets []*pb.Forget) {
	for _, f := range forgets {
		key := pb.InterestKey(r.id, f.Name)
		// Without a number the interest is from the master's list, and may be newer than a Forget that is sent again.
		if in := r.interests.find(c, key); in != nil && in.number != 0 && in.number <= f.Interest { // mutant:C10-noteForgets
			r.interests.remove(c, key)
		}
	}
}

// noteLeave records the leave to cache that a reply gives. It returns the reply without any that must not be given.
func (r *Relay) noteLeave(c *client, k *call, reply *pb.Reply) *pb.Reply {
	if a := reply.Answer; a.GetCacheable() && k.Read != nil && !r.allowLeave(c, k, k.Read.Name, k.Read.Interest, a.Version) {
		return &pb.Reply{Answer: a.Uncacheable()}
	}
	good, entries := reply.Revalidated.GetGood(), k.Revalidate.GetEntries()
	for i, e := range entries[:min(len(entries), len(good))] {
		good[i] = good[i] && r.allowLeave(c, k, e.Name, e.Interest, e.Version) // mutant:C10-noteLeave
	}
	return reply
}

// allowLeave records the master's leave to cache a name, and reports whether it may be passed on.
func (r *Relay) allowLeave(c *client, k *call, name string, number, version uint64) bool {
	key := pb.InterestKey(r.id, name)
	if r.wide.cameSince(k.arrivedAt, key) { // mutant:C10-allowLeave
		return false // the answer may be older than an invalidation of which this client was not told
	}
	if !c.cache.tracked { // mutant:C10-broughtLease
		c.cache.leasedAt = r.latest // it may have brought a lease from another proxy
	}
	if in := r.interests.add(c, key); in != nil {
		r.interests.setLeave(key, in, r.nextEvent())
		if number >= in.number {
			in.number = number
			in.version = version
		}
		return true
	}
	if c.unrenewed {
		return false // the master may already have answered that KeepAlive as if we knew the whole cache
	}
	c.cache.tracked = false // mutant:C10-allowLeave-2
	r.wide.untrackedAt = r.latest
	return true
}

// track takes the master's list of a session's interests, and reports whether there was room for them.
func (r *Relay) track(c *client, keys []uint64) bool {
	now := r.nextEvent()
	for _, key := range keys {
		in := r.interests.add(c, key)
		if in == nil {
			return false
		}
		r.interests.setLeave(key, in, now)
	}
	c.cache.tracked = true
	return true
}

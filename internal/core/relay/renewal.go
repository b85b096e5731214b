package relay

// The master does not know which tracked sessions owe a wide invalidation. So it is the relay that adds those to
// each renewal until they are acknowledged (C5), even after they have ended, so that a late renewal names all that was missed (C6).
// Like the master's, these rules hold though any frame be lost.

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxOwed bounds the wide invalidations that a renewal names, and those that are kept for a client after its wait.
const maxOwed = 64

// completeRenewal adds to a renewal all that must reach the client with it. The list of interests may be nil.
func (r *Relay) completeRenewal(c *client, renewal *pb.Renewal, list *pb.InterestKeys) *pb.Renewal {
	cache := &c.cache
	cache.leasedAt = r.latest // mutant:C10-leasedAt
	if !cache.tracked {
		r.noteUntrackedRenewal(c, renewal, list)
	}
	if len(cache.owed)+len(cache.inherited) == 0 && cache.summaryAt == 0 && cache.epochSalt == 0 {
		return renewal
	}
	whole := &pb.Renewal{KeepAlive: renewal.KeepAlive, Leases: renewal.Leases, Unacknowledged: slices.Clip(renewal.Unacknowledged)}
	whole.Unacknowledged = appendMissing(whole.Unacknowledged, cache.inherited)
	if renewal.Epoch != 0 {
		whole.Epoch = renewal.Epoch ^ cache.epochSalt
		whole.Horizon = renewal.Horizon.Salted(renewal.Epoch, cache.epochSalt)
	}
	if len(cache.owed) > maxOwed {
		cache.summaryAt = r.nextEvent() // mutant:C5-completeRenewal-2
	} else {
		for _, cacher := range cache.owed {
			cacher.told = true
			whole.Unacknowledged = append(whole.Unacknowledged, cacher.of.message()) // mutant:C5-completeRenewal
		}
	}
	if cache.summaryAt != 0 { // it has no epoch, so that no master takes the acknowledgement for its own
		whole.Unacknowledged = append(whole.Unacknowledged, &pb.Invalidation{Id: uint64(cache.summaryAt), All: true})
	}
	whole.InheritChecksum(renewal)
	return whole
}

// noteUntrackedRenewal starts to track a session if it can. The master adds the wide invalidations that are
// open only to the renewals of an untracked one, and this renewal may be lost. So the relay repeats what it carries.
func (r *Relay) noteUntrackedRenewal(c *client, renewal *pb.Renewal, list *pb.InterestKeys) {
	isNewest := c.unrenewed && renewal.KeepAlive == c.stamp
	overtaken := r.wide.lastAt > c.cache.askedAt
	if isNewest && list != nil && r.track(c, list.Keys) {
		overtaken = r.wide.cameSince(c.cache.askedAt, list.Keys...)
		c.cache.inherited = appendMissing(c.cache.inherited, renewal.Unacknowledged) // mutant:C5-trackWhileOwing
	} else {
		r.wide.untrackedAt = r.latest // mutant:C10-untracked
	}
	if overtaken { // mutant:C10-overtaken
		c.cache.summaryAt = r.nextEvent()
	}
	// Nobody knows what it missed before. So whichever of this connection's renewals reaches it first must seem another master's.
	if c.cache.tracked && renewal.Epoch == 0 { // mutant:C6-epochSalt
		c.cache.epochSalt = pb.InterestKey(r.id, fmt.Sprint(r.nextEvent()))
	}
}

func appendMissing(to, from []*pb.Invalidation) []*pb.Invalidation {
	for _, inv := range from {
		isSame := func(other *pb.Invalidation) bool {
			return other.Epoch == inv.Epoch && other.Id == inv.Id && other.All == inv.All
		}
		if !slices.ContainsFunc(to, isSame) {
			to = append(to, inv)
		}
	}
	return to
}

// owe notes a wide invalidation that a client must acknowledge.
func (r *Relay) owe(cacher *wideCacher) {
	cache := &cacher.client.cache
	if len(cache.owed) >= maxOwed && cache.owed[0].settled {
		cache.dropOwed(0)
		cache.summaryAt = r.nextEvent() // mutant:C6-owe
	}
	cache.owed = append(cache.owed, cacher)
}

func (cache *clientCache) dropOwed(i int) {
	if i > 0 || len(cache.owed) == 1 {
		cache.owed = slices.Delete(cache.owed, i, i+1)
		return
	}
	cache.owed[0] = nil
	cache.owed = cache.owed[1:] // as is usual, and then a long list costs no more than a short one
}

// takeWideAck takes an acknowledgement if it is of a wide invalidation or a summary of them, and reports whether it was.
func (r *Relay) takeWideAck(c *client, ack *pb.Ack) bool {
	cache := &c.cache
	cache.inherited = slices.DeleteFunc(cache.inherited, func(inv *pb.Invalidation) bool { return inv.Epoch == ack.Epoch && inv.Id == ack.Id })
	if ack.Epoch == 0 && event(ack.Id) == cache.summaryAt {
		for len(cache.owed) > 0 && cache.owed[0].of.cameAt < cache.summaryAt {
			r.noteAcknowledged(cache, 0, 0)
		}
		cache.summaryAt = 0
		return true
	}
	for i, cacher := range cache.owed[:min(len(cache.owed), maxOwed)] { // clients acknowledge in about the order that they are told
		if cacher.of.is(ack.Epoch, ack.Id) {
			r.noteAcknowledged(cache, i, time.Duration(ack.Notice))
			return true
		}
	}
	return false
}

func (r *Relay) noteAcknowledged(cache *clientCache, i int, notice time.Duration) {
	cacher := cache.owed[i]
	cache.dropOwed(i)
	cacher.told = true
	if notice > 0 {
		r.awaitNotice(cacher, notice)
	} else {
		r.settle(cacher)
	}
	r.advanceWide(cacher.of)
}

package zk

// A client must hear that a watch has fired before it sees what fired it, and must not hear
// so before the reply that set the watch. And after a reconnection it says only the last
// zxid that it saw, so that must vouch for all the events up to it.
//
// So replies and events are merged in the order of their zxids (Z4). A reply waits until the stream has
// reached its zxid. An event waits while a call is out, since that call's zxid may turn out to be lower.

import (
	"math"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// deliver sends the client all that is ready for it.
func (c *conn) deliver() {
	for c.answered > 0 {
		q := c.queue[0]
		moment := q.moment()
		if len(c.watches) > 0 && c.stream.through < moment { // mutant:Z4-wait
			c.awaitStream()
			c.fireThrough(moment) // the stream may be waiting for their room
			return
		}
		if q.Opcode != jute.OpClose && !c.mayAnswer(q.cameAfter) {
			return
		}
		if !c.fireThrough(moment) { // mutant:Z4-before
			return
		}
		if q.rewatch == nil && !c.awaitBlind(q.zxid) {
			return
		}
		if q.rewatch == nil && q.zxid != 0 && !c.awaitNote() {
			return
		}
		c.queue[0] = nil
		c.queue = c.queue[1:]
		c.answered--
		c.reply(q)
		if len(c.queue) > 0 && c.queue[0].Opcode == jute.OpClose {
			c.wake()
		}
	}
	if len(c.queue) == 0 {
		c.queue = nil // it may have been long
	}
	if c.call.request != nil { // mutant:Z4-after
		return
	}
	if c.fireThrough(math.MaxUint64) {
		c.awaitBlind(1)
	}
}

// moment is the revision that a reply is as of. A change of rights has no zxid, but decides what that shows.
func (q *request) moment() uint64 { return max(q.zxid, q.rightsRevision) }

func (c *conn) reply(q *request) {
	c.settleWatch(q)
	c.resultsCharge.Grow(-q.resultsCost)
	switch {
	case q.rewatch != nil && q.Refusal != pb.ZKCode_ZK_OK:
		c.close(errNoRoomForWatches) // the client would go on believing in the watch
		return
	case q.rewatch != nil:
		return // its zxid is not passed on, for the client may have more watches to set again
	case q.Opcode == jute.OpCheckWatches, q.Opcode == jute.OpRemoveWatches:
		c.checkOrRemoveWatches(q)
	case q.Opcode == jute.OpPing:
		c.blindReadAt = 0
	}
	c.zxid = max(c.zxid, c.zxidToPassOn(q))
	c.front.out.ToClient(c.id, q.Reply(c.zxid, q.results))
	c.front.out.Finished(c.id, q.Cost)
	if q.endsConnection() {
		c.close(nil)
	}
}

// fireThrough tells the client of the events up to a zxid: once for each, however many of its watches that fires.
// It reports whether it has, or must first wait for its lease (Z1) or finish with a change of rights (Z6).
func (c *conn) fireThrough(zxid uint64) (ok bool) {
	var told, last *event
	for len(c.hits) > 0 && c.hits[0].event.zxid <= zxid {
		h := c.hits[0]
		if h.event != last && !c.advanceRecheck() {
			return false
		}
		if h.isNews() && !c.mayTell() {
			return false
		}
		last = h.event
		c.hits[0] = hit{}
		c.hits = c.hits[1:]
		c.hitsMovedAt = c.front.now
		c.eventsCharge.Grow(-h.event.cost())
		if !h.watch.isSet {
			continue
		}
		if h.event.right == listLeft {
			c.takeListLeft(h.event)
			continue
		}
		if h.event.right != rightKept {
			c.takeRight(h.watch, h.event.right, h.event.zxid)
			continue
		}
		if h.watch.isBlind { // its node has gone unseen, and another has come
			c.takeBlindHit(h.watch)
			continue
		}
		h.watch.notePresence(h.event)
		if h.event != told {
			told = h.event
			c.front.out.ToClient(c.id, told.packet)
		}
		if h.watch.kind.firesOnce() { // mutant:Z4-once
			h.watch.unset()
		}
	}
	if len(c.hits) == 0 {
		c.hits = nil
	}
	return c.advanceRecheck()
}

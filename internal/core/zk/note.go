package zk

// A client that reconnects gives one zxid for all of its watches. Replies about other nodes take that past the changes that a blind
// watch has missed. So before such a reply the connection has the cell keep a note, with the session, of what each blind watch has
// seen (Z6). Once the watch has fired, the note names the zxid that shows that the client has had that event.
//
// If the cell will not keep the note, replies go on with the client's old zxid, so that no change is missed. After a reconnection
// a watch on a node that has changed since that zxid would fire, for a change that the client has read. So such a watch is refused.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A note is a connection's copy of its session's pb.ZKNote.
type note struct {
	inherited map[uint64]uint64           // by key, what the watches had seen that earlier connections left blind
	kept      map[uint64]*pb.ZKBlindWatch // by key, what the cell has
	sent      map[uint64]*pb.ZKBlindWatch // what it is being asked to have instead
	until     uint64                      // the highest of those

	isStale   bool // a watch has become blind, or ceased to be
	isAwaited bool // by a reply, so it is the connection's next call
	isRefused bool
	retryAt   clock.Instant // after the cell has refused it, or zero
	hasBlind  bool          // some of its watches still are
}

func (k watchKey) hash() uint64 { return xxhash.Sum64String(k.path) + uint64(k.kind) }

// inherit takes the session's note, and the last zxid that the client has seen.
func (n *note) inherit(from *pb.ZKNote, seen uint64) {
	for _, w := range from.BlindWatches {
		if w.Until != 0 && w.Until <= seen { // mutant:Z6-until
			continue
		}
		if n.inherited == nil {
			n.inherited = map[uint64]uint64{}
			n.kept = map[uint64]*pb.ZKBlindWatch{}
		}
		n.inherited[w.Key] = w.Seen
		n.kept[w.Key] = &pb.ZKBlindWatch{Key: w.Key, Seen: w.Seen}
		n.isStale = true
	}
}

// correct returns what a watch that is set again has really seen.
func (n *note) correct(w *rewatch, key watchKey) *rewatch {
	if seen, ok := n.inherited[key.hash()]; ok {
		return &rewatch{w.kind, min(w.seen, seen), w.wasAbsent}
	}
	return w
}

// awaitNote has the cell keep the note, if that is stale. It reports whether there is nothing to wait for.
func (c *conn) awaitNote() (isOver bool) {
	n := &c.note
	isRetryDue := n.retryAt != 0 && n.retryAt <= c.front.now
	n.isAwaited = !c.isGivenUp && (n.isStale || isRetryDue || c.isNoting())
	if !n.isAwaited || c.call.request != nil {
		return !n.isAwaited
	}
	encoded := c.refreshNote()
	n.isRefused = len(encoded) > pb.MaxZKNote
	if len(encoded) == 0 || n.isRefused {
		n.isAwaited = false
		n.sent = nil
		c.wake() // for the requests that have waited
		return true
	}
	c.start(&c.call, &pb.Request{Change: &pb.Change{Zk: &pb.ZKCall{Mount: c.front.mount, Attachment: c.attachment, Note: encoded}}})
	return false
}

func (c *conn) refreshNote() (encoded []byte) {
	n := &c.note
	n.isStale = false
	n.retryAt = 0
	n.hasBlind = false
	n.sent = map[uint64]*pb.ZKBlindWatch{}
	for key, w := range n.kept {
		n.sent[key] = &pb.ZKBlindWatch{Key: key, Seen: w.Seen, Until: cmp.Or(w.Until, c.zxid+1)}
		n.until = max(n.until, n.sent[key].Until)
	}
	for key, w := range c.watches {
		if w.isBlind && w.kind.firesOnce() {
			n.sent[key.hash()] = &pb.ZKBlindWatch{Key: key.hash(), Seen: w.unsure.seen}
			n.hasBlind = true
		}
	}
	var all pb.ZKNote
	for _, key := range slices.Sorted(maps.Keys(n.sent)) {
		all.BlindWatches = append(all.BlindWatches, n.sent[key])
	}
	return pb.Encode(&all)
}

func (c *conn) isNoting() bool { return len(c.call.request.GetChange().GetZk().GetNote()) > 0 }

func (c *conn) endNote(isKept bool) {
	n := &c.note
	c.call = call{}
	n.isAwaited = false
	n.isRefused = !isKept
	if isKept {
		n.kept = n.sent
	} else {
		n.retryAt = c.front.now.Add(renewEvery)
	}
	n.sent = nil
}

// keepToNote takes back a request's new watch, and refuses the request, if a reconnection would fire that for no change.
func (c *conn) keepToNote(q *request) {
	w, now := q.watch, q.results
	if !c.note.isRefused || !w.isSet || !w.kind.firesOnce() || q.rewatch != nil || now[0].Code != pb.ZKCode_ZK_OK {
		return
	}
	again := rewatch{kind: w.kind, seen: max(c.zxid, c.zxidToPassOn(q))}
	if old := c.note.kept[w.hash()]; old != nil && (old.Until == 0 || old.Until > again.seen) {
		again.seen = min(again.seen, old.Seen)
	}
	if again.missed(now[0]) != pb.ZKEvent_NONE { // mutant:Z6-false
		w.unset()
		q.Refusal = pb.ZKCode_ZK_QUOTA_EXCEEDED
	}
}

// zxidToPassOn returns the one for a reply, unless the client has had a higher.
func (c *conn) zxidToPassOn(q *request) uint64 {
	switch {
	case c.note.isRefused && c.note.hasBlind: // mutant:Z6-refused
		return 0
	case c.zxid < c.note.until: // a right may have returned with no change to any node
		return q.moment()
	}
	return q.zxid
}

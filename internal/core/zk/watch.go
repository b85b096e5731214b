package zk

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// watchCost is about the memory that a watch takes, besides its path.
const watchCost = 256

type watchKind uint8

const (
	data       watchKind = iota // the node is made, written or deleted
	children                    // a child is made or deleted, or the node is deleted
	persistent                  // both of those, again and again
	recursive                   // the node or any below it is made, written or deleted, again and again
	watchKinds
)

func (k watchKind) firesOnce() bool { return k < persistent }

// kindsOfMode has the kinds that each mode of a checkWatches or a removeWatches means.
var kindsOfMode = map[int32][]watchKind{1: {children}, 2: {data}, 3: {data, children, persistent, recursive}, 4: {persistent}, 5: {recursive}}

type watchKey struct {
	kind watchKind
	path string
}

// A watch exists while it is set, or pending: a request that may set it has been sent, and not yet replied to.
type watch struct {
	watchKey
	conn    *conn
	isSet   bool
	pending int
	index   int // in its stream's list for the path
	charge  share.Charge

	unsure  *rewatch // what the client knows of the node, if that can change unseen: see rights.go
	isBlind bool     // it was set again without the right to its node
	readAt  uint64   // no change of rights up to this revision is news to it

	hasWithheld bool // ZooKeeper's ACL has kept an event from it
}

// A rewatch is one watch of a setWatches. It fires at once if the client has missed its change.
type rewatch struct {
	kind      watchKind
	seen      uint64
	wasAbsent bool
}

// rewatches returns a read for each of the watches, which may be nil.
func rewatches(all *jute.Watches, cameAfter clock.Instant) (list []*request) {
	if all == nil {
		return nil
	}
	add := func(paths []string, kind watchKind, wasAbsent bool) {
		again := &rewatch{kind, all.Seen, wasAbsent}
		for _, path := range paths {
			exists := &jute.Request{Opcode: jute.OpExists, Ops: []*pb.ZKOp{{Kind: pb.ZKOp_EXISTS, Path: path}}, Cost: jute.PartCost + len(path)}
			list = append(list, &request{Request: exists, rewatch: again, cameAfter: cameAfter})
		}
	}
	add(all.Data, data, false)
	add(all.Absent, data, true)
	add(all.Children, children, false)
	add(all.Persistent, persistent, false)
	add(all.Recursive, recursive, false)
	return list
}

// missed returns the event that the client would have had, given what the node is now, or NONE.
func (w *rewatch) missed(now *pb.ZKResult) pb.ZKEvent_Kind {
	exists := now.Code == pb.ZKCode_ZK_OK || now.Code == pb.ZKCode_ZK_NO_AUTH // mutant:Z6-exists
	switch {
	case !w.kind.firesOnce():
	case w.wasAbsent && exists:
		return pb.ZKEvent_CREATED
	case w.wasAbsent:
	case !exists:
		return pb.ZKEvent_DELETED
	case w.kind == data && now.Stat.GetMzxid() > w.seen: // mutant:Z4-rewatch
		return pb.ZKEvent_DATA_CHANGED
	case w.kind == children && now.Stat.GetPzxid() > w.seen:
		return jute.ChildrenChanged
	}
	return pb.ZKEvent_NONE
}

// wants returns the watch that a request asks for, if any.
func (q *request) wants() (watchKey, bool) {
	switch {
	case q.rewatch != nil:
		return watchKey{q.rewatch.kind, q.Ops[0].Path}, true
	case q.Opcode == jute.OpAddWatch:
		return watchKey{persistent + watchKind(q.Mode), q.Path}, true
	case !q.Watch:
		return watchKey{}, false
	case q.Ops[0].Kind == pb.ZKOp_GET_CHILDREN:
		return watchKey{children, q.Ops[0].Path}, true
	}
	return watchKey{data, q.Ops[0].Path}, true
}

// pendWatch begins to gather events for the watch that a request asks for, or refuses the request.
func (c *conn) pendWatch(q *request) {
	if q.watch != nil || q.Refusal != pb.ZKCode_ZK_OK {
		return
	}
	key, isWanted := q.wants()
	if !isWanted {
		return
	}
	if q.watch = c.watches[key]; q.watch != nil {
		q.watch.pending++
		return
	}
	charge, fits := c.front.watches.Take(c.who.Principal.GetName(), watchCost+len(key.path))
	if !fits { // mutant:Z-watches
		q.Refusal = pb.ZKCode_ZK_QUOTA_EXCEEDED
		return
	}
	if c.stream == nil {
		c.joinStream()
	}
	byPath := c.stream.watches[key.kind]
	q.watch = &watch{watchKey: key, conn: c, pending: 1, index: len(byPath[key.path]), charge: charge}
	byPath[key.path] = append(byPath[key.path], q.watch)
	c.watches[key] = q.watch
}

// mayAsk reports whether a request may be sent. One with a watch must wait until the stream has begun.
func (c *conn) mayAsk(q *request) bool { return q.watch == nil || c.stream.through != 0 } // mutant:Z4-mayAsk

// settleWatch ends the time for which a request's watch is pending.
func (c *conn) settleWatch(q *request) {
	w := q.watch
	if w == nil || c.watches[w.watchKey] != w {
		return
	}
	switch {
	case q.Refusal != pb.ZKCode_ZK_OK:
	case w.isSet:
		c.setWatch(q)
	default:
		w.readAt = q.rightsRevision
		c.setWatch(q)
		c.keepToQuota(q)
		c.keepToNote(q)
	}
	w.pending--
	w.dropIfUnused()
}

// setWatch sets a request's watch, if its result calls for that. Only exists and addWatch leave one on an absent node.
func (c *conn) setWatch(q *request) {
	w := q.watch
	if q.rewatch != nil {
		q.rewatch = c.note.correct(q.rewatch, w.watchKey)
	}
	isAdded := q.Opcode == jute.OpAddWatch
	switch now := q.results[0]; {
	case q.rewatch != nil && q.rewatch.missed(now) != pb.ZKEvent_NONE:
		c.front.out.ToClient(c.id, jute.Event(q.rewatch.missed(now), w.path))
	case now.Code == pb.ZKCode_ZK_OK:
		w.set()
	case now.Code == pb.ZKCode_ZK_NO_NODE && (q.Opcode == jute.OpExists || isAdded):
		w.set()
		w.unsure = cmp.Or(w.unsure, &rewatch{kind: w.kind, wasAbsent: true})
	case now.Code == pb.ZKCode_ZK_NO_AUTH && (q.rewatch != nil || w.kind == persistent): // mutant:Z6-blind
		w.set()
		w.isBlind = true
		c.hasBeenBlind = true
		w.unsure = cmp.Or(q.rewatch, &rewatch{kind: w.kind})
		c.note.isStale = true
	case isAdded: // a recursive one would say nothing of the nodes below that may be read
		q.Refusal = now.Code
	}
	if isAdded {
		q.results = nil
	}
}

// keepToQuota takes back a request's new watch, and refuses the request, if that has passed its principal's quota of interests.
// The cell has no record of these watches, so only this server's count. One that is set again is not new, and a lower quota takes nothing away.
func (c *conn) keepToQuota(q *request) {
	isNew := q.watch.isSet && q.rewatch == nil
	if isNew && q.spareInterests != nil && c.stream.setWatches > *q.spareInterests {
		q.watch.unset()
		q.Refusal = pb.ZKCode_ZK_QUOTA_EXCEEDED
	}
}

func (c *conn) checkOrRemoveWatches(q *request) {
	found := false
	for _, kind := range kindsOfMode[q.Mode] {
		if w := c.watches[watchKey{kind, q.Path}]; w != nil && w.isSet {
			found = true
			if q.Opcode == jute.OpRemoveWatches {
				w.unset()
			}
		}
	}
	if !found {
		q.Refusal = cmp.Or(q.Refusal, jute.CodeNoWatcher)
	}
}

func (w *watch) set() {
	if !w.isSet {
		w.conn.stream.setWatches++
	}
	w.isSet = true
}

func (w *watch) unset() {
	if w.isSet {
		w.conn.stream.setWatches--
	}
	if w.isBlind {
		w.conn.note.isStale = true
	}
	w.isSet = false
	w.isBlind = false
	w.unsure = nil
	w.dropIfUnused()
}

func (w *watch) dropIfUnused() {
	if w.isSet || w.pending > 0 {
		return
	}
	byPath := w.conn.stream.watches[w.kind]
	list := byPath[w.path]
	last := list[len(list)-1]
	last.index = w.index
	list[w.index] = last
	if len(list) == 1 {
		delete(byPath, w.path)
	} else {
		byPath[w.path] = slices.Delete(list, len(list)-1, len(list))
	}
	delete(w.conn.watches, w.watchKey)
	w.charge.Release()
}

// dropWatches may take them in any order, since no two are in one list.
func (c *conn) dropWatches() {
	c.recheck = recheck{}
	for _, w := range c.watches {
		w.pending = 0
		w.unset()
	}
	if c.stream != nil {
		c.leaveStream()
	}
}

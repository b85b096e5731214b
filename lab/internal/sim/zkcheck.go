package sim

import (
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

type zkWatchKind int

// These are in the order of the lists in a setWatches.
const (
	zkOfData    zkWatchKind = iota + 1
	zkOfAbsence             // only there: otherwise it is zkOfData
	zkOfChildren
	zkPersistent
	zkRecursive
)

type zkWatch struct {
	kind zkWatchKind
	path string
}

// zkWatches works out the events that a client must get, and their order.
type zkWatches struct {
	watches map[zkWatch]uint64 // with the mzxid or pzxid that the client read
	moment  int                // the last whose events have been worked out
	owed    []zkEvent          // of that, which have yet to come
	// While they are being set again, the watches that there were. Until then nobody can tell which moment it is.
	resuming map[zkWatch]uint64
}

func (w zkWatch) isFiredBy(e zkEvent) bool {
	switch w.kind {
	case zkRecursive:
		return e.kind != zkChildren && strings.HasPrefix(e.path, w.path)
	case zkOfChildren:
		return e.path == w.path && (e.kind == zkChildren || e.kind == zkDeleted)
	default:
		return e.path == w.path && (e.kind != zkChildren || w.kind == zkPersistent)
	}
}

func (w zkWatch) version(t zkTree) uint64 {
	if w.kind == zkOfChildren {
		return t[w.path].Pzxid
	}
	return t[w.path].Mzxid
}

// fire reports whether an event fires any of the watches, and removes those that fire only once.
func fire(watches map[zkWatch]uint64, e zkEvent) (fired bool) {
	maps.DeleteFunc(watches, func(w zkWatch, _ uint64) bool {
		fired = fired || w.isFiredBy(e)
		return w.isFiredBy(e) && w.kind < zkPersistent
	})
	return fired
}

func (c *zkClient) setWatchesAgain() {
	var lists [zkRecursive + 1][]string
	for w, version := range c.watches {
		if w.kind == zkOfData && version == 0 {
			w.kind = zkOfAbsence
		}
		lists[w.kind] = append(lists[w.kind], w.path)
	}
	body := []any{c.seen}
	for _, list := range lists[zkOfData:] {
		slices.Sort(list)
		body = append(body, list)
	}
	c.resuming = maps.Clone(c.watches)
	c.owed = nil
	c.send(zkRequest{opcode: jute.OpSetWatches2}, body...)
	c.send(zkRequest{opcode: jute.OpSync}, "/")
}

func (c *zkClient) check(now clock.Instant, r *zkpacket.Reader) {
	xid, zxid, code := r.Header()
	if xid == zkpacket.EventXid {
		kind, path := r.Event()
		c.checkEvent(zkEvent{kind, path})
		return
	}
	c.note("%s gets #%d at zxid %d: %d", c.name, xid, zxid, code)
	q := c.sent[0]
	if xid != q.xid || zxid < c.seen {
		c.fail("Z3", "%s gets #%d at zxid %d, but has seen %d and awaits #%d", c.name, xid, zxid, c.seen, q.xid)
	}
	c.sent = c.sent[1:]
	c.answers++
	if q.opcode == jute.OpPing {
		return
	}
	c.Answers++
	c.seen = zxid
	c.answeredIn = q.phase
	switch {
	case q.opcode == jute.OpSetWatches2:
	case q.opcode == jute.OpClose:
		c.forgetSession(now)
	case q.write != nil:
		c.reachZxid(zxid)
		c.checkWrite(q, code, r)
	default:
		c.reachZxid(zxid)
		c.checkRead(q, code, r)
	}
}

func (c *zkClient) nextMoment() {
	c.moment++
	for _, e := range c.ledger.zk.moments[c.moment].events {
		if c.resuming == nil && fire(c.watches, e) {
			c.owed = append(c.owed, e)
		}
	}
}

func (c *zkClient) checkEvent(e zkEvent) {
	c.note("%s gets the event %v", c.name, e)
	c.Answers++
	if fire(maps.Clone(c.resuming), e) {
		c.reach(ZKFiredLate)
		fire(c.watches, e)
		return
	}
	c.reach(ZKFired)
	moments := c.ledger.zk.moments
	for len(c.owed) == 0 && c.moment+1 < len(moments) {
		c.nextMoment()
	}
	i := slices.Index(c.owed, e)
	if i < 0 || i > 0 && !moments[c.moment].unordered {
		c.fail("Z4", "%s gets the event %v, and is owed %v of zxid %d", c.name, e, c.owed, moments[c.moment].zxid)
	}
	c.owed = slices.Delete(c.owed, i, i+1)
}

// reachZxid requires that the client has had just the events up to a reply's zxid.
func (c *zkClient) reachZxid(zxid uint64) {
	moments := c.ledger.zk.moments
	for c.moment+1 < len(moments) && moments[c.moment+1].zxid <= zxid {
		c.nextMoment()
	}
	if len(c.owed) > 0 || moments[c.moment].zxid > zxid {
		c.fail("Z4", "%s gets a reply at zxid %d, with its events at %d and %v yet to come", c.name, zxid, moments[c.moment].zxid, c.owed)
	}
	c.resuming = nil
	for w, version := range c.watches {
		if w.kind < zkPersistent && w.version(moments[c.moment].tree) != version {
			c.fail("Z4", "%s has a watch %v of version %d, which has not fired by zxid %d", c.name, w, version, zxid)
		}
	}
}

func (c *zkClient) checkWrite(q zkRequest, code int, r *zkpacket.Reader) {
	for q.opcode == jute.OpMulti && code == 0 && r.Int() == -1 { // it was rolled back
		r.Take(5)
		code = r.Int()
	}
	if code != q.write.code || c.seen != q.write.zxid {
		c.fail("P8", "%s is told %d at zxid %d of #%d, and the log has %+v", c.name, code, c.seen, q.xid, *q.write)
	}
}

func (c *zkClient) checkRead(q zkRequest, code int, r *zkpacket.Reader) {
	moments := c.ledger.zk.moments
	if next := c.moment + 1; next < len(moments) && moments[next].index <= q.revealed {
		c.fail("P4", "%s reads at zxid %d, though %d came before it asked", c.name, c.seen, moments[next].zxid)
	}
	tree := moments[c.moment].tree
	node, exists := tree[q.path]
	var isRight bool
	switch {
	case q.opcode == jute.OpSync, q.opcode == jute.OpAddWatch:
		isRight = code == 0
	case code != 0 || !exists:
		isRight = code == zkNoNode && !exists
	case q.opcode == jute.OpGetData:
		isRight = r.Text() == node.data && r.Stat() == node.Stat
	case q.opcode == jute.OpGetChildren2:
		isRight = slices.Equal(r.Texts(), tree.children(q.path)) && r.Stat() == node.Stat
	default:
		isRight = r.Stat() == node.Stat
	}
	if !isRight {
		c.fail("P4", "%s has a wrong answer to #%d: at zxid %d the tree is %+v", c.name, q.xid, c.seen, tree)
	}
	if w := (zkWatch{q.watch, q.path}); q.watch != 0 && (code == 0 || q.opcode == jute.OpExists) {
		c.watches[w] = w.version(tree)
	}
}

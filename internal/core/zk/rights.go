package zk

// The cell's ACLs can hide a watched node for a while, and the protocol cannot end a watch with an error. The one thing that
// every library passes on to its watchers is a lost connection, after which they read again or set their watches again. So (Z6):
//
//   - A connection is closed when one of its watches loses its right, or when nodes come into a recursive watch's view or leave it.
//     When its principal leaves a list, the nodes of its watches are read again to find that out.
//   - ZooKeeper's own ACL hides a node only from a recursive watch. So a setACL, or an auth, can bring nodes into that view too.
//   - A watch that is set again without the right is kept, but is blind. So is a persistent one that is added so. It is judged when its node goes.
//   - When the right may have come, the node of a blind watch is read again, and so is one that was absent. Meanwhile the client is sent
//     nothing. The watch fires if that shows a change. If it does not, a blind one may still have missed some, so the connection is closed.
//   - A blind watch outlasts its connection, so the session has a note of what it has seen (note.go).

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// anyPath is that of an event which says that the principal has joined a list or, if it IsHidden, left one.
const anyPath = ""

// maxRechecked is how many nodes one call reads again.
const maxRechecked = pb.MaxZKData / name.MaxLongPath

var errRightChanged = errors.New("its right to read a node that it watches has changed, so the client must set its watches again")

type rightChange uint8

const (
	rightKept      rightChange = iota
	rightLost                  // to a watch's node
	rightGained                // likewise; or that has come or gone while it was hidden
	anyRightGained             // to some node, below which that of a blind watch may have gone
	listJoined
	listLeft
)

// A recheck is a connection's reading of the nodes that it may have gained or lost the right to. The zero recheck is none.
type recheck struct {
	watches       []*watch // yet to be judged
	call          call     // for the first few
	fired         [][]byte // events that wait for the lease to allow them (Z1)
	left          *event   // if it is for a listLeft
	mayHaveMissed bool
}

// offerRight is offer for a change of rights.
func (s *stream) offerRight(e *pb.ZKEvent) (hits int) {
	switch {
	case e.Path == anyPath && e.IsHidden:
		left := &event{zxid: e.Zxid, right: listLeft, leftAt: s.leftAt[0]}
		s.leftAt = s.leftAt[1:]
		return offerTo(s.wholeConnections(), func() *event { return left })
	case e.Path == anyPath:
		return offerRightTo(s.wholeConnections(), e.Zxid, listJoined)
	case !e.IsHidden && string(e.Acl) != pb.OmittedZKACL && string(e.ParentAcl) != pb.OmittedZKACL:
		return s.offerNewACL(e)
	}
	all := append(s.namedWatchesOf(e), s.recursiveWatchesOf(e))
	if e.IsHidden {
		return offerRightTo(all, e.Zxid, rightLost)
	}
	return s.offerAnyRight(e.Zxid) + offerRightTo(all, e.Zxid, rightGained)
}

// offerNewACL takes a change of ZooKeeper's own ACL. It concerns the recursive watches to which it opens or closes the node.
func (s *stream) offerNewACL(e *pb.ZKEvent) (hits int) {
	above := s.recursiveWatchesOf(e)
	if len(above) == 0 {
		return 0
	}
	acl, old := pb.DecodeZKACL(e.Acl), pb.DecodeZKACL(e.ParentAcl)
	hits = len(above) * (len(acl.GetGrants()) + len(old.GetGrants()))
	above = slices.DeleteFunc(above, func(w *watch) bool {
		return acl.Allow(w.conn.identities, pb.ZKPermRead) == old.Allow(w.conn.identities, pb.ZKPermRead)
	})
	return hits + offerRightTo([][]*watch{above}, e.Zxid, rightLost) // either way it may miss something
}

// takeNewIdentity takes an auth, which may have opened nodes whose events a recursive watch has missed.
func (c *conn) takeNewIdentity() {
	for _, w := range c.watches {
		c.recheck.mayHaveMissed = c.recheck.mayHaveMissed || w.hasWithheld // mutant:Z6-auth
	}
}

// offerAnyRight has the node of every blind watch read again, once for each zxid.
func (s *stream) offerAnyRight(zxid uint64) (hits int) {
	if s.gainedAt >= zxid {
		return 0
	}
	s.gainedAt = zxid
	return offerRightTo(s.wholeConnections(), zxid, anyRightGained)
}

func offerRightTo(lists [][]*watch, zxid uint64, change rightChange) (hits int) {
	return offerTo(lists, func() *event { return &event{zxid: zxid, right: change} })
}

// wholeConnections returns, for each member, a watch that stands for all of its own.
func (s *stream) wholeConnections() [][]*watch {
	var list []*watch
	for _, c := range s.members {
		list = append(list, &watch{conn: c, isSet: true})
	}
	return [][]*watch{list}
}

// notePresence keeps a persistent watch unsure for just as long as its node is absent.
func (w *watch) notePresence(e *event) {
	w.unsure = nil
	if w.kind == persistent && e.isDeletion {
		w.unsure = &rewatch{kind: w.kind, wasAbsent: true}
	}
}

// takeRight takes a change of rights that concerns a watch which is set.
func (c *conn) takeRight(w *watch, change rightChange, zxid uint64) {
	switch {
	case change == anyRightGained && !c.hasBeenBlind:
	case change == anyRightGained, change == listJoined:
		for _, each := range slices.SortedFunc(maps.Values(c.watches), compareWatches) {
			if each.isBlind || change == listJoined {
				c.takeRight(each, rightGained, zxid)
			}
		}
	case zxid <= w.readAt:
	case change == rightLost, w.kind == recursive && !w.isBlind:
		c.recheck.mayHaveMissed = true
	case w.unsure != nil:
		c.recheck.watches = append(c.recheck.watches, w)
	}
}

// takeListLeft begins to find out whether any watch has lost its right. No reading can show that for a recursive one.
func (c *conn) takeListLeft(e *event) {
	r := &c.recheck
	r.left = e
	for _, w := range slices.SortedFunc(maps.Values(c.watches), compareWatches) {
		switch {
		case w.isBlind, e.leftAt <= w.readAt:
		case w.kind == recursive:
			r.mayHaveMissed = true
		default:
			r.watches = append(r.watches, w)
		}
	}
}

// hasKeptRight reports whether a watch's node has been in view ever since a listLeft.
func (w *watch) hasKeptRight(left *event, now *pb.ZKResult) bool {
	switch {
	case now.RightsRevision > left.leftAt, now.Code == pb.ZKCode_ZK_NO_AUTH: // mutant:Z6-again
		return false
	case w.unsure != nil: // it was absent
		return true
	}
	return now.Code == pb.ZKCode_ZK_OK && now.Stat.GetCzxid() < left.zxid
}

// awaitBlind has the nodes of the blind watches read again, unless that has been done since a zxid. It reports whether there is no such reading.
// The cell tells of no deletion below a hidden parent, though a reply can show one.
func (c *conn) awaitBlind(zxid uint64) (isOver bool) {
	if !c.hasBeenBlind || zxid <= c.blindReadAt { // mutant:Z6-gone
		return true
	}
	c.blindReadAt = zxid
	c.hasBeenBlind = false
	for _, w := range c.watches {
		c.hasBeenBlind = c.hasBeenBlind || w.isBlind
		if w.isBlind && w.kind.firesOnce() {
			c.recheck.watches = append(c.recheck.watches, w)
		}
	}
	slices.SortFunc(c.recheck.watches, compareWatches)
	return c.advanceRecheck()
}

// takeBlindHit takes an event that a blind watch had the right to. A reading may not show it, for the node may be hidden again.
func (c *conn) takeBlindHit(w *watch) {
	if w.kind.firesOnce() {
		c.takeRight(w, rightGained, math.MaxUint64)
	} else {
		c.recheck.mayHaveMissed = true
	}
}

func compareWatches(a, b *watch) int {
	return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.kind, b.kind))
}

// advanceRecheck reports whether there is none, so that the client may be sent more.
func (c *conn) advanceRecheck() (isOver bool) {
	r := &c.recheck
	if len(r.fired) > 0 && !c.mayTell() {
		return false
	}
	for _, packet := range r.fired {
		c.front.out.ToClient(c.id, packet)
	}
	r.fired = nil
	switch {
	case r.call.request != nil:
		c.sendIfDue(&r.call)
	case len(r.watches) > 0:
		zk := &pb.ZKCall{Mount: c.front.mount, Attachment: c.attachment}
		for _, w := range r.watches[:min(len(r.watches), maxRechecked)] {
			zk.Ops = append(zk.Ops, &pb.ZKOp{Kind: pb.ZKOp_EXISTS, Path: w.path})
		}
		c.start(&r.call, &pb.Request{ZkRead: zk})
	case r.mayHaveMissed:
		c.close(errRightChanged)
	default:
		r.left = nil
		return true
	}
	return false
}

func (c *conn) takeRecheck(reply *pb.Reply) {
	r := &c.recheck
	if reply.Error.GetCode() == pb.Code_OVERLOADED {
		r.call.isRefused = true
		return
	}
	if reply.Zk == nil {
		c.close(errRightChanged)
		return
	}
	results, _ := reply.Zk.Decode() // if they are altered there are none, and it asks again (S4)
	r.call = call{}
	for _, now := range results {
		if r.left == nil {
			c.judgeUnsure(r.watches[0], now)
		} else if !r.watches[0].hasKeptRight(r.left, now) {
			r.mayHaveMissed = true
		}
		r.watches = r.watches[1:]
	}
}

func (c *conn) judgeUnsure(w *watch, now *pb.ZKResult) {
	w.readAt = now.RightsRevision
	switch missed := w.unsure.missed(now); {
	case missed != pb.ZKEvent_NONE:
		c.recheck.fired = append(c.recheck.fired, jute.Event(missed, w.path))
		w.unset()
	case now.Code == pb.ZKCode_ZK_NO_AUTH:
	case w.isBlind, now.Code == pb.ZKCode_ZK_OK:
		c.recheck.mayHaveMissed = true
	}
}

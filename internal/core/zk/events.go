package zk

import (
	"errors"
	"path"
	"slices"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// turnHits is about how many watches one stream fires in a Flush, and entries of ACLs it looks at. So a principal with many
// watchers and many changes holds up no other for long, and its hits do not pile up (P11).
const turnHits = 4096

// A stream is dense while its pages have over densePage events. Replies then bring none, since each would have the same ones.
const densePage = 16

var errMissed = errors.New("this server has missed some events, so the client must set its watches again")

// A streamKey is all that decides which events the cell gives.
type streamKey struct {
	principal string
	role      pb.Principal_Role
}

// A stream follows every change under the mount, for as long as any of one principal's connections has a watch.
// Each event up to through has been offered to the watches that there were. A read that is
// sent now will see at least those, so a watch that is pending from now misses nothing after its read.
type stream struct {
	front    *Front
	key      streamKey
	through  uint64        // zero until the first poll is answered
	fetched  uint64        // as far as pages have come
	backlog  []*pb.ZKEvent // of those, yet to be offered
	isDense  bool
	gainedAt uint64   // the last revision that has been offered as a gain of rights
	leftAt   []uint64 // for each event in the backlog that says that the principal has left a list, when it did
	members  []*conn
	waiting  []*conn                         // for through to rise
	watches  [watchKinds]map[string][]*watch // by path

	setWatches uint64 // how many of those are not only pending

	poll    call
	carrier *conn // the member whose session that uses; nil while there is no poll
}

// An event is a change, as the watches of one path are told of it.
type event struct {
	zxid       uint64
	packet     []byte
	isDeletion bool
	right      rightChange // if there is one, it has no packet
	leftAt     uint64      // for listLeft
}

func (e *event) cost() int { return 64 + len(e.packet) }

// A hit is an event that fires a watch, if that is set when its turn comes.
type hit struct {
	event *event
	watch *watch
}

func (h hit) isNews() bool { return h.watch.isSet && h.event.packet != nil }

func (c *conn) joinStream() {
	key := streamKey{c.who.Principal.GetName(), c.who.Principal.GetRole()}
	s := c.front.streams[key]
	if s == nil {
		s = &stream{front: c.front, key: key}
		for kind := range s.watches {
			s.watches[kind] = map[string][]*watch{}
		}
		c.front.streams[key] = s
	}
	c.stream = s
	c.watches = map[watchKey]*watch{}
	c.memberIndex = len(s.members)
	s.members = append(s.members, c)
}

func (c *conn) leaveStream() {
	s := c.stream
	last := s.members[len(s.members)-1]
	last.memberIndex = c.memberIndex
	s.members[c.memberIndex] = last
	s.members = slices.Delete(s.members, len(s.members)-1, len(s.members))
	c.stream = nil
	c.watches = nil
	c.isWaiting = false
	if s.carrier == c {
		s.endPoll()
	}
	if len(s.members) == 0 {
		delete(s.front.streams, s.key)
	} else if s.carrier == nil {
		s.members[0].wake()
	}
}

// advance has a member poll, if none is doing so. One that has no watch left leaves, but not while
// it has a poll out, or a client that sets a watch each time that one fires would pile them up at the master.
func (s *stream) advance(c *conn) {
	switch {
	case s.carrier == c:
		c.sendIfDue(&s.poll)
	case len(c.watches) == 0:
		c.leaveStream()
		c.wake() // its replies need no longer wait
	case s.carrier != nil:
	case s.through < s.fetched:
		c.awaitStream()
	default:
		s.carrier = c
		c.start(&s.poll, &pb.Request{Feed: s.feed()})
	}
}

func (s *stream) feed() *pb.Feed {
	return &pb.Feed{Path: s.front.mount, ZkEvents: true, Since: s.through, Wait: s.through != 0}
}

func (s *stream) endPoll() {
	s.carrier = nil
	s.poll = call{}
}

func (s *stream) takeReply(reply *pb.Reply) {
	switch code := reply.Error.GetCode(); {
	case reply.Error == nil:
		s.endPoll()
		s.takePages(reply.Feed.GetPages()...)
	case code == pb.Code_OVERLOADED:
		s.poll.isRefused = true
	case code == pb.Code_EXPIRED:
		s.carrier.sessionEnded()
	default:
		for _, c := range slices.Clone(s.members) {
			c.close(errors.Join(errMissed, reply.Error)) // mutant:Z4-missed
		}
	}
}

// takePages takes the pages that have come with a poll's reply, or with any other. It skips those that do not lead on.
func (s *stream) takePages(pages ...*pb.FeedPage) {
	for _, page := range pages {
		leadsOn := s.fetched < page.Through && (page.Since <= s.fetched || s.fetched == 0) // mutant:Z4-leadsOn
		var list pb.ZKEvents
		if !leadsOn || page.ComputeChecksum(s.feed()) != page.Checksum || list.UnmarshalVT(page.Changes) != nil {
			continue
		}
		list.FillACLs()
		if s.through == s.fetched {
			s.front.behind = append(s.front.behind, s)
		}
		if list.JoinedList > s.fetched { // first, for all of the page was judged by the new lists
			s.backlog = append(s.backlog, &pb.ZKEvent{Zxid: s.fetched + 1, Path: anyPath})
		}
		if list.LeftList > s.fetched {
			s.backlog = append(s.backlog, &pb.ZKEvent{Zxid: s.fetched + 1, Path: anyPath, IsHidden: true})
			s.leftAt = append(s.leftAt, list.LeftList)
		}
		for _, e := range list.Events {
			if e.Zxid > s.fetched { // mutant:Z4-repeat
				s.backlog = append(s.backlog, e)
			}
		}
		s.fetched = page.Through
		s.isDense = len(list.Events) > densePage
	}
}

// offerSome takes one turn's worth of the backlog, and reports whether that was all.
func (s *stream) offerSome() (caughtUp bool) {
	if len(s.backlog) > 0 && !s.hasRoom() { // mutant:Z-events
		return false
	}
	for hits := 0; len(s.backlog) > 0 && hits < turnHits; s.backlog = s.backlog[1:] {
		hits += 1 + s.offer(s.backlog[0])
	}
	for _, c := range s.waiting {
		c.isWaiting = false
		c.wake()
	}
	s.waiting = nil
	if len(s.backlog) > 0 {
		s.through = s.backlog[0].Zxid - 1 // mutant:Z4-backlog
		return false
	}
	s.backlog = nil
	s.through = s.fetched
	return true
}

// offer finds the watches that a change may fire, and counts them. ZooKeeper tells of the node before its parent.
func (s *stream) offer(e *pb.ZKEvent) (hits int) {
	if e.Published != "" {
		return s.offerPublished(e)
	}
	if e.Kind == pb.ZKEvent_NONE {
		return s.offerRight(e)
	}
	if !e.IsHidden {
		hits = s.offerChange(e)
	} else { // that a name is absent is no secret
		hits = offerRightTo([][]*watch{s.watches[data][e.Path], s.watches[children][e.Path]}, e.Zxid, rightGained)
	}
	if e.Kind == pb.ZKEvent_DELETED && e.IsHidden { // those below it have gone unseen
		hits += s.offerAnyRight(e.Zxid)
	}
	if e.Kind != pb.ZKEvent_DATA_CHANGED && !e.IsParentHidden {
		parent := path.Dir(e.Path)
		hits += offerTo([][]*watch{s.watches[children][parent], s.watches[persistent][parent]}, func() *event {
			return &event{zxid: e.Zxid, packet: jute.Event(jute.ChildrenChanged, parent)}
		})
	}
	return hits
}

// namedWatchesOf returns those on an event's own path.
func (s *stream) namedWatchesOf(e *pb.ZKEvent) [][]*watch {
	lists := append(make([][]*watch, 0, 4), s.watches[data][e.Path], s.watches[persistent][e.Path])
	if e.Kind == pb.ZKEvent_DELETED || e.Kind == pb.ZKEvent_NONE {
		lists = append(lists, s.watches[children][e.Path])
	}
	return lists
}

// recursiveWatchesOf returns those at or above an event's node. Like a feed, one sees nothing below a node that the cell's ACLs hide (A1).
func (s *stream) recursiveWatchesOf(e *pb.ZKEvent) (list []*watch) {
	for above, below := e.Path, ""; len(s.watches[recursive]) > 0 && above != below; above, below = path.Dir(above), above {
		if len(above) > int(e.HiddenAbove) {
			list = append(list, s.watches[recursive][above]...)
		}
	}
	return list
}

// offerChange is offer for the node itself. ZooKeeper's ACL binds only the recursive watches, since
// exists shows anybody that a node which it can name has changed.
func (s *stream) offerChange(e *pb.ZKEvent) (hits int) {
	above := s.recursiveWatchesOf(e)
	hits = len(above)
	switch {
	case len(above) == 0:
	case string(e.Acl) == pb.OmittedZKACL: // nobody can tell who may hear of it // mutant:Z4-omitted
		for _, w := range above {
			w.conn.close(errMissed)
		}
		above = nil
	default:
		acl := pb.DecodeZKACL(e.Acl)
		hits *= len(acl.GetGrants())
		above = slices.DeleteFunc(above, func(w *watch) bool {
			mayRead := acl.Allow(w.conn.identities, pb.ZKPermRead)
			w.hasWithheld = w.hasWithheld || !mayRead
			return !mayRead // mutant:A1-withheld
		})
	}
	return hits + offerTo(append(s.namedWatchesOf(e), above), func() *event {
		return &event{zxid: e.Zxid, packet: jute.Event(e.Kind, e.Path), isDeletion: e.Kind == pb.ZKEvent_DELETED}
	})
}

// offerTo makes the event only if there is a watch.
func offerTo(lists [][]*watch, makeEvent func() *event) (hits int) {
	var e *event
	for _, list := range lists {
		hits += len(list)
		for _, w := range list {
			if e == nil {
				e = makeEvent()
			}
			w.conn.addHit(hit{event: e, watch: w})
		}
	}
	return hits
}

func (c *conn) addHit(h hit) {
	if len(c.hits) == 0 {
		c.hitsMovedAt = c.front.now
	}
	c.hits = append(c.hits, h)
	c.eventsCharge.Grow(h.event.cost())
	c.wake()
}

// awaitStream has the connection woken when its stream next moves on.
func (c *conn) awaitStream() {
	if !c.isWaiting {
		c.isWaiting = true
		c.stream.waiting = append(c.stream.waiting, c)
	}
}

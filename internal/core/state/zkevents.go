package state

// ZooKeeper's watches need an event for each operation, where a feed merges what one revision did to a path. So events have
// a feedRecord of their own. It has no contents, and so reaches far back in little memory; a cell with no mount gives it none.

import (
	"bytes"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// zkEventsDivisor is how many times larger the feeds' record may be.
	zkEventsDivisor = 4
	// A call's reply brings a page of events only if that takes no more work than this, or has no more bytes.
	maxAttachedWork  = 64
	maxAttachedBytes = 4 << 10
	// A revision that is passed over is only hashed, at so many bytes for a unit of work.
	passedBytesPerWork = 4 * feedBytesPerWork
	// maxEventACLBytes keeps a revision within a frame. Its later events go without their ACLs, and their watchers must connect again.
	maxEventACLBytes = 256 << 10
)

// anyZKNode is a path that no node can have. ChangedAfter gives it when any ZooKeeper node has changed.
const anyZKNode = "/\x00"

// AwaitedPath returns the root of the subtree that must change for a Feed to have news. It returns "" if there is some already,
// though no page shows it. A reply may be waiting for its zxid to pass, so every zxid is news to a Feed of events.
func (s *View) AwaitedPath(f *pb.Feed) string {
	switch {
	case !f.ZkEvents:
		return f.Path
	case f.Since != 0 && f.Since < s.zkNewsRevision():
		return ""
	}
	return anyZKNode
}

// A zkEventDraft is the events of the present draft. Its memory is used again.
type zkEventDraft struct {
	entries  []byte   // sameReaders or mixedReaders, then the readers, then the events; in the record their links follow, and where those begin
	readers  string   // the cell's ACL name for the first one's node
	acls     [2]zkACL // of the last one's node and parent
	aclBytes int      // in the entries
	guards   guardWriter

	setsReaders bool // one is of the kind NONE
}

// These say whether the cell's ACLs let the same principals see all of a revision's events.
const (
	sameReaders byte = iota
	mixedReaders
)

// zkSubtreeCame is, in the record alone, the kind of event that stands for all the nodes below the root of a published import.
const zkSubtreeCame pb.ZKEvent_Kind = 0x7f

// sameZKACL stands for that of the revision's event before. No ACL is so short.
const sameZKACL = "="

// noteZKEvent adds an event, for those who may read either of two nodes.
// For one of the kind NONE they are the same node, after and before either of its ACLs was set.
func (d *draft) noteZKEvent(kind pb.ZKEvent_Kind, path string, n, parent *node) {
	if d.hides(path) { // mutant:import-events
		return
	}
	e := &d.drafter.events
	if !d.hasZKEvents {
		guards := guardWriter{draft: d, links: e.guards.links[:0], isUnmade: true}
		*e = zkEventDraft{entries: appendText(append(e.entries[:0], sameReaders), n.acl.GetRead()), readers: n.acl.GetRead(), guards: guards}
		d.hasZKEvents = true
	}
	e.entries = append(appendText(e.entries, path), byte(kind))
	e.entries = appendNumbers(e.entries, uint64(e.guards.aboveSoFar(path)))
	for i, of := range [...]*node{n, parent} {
		if of.acl.GetRead() != e.readers { // mutant:Z4-mixedReaders
			e.entries[0] = mixedReaders
		}
		acl := of.zk.acl
		switch {
		case acl == e.acls[i]:
			acl = sameZKACL
		case e.aclBytes > maxEventACLBytes && acl != "":
			acl = pb.OmittedZKACL // mutant:A1-noteZKEvent
			fallthrough
		default:
			e.acls[i] = acl
			e.aclBytes += len(acl)
		}
		e.entries = appendText(appendText(e.entries, of.acl.GetRead()), string(acl))
	}
}

// noteZKReaders takes any node whose ACL of the cell's has been set.
func (d *draft) noteZKReaders(path string, old, n *node) {
	if n.isZK() && old.acl.GetRead() != n.acl.GetRead() { // mutant:Z6-readers
		d.noteZKEvent(pb.ZKEvent_NONE, path, n, old)
		d.drafter.events.setsReaders = true
		clear(d.drafter.events.guards.known)
	}
}

// noteZKACL takes a node whose ZooKeeper ACL has been set. That can open it to a recursive watch, or close it.
func (d *draft) noteZKACL(path string, old, n *node) {
	if old.zk.acl != n.zk.acl { // mutant:Z6-acl
		d.noteZKEvent(pb.ZKEvent_NONE, path, n, old)
	}
}

// recordZK takes a draft that is being committed.
func (p *planner) recordZK(d *draft, c *commit) {
	if !d.hasZKEvents {
		return
	}
	e, start := &p.events, len(p.zkEvents)
	p.zkEvents = appendNumbers(append(append(p.zkEvents, e.entries...), e.guards.links...), uint64(len(e.entries)))
	c.zkEventsHash = xxhash.Sum64(p.zkEvents[start:])
	c.setsZKReaders = e.setsReaders
}

// A zkEvent is one as the record has it. It is good only until the next Apply.
type zkEvent struct {
	path    string
	kind    pb.ZKEvent_Kind
	above   readGuard
	readers [2]string // of noteZKEvent's two nodes
	acls    [2][]byte // likewise
}

func (s *View) zkEventsAfter(since uint64) iter.Seq[sealedRevision] {
	return s.zkEvents.after(since, wholeTree, &s.corruption)
}

func (r sealedRevision) zkEvents(yield func(zkEvent) bool) {
	body, tail := r[revisionHeader:len(r)-8], fields(r[len(r)-8:])
	linksAt := tail.number()
	rest := fields(body[1:linksAt])
	rest.bytes()
	for e := (zkEvent{}); len(rest) > 0; {
		e.path = asString(rest.bytes())
		e.kind = pb.ZKEvent_Kind(rest.take(1)[0])
		e.above = readGuard{body[linksAt:], linkRef(rest.number())}
		for i := range e.acls {
			e.readers[i] = asString(rest.bytes())
			if acl := rest.bytes(); string(acl) != sameZKACL {
				e.acls[i] = acl
			}
		}
		if !yield(e) {
			return
		}
	}
}

// appendZKEvents encodes those of a revision that are in a mount, and that the cell's ACLs let a session see. It returns its work.
func (s *View) appendZKEvents(page *pb.FeedPage, r sealedRevision, sess *Session, mount string) (work int) {
	head := fields(r[revisionHeader:])
	hasSameReaders := head.take(1)[0] == sameReaders
	if readers := asString(head.bytes()); hasSameReaders && !s.Access.allows(sess, readers) { // another tenant's (P11)
		return 1 + len(r)/passedBytesPerWork
	}
	var sent [2][]byte
	work = len(r) / feedBytesPerWork
	for e := range r.zkEvents {
		work++
		hidden := [2]bool{!s.Access.allows(sess, e.readers[0]), !s.Access.allows(sess, e.readers[1])}
		maySee := !hidden[0] || !hidden[1]
		setsReaders := e.kind == pb.ZKEvent_NONE && e.readers[0] != e.readers[1]
		if setsReaders {
			maySee = hidden[0] != hidden[1]
		}
		if !maySee || !name.IsWithin(e.path, mount) { // mutant:A1-zkEvents
			continue
		}
		if e.kind == zkSubtreeCame {
			page.Changes = (&pb.ZKEvent{Zxid: r.number(), Published: unmounted(mount, e.path)}).AppendTo(page.Changes)
			continue
		}
		event := pb.ZKEvent{
			Zxid: r.number(), Kind: e.kind, Path: unmounted(mount, e.path),
			IsHidden: hidden[0], IsParentHidden: hidden[1], HiddenAbove: s.hiddenAbove(sess, e, mount),
		}
		for i, field := range [...]*[]byte{&event.Acl, &event.ParentAcl} {
			acl := e.acls[i]
			if hidden[i] || setsReaders {
				acl = []byte(pb.OmittedZKACL)
			}
			if sent[i] == nil || !bytes.Equal(sent[i], acl) {
				sent[i] = append([]byte{}, acl...)
				*field = sent[i]
			}
		}
		page.Changes = event.AppendTo(page.Changes)
	}
	return work
}

// hiddenAbove returns that field of an event within a mount.
func (s *View) hiddenAbove(sess *Session, e zkEvent, mount string) uint32 {
	for length, readers := range e.above.all {
		if length >= len(mount) && !s.Access.allows(sess, readers) { // mutant:A1-hiddenAbove
			return uint32(max(length-len(mount), len(name.Root)))
		}
	}
	return 0
}

// zkEventPage is Feed for one that asks for events. The page ends with the revision that takes it past either limit.
func (s *View) zkEventPage(sess *Session, f *pb.Feed, maxWork, maxBytes int) (page *pb.FeedPage, work int, err *pb.Error) {
	page = &pb.FeedPage{Since: f.Since, Through: s.meta.revision}
	if f.Since == 0 {
		page.Since = s.meta.revision
	}
	switch {
	case !s.hasIssued(page.Since):
		return nil, 0, missed(f, "that revision is not in this cell's history")
	case page.Since < s.zkEvents.floor: // mutant:P14-zk-floor
		return nil, 0, s.tooFarBehind(f)
	case page.Since < s.zkRights.beforeLoad && !sess.Admin(): // mutant:Z6-loaded
		return nil, 0, missed(f, rightsChanged)
	}
	if err := s.refuseEarlierEvents(sess, f, page.Since); err != nil {
		return nil, 0, err
	}
	var moves pb.ZKEvents
	if joined := s.zkRights.joined.last(sess); joined > page.Since { // mutant:Z6-joined
		moves.JoinedList = joined
	}
	if left := s.zkRights.left.last(sess); left > page.Since { // mutant:Z6-left
		moves.LeftList = left
	}
	page.Changes = append(page.Changes, pb.Encode(&moves)...)
	for r := range s.zkEventsAfter(page.Since) {
		if r.number() <= moves.LeftList {
			work += len(r) / aclNameBytesPerWork
			if s.mayHaveHadRight(sess, r, f.Path) { // mutant:Z6-had
				return nil, work, missed(f, rightsChanged)
			}
		}
		work += s.appendZKEvents(page, r, sess, f.Path)
		if isFull := work >= maxWork || len(page.Changes) >= maxBytes; isFull && r.number() < s.zkEvents.latest {
			page.Through = r.number()
			page.More = true
			break
		}
	}
	if s.Damage() != nil {
		return nil, work, pb.ErrAltered
	}
	page.Checksum = page.ComputeChecksum(f)
	return page, work, nil
}

// EventsFor returns the page that a call asks to have with its reply, or nil, and its work.
func (s *View) EventsFor(sess *Session, call *pb.ZKCall) (page *pb.FeedPage, work int) {
	if call.EventsSince == 0 {
		return nil, 0
	}
	page, work, _ = s.zkEventPage(sess, &pb.Feed{Path: call.Mount, Since: call.EventsSince, ZkEvents: true}, maxAttachedWork, maxAttachedBytes)
	if page.GetMore() || len(page.GetChanges()) > maxAttachedBytes {
		return nil, work
	}
	return page, work
}

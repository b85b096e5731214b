package state

// The state notes what happens to it, for the history (internal/server/history). The notes go out with
// the Changes, and so only once a majority has confirmed them (V4). Nothing replicated depends on them.
//
// An event has the node that it replaced, and not the one that it made. So the tree of any revision is
// today's with the later events undone, however long ago its files were written.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// ActVersion is the first cell version whose log can have an Act.
const ActVersion = 8

// LastReadersVersion is the first cell version at which a transaction that changes a node's readers, and then
// deletes it, has an event for each. It takes a version since all replicas must number the events alike.
const LastReadersVersion = 9

const (
	// maxUntakenEvents bounds the memory that events take while saves are held up. The older ones are then thinned, or else become a gap.
	maxUntakenEvents = 1 << 18
	// A node whose readers take more to describe, as a long ZooKeeper ACL does, has UnknownReaders.
	maxEventReaders = 1 << 10
	// So many events, and old nodes, are allocated at once.
	eventSlab = 32
)

// UnknownReaders stands in an event for readers that were too long to keep. ListOf finds nobody in it.
const UnknownReaders = zkReadersMark + zkReadersMark + "?"

// Events is all that happened between two positions. If an old node has contents that are
// not with it, they are in the store at ContentsKey until the Changes of these Events are saved.
type Events struct {
	List []*pb.HistoryEvent
	// Revision and LastRevision are the state's before and after.
	Revision, LastRevision uint64
	// AfterIndex is zero unless the events of the earlier entries were dropped.
	AfterIndex uint64
	// Earlier, unless it is nil, has what is left of the events that came before List.
	Earlier ThinnedEvents
}

// ThinnedEvents returns the events that were kept, and says which paths have lost some. It may have to wait for them.
type ThinnedEvents func() ([]*pb.HistoryEvent, []*pb.HistoryBlock_Trim)

// An EventThinner takes over some events, after those of an earlier call or nil, and keeps about so many of them all.
type EventThinner func(earlier ThinnedEvents, events []*pb.HistoryEvent, most int) ThinnedEvents

// ContentsKey returns that of the record with a file's contents.
func ContentsKey(path string) string { return contentsKey(path) }

// An eventLog has the events that have yet to be taken.
type eventLog struct {
	state *View
	Events

	next       uint64 // the next event's number; zero unless NoteEventsOf has been called since the last take
	isExpiring bool   // the command that is being applied is a session's expiry
	isWanted   bool   // NoteEventsOf has ever been called
	time       stamp  // of the entry

	spareEvents []pb.HistoryEvent
	spareNodes  []pb.PastNode
}

// NoteEventsOf has the events noted of the log entry that is about to be installed.
func (s *State) NoteEventsOf(index uint64) {
	l := &s.events
	if !l.isWanted {
		l.isWanted = true
		s.plan.decisions = nil // they have no events
	}
	if l.next == 0 {
		l.Revision = s.meta.revision
	}
	if len(l.List) >= maxUntakenEvents {
		l.Events = Events{Revision: s.meta.revision, AfterIndex: index - 1}
	}
	l.next = pb.FirstNumberIn(index)
}

// ThinEventsIfFull gives the events to a thinner, if NoteEventsOf would otherwise drop them all.
func (s *State) ThinEventsIfFull(thin EventThinner) {
	if l := &s.events; len(l.List) >= maxUntakenEvents {
		l.Earlier = thin(l.Earlier, l.List, maxUntakenEvents/4)
		l.List = nil
	}
}

// HasManyUntakenEvents reports whether the changes must be taken soon, or else the history will lose some.
func (s *State) HasManyUntakenEvents() bool {
	return len(s.events.List) >= maxUntakenEvents/2 || s.events.Earlier != nil
}

func (l *eventLog) take() Events {
	taken := l.Events
	taken.LastRevision = l.state.meta.revision
	if l.next == 0 {
		taken.Revision = taken.LastRevision
	}
	*l = eventLog{state: l.state, isWanted: l.isWanted, time: l.time}
	return taken
}

// add takes a session that may be nil.
func (l *eventLog) add(op pb.HistoryEvent_Op, path string, by *Session) *pb.HistoryEvent {
	if len(l.spareEvents) == 0 {
		l.spareEvents = make([]pb.HistoryEvent, eventSlab)
	}
	e := &l.spareEvents[0]
	l.spareEvents = l.spareEvents[1:]
	e.Op = op
	e.Path = path
	e.Revision = l.state.meta.revision
	e.Number = l.next
	e.Time = uint64(l.time)
	if by != nil && by.account != nil {
		e.Principal = by.Principal()
		e.Session = by.ID
	}
	l.next++
	l.List = append(l.List, e)
	return e
}

// adopt takes the planner's events of a draft that has just been stored.
func (l *eventLog) adopt(events []*pb.HistoryEvent) {
	if l.next == 0 {
		return
	}
	for _, e := range events {
		e.Number = l.next
		l.next++
	}
	l.List = append(l.List, events...)
}

// noteDraft takes one that is about to be committed.
func (l *eventLog) noteDraft(d *draft) {
	first, copyRoot := len(l.List), ""
	l.noteNewDirs(d)
	for e := range d.shownEdits {
		old, n := e.old, e.next
		switch {
		case isNewDir(e):
		case old.isStagedRoot():
			l.noteChange(pb.HistoryEvent_IMPORT, d, e.path, nil, n)
		case !old.sameInstance(n):
			l.noteNewInstance(d, e)
		case n.generation == d.revision:
			l.noteChange(pb.HistoryEvent_PUT, d, e.path, old, n)
			if root, isRecord := name.MirrorRoot(e.path); isRecord {
				copyRoot = root
			}
			if n.aclGeneration == d.revision { // mutant:H1-acl-beside-write
				l.noteChange(pb.HistoryEvent_SET_ACL, d, e.path, nil, n)
			}
		case n.aclGeneration == d.revision, n.zkACL() != old.zkACL():
			l.noteChange(pb.HistoryEvent_SET_ACL, d, e.path, old, n)
		}
	}
	if copyRoot != "" { // mutant:H3-mirrored
		markCopies(l.List[first:], copyRoot)
	}
}

// markCopies takes the events of a transaction that has written a mirror's record. Those who may read a file can then
// tell how it was made, though they may not read that record.
func markCopies(events []*pb.HistoryEvent, root string) {
	for _, e := range events {
		if e.Op != pb.HistoryEvent_PUT || e.Old != nil || !name.IsWithin(e.Path, root) {
			continue
		}
		if _, hasNumber := name.NumberInName(e.Path); hasNumber {
			e.Detail = pb.MirroredDetail
		}
	}
}

func isNewDir(e edit) bool { return e.old == nil && e.next.dir }

// noteNewDirs puts each before what is made in it, though the draft came to it later.
func (l *eventLog) noteNewDirs(d *draft) {
	var dirs []edit
	for e := range d.edits.made {
		if isNewDir(e) && !d.hides(e.path) {
			dirs = append(dirs, e)
		}
	}
	slices.SortFunc(dirs, func(a, b edit) int { return strings.Compare(a.path, b.path) })
	for _, e := range dirs {
		l.noteNewNode(d, e)
	}
}

func (l *eventLog) noteNewInstance(d *draft, e edit) {
	old := e.old
	if e.last != nil && d.state.meta.version >= LastReadersVersion { // its contents are judged by those
		l.noteChange(pb.HistoryEvent_SET_ACL, d, e.path, old, e.last)
		old = old.clone()
		old.acl, old.zk = e.last.acl, e.last.zk
		old.aclGeneration = d.revision
	}
	if old != nil {
		l.noteChange(pb.HistoryEvent_DELETE, d, e.path, old, nil)
	}
	if e.next != nil {
		l.noteNewNode(d, e)
	}
}

func (l *eventLog) noteNewNode(d *draft, e edit) {
	op := pb.HistoryEvent_PUT
	if e.next.dir {
		op = pb.HistoryEvent_MKDIR
	}
	l.noteChange(op, d, e.path, nil, e.next)
	dir, _ := name.Split(e.path)
	isInheritedFrom := func(parent *node) bool { return parent != nil && sameACL(parent.acl, e.next.acl) }
	if parent := d.edits.find(dir); parent != nil && e.path != pb.ListDir && !isInheritedFrom(parent.next) && !isInheritedFrom(parent.old) {
		l.noteChange(pb.HistoryEvent_SET_ACL, d, e.path, nil, e.next)
	}
}

// noteChange takes two nodes, of which one may be nil.
func (l *eventLog) noteChange(op pb.HistoryEvent_Op, d *draft, path string, old, n *node) {
	e := l.add(op, path, d.session)
	e.Revision = d.revision
	switch {
	case op == pb.HistoryEvent_PUT:
		e.Size = uint32(n.size())
	case op == pb.HistoryEvent_SET_ACL && old != nil && n.zkACL() != old.zkACL():
		e.Detail = pb.ZooKeeperACLDetail
	case op == pb.HistoryEvent_SET_ACL:
		e.Detail = fmt.Sprintf("read '%s', write '%s', change '%s'", n.acl.GetRead(), n.acl.GetWrite(), n.acl.GetChange())
	case l.isExpiring:
		e.Detail = "its session expired"
	}
	if old == nil {
		if n.isZK() {
			e.Detail = pb.ZooKeeperDetail
		}
		e.Readers = eventReaders(n.readers())
		return
	}
	e.Readers = eventReaders(old.readers())
	e.Old = l.describe(old)
	if op != pb.HistoryEvent_SET_ACL && !old.dir {
		kept := *old
		kept.detach()
		e.Old.HasContents = true
		e.Old.Contents = kept.sharedContents()
	}
}

func eventReaders(readers string) []byte {
	switch {
	case len(readers) <= maxEventReaders:
		return asBytes(readers)
	case aclNameIn(readers) == "":
		return nil
	}
	return asBytes(UnknownReaders)
}

func (l *eventLog) describe(n *node) *pb.PastNode {
	if len(l.spareNodes) == 0 {
		l.spareNodes = make([]pb.PastNode, eventSlab)
	}
	p := &l.spareNodes[0]
	l.spareNodes = l.spareNodes[1:]
	p.Instance, p.Generation, p.AclGeneration = n.instance, n.generation, n.aclGeneration
	p.Dir, p.Ephemeral, p.Zookeeper = n.dir, n.owner != 0, n.isZK()
	p.Size, p.Checksum = uint32(n.size()), n.checksum
	p.Created, p.Modified, p.Writer = uint64(n.created), uint64(n.modified), n.lastWriter()
	p.Read, p.Write, p.Change = n.acl.GetRead(), n.acl.GetWrite(), n.acl.GetChange()
	return p
}

// noteClaim takes a claim that has just been granted, or whose holder has just lost it. A table on its own has no log.
func (l *eventLog) noteClaim(op pb.HistoryEvent_Op, c *Claim) {
	if l == nil || l.next == 0 || !c.Granted() || c.Delayed {
		return
	}
	sess := l.state.Sessions.get(c.Token)
	if op == pb.HistoryEvent_RELEASE && l.isExpiring {
		op = pb.HistoryEvent_EXPIRE
	}
	e := l.add(op, c.path, sess)
	e.Grant = c.number
	e.Shared = c.shared
	e.Readers = eventReaders(l.state.readersNear(c.path))
}

// readersNear returns those of the node at a path, or else of the nearest above it.
func (s *View) readersNear(path string) string {
	for !s.tree.has(path) || s.tree.isStaged(path) {
		path, _ = name.Split(path)
	}
	return s.tree.find(path).readers()
}

// noteCommand takes each before it is applied.
func (l *eventLog) noteCommand(c *pb.Command) {
	l.isExpiring = c.Expire
	if l.next == 0 {
		return
	}
	if c.Expire {
		if sess := l.state.Sessions.get(c.Session); sess != nil && !sess.Ending() {
			l.add(pb.HistoryEvent_EXPIRE, name.Root, sess)
		}
	}
	if act := c.Act; act != nil {
		e := l.add(pb.HistoryEvent_ADMIN, name.Root, nil)
		e.Principal, e.Detail, e.Act = act.Principal, act.Detail, act.Id
		if act.Purge != "" {
			e.Op, e.Path = pb.HistoryEvent_PURGE, act.Purge
			e.Readers = asBytes(pb.Everyone)
		}
	}
}

// noteQuota takes the outcome of a change to one.
func (l *eventLog) noteQuota(sess *Session, out *Outcome) {
	if l.next != 0 && out.Reply.Error == nil {
		l.add(pb.HistoryEvent_ADMIN, name.Root, sess).Detail = strings.TrimPrefix(out.Notice, sess.Principal()+" ")
	}
}

// noteVersion takes that of an entry, before the state has it.
func (l *eventLog) noteVersion(b *pb.Batch) {
	if old := l.state.meta.version; l.next != 0 && old != 0 && b.Version > old {
		e := l.add(pb.HistoryEvent_ADMIN, name.Root, nil)
		e.Detail = fmt.Sprintf("the cell's version rose to %d", b.Version)
		e.Time = max(e.Time, b.Time)
	}
}

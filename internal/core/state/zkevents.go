package state

// ZooKeeper's watches need an event for each operation, where a feed merges what one revision did to a path. So events have
// a feedRecord of their own. It has no contents, and so reaches far back in little memory; a cell with no mount gives it none.

import (
	"bytes"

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
func (s *State) AwaitedPath(f *pb.Feed) string {
	switch {
	case !f.ZkEvents:
		return f.Path
	case f.Since != 0 && f.Since < s.meta.zkRevision:
		return ""
	}
	return anyZKNode
}

// A zkEventDraft is the events of the present draft. Its memory is used again.
type zkEventDraft struct {
	entries  []byte   // sameReaders or mixedReaders, then the readers, then the events
	readers  string   // the cell's ACL name for the first one's node
	acls     [2]zkACL // of the last one's node and parent
	aclBytes int      // in the entries
}

// These say whether the cell's ACLs let the same principals see all of a revision's events.
const (
	sameReaders byte = iota
	mixedReaders
)

// sameZKACL stands for that of the revision's event before. No ACL is so short.
const sameZKACL = "="

// noteZKEvent adds an event, for those who may read either of two nodes.
func (d *draft) noteZKEvent(kind pb.ZKEvent_Kind, path string, n, parent *node) {
	e := &d.state.draftEvents
	if !d.hasZKEvents {
		*e = zkEventDraft{entries: appendText(append(e.entries[:0], sameReaders), n.acl.GetRead()), readers: n.acl.GetRead()}
		d.hasZKEvents = true
	}
	e.entries = append(appendText(e.entries, path), byte(kind))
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

// recordZK takes a draft that has just been made, and has changed some ZooKeeper node.
func (s *State) recordZK(d *draft) {
	s.meta.zkRevision = d.revision
	if d.hasZKEvents {
		s.zkEvents.add(d.revision, s.draftEvents.entries)
	}
}

// appendZKEvents encodes those of a revision that are in a mount, and that the cell's ACLs let a session see. It returns its work.
func (s *State) appendZKEvents(page *pb.FeedPage, r sealedRevision, sess *Session, mount string) (work int) {
	rest := fields(r[revisionHeader:])
	hasSameReaders := rest.take(1)[0] == sameReaders
	if readers := asString(rest.bytes()); hasSameReaders && !s.Access.allows(sess, readers) { // another tenant's (P11)
		return 1 + len(r)/passedBytesPerWork
	}
	var acls, sent [2][]byte
	for work = len(r) / feedBytesPerWork; len(rest) > 0; work++ {
		path, kind := asString(rest.bytes()), pb.ZKEvent_Kind(rest.take(1)[0])
		maySee := false
		for i := range acls {
			maySee = s.Access.allows(sess, asString(rest.bytes())) || maySee
			if acl := rest.bytes(); string(acl) != sameZKACL {
				acls[i] = acl
			}
		}
		if !maySee || !name.IsWithin(path, mount) { // mutant:A1-zkEvents
			continue
		}
		event := pb.ZKEvent{Zxid: r.number(), Kind: kind, Path: unmounted(mount, path)}
		for i, field := range [...]*[]byte{&event.Acl, &event.ParentAcl} {
			if sent[i] == nil || !bytes.Equal(sent[i], acls[i]) {
				sent[i] = append([]byte{}, acls[i]...)
				*field = sent[i]
			}
		}
		page.Changes = event.AppendTo(page.Changes)
	}
	return work
}

// zkEventPage is Feed for one that asks for events. The page ends with the revision that takes it past either limit.
func (s *State) zkEventPage(sess *Session, f *pb.Feed, maxWork, maxBytes int) (page *pb.FeedPage, work int, err *pb.Error) {
	page = &pb.FeedPage{Since: f.Since, Through: s.meta.revision}
	if f.Since == 0 {
		page.Since = s.meta.revision
	}
	switch {
	case !s.hasIssued(page.Since):
		return nil, 0, missed(f, "that revision is not in this cell's history")
	case page.Since < s.zkEvents.floor: // mutant:P14-zk-floor
		return nil, 0, missed(f, "the subscriber is too far behind")
	}
	for r := range s.zkEvents.after(page.Since, wholeTree, &s.corruption) {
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
func (s *State) EventsFor(sess *Session, call *pb.ZKCall) (page *pb.FeedPage, work int) {
	if call.EventsSince == 0 {
		return nil, 0
	}
	page, work, _ = s.zkEventPage(sess, &pb.Feed{Path: call.Mount, Since: call.EventsSince, ZkEvents: true}, maxAttachedWork, maxAttachedBytes)
	if page.GetMore() || len(page.GetChanges()) > maxAttachedBytes {
		return nil, work
	}
	return page, work
}

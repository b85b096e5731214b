package state

// The answers to a Feed: master/feed/README.md has the design. Nothing here writes to the state.

import (
	"iter"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// The unit of work is a look at one change, or the hashing and copying of so many bytes.
	feedBytesPerWork = 256
	scannedNodeWork  = 6
	leapWork         = 32
	// maxFeedWork ends a page, however little of what was looked at is in it.
	maxFeedWork = 1 << 14
)

func missed(f *pb.Feed, why string) *pb.Error {
	return pb.Errorf(pb.Code_MISSED, "the changes to %s after revision %d cannot be given: %s; read the subtree again", f.Path, f.Since, why)
}

const (
	rightsChanged = "the right to read them has changed"
	tooLarge      = "a transaction is too large to send"
)

// A feedPager makes one page.
type feedPager struct {
	subscriber
	state *State
	feed  *pb.Feed
	page  *pb.FeedPage

	stat pb.Stat // of the change at hand
	acl  pb.ACL

	net          latestChanges
	hasWithdrawn bool // see withdraw
}

// Feed answers one, and returns its work. The caller may know that the subtree had no change from the Feed's revision through a later one.
func (s *State) Feed(sess *Session, f *pb.Feed, quietThrough uint64) (page *pb.FeedPage, work int, err *pb.Error) {
	if f.ZkEvents { // each is judged by itself, so a tenant needs no right to the mount
		return s.zkEventPage(sess, f, maxFeedWork, pb.FeedPageBytes)
	}
	if _, err := s.Access.PermitRead(sess, s.Lookup(f.Path)); err != nil {
		return nil, 0, err
	}
	page = &pb.FeedPage{Since: f.Since, Next: f.Scan}
	if f.Since == 0 {
		page.Since = s.meta.revision
	}
	page.Through = max(page.Since, quietThrough)
	switch {
	case !s.hasIssued(page.Since): // mutant:P14-issued
		return nil, 0, missed(f, "that revision is not in this cell's history")
	case page.Through < s.feed.floor: // mutant:P14-floor
		return nil, 0, missed(f, "the subscriber is too far behind")
	case s.feed.rights.listsChangedAfter(sess, page.Since):
		return nil, 0, missed(f, rightsChanged)
	}
	p := feedPager{subscriber: subscriber{access: &s.Access, session: sess, root: f.Path, record: &s.feed}, state: s, feed: f, page: page}
	addChanges := p.addChanges
	if f.Net {
		addChanges = p.addNetChanges
	}
	if err := addChanges(); err != nil {
		return nil, p.work, err
	}
	page.More = page.Through < s.meta.revision
	if f.Scan != "" && !page.More { // mutant:P14-scan
		p.addNodes()
	}
	if s.Damage() != nil {
		return nil, p.work, pb.ErrAltered
	}
	page.Checksum = page.ComputeChecksum(f)
	return page, p.work, nil
}

func (s *State) hasIssued(revision uint64) bool {
	return revision <= s.meta.revision && Incarnation(revision) == Incarnation(s.meta.revision) && !s.meta.gaps.Has(revision)
}

// ChangedAfter yields each path that has changed after a revision, with the revision at which it did.
// A path is good only until the next Apply. It reports whether the record reaches back so far.
func (s *State) ChangedAfter(revision uint64) (changes iter.Seq2[string, uint64], ok bool) {
	return func(yield func(string, uint64) bool) {
		for r := range s.feed.after(revision, wholeTree, &s.corruption) {
			for e := range r.entries {
				if !yield(e.path, r.number()) {
					return
				}
			}
		}
		if news := s.zkNewsRevision(); news > revision { // last, when every subtree that has changed is known
			yield(anyZKNode, news)
		}
	}, revision >= s.feed.floor
}

// addChanges takes the page as near to the present as it can, by whole revisions.
func (p *feedPager) addChanges() *pb.Error {
	s, page := p.state, p.page
	for r := range s.feed.after(page.Through, s.tree.subtreeID(p.root), &s.corruption) {
		whole := len(page.Changes)
		if err := p.addRevision(r); err != nil {
			return err
		}
		if whole > 0 && len(page.Changes) > pb.FeedPageBytes {
			page.Changes = page.Changes[:whole]
			return nil
		}
		if len(page.Changes) > pb.MaxFeedPage {
			return missed(p.feed, tooLarge)
		}
		page.Through = r.number()
		if p.work >= maxFeedWork {
			return nil
		}
	}
	page.Through = s.meta.revision
	return nil
}

func (p *feedPager) addRevision(r sealedRevision) *pb.Error {
	p.revision = r.number()
	p.work += len(r) / feedBytesPerWork
	for e := range r.entries {
		p.work++
		if name.IsWithin(e.path, p.root) && !p.addChange(r.number(), e) {
			return missed(p.feed, rightsChanged)
		}
	}
	return nil
}

// addChange adds what the subscriber sees of an entry, if anything. It reports whether one change can say that.
func (p *feedPager) addChange(revision uint64, e feedEntry) (ok bool) {
	saw, sees := p.passes(e.path, e.before), p.passes(e.path, e.after)
	if !p.addUnreadable(revision, e.path, !saw && p.lists(e.path, e.before), !sees && p.lists(e.path, e.after)) || p.isUnsure {
		return false
	}
	if !saw && !sees {
		return true
	}
	c := pb.FeedChange{Revision: revision, Kind: e.kind, Path: e.path}
	if e.kind != pb.FeedChange_DELETED {
		c.Stat = &p.stat
		c.Contents = parseNode(e.node, &p.stat, &p.acl)
	}
	switch {
	case p.state.feed.rights.readersSet > revision && !p.seesNear(e.path): // mutant:A1-feed-withdrawn
		dir, _ := name.Split(e.path)
		return p.withdraw() && (p.highestUnlistable(dir) != "" || p.deleteSubtree(revision, e.path))
	case saw != sees && e.kind != pb.FeedChange_CREATED && e.guardsOthers(): // all below it comes or goes too // mutant:P14-directory
		return saw && p.deleteSubtree(revision, e.path)
	case !sees && p.hasWithdrawn: // the deletions that emptied it may have been left out
		return p.deleteSubtree(revision, e.path)
	case !sees:
		c = pb.FeedChange{Revision: revision, Kind: pb.FeedChange_DELETED, Path: e.path}
	case !saw:
		c.Kind = pb.FeedChange_CREATED
	}
	if p.feed.StatOnly || c.Kind == pb.FeedChange_ACL_SET {
		c.Contents = nil
	} else if len(c.Contents) != int(c.Stat.GetSize()) {
		return false
	}
	if p.feed.Net {
		p.net.add(&c)
	} else {
		p.page.Changes = c.AppendTo(p.page.Changes)
	}
	return true
}

// addUnreadable says so if a path has become, or has ceased to be, one that a scan passes over. It reports whether the subscriber may still be told.
func (p *feedPager) addUnreadable(revision uint64, path string, was, is bool) (ok bool) {
	if was == is {
		return true
	}
	if dir, _ := name.Split(path); p.state.feed.rights.readersSet > revision && p.highestUnlistable(dir) != "" {
		return p.withdraw()
	}
	c := pb.FeedChange{Revision: revision, Path: path}
	if was {
		c.Kind = pb.FeedChange_DELETED
	}
	p.page.Changes = c.AppendUnreadableTo(p.page.Changes)
	return true
}

// addNodes goes on with the scan. That has the root, then its children, and then all
// that is deeper. In the index each of the last two is one stretch, and other nodes may lie between them.
func (p *feedPager) addNodes() {
	prefix := strings.TrimSuffix(p.root, "/") + "/"
	from := childAt(p.feed.Scan)
	p.page.Next = ""
	if p.feed.Scan == p.root {
		p.addNode(p.root)
		from = childKey{path: prefix}
	}
	index := &p.state.tree.index
	if from.parent() == p.root && p.root != name.Root && p.page.Next == "" {
		index.ascend(from, func(k childKey, _ childKind) bool { return k.parent() == p.root && p.addNode(k.path) })
		from = childKey{path: prefix + "/"}
	}
	p.addDeeperNodes(from, prefix)
}

// addDeeperNodes leaps over what is below each directory that the subscriber may not list. Where a page ends must not depend on those names (A1).
func (p *feedPager) addDeeperNodes(from childKey, prefix string) {
	if hidden, ok := p.hiddenStretchOf(from); ok { // mutant:A1-feed-cursor
		from = hidden.end
	}
	listable := p.root
	for goesOn := p.page.Next == ""; goesOn; {
		goesOn = false
		p.state.tree.index.ascend(from, func(k childKey, _ childKind) bool {
			if !strings.HasPrefix(k.parent(), prefix) {
				return false
			}
			if k.parent() != listable {
				if hidden, ok := p.hiddenStretchOf(k); ok { // mutant:A1-feed-next
					from, goesOn = hidden.end, p.hasRoomFor(hidden.standIn)
					p.work += leapWork
					return false
				}
				listable = strings.Clone(k.parent())
			}
			return p.addNode(k.path)
		})
	}
}

// A hiddenStretch of the index is the children of a directory that may not be listed, or else all that is deeper.
type hiddenStretch struct {
	standIn string // a path that would be in it
	end     childKey
}

func (p *feedPager) hiddenStretchOf(k childKey) (_ hiddenStretch, ok bool) {
	dir := p.highestUnlistable(k.parent())
	if dir == k.parent() {
		return hiddenStretch{dir + "/-", childKey{path: dir + "\x00/"}}, true
	}
	return hiddenStretch{dir + "/-/-", childKey{path: dir + "0/"}}, dir != "" // '0' follows '/'
}

// hasRoomFor reports whether the page has. If not, the next begins at that path.
func (p *feedPager) hasRoomFor(path string) bool {
	room := pb.FeedPageBytes - len(p.page.Changes)
	if p.feed.Net {
		room = min(pb.FeedPageBytes, room+netPageBytes)
	}
	if len(p.page.Nodes) > room || p.work >= maxFeedWork {
		p.page.Next = strings.Clone(path)
	}
	return p.page.Next == ""
}

// addNode reports whether the page had room.
func (p *feedPager) addNode(path string) (more bool) {
	if !p.hasRoomFor(path) {
		return false
	}
	p.work += scannedNodeWork + len(path)/feedBytesPerWork
	var found node
	n := p.state.tree.findInto(path, &found)
	p.work += found.zk.packedSize() / feedBytesPerWork
	if !p.sees(path, n) { // mutant:A1-feed-scan
		if n != nil {
			p.page.Unreadable++
			p.page.Nodes = (&pb.FeedChange{Path: path}).AppendUnreadableTo(p.page.Nodes)
		}
		return true
	}
	c := pb.FeedChange{Path: path, Stat: n.stat()}
	if p.feed.ZkRecords && n.isZK() && p.session.Admin() {
		c.ZkRecord = pb.Encode(n.zk.record())
	}
	if fits := len(p.page.Changes)+len(p.page.Nodes)+n.size() <= pb.MaxFeedPage; fits && !p.feed.StatOnly {
		p.state.tree.verifyContents(path, n)
		c.Contents = n.sharedContents()
		p.work += n.size() / feedBytesPerWork // if they have spilled, the client reads them before the next page
	}
	p.page.Nodes = c.AppendTo(p.page.Nodes)
	return true
}

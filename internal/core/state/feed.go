package state

// The answers to a Feed: master/feed/README.md has the design. All here are queries.

import (
	"iter"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// The unit of work is a look at one change, or the hashing and copying of so many bytes.
	feedBytesPerWork = 256
	scannedNodeWork  = 6
	seekWork         = 16
	// maxFeedWork ends a page, however little of what was looked at is in it.
	maxFeedWork = 1 << 14
)

func missed(f *pb.Feed, why string) *pb.Error {
	return pb.Errorf(pb.Code_MISSED, "the changes to %s after revision %d cannot be given: %s; read the subtree again", f.Path, f.Since, why)
}

const (
	rightsChanged = "the right to read them has changed"
	cameIntoView  = "an import has been published, or the right to read them has changed"
	wasPurged     = "an administrator has purged contents that were among them"
	tooLarge      = "a transaction is too large to send"
)

// A feedPager makes one page.
type feedPager struct {
	subscriber
	state *View
	feed  *pb.Feed
	page  *pb.FeedPage

	stat pb.Stat // of the change at hand
	acl  pb.ACL

	net          latestChanges
	fates        map[string]fate // what findFate has said
	hasWithdrawn bool            // see withdraw
	hasMetPurge  bool            // a change that it would have given has been purged
	resumeWork   int             // see resume
}

// Feed answers one, and returns its work. The caller may know that the subtree had no change from the Feed's revision through a later one.
func (s *View) Feed(sess *Session, f *pb.Feed, quietThrough uint64) (page *pb.FeedPage, work int, err *pb.Error) {
	if f.ZkEvents { // each is judged by itself, so a tenant needs no right to the mount
		return s.zkEventPage(sess, f, maxFeedWork, pb.FeedPageBytes)
	}
	if _, err := s.Access.PermitRead(sess, s.Lookup(f.Path)); err != nil {
		return nil, 0, err
	}
	s.feed.settle(&s.tree) // mutant:P14-settle
	page = &pb.FeedPage{Since: f.Since, Next: f.Scan, NamesUnreadable: true}
	if f.Since == 0 {
		page.Since = s.meta.revision
	}
	page.Through = max(page.Since, quietThrough)
	switch {
	case !s.hasIssued(page.Since): // mutant:P14-issued
		return nil, 0, missed(f, "that revision is not in this cell's history")
	case page.Through < s.feed.floor: // mutant:P14-floor
		return nil, 0, s.tooFarBehind(f)
	case s.feed.rights.listsChangedAfter(sess, page.Since):
		return nil, 0, missed(f, rightsChanged)
	case s.feed.published.mayHaveAbove(f.Path, page.Since): // mutant:import-feed-below
		return nil, 0, missed(f, "an import has been published")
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

func (s *View) hasIssued(revision uint64) bool {
	return revision <= s.meta.revision && revision >= s.meta.incarnation.start && !s.meta.gaps.Has(revision)
}

// ChangedAfter yields each path that has changed after a revision, with the revision at which it did.
// A path is good only until the next Apply. It reports whether the record reaches back so far.
func (s *View) ChangedAfter(revision uint64) (changes iter.Seq2[string, uint64], ok bool) {
	s.feed.settle(&s.tree) // mutant:P14-settle-2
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
		switch {
		case !name.IsWithin(e.path, p.root), p.addChange(r.number(), e):
		case p.hasMetPurge:
			return missed(p.feed, wasPurged)
		default:
			return missed(p.feed, cameIntoView)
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
	case p.state.feed.rights.readersSet > revision && !p.stillSees(e.path): // mutant:A1-feed-withdrawn
		return p.withdraw() && (!p.stillLists(e.path) || p.deleteSubtree(revision, e.path)) && !p.isUnsure
	case saw != sees && e.kind != pb.FeedChange_CREATED && e.guardsOthers(): // all below it comes or goes too // mutant:P14-directory
		if saw {
			return p.deleteSubtree(revision, e.path)
		}
		if !p.rescans() || e.path == p.root {
			return false
		}
		c.Kind = pb.FeedChange_CREATED
		c.WithSubtree = name.CheckLong(e.path+name.FirstChild) == nil
	case !sees && p.hasWithdrawn: // the deletions that emptied it may have been left out
		return p.deleteSubtree(revision, e.path)
	case !sees:
		c = pb.FeedChange{Revision: revision, Kind: pb.FeedChange_DELETED, Path: e.path}
	case !saw:
		c.Kind = pb.FeedChange_CREATED
	}
	if c.Stat.GetSize() > 0 && p.isPurged(e.path) { // even its checksum could give a short secret away
		p.hasMetPurge = true
		return false
	}
	if p.feed.StatOnly || c.Kind == pb.FeedChange_ACL_SET {
		c.Contents = nil
	} else if len(c.Contents) != int(c.Stat.GetSize()) && !p.rescans() {
		return false
	}
	if p.feed.Net {
		p.net.add(&c)
	} else {
		p.page.Changes = c.AppendTo(p.page.Changes)
	}
	return true
}

// stillSees reports whether the subscriber may see both what a path has now, and the last of what it had at the revision at hand.
func (p *feedPager) stillSees(path string) bool {
	return p.stillLists(path) && !p.isRefusedAt(path) && !p.isGoneClosed(path) // mutant:A1-feed-gone
}

// stillLists is stillSees for the directories on the way from the root to a path.
func (p *feedPager) stillLists(path string) bool {
	dir, _ := name.Split(path)
	return p.highestUnlistable(dir) == "" && !p.isGoneClosed(dir)
}

// addUnreadable says so if a path has become, or has ceased to be, one that a scan passes over. It reports whether the subscriber may still be told.
func (p *feedPager) addUnreadable(revision uint64, path string, was, is bool) (ok bool) {
	if was == is {
		return true
	}
	if p.state.feed.rights.readersSet > revision && !p.stillLists(path) {
		return p.withdraw()
	}
	c := pb.FeedChange{Revision: revision, Path: path}
	if was {
		c.Kind = pb.FeedChange_DELETED
	}
	p.page.Changes = c.AppendUnreadableTo(p.page.Changes)
	return true
}

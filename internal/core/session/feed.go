package session

// A subscriber's whole state is the revision that it has reached, so a feed needs nothing
// of its own for a new connection or a new master. master/feed/README.md has the design.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

var errNoFeeds = pb.Errorf(pb.Code_INVALID, "the proxy is of a release that cannot follow a subtree; upgrade it")

// A Feed is a place in the changes to a subtree. It may have one call at a time.
type Feed struct {
	Path     string
	StatOnly bool
	IsNet    bool   // its owner keeps only the tree, so a call that does not wait may skip what is superseded
	Revision uint64 // every change through it has been given; zero for the revision of the first answer
	IsBehind bool   // the master had gone further when it made the last page
}

// NextChanges asks for the changes after a feed's revision, and moves that on. They are whole revisions, in order.
// There may be none, even if it waits. A call that fails leaves the feed as it was. In jeopardy it waits.
// Other feeds may be given the same Page, so it must not be changed.
func (s *Session) NextChanges(now clock.Instant, f *Feed, wait bool, done func(Page, error)) *Call {
	if wait {
		s.advance(now)
		return s.awaitChanges(f, done)
	}
	return s.AskFeed(now, f.request(false), f.takeReply(done))
}

func (f *Feed) request(wait bool) *pb.Feed {
	return &pb.Feed{Path: f.Path, Since: f.Revision, StatOnly: f.StatOnly, Wait: wait, Net: f.IsNet && !wait}
}

func (f *Feed) takeReply(done func(Page, error)) func(*pb.Reply, error) {
	return func(r *pb.Reply, err error) {
		if err != nil {
			done(Page{}, err)
			return
		}
		done(f.Take(r.Feed.GetPages()))
	}
}

// AskFeed sends one as it is. In jeopardy it waits.
func (s *Session) AskFeed(now clock.Instant, f *pb.Feed, done func(*pb.Reply, error)) *Call {
	s.advance(now)
	c := &Call{request: &pb.Request{Feed: f}, mayBlock: f.Wait, done: done}
	if !f.Wait { // any number of those may be held, and must not delay the others
		c.window = &s.calls.polls
	}
	return s.calls.submit(c)
}

// A Page is what was new in a reply.
type Page struct {
	Changes, Nodes []*pb.FeedChange
	Unreadable     []*pb.FeedChange // as in a FeedChanges: those of the changes, and then those of the scan
	Next           string           // where the scan goes on
}

// Take moves a feed on through a reply's pages (P14).
func (f *Feed) Take(pages []*pb.FeedPage) (Page, error) {
	if len(pages) == 0 {
		return Page{}, errNoFeeds
	}
	var changes, unreadable []*pb.FeedChange
	reached := f.Revision
	for _, page := range pages {
		var all pb.FeedChanges
		hasGap := reached != 0 && page.Since > reached
		if hasGap || all.UnmarshalVT(page.Changes) != nil {
			return Page{}, errSenseless(f.Path)
		}
		for _, c := range all.Changes {
			if c.Revision > reached { // mutant:P14-once
				changes = append(changes, c)
			}
		}
		unreadable = append(unreadable, changesAfter(reached, all.Unreadable)...)
		reached = max(reached, page.Through)
	}
	last := pages[len(pages)-1]
	var nodes pb.FeedChanges
	if nodes.UnmarshalVT(last.Nodes) != nil {
		return Page{}, errSenseless(f.Path)
	}
	f.Revision = reached
	f.IsBehind = last.More
	return Page{changes, nodes.Changes, append(unreadable, nodes.Unreadable...), last.Next}, nil
}

// changesAfter takes changes that are in order of revision.
func changesAfter(revision uint64, changes []*pb.FeedChange) []*pb.FeedChange {
	for len(changes) > 0 && changes[0].Revision <= revision {
		changes = changes[1:]
	}
	return changes
}

// A TreeRead gathers a subtree. Each page of nodes comes with the changes since the page before,
// so all that it has is of its Feed's revision, and the cell need remember only one round trip's changes.
//
// A subtree of more than one page is begun again, in pages that a proxy may share among all who read it at about
// the same time. Those can be from before the reading began, so it goes on at least to the revision of its own first page (P4).
//
// Until IsWhole, the caller calls NextPage, and then Fill for each of the paths that it gives.
type TreeRead struct {
	Feed
	Nodes      map[string]*Node
	Unreadable map[string]uint64 // the nodes that may not be read, in directories that may, and a revision at which each was so

	unseen  scanRanges      // empty once every node has been seen
	lacking map[string]bool // the nodes whose contents have yet to come
	atLeast uint64          // that revision, once it has begun again

	isUnshared bool // see Afresh
}

// NewTreeRead begins one.
func NewTreeRead(path string, statOnly bool) *TreeRead {
	return &TreeRead{Feed: Feed{Path: path, StatOnly: statOnly}, Nodes: map[string]*Node{}, Unreadable: map[string]uint64{}, unseen: wholeScan(path), lacking: map[string]bool{}}
}

// Afresh begins a reading in place of one that has missed changes. Its pages are not shared, so they can delete subtrees, and add them.
func (t *TreeRead) Afresh() *TreeRead {
	next := NewTreeRead(t.Path, t.StatOnly)
	next.isUnshared = true
	return next
}

// IsWhole reports whether Nodes is the subtree as of the Feed's revision.
func (t *TreeRead) IsWhole() bool {
	isFresh := t.Revision != 0 && t.Revision >= t.atLeast // mutant:P14-atLeast
	return isFresh && len(t.unseen) == 0 && len(t.lacking) == 0
}

// NextPage reads on, and gives the paths of the files that came without their contents.
func (s *Session) NextPage(now clock.Instant, t *TreeRead, done func(lacking []string, err error)) *Call {
	return s.AskFeed(now, t.NextRequest(), func(r *pb.Reply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(t.TakePage(r.Feed.GetPages()))
	})
}

// NextRequest and TakePage are the two halves of NextPage.
func (t *TreeRead) NextRequest() *pb.Feed {
	scan := t.unseen.first()
	return &pb.Feed{Path: t.Path, Since: t.Revision, StatOnly: t.StatOnly, Scan: scan, MayLag: t.atLeast != 0 && scan != "", Net: true, Rescans: t.isUnshared}
}

// TakePage takes the reply to a NextRequest.
func (t *TreeRead) TakePage(pages []*pb.FeedPage) (lacking []string, err error) {
	if len(pages) > 1 {
		return nil, errSenseless(t.Path)
	}
	page, err := t.Take(pages)
	if err != nil {
		return nil, err
	}
	if isFirstOfMany := t.unseen.first() == t.Path && page.Next != ""; isFirstOfMany && t.atLeast == 0 && !t.isUnshared {
		t.atLeast = t.Revision
		t.Revision = 0
		return nil, nil
	}
	t.unseen.advance(page.Next)
	t.unseen.addSubtrees(page.Changes) // mutant:P14-rescan
	t.noteUnreadable(page.Unreadable)
	for _, c := range slices.Concat(page.Changes, page.Nodes) {
		t.apply(c)
		if t.lacking[c.Path] {
			lacking = append(lacking, c.Path)
		}
	}
	t.deleteSubtrees(page.Changes)
	return lacking, nil
}

// Advance takes a whole tree on to a revision, unless it is there already. The changes may begin before its own.
func (t *TreeRead) Advance(page Page, through uint64) {
	t.noteUnreadable(changesAfter(t.Revision, page.Unreadable))
	for _, c := range page.Changes {
		if c.Revision > t.Revision { // mutant:P14-Advance
			t.apply(c)
		}
	}
	t.deleteSubtrees(changesAfter(t.Revision, page.Changes))
	t.Revision = max(t.Revision, through)
}

// deleteSubtrees completes some changes that have been applied, in one pass. What came after a deletion stays.
func (t *TreeRead) deleteSubtrees(changes []*pb.FeedChange) {
	deletedAt := map[string]uint64{}
	for _, c := range changes {
		if c.WithSubtree && c.Kind == pb.FeedChange_DELETED {
			deletedAt[c.Path] = c.Revision
		}
	}
	if len(deletedAt) == 0 {
		return
	}
	hasGone := func(path string, cameAt uint64) bool {
		for path != name.Root {
			if path, _ = name.Split(path); cameAt < deletedAt[path] {
				return true
			}
		}
		return false
	}
	maps.DeleteFunc(t.Unreadable, hasGone)
	maps.DeleteFunc(t.Nodes, func(path string, n *Node) bool { return hasGone(path, n.Instance) })
	maps.DeleteFunc(t.lacking, func(path string, _ bool) bool { return t.Nodes[path] == nil })
}

func (t *TreeRead) noteUnreadable(changes []*pb.FeedChange) {
	for _, c := range changes {
		if c.Kind == pb.FeedChange_DELETED {
			delete(t.Unreadable, c.Path)
		} else {
			t.Unreadable[c.Path] = cmp.Or(c.Revision, t.Revision)
		}
	}
}

func (t *TreeRead) apply(c *pb.FeedChange) {
	n := ChangedNode(c)
	switch c.Kind {
	case pb.FeedChange_ACL_SET:
		if old := t.Nodes[c.Path]; old != nil { // or else the scan has yet to reach it
			n.Data = old.Data
			*old = n
		}
	case pb.FeedChange_DELETED:
		delete(t.Nodes, c.Path)
		delete(t.lacking, c.Path)
	default:
		t.Nodes[c.Path] = &n
		delete(t.lacking, c.Path)
		if !t.StatOnly && len(n.Data) < int(n.Size) {
			t.lacking[c.Path] = true
		}
	}
}

// Fill reads the contents that a file lacks. If the file has changed since, a later page says how.
func (s *Session) Fill(now clock.Instant, t *TreeRead, path string, done func(error)) *Call {
	s.advance(now)
	return s.calls.submit(&Call{request: &pb.Request{Read: &pb.Read{Name: path}}, window: &s.calls.polls, done: func(r *pb.Reply, err error) {
		if t.lacking[path] && r.GetAnswer().GetStat().GetGeneration() == t.Nodes[path].Generation { // mutant:P14-Fill
			t.Nodes[path].Data = nodeOf(r.GetAnswer()).Data
			delete(t.lacking, path)
		}
		if r.GetError().GetCode() == pb.Code_PERMISSION {
			err = nil
		}
		done(err)
	}})
}

// ChangedNode returns the node that a change leaves.
func ChangedNode(c *pb.FeedChange) Node {
	return nodeOf(&pb.Answer{Stat: c.Stat, Contents: c.Contents})
}

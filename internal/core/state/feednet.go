package state

// A reader that keeps only the tree does not need each path's every version. If it had to take them all, one
// page in a round trip, it would never catch up with a busy subtree. So it can ask for net changes, in larger pages.

import "github.com/tallowmere/bastion/internal/pb"

// netPageBytes leaves room for a page of nodes.
const netPageBytes = pb.MaxFeedPage - 2*pb.FeedPageBytes

// latestChanges are those of one page. The zero latestChanges is empty.
type latestChanges struct {
	encoded [][]byte       // in order; nil for one that is superseded
	latest  map[string]int // by path, the one that a later change would supersede
	bytes   int
}

func (n *latestChanges) add(c *pb.FeedChange) {
	var room []byte
	if i, ok := n.latest[c.Path]; ok && c.Kind != pb.FeedChange_ACL_SET { // which has no contents
		room = n.encoded[i][:0]
		n.bytes -= len(n.encoded[i])
		n.encoded[i] = nil
		delete(n.latest, c.Path)
	}
	if c.Kind != pb.FeedChange_ACL_SET && !c.WithSubtree {
		if n.latest == nil {
			n.latest = map[string]int{}
		}
		n.latest[c.Path] = len(n.encoded)
	}
	room = c.AppendTo(room)
	n.encoded = append(n.encoded, room)
	n.bytes += len(room)
}

func (n *latestChanges) appendTo(changes []byte) []byte {
	for _, c := range n.encoded {
		changes = append(changes, c...)
	}
	return changes
}

// addNetChanges is addChanges for a Feed that asks for those.
func (p *feedPager) addNetChanges() *pb.Error {
	s, page := p.state, p.page
	through := s.meta.revision
	for r := range s.feed.after(page.Through, s.tree.subtreeID(p.root), &s.corruption) {
		size := p.net.bytes + len(page.Changes)
		mostAdded := len(r) + len(r)/4
		if size > 0 && size+mostAdded > netPageBytes || p.work >= maxFeedWork {
			through = page.Through
			break
		}
		if err := p.addRevision(r); err != nil {
			return err
		}
		page.Through = r.number()
	}
	page.Through = through
	page.Changes = p.net.appendTo(page.Changes)
	switch {
	case len(page.Changes) > pb.MaxFeedPage:
		return missed(p.feed, tooLarge)
	case p.hasWithdrawn && through < s.meta.revision:
		return missed(p.feed, rightsChanged)
	}
	return nil
}

// mayDeleteSubtrees is false for a page that a proxy may share, since clients of earlier releases would keep them.
func (p *feedPager) mayDeleteSubtrees() bool { return p.feed.Net && !p.feed.MayLag }

// rescans reports whether the subscriber reads for itself what comes into view. To begin again each time could starve it.
func (p *feedPager) rescans() bool { return p.feed.Rescans && p.mayDeleteSubtrees() }

// withdraw takes the place of a change that the subscriber has since lost the right to, and reports whether it can.
// By the present revision it can have no node at that path, so the page must reach that.
func (p *feedPager) withdraw() (ok bool) {
	p.hasWithdrawn = true
	return p.mayDeleteSubtrees()
}

// deleteSubtree reports whether it can.
func (p *feedPager) deleteSubtree(revision uint64, path string) (ok bool) {
	p.net.add(&pb.FeedChange{Revision: revision, Kind: pb.FeedChange_DELETED, Path: path, WithSubtree: true})
	return p.mayDeleteSubtrees()
}

package state

// A scan gives a subtree's root, and then the children of each directory, in the order of those directories' paths.
// That is the order of the index. But it finds each directory in its parent, and looks into none that the subscriber
// may not list. So neither a page's end nor its work depends on what is in those (A1).
//
// Some characters sort before the slash, so /a-b and all below it come after /a, but before /a/b.

import (
	"strings"
	"unicode/utf8"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// placeIn returns the place in the index of a child, which need not exist.
func placeIn(dir, base string) childKey {
	return childKey{strings.TrimSuffix(dir, "/") + "/" + base, uint16(len(base))}
}

// addNodes goes on with the scan.
func (p *feedPager) addNodes() {
	p.page.Next = ""
	if p.state.tree.isStaged(p.root) {
		return
	}
	from := childAt(p.feed.Scan)
	if p.feed.Scan == p.root {
		if !p.addNode(p.root) {
			return
		}
		from = placeIn(p.root, "")
	}
	if mayHaveDirs := from.parent() != p.root || p.addChildren(from); mayHaveDirs && p.goesOn() {
		p.addBelow(p.root, from)
	}
}

func (p *feedPager) goesOn() bool { return p.page.Next == "" }

func (p *feedPager) isOutOfWork() bool { return p.work-p.resumeWork >= maxFeedWork }

// addChildren adds those of one directory, from a place on. It reports whether there may be directories among all of them.
func (p *feedPager) addChildren(from childKey) (mayHaveDirs bool) {
	mayHaveDirs = from.base() != ""
	p.state.tree.index.ascend(from, func(k childKey, kind childKind) bool {
		if k.parent() != from.parent() {
			return false
		}
		mayHaveDirs = mayHaveDirs || kind&dirChild != 0
		return p.addNode(k.path)
	})
	p.work += seekWork
	return mayHaveDirs
}

// addBelow adds what is deeper than a directory's children, and not before a place.
func (p *feedPager) addBelow(dir string, from childKey) {
	if strings.Count(dir, "/") >= name.MaxDepth-1 {
		return
	}
	// unfinished has the children of dir whose own children have been added, but nothing deeper. Each path begins with the one before.
	next, unfinished := p.resume(dir, from)
	finishBefore := func(path string) bool {
		for last := len(unfinished) - 1; last >= 0 && unfinished[last]+"/" < path && p.goesOn(); last-- {
			p.addBelow(unfinished[last], from)
			unfinished = unfinished[:last]
		}
		return p.goesOn()
	}
	p.state.tree.index.ascend(next, func(k childKey, kind childKind) bool {
		if k.parent() != dir || !finishBefore(k.path) || p.isOutOfWork() && p.endBeforeChildrenOf(k.path) {
			return false
		}
		p.work += 1 + len(k.path)/feedBytesPerWork
		if kind&dirChild != 0 && p.listsChildren(k.path) && p.addChildren(placeIn(k.path, "")) {
			unfinished = append(unfinished, strings.Clone(k.path))
		}
		return p.goesOn()
	})
	finishBefore("\xff") // after every path
	p.work += seekWork
}

// resume begins addBelow. If the place is within its part of the scan, it finishes the children of the place's directory, or leaves that to a
// deeper call. It returns the child of dir to go on from. The work of finding the way must not end the page, or the scan might never advance.
func (p *feedPager) resume(dir string, from childKey) (next childKey, unfinished []string) {
	next = placeIn(dir, "")
	rest, isWithin := strings.CutPrefix(from.parent(), next.path)
	if !isWithin || rest == "" {
		return next, nil
	}
	base, _, isDeeper := strings.Cut(rest, "/")
	child, before := next.path+base, p.work
	for i := len(next.path) + 1; i < len(child); i++ {
		if child[i] < '/' && p.listsChildren(child[:i]) {
			unfinished = append(unfinished, child[:i])
		}
	}
	isListed := p.listsChildren(child)
	p.resumeWork += p.work - before
	if isListed { // mutant:A1-feed-cursor
		unfinished = append(unfinished, child)
		if !isDeeper {
			p.addChildren(from)
		}
	}
	if isDeeper {
		return placeIn(dir, base+"0"), unfinished // '0' follows '/'
	}
	return placeIn(dir, base+"\x00"), unfinished
}

// listsChildren reports whether the subscriber may read a node, and that has children.
func (p *feedPager) listsChildren(path string) bool {
	var found node
	n := p.state.tree.findPublished(path, &found)
	p.work += lookupWork*(1+len(path)/lookupBytes) + len(found.zkACL())/feedBytesPerWork
	if n == nil || !p.mayRead(n.readers()) { // mutant:A1-feed-next
		return false
	}
	return n.counted() > 0 || n.childCount() > 0 // the mount has children of both kinds
}

// endBeforeChildrenOf ends the page where a node's children would be, and reports whether anything may be left for the next.
func (p *feedPager) endBeforeChildrenOf(path string) bool {
	if dir := firstParentFrom(path); name.IsWithin(dir, p.root) {
		p.page.Next = dir + name.FirstChild
	}
	return !p.goesOn()
}

// firstParentFrom returns a path, or if that is too long to have a child, the first after it that is not.
func firstParentFrom(path string) string {
	const longest = name.MaxLongPath - len(name.FirstChild)
	if len(path) <= longest {
		return path
	}
	for path != "" {
		last, size := utf8.DecodeLastRuneInString(path)
		path = path[:len(path)-size]
		for r := last + 1; r <= utf8.MaxRune && len(path)+utf8.RuneLen(r) <= longest; r++ {
			for _, end := range []string{"", " "} { // no name is empty, or only dots
				if utf8.ValidRune(r) && name.CheckLong(path+string(r)+end+name.FirstChild) == nil {
					return path + string(r) + end
				}
			}
		}
	}
	return ""
}

// hasRoomFor reports whether the page has. If not, the next begins at that path.
func (p *feedPager) hasRoomFor(path string) bool {
	room := pb.FeedPageBytes - len(p.page.Changes)
	if p.feed.Net {
		room = min(pb.FeedPageBytes, room+netPageBytes)
	}
	if len(p.page.Nodes) > room || p.isOutOfWork() {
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
	n := p.state.tree.findPublished(path, &found)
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

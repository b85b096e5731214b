package bastion

import (
	"context"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A revertGoal says what is to be at each path of a subtree.
type revertGoal struct {
	path  string // the revert's
	root  string // that, or the highest directory above it which must be made
	now   Tree
	paths []string         // of then and of now, in order
	then  map[string]*File // the nodes that are to be there
	stays map[string]bool  // the nodes that are left alone, and the directories above them
	skips []RevertStep

	unchanged map[string]bool // the nodes that are left alone, and are as they were

	imported     map[string]uint64 // as in a Revert
	widenedLists map[string]bool   // likewise
	origins      *origins
	progress     func(nodes int) // may be nil
}

func newRevertGoal(ctx context.Context, c *Client, p *past, now Tree, progress func(nodes int)) (*revertGoal, error) {
	then, err := p.subtree(now)
	if err != nil {
		return nil, err
	}
	g := &revertGoal{
		path: p.query.Path, root: p.query.Path, now: now, then: then, progress: progress,
		stays: map[string]bool{}, unchanged: map[string]bool{}, imported: map[string]uint64{}, widenedLists: map[string]bool{},
	}
	g.origins = newOrigins(c, now.Revision, g.reportProgress)
	g.paths = slices.AppendSeq(slices.Collect(maps.Keys(now.nodes)), maps.Keys(then))
	slices.Sort(g.paths)
	g.paths = slices.Compact(g.paths)
	for _, path := range g.paths {
		if differsInZooKeeper(p, path, then[path], now.find(path)) {
			return nil, pb.Errorf(pb.Code_INVALID, "%s has changed, and only ZooKeeper's clients may change it back; revert a path that is not above it, or use 'bastion get --at'", path)
		}
		if err := g.leaveAloneIfNeeded(ctx, path); err != nil {
			return nil, err
		}
	}
	if err := g.keepSkippedClosed(ctx, c); err != nil {
		return nil, err
	}
	return g, g.addMissingParents(ctx, c, p.query.AsOf)
}

func (g *revertGoal) reportProgress() {
	if g.progress != nil {
		g.progress(len(g.paths))
	}
}

// differsInZooKeeper reports whether a path has, or had, a lasting ZooKeeper node that is not as it was. Either node may be nil.
func differsInZooKeeper(p *past, path string, then, now *File) bool {
	isLasting := func(f *File) bool { return f != nil && !f.Ephemeral }
	if isLasting(then) && p.nodes[path] != nil && p.nodes[path].isChangedZooKeeperNode { // mutant:H3-zookeeper
		return true
	}
	if !isLasting(then) && !isLasting(now) || isSameNode(then, now) {
		return false
	}
	for ; path != name.Root; path, _ = name.Split(path) {
		if p.zookeeper[path] {
			return true
		}
	}
	return false
}

func isSameNode(then, now *File) bool {
	return then != nil && now != nil && then.Generation == now.Generation && then.ACL == now.ACL
}

// leaveAloneIfNeeded takes a path out of the goal if its node, of then or of now, is ephemeral or sequential.
func (g *revertGoal) leaveAloneIfNeeded(ctx context.Context, path string) error {
	then, now := g.then[path], g.now.find(path)
	whyThen, err := g.whyLeftAlone(ctx, path, then)
	if err != nil {
		return err
	}
	whyNow, err := g.whyLeftAlone(ctx, path, now)
	switch {
	case err != nil:
		return err
	case whyNow != "" && then != nil && whyThen == "":
		return pb.Errorf(pb.Code_CONFLICT, "%s cannot be brought back, since %s has taken its place", path, whyNow)
	case whyNow != "":
		if g.unchanged[path] = isSameNode(then, now); !g.unchanged[path] {
			g.skips = append(g.skips, RevertStep{Path: path, Detail: whyNow})
		}
		if !now.Ephemeral && !isNamedByCell(path, now) {
			g.imported[path] = now.Instance
		}
		for above := path; !g.stays[above] && above != name.Root; above, _ = name.Split(above) {
			g.stays[above] = true
		}
		delete(g.then, path)
	case whyThen != "":
		g.skips = append(g.skips, RevertStep{Path: path, Detail: whyThen})
		delete(g.then, path)
	}
	return nil
}

// whyLeftAlone takes a node that may be nil, and returns "" for an ordinary one.
func (g *revertGoal) whyLeftAlone(ctx context.Context, path string, f *File) (why string, err error) {
	switch {
	case f == nil || f.Dir:
		return "", nil
	case f.Ephemeral: // mutant:H3-ephemeral
		return "an ephemeral file", nil
	case isNamedByCell(path, f): // mutant:H3-sequential
		return "a sequential file, such as a queue's item", nil
	}
	return g.origins.whyNamedElsewhere(ctx, path, f.Instance)
}

package zkimport

// Between two imports a node may be deleted on either side, as a queue's item is once it is finished. Neither deletion may be undone.

import (
	"path"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxNamed is how many nodes an error names.
const maxNamed = 20

// wasIssued reports whether a path has a sequential name that a parent's counter has passed.
func wasIssued(path string, created int32) bool { return pb.ZKSequence(path, created) >= 0 }

func (p *planner) checkFinished(t *Tree) error {
	if stale := p.deletedAtSource(t); len(stale) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "%d nodes of an earlier import have since been deleted in the ZooKeeper, and an import deletes nothing; "+
			"delete them here with a ZooKeeper client, and import again. If they were made here, or are another ZooKeeper's, import this one's subtrees one by one: %s", len(stale), p.some(stale))
	}
	if done := p.deletedHere(t); len(done) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "%d sequential nodes may have been deleted here since an earlier import, so a queue would serve them twice; "+
			"check them, since any may be new instead. Then delete the finished ones in the ZooKeeper too or, to have them back, delete their parent here: %s", len(done), p.some(done))
	}
	return nil
}

// deletedAtSource returns the nodes that came from the source, and that it now lacks.
func (p *planner) deletedAtSource(t *Tree) (paths []string) {
	for at, old := range p.nodes {
		isExtra := p.source[at] == nil && p.source[path.Dir(at)] != nil && at != p.mount+systemTree
		if isExtra && !old.stat.Ephemeral && p.mayBeFrom(t, at) {
			paths = append(paths, at)
		}
	}
	return paths
}

// deletedHere returns the source's sequential nodes that a copy of their parent has had. Children come
// in order, so those that an unfinished import has yet to make are the last that are absent. The source may have lost some of those.
func (p *planner) deletedHere(t *Tree) (paths []string) {
	absent := map[string][]string{} // by parent
	cutShort := map[string]bool{}   // below cell version 7 none is awaited, but a parent's last change may be the making of the child before
	lastMade := map[string]string{} // the child whose making was its parent's last change, if any
	for _, n := range t.nodes {
		at := path.Join(p.root, n.path)
		dir := path.Dir(at)
		parent := p.nodes[dir]
		if !parent.isCopyOf(p.source[dir]) || parent.zk.Pzxid == parent.stat.Instance && parent.zk.Children == 0 {
			continue
		}
		if old := p.nodes[at]; old != nil {
			if old.isCopyOf(n) && old.stat.Instance == parent.zk.Pzxid {
				lastMade[dir] = at
			}
			cutShort[dir] = old.zk.Origin == 0 && old.isCopyOf(n) && old.stat.Instance == parent.zk.Pzxid
			continue
		}
		if isNew := wasIssued(at, p.source[dir].created()) && !wasIssued(at, parent.zk.Created); !isNew && !cutShort[dir] {
			absent[dir] = append(absent[dir], at)
		}
	}
	unfinished := p.lackOnlyAwaited()
	for dir := range absent {
		parent := p.nodes[dir].zk
		lastNumber := pb.ZKSequence(lastMade[dir], parent.Copied)
		for i, at := range absent[dir] {
			// Ordinary names may end in the same number as the last one that was copied.
			isAhead := !wasIssued(at, parent.Copied) || at > lastMade[dir] && pb.ZKSequence(at, parent.Copied) == lastNumber
			isAwaited := len(absent[dir])-i <= int(parent.Awaited) && isAhead
			// Counting excuses no lower number: that has surely been copied, and an import of a subtree can leave the count too high.
			isCounted := unfinished[dir] && !wasIssued(at, parent.Copied-1)
			if wasIssued(at, parent.Created) && !isAwaited && !isCounted {
				paths = append(paths, at)
			}
		}
	}
	return paths
}

// lackOnlyAwaited returns the directories of which counting shows that no copy has been deleted.
// Their sources have every child that they ever had, and so all that are awaited.
func (p *planner) lackOnlyAwaited() map[string]bool {
	children, uncopied := map[string]int32{}, map[string]uint32{}
	for at, n := range p.source {
		if at == p.root {
			continue
		}
		children[path.Dir(at)]++
		if !p.nodes[at].isCopyOf(n) {
			uncopied[path.Dir(at)]++
		}
	}
	dirs := map[string]bool{}
	for dir, count := range uncopied {
		old, n := p.nodes[dir], p.source[dir]
		dirs[dir] = old.isCopyOf(n) && children[dir] == n.created() && count == old.zk.Awaited
	}
	return dirs
}

// some names the first of the cell's paths, as ZooKeeper's clients know them.
func (p *planner) some(paths []string) string {
	slices.Sort(paths)
	var names []string
	for _, at := range paths[:min(len(paths), maxNamed)] {
		names = append(names, strings.TrimPrefix(at, p.mount))
	}
	if len(paths) > maxNamed {
		names = append(names, "and others up to "+strings.TrimPrefix(paths[len(paths)-1], p.mount))
	}
	return strings.Join(names, ", ")
}

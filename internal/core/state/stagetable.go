package state

import (
	"iter"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
)

// A stageTable has the roots of the staged subtrees (staging.go). It is nearly always empty, and then a query costs one comparison.
// It is where a root's node.stage is kept, since packed nodes have no room to spare. The zero stageTable is empty.
type stageTable struct {
	numbers  map[string]uint64 // by root
	roots    []string          // in order
	byWriter map[string]int    // how many roots each principal has
}

// replace takes a change to the tree. Either node may be nil.
func (t *stageTable) replace(path string, old, n *node) {
	if old.isStagedRoot() {
		i, _ := slices.BinarySearch(t.roots, path)
		t.roots = slices.Delete(t.roots, i, i+1)
		delete(t.numbers, path)
		t.byWriter[old.writer.name]--
		if t.byWriter[old.writer.name] == 0 {
			delete(t.byWriter, old.writer.name)
		}
	}
	if !n.isStagedRoot() {
		return
	}
	if t.numbers == nil {
		t.numbers = map[string]uint64{}
		t.byWriter = map[string]int{}
	}
	path = strings.Clone(path)
	i, _ := slices.BinarySearch(t.roots, path)
	t.roots = slices.Insert(t.roots, i, path)
	t.numbers[path] = n.stage
	t.byWriter[n.writer.name]++
}

func (n *node) isStagedRoot() bool { return n != nil && n.stage != 0 }

// rootOf returns the root of the staged subtree that a path is in, or "". The path need not exist.
func (t *stageTable) rootOf(path string) string {
	for ; len(t.numbers) > 0 && len(path) > len(name.Root); path, _ = name.Split(path) {
		if t.numbers[path] != 0 {
			return path
		}
	}
	return ""
}

// below returns the roots that are below a node, in order.
func (t *stageTable) below(path string) []string {
	if len(t.roots) == 0 {
		return nil
	}
	dir := strings.TrimSuffix(path, "/")
	first, _ := slices.BinarySearch(t.roots, dir+"/")
	end, _ := slices.BinarySearch(t.roots, dir+"0") // '0' follows '/'
	return t.roots[first:end]
}

// isStaged reports whether a path is in a staged subtree, and so must seem absent.
func (t *tree) isStaged(path string) bool {
	return len(t.nodes.stages.numbers) > 0 && t.nodes.stages.rootOf(path) != "" // mutant:import-hidden
}

// findPublished is findInto for an answer to a client.
func (t *tree) findPublished(path string, n *node) *node {
	if t.isStaged(path) {
		return nil
	}
	return t.findInto(path, n)
}

// publishedChildren yields those of a published node that sort after a name.
func (t *tree) publishedChildren(dir, after string) iter.Seq[listing.Entry] {
	children := t.index.after(dir, after)
	if len(t.nodes.stages.below(dir)) == 0 {
		return children
	}
	return func(yield func(listing.Entry) bool) {
		for child := range children {
			if t.nodes.stages.numbers[placeIn(dir, child.Name).path] == 0 && !yield(child) {
				return
			}
		}
	}
}

// A publicationHistory has the subtrees that were published after the floor of the feeds' record. Each of them takes
// more room in that record than here. The zero publicationHistory is empty.
type publicationHistory struct {
	latest map[string]uint64 // the revision, by root
	queue  []publication     // oldest first
	floor  uint64            // the revision of the last that it has dropped
}

type publication struct {
	root     string
	revision uint64
}

func (h *publicationHistory) add(root string, revision, floor uint64) {
	for ; len(h.queue) > 0 && h.queue[0].revision <= floor; h.queue = h.queue[1:] {
		h.floor = h.queue[0].revision // mutant:import-feed-floor
		if oldest := h.queue[0]; h.latest[oldest.root] == oldest.revision {
			delete(h.latest, oldest.root)
		}
	}
	if h.latest == nil {
		h.latest = map[string]uint64{}
	}
	root = strings.Clone(root)
	h.latest[root] = revision
	h.queue = append(h.queue, publication{root, revision})
}

// mayHaveAbove reports whether a subtree that has a path below its root may have been published after a revision.
// A feed that has been held can be from before the floor of the record, since its own subtree had no entry there.
func (h *publicationHistory) mayHaveAbove(path string, since uint64) bool {
	if since < h.floor {
		return true
	}
	if len(h.queue) == 0 || h.queue[len(h.queue)-1].revision <= since {
		return false
	}
	for path != name.Root {
		path, _ = name.Split(path)
		if h.latest[path] > since {
			return true
		}
	}
	return false
}

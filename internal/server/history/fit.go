package history

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A trim is one entry of a trimSet.
type trim struct {
	trimmed
	revisions
}

// A trimList is a trimSet that is being fitted. Once it is sorted, all that is below a directory lies together.
type trimList []trim

// fit returns a list that says at least as much, in about so many bytes. It
// puts directories in place of what is in them, beginning where the paths are most crowded.
func (l trimList) fit(limit int) trimList {
	const rootOnly = 4 * (trimOverhead + len(name.Root))
	for {
		l = l.sorted()
		size := l.bytes()
		if size <= max(limit, rootOnly) {
			return l
		}
		for _, siblings := range l.crowd().deepestSiblings() {
			if size <= limit {
				break
			}
			size -= siblings.join()
		}
	}
}

// sorted has each path and scope once, and none that join has emptied.
func (l trimList) sorted() trimList {
	l = slices.DeleteFunc(l, func(t trim) bool { return t.path == "" })
	slices.SortFunc(l, func(a, b trim) int {
		if order := strings.Compare(a.path, b.path); order != 0 {
			return order
		}
		return cmp.Compare(a.scope, b.scope)
	})
	merged := l[:0]
	for _, t := range l {
		if last := len(merged) - 1; last >= 0 && merged[last].trimmed == t.trimmed {
			merged[last].revisions = merged[last].union(t.revisions)
		} else {
			merged = append(merged, t)
		}
	}
	return merged
}

func (l trimList) bytes() (total int) {
	for i := range l {
		total += trimOverhead + len(l[i].path)
	}
	return total
}

// crowd returns what is below the deepest directory that has most of the list. The middle entry must be among that.
func (l trimList) crowd() trimList {
	crowd, middle := l, l[len(l)/2].path
	for depth := 1; depth < depthOf(middle); depth++ {
		prefix := ancestorAt(middle, depth) + "/"
		below := crowd[sort.Search(len(crowd), func(i int) bool { return crowd[i].path >= prefix }):]
		below = below[:sort.Search(len(below), func(i int) bool { return !strings.HasPrefix(below[i].path, prefix) })]
		if 2*len(below) <= len(l) {
			break
		}
		crowd = below
	}
	return crowd
}

// deepestSiblings returns the parts of the list that have its deepest entries, one for each directory, and the largest first.
func (l trimList) deepestSiblings() (groups []trimList) {
	deepest := 0
	for i := 0; i < len(l); {
		depth, parent, end := depthOf(l[i].path), parentOf(l[i].path), i+1
		for end < len(l) && depthOf(l[end].path) == depth && parentOf(l[end].path) == parent {
			end++
		}
		if depth > deepest {
			deepest, groups = depth, groups[:0]
		}
		if depth == deepest {
			groups = append(groups, l[i:end])
		}
		i = end
	}
	slices.SortFunc(groups, func(a, b trimList) int { return cmp.Compare(len(b), len(a)) })
	return groups
}

// join puts one entry for their directory in place of some siblings, and returns about how many bytes that saves.
func (l trimList) join() (saved int) {
	joined := trim{trimmed{parentOf(l[0].path), pb.HistoryBlock_Trim_CHILDREN}, l[0].revisions}
	for _, t := range l {
		if t.scope != pb.HistoryBlock_Trim_PATH {
			joined.scope = max(joined.scope, t.scope, pb.HistoryBlock_Trim_SUBTREE)
		}
		joined.revisions = joined.union(t.revisions)
	}
	saved = l.bytes() - trimOverhead - len(joined.path)
	clear(l)
	l[0] = joined
	return saved
}

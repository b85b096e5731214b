package session

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// scanRanges are the parts of a subtree that a TreeRead has yet to see, in the order of a scan. They may overlap.
// A scan gives the children of each directory, in the order of those directories' paths.
type scanRanges []scanRange

type scanRange struct {
	from      string // as the Scan of a Feed
	beforeDir string
}

func wholeScan(root string) scanRanges { return scanRanges{{from: root, beforeDir: "\xff"}} }

func compareInScan(a, b string) int {
	dirA, baseA := name.Split(a)
	dirB, baseB := name.Split(b)
	return cmp.Or(cmp.Compare(dirA, dirB), cmp.Compare(baseA, baseB))
}

// first returns where the next page is to begin, or "".
func (rs *scanRanges) first() string {
	if len(*rs) == 0 {
		return ""
	}
	return (*rs)[0].from
}

// advance takes the Next of that page.
func (rs *scanRanges) advance(next string) {
	if next == "" {
		*rs = nil
		return
	}
	for i, r := range *rs {
		if compareInScan(r.from, next) < 0 {
			(*rs)[i].from = next
		}
	}
	dir, _ := name.Split(next)
	*rs = slices.DeleteFunc(*rs, func(r scanRange) bool { return r.beforeDir <= dir })
}

// addSubtrees adds what is below each node that has come into view.
func (rs *scanRanges) addSubtrees(changes []*pb.FeedChange) {
	for _, c := range changes {
		if c.WithSubtree && c.Kind == pb.FeedChange_CREATED {
			*rs = append(*rs, scanRange{from: c.Path + name.FirstChild, beforeDir: c.Path + "0"}) // '0' follows '/'
		}
	}
	slices.SortFunc(*rs, func(a, b scanRange) int { return compareInScan(a.from, b.from) })
}

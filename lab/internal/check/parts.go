package check

// A file's answers bear only on that file and on its directory's listings, until all are held against time (order.go).
// So the histories are divided by directory, and the parts are checked side by side.

import (
	"strings"
	"sync"

	"github.com/tallowmere/bastion/lab/internal/history"
)

const parts = 32

func partOfDir(dir string) int { return int(history.SumString(dir) % parts) }

func partOfFile(path string) int { return partOfDir(path[:max(strings.LastIndexByte(path, '/'), 1)]) }

// divide returns, for each part, its changes, answers and listings in each history, in their order.
func divide(histories []*history.History) (divided [parts][]*history.History) {
	for i := range divided {
		for range histories {
			divided[i] = append(divided[i], new(history.History))
		}
	}
	atOnce(len(histories), func(i int) {
		for _, c := range histories[i].Changes {
			h := divided[partOfFile(c.Path)][i]
			h.Changes = append(h.Changes, c)
		}
		for _, a := range histories[i].Answers {
			partOf := partOfFile
			if a.Source == history.DirWatch {
				partOf = partOfDir
			}
			h := divided[partOf(a.Path)][i]
			h.Answers = append(h.Answers, a)
		}
		for _, l := range histories[i].Listings {
			h := divided[partOfDir(l.Path)][i]
			h.Listings = append(h.Listings, l)
		}
	})
	return divided
}

func atOnce(n int, do func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// mergeSorted makes one list of some that are each in order of time. There must be at least one.
func mergeSorted[T any](lists [][]T, timeOf func(T) history.Time) []T {
	if len(lists) == 1 {
		return lists[0]
	}
	halves := [2][][]T{lists[:len(lists)/2], lists[len(lists)/2:]}
	var merged [2][]T
	atOnce(2, func(i int) { merged[i] = mergeSorted(halves[i], timeOf) })
	a, b := merged[0], merged[1]
	all := make([]T, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if timeOf(b[0]) < timeOf(a[0]) {
			a, b = b, a
		}
		all = append(all, a[0])
		a = a[1:]
	}
	return append(append(all, a...), b...)
}

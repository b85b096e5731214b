package zk

import (
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// offerPublished is offer for the nodes below the root of an import, which all come with one event. To a watch that is
// as if they had been hidden until now (Z6): one on a named path has its node read again, and a recursive one loses its connection.
func (s *stream) offerPublished(e *pb.ZKEvent) (hits int) {
	var lists [][]*watch
	for kind, byPath := range s.watches {
		hits += len(byPath)
		var paths []string
		for path := range byPath {
			isBelow := path != e.Published && name.IsWithin(path, e.Published)
			if isBelow || watchKind(kind) == recursive && name.IsWithin(e.Published, path) { // mutant:import-watches
				paths = append(paths, path)
			}
		}
		slices.Sort(paths)
		for _, path := range paths {
			lists = append(lists, byPath[path])
		}
	}
	return hits + offerRightTo(lists, e.Zxid, rightGained)
}

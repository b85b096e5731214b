package address

// A backup cannot know the ids of cells that were restored after it was taken. So each restore also has an id
// that any later one can compute: the first cell's, plus the incarnation. It is kept among the ancestors,
// and means the cells of that line with that incarnation or a higher one, but never an earlier cell (P13).

import (
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// WithIncarnation returns the ancestors of a cell that is restored from a backup with that lineage.
func WithIncarnation(lineage []uint64, incarnation uint64) []uint64 {
	if len(lineage) == 0 {
		return nil
	}
	return append(slices.Clip(lineage), lineage[0]+incarnation)
}

// incarnationOf returns 0 unless the cell was restored by a release that records it.
func incarnationOf(w *pb.Welcome) uint64 {
	if len(w.Ancestors) == 0 {
		return 0
	}
	if n := w.Ancestors[len(w.Ancestors)-1] - w.Ancestors[0]; n <= math.MaxInt16 {
		return n
	}
	return 0
}

// LastingID returns the id by which callers should know a server's cell.
func LastingID(w *pb.Welcome) uint64 {
	if n := incarnationOf(w); n > 0 {
		return w.Ancestors[0] + n
	}
	return w.CellId
}

// succeeds reports whether an id is that of the restore that made a server's cell, or of an earlier one in its line.
func succeeds(w *pb.Welcome, id uint64) bool {
	n := incarnationOf(w)
	return n > 0 && id-w.Ancestors[0] <= n
}

// Supersedes reports whether one server's cell has taken the place of another's, by a restore.
func Supersedes(later, earlier *pb.Welcome) bool {
	return Replaces(later, earlier.CellId, LastingID(earlier))
}

// Replaces is Supersedes for a caller that has kept only a cell's id, and its LastingID or zero.
func Replaces(later *pb.Welcome, id, lastingID uint64) bool {
	if isRestored := lastingID != 0 && lastingID != id; isRestored && succeeds(later, lastingID+1) {
		return true // it may be from a backup that is older than both
	}
	return slices.Contains(later.Ancestors, id)
}

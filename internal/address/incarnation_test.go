package address

import (
	"math"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestIDOfARestoreMeansOnlyLaterCells(t *testing.T) {
	const first = math.MaxUint64 - 2 // so that the sums wrap
	line := []*pb.Welcome{{CellId: first}}
	for _, n := range []uint64{1, 2, 100, math.MaxInt16} {
		line = append(line, &pb.Welcome{CellId: n << 40, Ancestors: WithIncarnation([]uint64{first}, n)})
	}
	stranger := &pb.Welcome{CellId: 7 << 40, Ancestors: []uint64{1 << 50, 1 << 49}}
	for i, cell := range line {
		id := Identity(pb.CellID(LastingID(cell)))
		for j, other := range line {
			if got := id.Matches(other); got != (j >= i) {
				t.Errorf("the id of cell %d matches cell %d: %v", i, j, got)
			}
			if got := Supersedes(other, cell); got != (j > i) {
				t.Errorf("cell %d supersedes cell %d: %v", j, i, got)
			}
		}
		if id.Matches(stranger) || Supersedes(stranger, cell) {
			t.Errorf("the id of cell %d matches a cell of another line", i)
		}
	}
}

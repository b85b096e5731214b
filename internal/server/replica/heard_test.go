package replica

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A replica of another cell of the same name may answer at a member's address, and its ancestors may be sound cells.
func TestNewsOfFormerCellsIsTakenOnlyWithinOneCell(t *testing.T) {
	for _, test := range []struct {
		own, other uint64
		isTaken    bool
	}{{0, 0, false}, {0, 1, false}, {1, 0, false}, {1, 2, false}, {1, 1, true}} {
		r := &Replica{formerNews: make(chan *pb.PeerFormer, 1)}
		r.cell.Store(test.own)
		if got := r.offerFormer(&pb.PeerFormer{Cell: test.other}); got != test.isTaken || len(r.formerNews) > 0 != got {
			t.Errorf("in cell %d, news from cell %d was taken: %v", test.own, test.other, got)
		}
	}
}

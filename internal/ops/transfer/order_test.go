package transfer

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestAnImportThatWouldReorderAQueueIsRefused(t *testing.T) {
	for node, refused := range map[string]bool{
		inName(50) + `","value":""`:                    false,
		inName(51) + `","value":""`:                    true,
		"v2" + inName(90) + `-0010a1b2c3d","value":""`: true,
		inName(51) + `","dir":true`:                    false,
		inName(51) + `.log","value":""`:                false,
		inName(91) + `","value":""`:                    false,
	} {
		e, err := Read(strings.NewReader(`{"bastion_export":1,"path":"/q","revision":"90"}` + "\n" + `{"path":"/q/` + node + "}\n" + end))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := e.Plan(&Destination{Root: "/to", Tree: bastion.Tree{Revision: 50}}, Options{}); errors.Is(err, bastion.ErrConflict) != refused {
			t.Errorf("%s: got %v", node, err)
		}
	}
}

func TestAQueueThatIsRenamedInCellAfterCellKeepsItsOrder(t *testing.T) {
	var queue []string
	for _, revision := range []uint64{900, 50, 7, 1} {
		queue = append(queue, "/q/v2"+inName(revision), "/q/v2"+inName(revision)+"-0010a1b2c3d", "/q/v2"+inName(revision+1))
		if !slices.IsSorted(queue) || len(slices.Compact(slices.Clone(queue))) < len(queue) {
			t.Fatalf("at revision %d: %v", revision, queue)
		}
		e := Export{root: "/q", revision: revision + 1}
		for i, path := range queue {
			below, err := e.keepOrder(line{Path: path}, 0, true)
			if err != nil {
				t.Fatal(err)
			}
			queue[i] = "/q" + below
		}
	}
}

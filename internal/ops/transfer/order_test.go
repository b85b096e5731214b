package transfer

import (
	"errors"
	"maps"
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

func TestAnOrdinaryNameThatEndsInTwentyDigitsIsNoItem(t *testing.T) {
	s := newSite(t)
	first, second := "/segment-"+inName(42), "/segment-"+inName(1_799_000_000_000)
	s.do(write("/from"+first, ""), write("/from"+second, ""), bastion.OpCreateSequential("/from/job-", nil))
	e := s.export("/from")
	if got := e.Sequences(); len(got) != 1 || got["/from/job-"] != 1 {
		t.Errorf("its sequences are %v", got)
	}
	for range 2 { // a finished item would not be made again
		must(e.Import(s.ctx, s.admin, "/to", Options{RenameSequential: true}, quiet))
		names := slices.Sorted(maps.Keys(s.read("/to")))
		if len(names) != 4 || !strings.HasPrefix(names[1], "/job-"+inName(0)+"-") || names[2] != first || names[3] != second {
			t.Fatalf("the copy has %q", names)
		}
		s.do(bastion.OpDelete("/to" + first))
	}
}

package transfer

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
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

func TestAnImportDoesNotTakeTheItemsOfARemovedDirectoryForFinished(t *testing.T) {
	for what, isMadeAgain := range map[string]bool{"absent": false, "made again": true} {
		t.Run(what, func(t *testing.T) {
			s := newSite(t)
			s.do(write("/from/q/f", ""), bastion.OpCreateSequential("/from/q/job-", nil))
			s.do(bastion.OpDelete("/from/q/f"), bastion.OpCreateSequential("/from/q/job-", nil))
			e := s.export("/from")
			to := must(Survey(s.ctx, s.admin, "/to", func(int) {}))
			batches := must(e.Plan(to, Options{}))
			must(to.commitAll(batches[:len(batches)-1], func(ops []*pb.Op) (uint64, error) { return Commit(s.ctx, s.admin, ops) }, quiet))
			for name := range s.read("/to/q") {
				if name != "" {
					s.do(bastion.OpDelete("/to/q" + name))
				}
			}
			s.do(bastion.OpDelete("/to/q"))
			if isMadeAgain {
				must(s.admin.Mkdir(s.ctx, "/to/q"))
			}
			note := batches[len(batches)-1].Ops[0].Path
			if _, err := e.Import(s.ctx, s.admin, "/to", Options{}, quiet); !errors.Is(err, bastion.ErrConflict) || !strings.Contains(err.Error(), note) {
				t.Fatalf("got %v", err)
			}
			s.do(bastion.OpDelete(note))
			must(e.Import(s.ctx, s.admin, "/to", Options{}, quiet))
			if got := s.read("/to/q"); len(got) != 3 {
				t.Errorf("after its advice was followed, the queue has %v", got)
			}
		})
	}
}

func TestALateTransactionOfAStoppedImportRevivesNoItem(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/from"), bastion.OpCreateSequential("/from/job-", nil))
	e := s.export("/from")
	for heldUp, root := range []string{"/first", "/second"} {
		s.do(bastion.OpMkdir(root))
		to := must(Survey(s.ctx, s.admin, root, func(int) {}))
		var late []*pb.Op
		_, err := to.commitAll(must(e.Plan(to, Options{})), func(ops []*pb.Op) (uint64, error) {
			if heldUp--; heldUp >= 0 {
				return Commit(s.ctx, s.admin, ops)
			}
			late = ops
			return 0, errKilled
		}, quiet)
		if !errors.Is(err, errKilled) {
			t.Fatal(err)
		}
		consume := func(want int) {
			t.Helper()
			for name := range s.read(root) {
				if strings.HasPrefix(name, "/job-") {
					s.do(bastion.OpDelete(root + name))
					want--
				}
			}
			if want != 0 {
				t.Errorf("%s has %d items too many", root, -want)
			}
		}
		must(e.Import(s.ctx, s.admin, root, Options{}, quiet))
		consume(1)
		_, _ = Commit(s.ctx, s.admin, late)
		consume(0)
		must(e.Import(s.ctx, s.admin, root, Options{}, quiet)) // a new import is not misled by what that has left
		consume(1)
	}
}

func TestAnImportThatAnotherHasOvertakenDoesNotBeginAgain(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/from"), bastion.OpCreateSequential("/from/job-", nil), bastion.OpMkdir("/new"), bastion.OpMkdir("/resumed"))
	e := s.export("/from")
	commits := 0
	_, _ = s.stepThrough(s.admin, e, "/resumed", Options{}, func() bool { commits++; return commits == 1 })
	for _, root := range []string{"/new", "/resumed"} {
		overtake := sync.OnceFunc(func() {
			must(e.Import(s.ctx, s.admin, root, Options{}, quiet))
			for name := range s.read(root) {
				if name != "" {
					s.do(bastion.OpDelete(root + name))
				}
			}
		})
		written, err := e.Import(s.ctx, s.admin, root, Options{}, func(format string, _ ...any) {
			if hasNote := len(s.read(root)) > 1; hasNote && strings.HasPrefix(format, "wrote") {
				overtake()
			}
		})
		if written > 0 || !errors.Is(err, bastion.ErrConflict) {
			t.Errorf("%s: it wrote %d nodes, and gave %v", root, written, err)
		}
	}
}

func TestNoImportMakesTheItemsOfAnUnfinishedOneWithAnotherRoot(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/from"), bastion.OpMkdir("/from/q"), bastion.OpCreateSequential("/from/q/job-", nil), write("/plain/file", ""))
	for to, each := range map[string]struct{ held, other string }{"/narrower": {"", "/q"}, "/wider": {"/q", ""}} {
		s.do(bastion.OpMkdir(to), bastion.OpMkdir(to+"/q"))
		other := s.export("/from" + each.other)
		commits := 0
		refusal, failure := s.stepThrough(s.admin, s.export("/from"+each.held), to+each.held, Options{}, func() bool {
			if commits++; commits == 2 { // it has made its note
				if _, err := other.Import(s.ctx, s.admin, to+each.other, Options{}, quiet); !errors.Is(err, bastion.ErrConflict) {
					t.Errorf("%s: the other import gave %v", to, err)
				}
				must(s.export("/plain").Import(s.ctx, s.admin, to+each.other, Options{}, quiet))
			}
			return true
		})
		if refusal != nil || failure != nil {
			t.Errorf("%s: the first gave %v and %v", to, refusal, failure)
		}
		must(other.Import(s.ctx, s.admin, to+each.other, Options{}, quiet))
	}
}

func TestAnImportThatIsOvertakenBeforeItsFirstItemStops(t *testing.T) {
	s := newSite(t)
	s.do(write("/from/a", ""), bastion.OpCreateSequential("/from/job-", nil), bastion.OpMkdir("/to"))
	e := s.export("/from")
	commits := 0
	refusal, failure := s.stepThrough(s.admin, e, "/to", Options{}, func() bool {
		if commits++; commits == 2 {
			must(e.Import(s.ctx, s.admin, "/to", Options{}, quiet))
			for name := range s.read("/to") {
				if strings.HasPrefix(name, "/job-") {
					s.do(bastion.OpDelete("/to" + name))
				}
			}
		}
		return true
	})
	if refusal != nil || !errors.Is(failure, bastion.ErrConflict) {
		t.Errorf("it gave %v and %v", refusal, failure)
	}
}

package transfer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

const queueLen = 300 // so that it takes several transactions

// exportQueue makes /from/config, and the queue /from/q.
func (s site) exportQueue() *Export {
	s.do(write("/from/config", "x"))
	for range queueLen / 100 {
		s.do(slices.Repeat([]bastion.Op{bastion.OpCreateSequential("/from/q/item-", nil, bastion.Parents())}, 100)...)
	}
	return s.export("/from")
}

// serve finishes all the items below a root, and counts them.
func (s site) serve(root string) int {
	var done []bastion.Op
	for at := range s.read(root) {
		if strings.Contains(at, "/item-") {
			done = append(done, bastion.OpDelete(root+at))
		}
	}
	for some := range slices.Chunk(done, 100) {
		s.do(some...)
	}
	return len(done)
}

// stopAfter leaves an import that has made so many transactions.
func (s site) stopAfter(commits int, c *bastion.Client, e *Export, root string) (isStopped bool) {
	refusal, failure := s.stepThrough(c, e, root, Options{}, func() bool { commits--; return commits >= 0 })
	if refusal != nil || failure != nil && !errors.Is(failure, errKilled) {
		s.Fatal(refusal, failure)
	}
	return failure != nil
}

func TestAnImportThatStopsShowsNothingAndCanBeRepeated(t *testing.T) {
	s := newSite(t)
	e := s.exportQueue()
	commits := 0
	for ; s.stopAfter(commits, s.admin, e, fmt.Sprint("/", commits)); commits++ {
		root := fmt.Sprint("/", commits)
		if seen := s.read(root); len(seen) > 0 {
			t.Fatalf("after %d transactions it shows %d nodes", commits, len(seen))
		}
		written := must(e.Import(s.ctx, s.admin, root, Options{}, quiet))
		if served := s.serve(root); written != queueLen+3 || served != queueLen {
			t.Fatalf("after %d transactions a repeat wrote %d nodes, of which %d were items", commits, written, served)
		}
		if _, err := e.Import(s.ctx, s.admin, root, Options{Overwrite: true}, quiet); !errors.Is(err, bastion.ErrExists) {
			t.Fatalf("an import over the finished queue gave %v", err)
		}
	}
	if left := must(Unfinished(s.ctx, s.admin, "/")); commits < 4 || len(left) > 0 {
		t.Errorf("it took %d transactions, and left %v", commits, left)
	}
}

// The rival has the same root, or one above or below. It runs to its end before each of the first's transactions in turn.
func TestARunThatIsHeldUpRevivesNothingOfItsRivals(t *testing.T) {
	s := newSite(t)
	s.exportQueue()
	for i, roots := range [][2]string{{"", ""}, {"", "/q"}, {"/q", ""}} {
		held, rival := s.export("/from"+roots[0]), s.export("/from"+roots[1])
		for heldAt, wasHeld := 0, true; wasHeld; heldAt++ {
			to, commits, served := fmt.Sprintf("/%d-%d", i, heldAt), 0, 0
			wasHeld = false
			refusal, failure := s.stepThrough(s.admin, held, to+roots[0], Options{}, func() bool {
				if commits++; commits > heldAt && !wasHeld {
					wasHeld = true
					_, _ = rival.Import(s.ctx, s.admin, to+roots[1], Options{}, quiet)
					served += s.serve(to)
				}
				return true
			})
			if served += s.serve(to); served != queueLen {
				t.Errorf("%q, held before transaction %d: %d items were served, and it gave %v, %v", roots, heldAt, served, refusal, failure)
			}
		}
	}
}

func TestNewDirectoriesOfAnOldOneComeTogether(t *testing.T) {
	s := newSite(t)
	s.do(write("/from/a/b", ""), write("/from/z/b", ""), bastion.OpMkdir("/to"))
	must(0, errors.Join(s.stepThrough(s.admin, s.exportQueue(), "/to", Options{}, func() bool {
		if seen := s.read("/to"); len(seen) > 2 { // itself, and the plain file that is merged
			t.Errorf("it shows %d nodes before its last transaction", len(seen))
		}
		return true
	})))
	if got, want := len(s.read("/to")), len(s.read("/from")); got != want {
		t.Errorf("it made %d nodes of %d", got, want)
	}
}

func TestSequentialFilesAreNeverMerged(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpCreateSequential("/from/q/item-", nil, bastion.Parents()), write("/from/plain/f", ""))
	s.do(bastion.OpMkdir("/empty"), write("/used/plain/f", ""))
	for from, to := range map[string]string{"/from/q": "/empty", "/from": "/used"} {
		if _, err := s.export(from).Import(s.ctx, s.admin, to, Options{Overwrite: true}, quiet); !errors.Is(err, bastion.ErrExists) || s.serve(to) > 0 {
			t.Errorf("to %s it gave %v", to, err)
		}
	}
}

func TestAnAbandonedImportIsFoundAndRemovedByItsOwner(t *testing.T) {
	s := newSite(t)
	team := bastion.ACL{Read: "*", Write: "team"}
	for _, dir := range []string{"/team", "/from"} {
		s.do(bastion.OpMkdir(dir), bastion.OpSetACL(dir, team))
	}
	e := s.exportQueue()
	s.stopAfter(2, s.alice, e, "/team/own")
	s.stopAfter(2, s.admin, e, "/team/other")
	for _, op := range []bastion.Op{write("/team/own/x", ""), bastion.OpMkdir("/team/own"), bastion.OpDelete("/team")} {
		if _, err := s.admin.Commit(s.ctx, op); err == nil || !strings.Contains(err.Error(), "bastion import --abort /team/o") {
			t.Errorf("a change gave %v", err)
		}
	}
	if _, err := e.Import(s.ctx, s.alice, "/team/other", Options{}, quiet); !errors.Is(err, bastion.ErrPermission) {
		t.Errorf("an import over another's gave %v", err)
	}
	all := func(string) bool { return true }
	for _, step := range []struct {
		c    *bastion.Client
		want string
	}{{s.alice, "/team/own"}, {s.admin, "/team/other"}} {
		if got := must(Abort(s.ctx, step.c, "/", all, quiet)); !slices.Equal(got, []string{step.want}) {
			t.Errorf("it aborted %q, not %s", got, step.want)
		}
	}
	if usage := must(s.admin.Usage(s.ctx, "alice"))[0]; usage.Files != 0 {
		t.Errorf("alice is still charged for %d files", usage.Files)
	}
	s.do(bastion.OpDelete("/team"))
}

func TestAnImportThatFailsLeavesNothingBehind(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/to"))
	batches := must(s.exportQueue().Plan(must(Survey(s.ctx, s.admin, "/to/copy", func(int) {})), Options{}))
	rounds := 0
	written, err := CommitAll(s.ctx, s.admin, batches, func(string, ...any) {
		if rounds++; rounds == 2 {
			s.do(bastion.OpSetACL("/to", bastion.ACL{Read: "team"}))
		}
	})
	if written != 0 || !errors.Is(err, bastion.ErrConflict) {
		t.Errorf("it wrote %d nodes, and gave %v", written, err)
	}
	s.do(bastion.OpDelete("/to"))
}

func TestCachersAndSubscribersSeeAnImportOnlyOnceItIsWhole(t *testing.T) {
	s := newSite(t)
	e := s.exportQueue()
	isAbsent := func() bool {
		_, err := s.admin.Read(s.ctx, "/to/config")
		return errors.Is(err, bastion.ErrNotFound) && must(s.admin.List(s.ctx, "/")).Len() == 2
	}
	lists := make(chan int, 1)
	watcher := must(s.admin.Watch(s.ctx, "/to/config"))
	defer watcher.Close()
	go func() {
		defer close(lists)
		for event := range watcher.Events() {
			if event.Exists {
				lists <- len(s.read("/to"))
				return
			}
		}
	}()
	must(0, errors.Join(s.stepThrough(s.admin, e, "/to", Options{}, func() bool {
		if !isAbsent() {
			t.Error("it can be read before it is published")
		}
		return true
	})))
	if isAbsent() || must(s.admin.Read(s.ctx, "/to/config")).Data != "x" {
		t.Error("a cache has kept its absence")
	}
	if seen := <-lists; seen != queueLen+3 {
		t.Errorf("a watcher was told when there were %d nodes", seen)
	}
}

func TestARunThatIsAbortedDoesNotBeginAgain(t *testing.T) {
	s := newSite(t)
	isAborted := false
	_, err := s.exportQueue().Import(s.ctx, s.admin, "/to", Options{}, func(string, ...any) {
		isAborted = isAborted || len(must(Abort(s.ctx, s.admin, "/", func(string) bool { return true }, quiet))) > 0
	})
	if seen := s.read("/to"); !errors.Is(err, bastion.ErrGone) || len(seen) > 0 {
		t.Errorf("it made %d nodes, and gave %v", len(seen), err)
	}
}

func TestAnAbortDoesNotClaimAnImportThatHasJustFinished(t *testing.T) {
	s := newSite(t)
	number := NewNumber()
	must(Commit(s.ctx, s.admin, &pb.Txn{ImportNumber: number, Ops: []*pb.Op{{Kind: pb.Op_MKDIR, Path: "/to", Stage: true}}}))
	aborted := must(Abort(s.ctx, s.admin, "/", func(root string) bool {
		must(Commit(s.ctx, s.admin, &pb.Txn{ImportNumber: number, Ops: []*pb.Op{{Kind: pb.Op_PUBLISH, Path: root}}}))
		return true
	}, quiet))
	if len(aborted) > 0 {
		t.Errorf("it says that it has removed %v", aborted)
	}
}

func TestARefusedImportRemovesNoOther(t *testing.T) {
	s := newSite(t)
	for _, dir := range []string{"/to", "/from"} {
		s.do(bastion.OpMkdir(dir), bastion.OpSetACL(dir, bastion.ACL{Read: "*", Write: "team"}))
	}
	e := s.exportQueue()
	s.do(write("/to/config", "other"))
	s.stopAfter(2, s.alice, s.export("/from/q"), "/to/q")
	refuses := func(c *bastion.Client, o Options, want error) {
		t.Helper()
		if _, err := e.Import(s.ctx, c, "/to", o, quiet); !errors.Is(err, want) || len(must(Unfinished(s.ctx, s.admin, "/"))) != 1 {
			t.Fatalf("it gave %v, and the unfinished imports are %v", err, must(Unfinished(s.ctx, s.admin, "/")))
		}
	}
	refuses(s.admin, Options{}, bastion.ErrExists)
	refuses(s.alice, Options{}, bastion.ErrExists)
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: queueLen / 2}))
	refuses(s.alice, Options{Overwrite: true}, bastion.ErrLimit)
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: queueLen + 2})) // too few for both
	must(e.Import(s.ctx, s.alice, "/to", Options{Overwrite: true}, quiet))
	if got := s.serve("/to"); got != queueLen {
		t.Errorf("it imported %d items", got)
	}
}

// The cell does not say how much of a quota an unfinished import takes, so that is known only once it has gone.
func TestKnownIssueAnImportThatIsRefusedForQuotaMayHaveRemovedItsTenantsOwn(t *testing.T) {
	s := newSite(t)
	for _, dir := range []string{"/to", "/from"} {
		s.do(bastion.OpMkdir(dir), bastion.OpSetACL(dir, bastion.ACL{Read: "*", Write: "team"}))
	}
	e := s.exportQueue()
	must(s.alice.Commit(s.ctx, write("/to/elsewhere/f", "")))
	s.stopAfter(2, s.alice, e, "/to/copy")
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: queueLen + 4}))
	if _, err := e.Import(s.ctx, s.alice, "/to/copy", Options{}, quiet); !errors.Is(err, bastion.ErrLimit) {
		t.Fatalf("it gave %v", err)
	}
	knownbug.Expect(t, func() error {
		if len(must(Unfinished(s.ctx, s.admin, "/"))) == 0 {
			return errors.New("the unfinished import has gone")
		}
		return nil
	})
}

func TestAMergeDoesNotBeginIfAnothersImportIsInItsWay(t *testing.T) {
	s := newSite(t)
	for _, dir := range []string{"/to", "/from"} {
		s.do(bastion.OpMkdir(dir), bastion.OpSetACL(dir, bastion.ACL{Read: "*", Write: "team"}))
	}
	s.do(write("/from/z/f", ""))
	for i := range queueLen {
		s.do(write(fmt.Sprint("/from/f", i), ""))
	}
	must(Commit(s.ctx, s.admin, &pb.Txn{ImportNumber: NewNumber(), Ops: []*pb.Op{{Kind: pb.Op_MKDIR, Path: "/to/z", Stage: true}}}))
	_, err := s.export("/from").Import(s.ctx, s.alice, "/to", Options{}, quiet)
	if seen := s.read("/to"); !errors.Is(err, bastion.ErrPermission) || len(seen) > 1 {
		t.Errorf("it made %d nodes, and gave %v", len(seen)-1, err)
	}
}

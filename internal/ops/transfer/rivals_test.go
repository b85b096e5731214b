package transfer

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// serve deletes the items below a root, and returns how many there were.
func (s site) serve(root string) (items int) {
	for name := range s.read(root) {
		if strings.Contains(name, "/job-") {
			s.do(bastion.OpDelete(root + name))
			items++
		}
	}
	return items
}

// importAfter calls a function between an import's plan and its first write.
func (s site) importAfter(meanwhile func(), e *Export, root string) error {
	meanwhile = sync.OnceFunc(meanwhile)
	_, err := e.Import(s.ctx, s.admin, root, Options{}, func(format string, _ ...any) {
		if strings.HasPrefix(format, "wrote") {
			meanwhile()
		}
	})
	return err
}

// stopAfter kills an import when it has made so many transactions.
func (s site) stopAfter(commits int, c *bastion.Client, e *Export, root string) {
	refusal, failure := s.stepThrough(c, e, root, Options{}, func() bool { commits--; return commits >= 0 })
	if !errors.Is(failure, errKilled) {
		s.Fatal(refusal, failure)
	}
}

func TestAnImportThatIsOvertakenBeforeItsNoteStops(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpCreateSequential("/from/q/job-", nil, bastion.Parents()))
	for i, each := range []struct {
		held, other string
		hasRoot     bool
	}{{"", "", true}, {"", "", false}, {"", "/q", true}, {"/q", "", true}, {"/q", "", false}} {
		to := fmt.Sprint("/", i)
		if each.hasRoot {
			s.do(bastion.OpMkdir(to), bastion.OpMkdir(to+"/q"))
		}
		err := s.importAfter(func() {
			must(s.export("/from"+each.other).Import(s.ctx, s.admin, to+each.other, Options{}, quiet))
			s.serve(to)
		}, s.export("/from"+each.held), to+each.held)
		if left := s.read(to); !errors.Is(err, bastion.ErrConflict) || len(left) != 2 {
			t.Errorf("%+v: it gave %v, and left %d nodes", each, err, len(left))
		}
	}
}

func TestAnImportGivesWayToANoteThatIsMadeAfterItsPlan(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpCreateSequential("/from/q/job-", nil, bastion.Parents()))
	for to, each := range map[string]struct{ held, other string }{"/narrower": {"", "/q"}, "/wider": {"/q", ""}} {
		s.do(bastion.OpMkdir(to), bastion.OpMkdir(to+"/q"))
		other := s.export("/from" + each.other)
		err := s.importAfter(func() { s.stopAfter(1, s.admin, other, to+each.other) }, s.export("/from"+each.held), to+each.held)
		served := s.serve(to)
		must(other.Import(s.ctx, s.admin, to+each.other, Options{}, quiet))
		if served += s.serve(to); !errors.Is(err, bastion.ErrConflict) || served != 1 || len(s.read(to)) != 2 {
			t.Errorf("%s: it gave %v, the item was served %d times, and there is %v", to, err, served, s.read(to))
		}
	}
}

func TestAnImportGoesOnAfterOtherItemsHaveComeAndGone(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpCreateSequential("/from/job-", nil, bastion.Parents()))
	err := s.importAfter(func() {
		s.do(bastion.OpCreateSequential("/to/job-", nil, bastion.Parents()))
		s.serve("/to")
	}, s.export("/from"), "/to")
	if served := s.serve("/to"); served != 1 || err != nil {
		t.Errorf("it made %d items, and gave %v", served, err)
	}
}

// makeTwoQueues lets the tenant write /app/a and /app/b, and not /app. So its note will be in /app/a.
func (s site) makeTwoQueues() {
	for _, root := range []string{"/from", "/app"} {
		s.do(bastion.OpMkdir(root), bastion.OpSetACL(root, bastion.ACL{Read: "team"}))
		for _, queue := range []string{root + "/a", root + "/b"} {
			s.do(bastion.OpMkdir(queue), bastion.OpSetACL(queue, bastion.ACL{Read: "team", Write: "team"}))
		}
	}
	s.do(bastion.OpCreateSequential("/from/a/job-", nil), bastion.OpCreateSequential("/from/b/job-", nil))
}

func TestATenantsRepeatStopsForARivalThatPassedItsNote(t *testing.T) {
	s := newSite(t)
	s.makeTwoQueues()
	s.stopAfter(1, s.alice, s.export("/from"), "/app")
	must(s.export("/from/b").Import(s.ctx, s.admin, "/app/b", Options{}, quiet))
	served := s.serve("/app/b")
	_, err := s.export("/from").Import(s.ctx, s.alice, "/app", Options{}, quiet)
	if served += s.serve("/app/b"); served != 1 || !errors.Is(err, bastion.ErrConflict) {
		t.Errorf("it gave %v, and the item was served %d times", err, served)
	}
}

func TestKnownIssueImportPassesATenantsNoteThatIsBesideItsItems(t *testing.T) {
	s := newSite(t)
	s.makeTwoQueues()
	commits, served := 0, 0
	must(0, errors.Join(s.stepThrough(s.alice, s.export("/from"), "/app", Options{}, func() bool {
		if commits++; commits == 2 { // it has made its note, and found no rival
			_, err := s.export("/from/b").Import(s.ctx, s.admin, "/app/b", Options{}, quiet)
			t.Log("the other import gave", err)
			served = s.serve("/app/b")
		}
		return true
	})))
	served += s.serve("/app/b")
	knownbug.Expect(t, func() error {
		if served > 1 {
			return errors.New("the finished item is back")
		}
		return nil
	})
}

// A rival that has passed its check is let go once the first run's note is there, and ends before that run looks again, or is repeated.
func TestAnImportStopsForARivalThatEndsAfterItsNote(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpCreateSequential("/from/q/job-", nil, bastion.Parents()))
	for i, each := range []struct {
		first, rival string
		isKilled     bool
	}{{"", "/q", false}, {"/q", "", false}, {"", "/q", true}, {"/q", "", true}} {
		to := fmt.Sprint("/", i)
		s.do(bastion.OpMkdir(to), bastion.OpMkdir(to+"/q"))
		e := s.export("/from" + each.first)
		first := must(Survey(s.ctx, s.admin, to+each.first, func(int) {}))
		batches := must(e.Plan(first, Options{}))
		hasNote, rivalHasEnded := make(chan struct{}), make(chan struct{})
		confirm := first.confirm
		first.confirm = func(note *Batch) error {
			close(hasNote)
			<-rivalHasEnded
			if each.isKilled {
				return errKilled
			}
			return confirm(note)
		}
		outcome := make(chan error, 1)
		commits := 0
		must(0, errors.Join(s.stepThrough(s.admin, s.export("/from"+each.rival), to+each.rival, Options{}, func() bool {
			if commits++; commits == 2 {
				go func() {
					_, err := first.commitAll(batches, func(ops []*pb.Op) (uint64, error) { return Commit(s.ctx, s.admin, ops) }, quiet)
					outcome <- err
				}()
				<-hasNote
			}
			return true
		})))
		served := s.serve(to)
		close(rivalHasEnded)
		err := <-outcome
		if each.isKilled {
			_, err = e.Import(s.ctx, s.admin, to+each.first, Options{}, quiet)
		}
		if served += s.serve(to); !errors.Is(err, bastion.ErrConflict) || served != 1 || len(s.read(to)) != 2 {
			t.Errorf("%+v: it gave %v, the item was served %d times, and %d nodes are left", each, err, served, len(s.read(to)))
		}
	}
}

func TestAnImportStopsForARivalThatEndsWhileItReadsTheTree(t *testing.T) {
	s := newSite(t)
	team := bastion.ACL{Read: "team", Write: "team"}
	s.do(bastion.OpMkdir("/from"), bastion.OpSetACL("/from", team), bastion.OpCreateSequential("/from/q/job-", nil, bastion.Parents()))
	for to, c := range map[string]*bastion.Client{"/admin": s.admin, "/tenant": s.alice} {
		s.do(bastion.OpMkdir(to), bastion.OpSetACL(to, team), bastion.OpMkdir(to+"/q"))
		for i := range 12 { // more than a page
			s.do(write(fmt.Sprint(to, "/", i), strings.Repeat("x", bastion.MaxFileSize)))
		}
		served := 0
		_, err := s.export("/from").Import(s.ctx, c, to, Options{}, func(string, ...any) {
			if served == 0 { // it has read one page
				must(s.export("/from/q").Import(s.ctx, s.admin, to+"/q", Options{}, quiet))
				served = s.serve(to + "/q")
			}
		})
		if again := s.serve(to); !errors.Is(err, bastion.ErrConflict) || served != 1 || again != 0 {
			t.Errorf("%s: it gave %v, and the item was served %d times, and then %d", to, err, served, again)
		}
	}
}

func TestAnImportIsPlannedAgainIfTheTreeChangesAfterItsNote(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpCreateSequential("/from/job-", nil, bastion.Parents()), write("/from/a", "new"), bastion.OpMkdir("/to"))
	err := s.importAfter(func() { s.do(write("/to/a", "new")) }, s.export("/from"), "/to")
	if served := s.serve("/to"); served != 1 || err != nil {
		t.Errorf("it made %d items, and gave %v", served, err)
	}
}

package transfer

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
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

// The tenant may write /app/a and /app/b, and not /app. So its note is in /app/a.
func TestKnownIssueImportPassesATenantsNoteThatIsBesideItsItems(t *testing.T) {
	s := newSite(t)
	for _, root := range []string{"/from", "/app"} {
		s.do(bastion.OpMkdir(root), bastion.OpSetACL(root, bastion.ACL{Read: "team"}))
		for _, queue := range []string{root + "/a", root + "/b"} {
			s.do(bastion.OpMkdir(queue), bastion.OpSetACL(queue, bastion.ACL{Read: "team", Write: "team"}))
		}
	}
	s.do(bastion.OpCreateSequential("/from/a/job-", nil), bastion.OpCreateSequential("/from/b/job-", nil))
	s.stopAfter(1, s.alice, s.export("/from"), "/app")
	_, err := s.export("/from/b").Import(s.ctx, s.admin, "/app/b", Options{}, quiet)
	t.Log("the other import gave", err)
	served := s.serve("/app/b")
	must(s.export("/from").Import(s.ctx, s.alice, "/app", Options{}, quiet))
	served += s.serve("/app/b")
	knownbug.Expect(t, func() error {
		if served > 1 {
			return errors.New("the finished item is back")
		}
		return nil
	})
}

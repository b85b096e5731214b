package state

import (
	"flag"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestAStalePlanIsNotInstalled(t *testing.T) {
	s := New()
	do(s, principals[0], writeOf("/a", 1))
	plan := s.Plan(0, &pb.Batch{Version: s.Version()})
	s.LeaveOut("/a")
	defer func() {
		if recover() == nil {
			t.Error("it was installed")
		}
	}()
	s.Install(plan)
}

// applyEncoded takes what to do between planning and installing.
func applyEncoded(t *testing.T, s *State, index uint64, entry []byte, between func(*Plan) *Plan) string {
	b, err := DecodeEntry(entry)
	if err != nil {
		t.Fatal(err)
	}
	since, plan := s.Revision(), between(s.Plan(0, b))
	s.NoteEventsOf(index)
	return describeEntry(s, since, s.Install(plan))
}

var planSeeds = flag.Uint64("plan-seeds", 60, "how many cells TestAPlanChangesNoResult tries at each version")

func TestAPlanChangesNoResult(t *testing.T) {
	for cellVersion := uint32(ZKVersion); cellVersion <= version.Cell.Newest; cellVersion++ {
		t.Run(fmt.Sprint(cellVersion), func(t *testing.T) {
			t.Parallel()
			var planned, unplanned uint64
			for seed := range *planSeeds {
				p, u := applyBothWays(t, newEntrySource(seed<<8|uint64(cellVersion), cellVersion)).Planned()
				planned += p
				unplanned += u
			}
			if planned < unplanned/2 || unplanned < planned/10 {
				t.Errorf("%d commands went as planned, and %d did not", planned, unplanned)
			}
		})
	}
}

// Forget leaves all of an entry to Install.
func Forget(p *Plan) *Plan {
	p.decisions = nil
	for _, found := range [][]foundInterest{p.lost, p.gained} {
		for i := range found {
			found[i] = foundInterest{topic: noTopic}
		}
	}
	return p
}

func applyBothWays(t *testing.T, source *entrySource) (ahead *State) {
	ahead, serial := New(), New()
	for index := range uint64(40) {
		entry := source.entry()
		if index%7 == 1 { // a plan that is dropped
			b, _ := DecodeEntry(entry)
			b.Commands = b.Commands[len(b.Commands)/2:]
			ahead.Plan(0, b)
		}
		got := strings.Split(applyEncoded(t, ahead, index+1, entry, func(p *Plan) *Plan { return p }), "\n")
		want := strings.Split(applyEncoded(t, serial, index+1, entry, Forget), "\n")
		for i := range got {
			if got[i] != want[i] || ahead.Damage() != nil {
				b, _ := DecodeEntry(entry)
				t.Fatalf("entry %d gives\n%s\nand without a plan\n%s\nDamage: %v. The entry: %v", index, got[i], want[i], ahead.Damage(), b)
			}
		}
	}
	return ahead
}

// Under the race detector this shows that only Install and Saved write what a query reads.
func TestQueriesRunBesideAllButInstall(t *testing.T) {
	source, s := newEntrySource(1, version.Cell.Newest), NewWith(ContentsLimits{Inline: inlineBytes})
	admin := &Session{role: pb.Principal_ADMIN, account: &account{}}
	beside := func(step func()) {
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() { queryAll(t, &s.View, admin) })
		}
		readers.Go(s.Settle)
		step()
		readers.Wait()
	}
	for index := range uint64(300) {
		b, _ := DecodeEntry(source.entry())
		var plan *Plan
		beside(func() {
			s.TakeChanges()
			plan = s.Plan(0, b)
		})
		if index%2 == 0 {
			s.Saved()
		}
		s.NoteEventsOf(index + 1)
		s.Install(plan)
	}
	if err := s.Damage(); err != nil {
		t.Error(err)
	}
}

func queryAll(t *testing.T, s *View, admin *Session) {
	page, _, err := s.Feed(admin, &pb.Feed{Path: name.Root, Since: s.Revision(), Scan: name.Root}, 0)
	if err != nil || page.Through != s.Revision() {
		t.Errorf("a feed gets %v, %v", page, err)
	}
	drafter := s.NewDrafter()
	for _, path := range append([]string{name.Root, testMount}, paths...) {
		s.Read(&pb.Read{Name: path, StatOnly: true})
		s.Read(&pb.Read{Name: name.Listing(path), Known: 1})
		for range s.Interests.Cachers(path) {
			continue
		}
		_, _ = s.Locks.Inspect(path)
	}
	for _, sess := range s.Sessions.Slots() {
		if sess != nil {
			s.Detail(sess, 10)
			s.MemoryOf(sess)
			drafter.Touches(&pb.Command{Session: sess.Token, Expire: true})
			drafter.Touches(&pb.Command{Session: sess.Token, Request: 1 << 60, Change: changeOf(writeOf("/a/a", 1))})
		}
	}
	s.Size()
}

func TestNoQuerySeesWhatTrailsTheState(t *testing.T) {
	admin := &Session{role: pb.Principal_ADMIN, account: &account{}}
	for what, sees := range map[string]func(s *State, since uint64) bool{
		"a listing": func(s *State, _ uint64) bool { return len(s.Read(&pb.Read{Name: "//"}).Entries) == 2 },
		"a listing's changes": func(s *State, since uint64) bool {
			changes, _, _ := s.changesSince(s.Lookup("//"), since)
			return len(changes) == 1
		},
		"a feed": func(s *State, since uint64) bool {
			page, _, _ := s.Feed(admin, &pb.Feed{Path: name.Root, Since: since}, 0)
			return len(page.GetChanges()) > 0
		},
		"a waiting feed": func(s *State, since uint64) bool {
			changes, _ := s.ChangedAfter(since)
			return len(maps.Collect(changes)) == 1
		},
	} {
		s := New()
		sess, _ := do(s, principals[0], writeOf("/a", 1))
		since, c := s.Revision(), &pb.Command{Session: sess.Token, Request: 2, Change: changeOf(writeOf("/b", 1))}
		c.Invalidated = s.Touches(c)
		s.Install(s.Plan(0, &pb.Batch{Commands: []*pb.Command{c}}))
		if !sees(s, since) || s.Damage() != nil {
			t.Errorf("%s lacks the last entry: %v", what, s.Damage())
		}
	}
}

func TestAPlanKeepsToItsEntrysRules(t *testing.T) {
	s := New()
	s.BeginAtLeastAt(UncachedVersion - 1)
	sess, _ := do(s, principals[0], writeOf("/a", 1))
	c := &pb.Command{Session: sess.Token, Request: 2, Change: changeOf(writeOf("/a", 2))}
	if s.Apply(0, &pb.Batch{Version: UncachedVersion, Commands: []*pb.Command{c}})[0].Redo {
		t.Error("the entry that raises the version goes by the rules of the one before")
	}
}

func TestAPlanHeedsATrimmingAheadOfIt(t *testing.T) {
	s := New()
	s.BeginAtLeastAt(TrimLanesVersion)
	sess, _ := do(s, principals[0], writeOf("/a", 1))
	write := func(request uint64, lane uint32) *pb.Command {
		return &pb.Command{Session: sess.Token, Request: request, Change: &pb.Change{Lane: lane, Txn: changeOf(writeOf("/a", 2)).Txn}}
	}
	s.Apply(0, &pb.Batch{Commands: []*pb.Command{write(5, 2)}})
	outcomes := s.Apply(0, &pb.Batch{Commands: []*pb.Command{{TrimLanes: sess.ID, TrimThrough: 5}, write(4, 1)}})
	if outcomes[1].Reply.Error != errForgotten {
		t.Errorf("a change that may have been in a trimmed lane gets %v", outcomes[1].Reply)
	}
}

func TestContentsMayLeaveMemoryWhileAPlanWaits(t *testing.T) {
	s := NewWith(ContentsLimits{})
	sess, _ := do(s, principals[0], writeOf("/a", 1000))
	c := &pb.Command{Session: sess.Token, Request: 2, Change: changeOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/a", Acl: &pb.ACL{Read: "x"}})}
	c.Invalidated = s.Touches(c)
	plan := s.Plan(0, &pb.Batch{Commands: []*pb.Command{c}})
	s.TakeChanges()
	s.Saved()
	s.Install(plan)
	if a := s.Read(&pb.Read{Name: "/a", StatOnly: true}); a.Stat.Acl.GetRead() != "x" || !s.Contents.IsSpilled("/a") {
		t.Errorf("the file is %v, and spilled is %t", a.Stat, s.Contents.IsSpilled("/a"))
	}
}

func TestWhatIsAlteredWhileItTrailsIsDamage(t *testing.T) {
	for what, alter := range map[string]func(s *State){
		"a feed's change":    func(s *State) { s.feed.unadded[len(s.feed.unadded)/2] ^= 1 },
		"a child":            func(s *State) { s.tree.index.unmade[0].path = "/c" },
		"a listing's change": func(s *State) { s.recent.unadded[0].after ^= 1 },
	} {
		s := New()
		sess, _ := do(s, principals[0], writeOf("/a", 1))
		since, c := s.Revision(), &pb.Command{Session: sess.Token, Request: 2, Change: changeOf(writeOf("/b", 500))}
		c.Invalidated = s.Touches(c)
		s.Install(s.Plan(0, &pb.Batch{Commands: []*pb.Command{c}}))
		alter(s)
		s.Settle()
		if page, _, _ := s.Feed(sess, &pb.Feed{Path: name.Root, Since: since}, 0); page != nil || s.Damage() == nil {
			t.Errorf("%s is altered, and the damage is %v", what, s.Damage())
		}
	}
}

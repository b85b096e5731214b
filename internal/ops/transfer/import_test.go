package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/pb"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func quiet(string, ...any) {}

// A site is a cell in which alice is in the list "team", and not in "others".
type site struct {
	*testing.T
	ctx          context.Context
	admin, alice *bastion.Client
}

func newSite(t *testing.T) site {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace))
	s := site{t, t.Context(), cell.Dial(), cell.Dial(bastion.WithPrincipal("alice", false))}
	s.do(write("/acl/team", "alice"), write("/acl/others", "bob"))
	return s
}

func write(path, contents string) bastion.Op {
	return bastion.OpWrite(path, []byte(contents), bastion.Parents())
}

func (s site) do(ops ...bastion.Op) { must(s.admin.Commit(s.ctx, ops...)) }

// read returns the nodes by their paths below the root.
func (s site) read(root string) map[string]bastion.File {
	nodes := map[string]bastion.File{}
	for path, f := range must(s.admin.ReadTree(s.ctx, root)).All() {
		nodes[strings.TrimPrefix(path, root)] = f
	}
	return nodes
}

func (s site) export(root string) *Export {
	var text bytes.Buffer
	must(Write(&text, root, must(s.admin.ReadTree(s.ctx, root))))
	return must(Read(&text))
}

var errKilled = errors.New("killed")

// stepThrough plans an import once, and calls a function before each transaction. That may stop it.
func (s site) stepThrough(c *bastion.Client, e *Export, root string, o Options, goesOn func() bool) (refusal, failure error) {
	to, err := Survey(s.ctx, c, root, func(int) {})
	if err != nil {
		return err, nil
	}
	batches, err := e.Plan(to, o)
	if err != nil {
		return err, nil
	}
	for _, b := range batches {
		if !goesOn() {
			return nil, errKilled
		}
		if _, err := CommitRound([]*Batch{b}, func(txn *pb.Txn) (uint64, error) { return Commit(s.ctx, c, txn) }); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func randomTree(r *rand.Rand, at string, depth int) (ops []bastion.Op) {
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	isDir := depth == 0 || depth < 3 && strings.HasSuffix(at, "d") != (r.IntN(30) == 0)
	if isDir {
		ops = append(ops, bastion.OpMkdir(at))
	} else {
		ops = append(ops, write(at, pick("", "x", "x", "x", "x", "y")))
	}
	if r.IntN(5) == 0 {
		list := func() string { return pick("", "others", "*", "*", "team", "team", "team") }
		ops = append(ops, bastion.OpSetACL(at, bastion.ACL{Read: list(), Write: list(), Change: list()}))
	}
	for _, child := range []string{"/a", "/d", "/d-d", "/z"} {
		if isDir && r.IntN(3) > 0 {
			ops = append(ops, randomTree(r, at+child, depth+1)...)
		}
	}
	return ops
}

func TestImportsOfRandomTreesOverOthers(t *testing.T) {
	s := newSite(t)
	outcomes := map[string]int{}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		home := fmt.Sprint("/", seed)
		if seed%2 == 0 { // where each node has a transaction to itself
			home = bastion.ListDir + home
		}
		s.do(bastion.OpMkdir(home), bastion.OpSetACL(home, bastion.ACL{Read: "*", Write: "team", Change: []string{"", "team"}[r.IntN(2)]}))
		ops := randomTree(r, home+"/from", 0)
		if r.IntN(4) > 0 {
			ops = append(ops, randomTree(r, home+"/to", 0)...)
		}
		for some := range slices.Chunk(ops, 16) {
			s.do(some...)
		}
		outcomes[s.checkImport(r, home+"/from", home+"/to")]++
	}
	if min(outcomes["refused"], outcomes["resumed"], outcomes["done"]) < 10 {
		t.Errorf("the trees are not varied enough: %v", outcomes)
	}
}

func (s site) checkImport(r *rand.Rand, from, to string) (outcome string) {
	c := []*bastion.Client{s.admin, s.alice}[r.IntN(2)]
	o := Options{Overwrite: r.IntN(2) == 0, IgnoreACLs: r.IntN(4) == 0}
	source, before, e := s.read(from), s.read(to), s.export(from)
	left := r.IntN(8)
	refusal, failure := s.stepThrough(c, e, to, o, func() bool { left--; return left >= 0 })
	if refusal != nil {
		if !maps.Equal(before, s.read(to)) {
			s.Fatalf("%s, %+v: it changed the tree, and said %v", to, o, refusal)
		}
		if c == s.admin && !conflicts(source, before, o) {
			s.Fatalf("%s, %+v: %v", to, o, refusal)
		}
		return "refused"
	}
	s.checkNodes(to, source, before, o, failure == nil)
	if failure == nil {
		return "done"
	}
	if !errors.Is(failure, errKilled) {
		s.Fatalf("%s, %+v: the plan did not foresee %v", to, o, failure)
	}
	must(e.Import(s.ctx, s.admin, to, o, quiet))
	s.checkNodes(to, source, before, o, true)
	if written := must(e.Import(s.ctx, s.admin, to, Options{IgnoreACLs: o.IgnoreACLs}, quiet)); written > 0 {
		s.Fatalf("%s, %+v: one more run wrote %d nodes", to, o, written)
	}
	return "resumed"
}

func conflicts(source, there map[string]bastion.File, o Options) bool {
	for at, want := range source {
		old, exists := there[at]
		differs := old.Data != want.Data || old.ACL != want.ACL && !o.IgnoreACLs
		if exists && (old.Dir != want.Dir || differs && !o.Overwrite) {
			return true
		}
	}
	return false
}

// checkNodes sees that each node is as it was, or else as it was asked to be.
func (s site) checkNodes(to string, source, before map[string]bastion.File, o Options, isWhole bool) {
	after := s.read(to)
	for at, old := range before {
		_, isImported := source[at]
		mayChange := isImported && o.Overwrite
		if !mayChange && after[at] != old || o.IgnoreACLs && after[at].ACL != old.ACL {
			s.Fatalf("%+v: %s was %+v, and is %+v", o, to+at, old, after[at])
		}
	}
	for at := range after {
		if source[at].Instance == 0 && before[at].Instance == 0 {
			s.Fatalf("%+v: %s is from nowhere", o, to+at)
		}
	}
	for at, want := range source {
		got, exists := after[at]
		if !isWhole && got == before[at] {
			continue
		}
		isNarrowed := !isWhole && got.Data == "" && strings.HasPrefix(to, bastion.ListDir)
		hasContents := exists && got.Dir == want.Dir && (got.Data == want.Data || isNarrowed)
		if !hasContents || got.ACL != want.ACL && !o.IgnoreACLs {
			s.Fatalf("%+v: %s is %+v, and not like %+v", o, to+at, got, want)
		}
	}
}

func TestAnACLThatIsOpenedAfterThePlanGetsNoSecret(t *testing.T) {
	s := newSite(t)
	s.do(write("/from/d/key", "secret"), write("/old/d/key", "old"), write("/bare/d/other", ""), bastion.OpMkdir("/above"))
	for root, opened := range map[string]string{"/old": "/old/d/key", "/bare": "/bare/d", "/above/new/copy": "/above"} {
		refusal, failure := s.stepThrough(s.admin, s.export("/from"), root, Options{Overwrite: true}, func() bool {
			s.do(bastion.OpSetACL(opened, bastion.ACL{Read: "*"}))
			return true
		})
		if f, _ := s.alice.Fetch(s.ctx, root+"/d/key"); f.Data == "secret" || !errors.Is(failure, bastion.ErrConflict) {
			t.Errorf("%s: alice reads %q after %v, %v", root, f.Data, refusal, failure)
		}
	}
}

func TestNobodyIsLetInByTheOldListsAndTheNewFiles(t *testing.T) {
	s := newSite(t)
	s.do(write("/a", "secret"), bastion.OpSetACL("/a", bastion.ACL{Read: "others"}), write("/z", "secret"))
	e := s.export("/")
	s.do(write("/a", "old"), write("/acl/others", "alice"), write("/acl/team", "bob"), bastion.OpSetACL("/z", bastion.ACL{Read: "team"}))
	look := func() bool {
		for _, path := range []string{"/a", "/z"} {
			if f, _ := s.alice.Fetch(s.ctx, path); f.Data == "secret" {
				t.Errorf("alice reads %s", path)
			}
		}
		return true
	}
	must(0, errors.Join(s.stepThrough(s.admin, e, "/", Options{Overwrite: true}, look)))
	look()
}

func TestATeamCopiesWithinItsDirectoryAndItsQuota(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team"}))
	for i := range 30 {
		s.do(write(fmt.Sprint("/team/from/", i), strings.Repeat("x", bastion.MaxFileSize)))
	}
	e := s.export("/team/from")
	for _, small := range []bastion.Quota{{Files: 30}, {Bytes: 29 * bastion.MaxFileSize}} {
		must(0, s.admin.SetQuota(s.ctx, "alice", small))
		if _, err := e.Import(s.ctx, s.alice, "/team/to", Options{}, quiet); !errors.Is(err, bastion.ErrLimit) || len(s.read("/team/to")) > 0 {
			t.Fatalf("%+v: it wrote %d nodes, and gave %v", small, len(s.read("/team/to")), err)
		}
	}
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: 31, Bytes: 30 * bastion.MaxFileSize, Writes: 3}))
	if written, err := e.Import(s.ctx, s.alice, "/team/to", Options{}, quiet); written != 31 || err != nil {
		t.Errorf("it wrote %d nodes, and gave %v", written, err)
	}
}

func TestTheDirectoryOfListsGetsTheExportsACL(t *testing.T) {
	s, open := newSite(t), bastion.ACL{Read: bastion.Everyone}
	s.do(bastion.OpSetACL("/", open), bastion.OpSetACL("/acl", open), bastion.OpSetACL("/acl/team", open))
	e := s.export("/")
	s.do(bastion.OpDelete("/acl/team"), bastion.OpDelete("/acl/others"), bastion.OpDelete("/acl"))
	must(e.Import(s.ctx, s.admin, "/", Options{}, quiet))
	if got := s.read("/acl"); got[""].ACL != open || got["/team"].ACL != open || got["/others"].ACL == open {
		t.Errorf("got %+v", got)
	}
}

func TestATenantImportsAListThatDropsIt(t *testing.T) {
	s := newSite(t)
	team := bastion.ACL{Read: "team", Write: "team"}
	for _, old := range []string{"alice", bastion.Everyone} {
		s.do(write("/acl/team", "bob"), write("/acl/others", "bob"), write("/acl/visitors", "carol"))
		for _, path := range []string{"/acl", "/acl/team", "/acl/others", "/acl/visitors"} {
			s.do(bastion.OpSetACL(path, team))
		}
		e := s.export("/acl")
		s.do(write("/acl/team", old), write("/acl/visitors", ""))
		_, err := e.Import(s.ctx, s.alice, "/acl", Options{Overwrite: true}, quiet)
		if got := s.read("/acl"); err != nil || got["/team"].Data != "bob" || got["/visitors"].Data != "carol" {
			t.Errorf("over %q it gave %v, and left %q and %q", old, err, got["/team"].Data, got["/visitors"].Data)
		}
	}
}

func TestAnImportThatWouldShutOutItsTenantHalfwayIsRefused(t *testing.T) {
	s := newSite(t)
	s.do(write("/acl/team", "bob"), bastion.OpSetACL("/acl", bastion.ACL{Read: "*"}),
		bastion.OpSetACL("/acl/team", bastion.ACL{Read: "*", Write: "others"}), bastion.OpSetACL("/acl/others", bastion.ACL{Read: "*", Write: "team"}))
	e := s.export("/acl")
	s.do(write("/acl/team", "alice"), write("/acl/others", "alice"))
	if written, err := e.Import(s.ctx, s.alice, "/acl", Options{Overwrite: true}, quiet); written > 0 || !errors.Is(err, bastion.ErrPermission) {
		t.Errorf("it wrote %d nodes, and gave %v", written, err)
	}
}

func TestAnImportOverAnothersFilesNeedsRoomForThem(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team"}))
	fill := func(letter string) {
		for i := range 10 {
			s.do(write(fmt.Sprint("/team/", i), strings.Repeat(letter, bastion.MaxFileSize)))
		}
	}
	fill("x")
	e := s.export("/team")
	fill("y")
	for _, small := range []bastion.Quota{{Files: 9}, {Bytes: 9 * bastion.MaxFileSize}} {
		must(0, s.admin.SetQuota(s.ctx, "alice", small))
		if written, err := e.Import(s.ctx, s.alice, "/team", Options{Overwrite: true}, quiet); written > 0 || !errors.Is(err, bastion.ErrLimit) {
			t.Fatalf("%+v: it wrote %d nodes, and gave %v", small, written, err)
		}
	}
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: 10, Bytes: 10 * bastion.MaxFileSize}))
	must(e.Import(s.ctx, s.alice, "/team", Options{Overwrite: true}, quiet))
}

func TestShrunkenFilesOfAnothersTakeTheRoomOfLaterOnes(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team"}), write("/team/new", ""))
	fill := func(size int) {
		for i := range 10 {
			s.do(write(fmt.Sprint("/team/", i), strings.Repeat("x", size)))
		}
	}
	fill(bastion.MaxFileSize - 1)
	e := s.export("/team")
	fill(bastion.MaxFileSize)
	s.do(bastion.OpDelete("/team/new"))
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: 10}))
	if written, err := e.Import(s.ctx, s.alice, "/team", Options{Overwrite: true}, quiet); written > 0 || !errors.Is(err, bastion.ErrLimit) {
		t.Errorf("it wrote %d nodes, and gave %v", written, err)
	}
}

func TestShrunkenFilesOfAnothersDoNotTakeTheRoomOfEarlierOnes(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team"}))
	contents := strings.Repeat("x", bastion.MaxFileSize)
	for i := range 6 {
		s.do(write(fmt.Sprint("/from/a", i), contents), write(fmt.Sprint("/from/z", i), contents[1:]), write(fmt.Sprint("/team/z", i), contents))
	}
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Files: 6}))
	to := must(Survey(s.ctx, s.alice, "/team", func(int) {}))
	batches := must(s.export("/from").Plan(to, Options{Overwrite: true, IgnoreACLs: true}))
	for len(batches) > 0 {
		round := batches[:NextRound(batches)]
		for _, b := range slices.Backward(round) {
			if _, err := Commit(s.ctx, s.alice, &pb.Txn{Ops: b.Ops}); err != nil {
				t.Fatal(err)
			}
		}
		batches = batches[len(round):]
	}
}

func TestAnImportWhoseFilesGrowAndShrinkDoesNotStopHalfwayAtItsQuota(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team"}), write("/from/0/first", ""))
	contents := strings.Repeat("x", bastion.MaxFileSize)
	for i := range 6 {
		s.do(write(fmt.Sprint("/from/a/", i), contents), write(fmt.Sprint("/from/z/", i), ""))
		must(s.alice.Commit(s.ctx, write(fmt.Sprint("/team/z/", i), contents)))
	}
	e, o := s.export("/from"), Options{Overwrite: true, IgnoreACLs: true}
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Bytes: 5 * bastion.MaxFileSize}))
	if refusal, failure := s.stepThrough(s.alice, e, "/team", o, func() bool { return true }); !errors.Is(refusal, bastion.ErrLimit) {
		t.Errorf("with no room its plan gave %v, and its writes %v", refusal, failure)
	}
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Bytes: 6 * bastion.MaxFileSize}))
	if _, err := e.Import(s.ctx, s.alice, "/team", o, quiet); err != nil {
		t.Errorf("with room for the result it gave %v", err)
	}
}

// A cell that is nearly full has room for the result, but for no more.
func TestAnImportWithNoQuotaShrinksFilesBeforeItGrowsOthers(t *testing.T) {
	s := newSite(t)
	contents := strings.Repeat("x", bastion.MaxFileSize)
	for i := range 6 {
		s.do(write(fmt.Sprint("/from/a/", i), contents), write(fmt.Sprint("/from/z/", i), ""))
		s.do(write(fmt.Sprint("/team/a/", i), ""), write(fmt.Sprint("/team/z/", i), contents))
	}
	refusal, failure := s.stepThrough(s.admin, s.export("/from"), "/team", Options{Overwrite: true}, func() bool {
		bytes := 0
		for _, f := range must(s.admin.ReadTree(s.ctx, "/team", bastion.WithoutContents())).All() {
			bytes += f.Size
		}
		if bytes > 6*bastion.MaxFileSize {
			t.Errorf("on the way it takes %d bytes", bytes)
		}
		return true
	})
	if refusal != nil || failure != nil {
		t.Errorf("its plan gave %v, and its writes %v", refusal, failure)
	}
}

func TestAShrunkenFileOfAnothersDoesNotTakeTheRoomThatAnImportMade(t *testing.T) {
	s := newSite(t)
	filler := func(n int) string { return strings.Repeat("x", n) }
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team"}), write("/team/a", filler(700)))
	s.do(write("/from/a", filler(600)), write("/from/b", ""), write("/from/c", filler(600)))
	must(s.alice.Commit(s.ctx, write("/team/b", filler(1000))))
	must(0, s.admin.SetQuota(s.ctx, "alice", bastion.Quota{Bytes: 1000}))
	before := s.read("/team")
	o := Options{Overwrite: true, IgnoreACLs: true}
	if _, err := s.export("/from").Import(s.ctx, s.alice, "/team", o, quiet); err != nil {
		t.Fatal(err)
	}
	s.checkNodes("/team", s.read("/from"), before, o, true)
}

func TestATenantImportsItemsThatItMayNotRead(t *testing.T) {
	s := newSite(t)
	s.do(bastion.OpMkdir("/team"), bastion.OpSetACL("/team", bastion.ACL{Read: "*", Write: "team", Change: "team"}))
	s.do(bastion.OpMkdir("/from"), bastion.OpSetACL("/from", bastion.ACL{Write: "team", Change: "team"}), bastion.OpCreateSequential("/from/job-", nil))
	if written, err := s.export("/from").Import(s.ctx, s.alice, "/team/box", Options{}, quiet); written != 2 || err != nil {
		t.Errorf("it wrote %d nodes, and gave %v", written, err)
	}
}

package state

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

var paths = []string{"/a", "/b", "/a/a", "/a/b", "/b/a", "/a/a/a"}

// A randomDriver makes random commands, as a master would prepare them.
type randomDriver struct {
	*State
	rand    *rand.Rand
	request uint64
	disk    map[string][]byte
}

func newRandomDriver(seed uint64) *randomDriver {
	return &randomDriver{State: New(), rand: rand.New(rand.NewPCG(seed, 0)), disk: map[string][]byte{}}
}

func (p *randomDriver) path() string { return paths[p.rand.IntN(len(paths))] }
func (p *randomDriver) coin() bool   { return p.rand.IntN(2) == 0 }

func (p *randomDriver) batch() *pb.Batch {
	p.request++
	tokens := p.Sessions.tokens()
	for _, who := range principals {
		if a := p.Accounts.byName[who.Name]; a == nil || len(a.sessions) == 0 || p.rand.IntN(1000) == 0 {
			return &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: who}}}}
		}
	}
	sess := p.Session(tokens[p.rand.IntN(len(tokens))])
	c := &pb.Command{Session: sess.Token, Request: p.request, Change: &pb.Change{Lane: p.rand.Uint32N(3)}}
	if p.rand.IntN(20) == 0 {
		c.Change.Lane = p.rand.Uint32N(5 * pageLanes)
	}
	interest := []*pb.Interest{{Session: sess.Token, Name: p.path(), Number: p.request}}
	switch n := p.rand.IntN(50); {
	case n == 0:
		c.Change, c.Expire = nil, true
	case n == 1 && p.Locks.claims.delayed.Len() > 0:
		c = &pb.Command{EndDelay: slices.Collect(p.Locks.Delayed(0))[0].Sequencer()}
	case n < 6:
		return &pb.Batch{AddedInterests: interest}
	case n < 9:
		return &pb.Batch{RemovedInterests: interest}
	case n < 14:
		c.Change.Acquire = &pb.Acquire{Path: p.path(), Shared: p.coin(), Wait: p.coin(), LockDelay: p.rand.Int64N(2), Create: n == 13}
	case n < 19 && sess.claims.len() > 0:
		c.Change.Release = slices.Collect(sess.claims.from(0))[0].ID
	case n >= 40:
		p.randomAdminChange(c.Change)
	default:
		c.Change.Txn = &pb.Txn{}
		for range 1 + p.rand.IntN(3) {
			op := &pb.Op{Kind: pb.Op_Kind(1 + p.rand.IntN(4)), Path: p.path(), Parents: p.coin()}
			if op.Kind <= pb.Op_CREATE {
				op.Contents, op.Ephemeral = fmt.Append(nil, p.request), p.coin()
			}
			c.Change.Txn.Ops = append(c.Change.Txn.Ops, op)
		}
	}
	c.Invalidated = p.Touches(c)
	return &pb.Batch{Commands: []*pb.Command{c}}
}

func (p *randomDriver) applyRandom(steps int) {
	for range steps {
		p.Apply(0, p.batch())
	}
}

func (p *randomDriver) answers() map[string]string {
	all := map[string]string{}
	for _, path := range append(paths, name.Root, pb.ListDir, listPath("x"), listPath("y")) {
		for _, name := range []string{path, name.Listing(path)} {
			all[name] = string(pb.Encode(p.Read(&pb.Read{Name: name})))
		}
	}
	return all
}

func (p *randomDriver) save() {
	for r := range p.TakeChanges().Records() {
		if p.disk[string(r.Key)] = r.Value; r.Delete {
			delete(p.disk, string(r.Key))
		}
	}
}

// reload saves the changes, and returns the state that the disk then holds.
func (p *randomDriver) reload(t *testing.T) *State {
	p.save()
	s := New()
	for _, key := range slices.Sorted(maps.Keys(p.disk)) {
		if err := s.Restore([]byte(key), p.disk[key]); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(p.Damage(), s.Restored()); err != nil || s.Sum() != p.Sum() {
		t.Fatalf("after request %d the sum %x was read back as %x: %v", p.request, p.Sum(), s.Sum(), err)
	}
	if sum, err := CheckRecords(scanOf(p.disk)); err != nil || sum != p.Sum() {
		t.Fatalf("after request %d the sum %x was checked as %x: %v", p.request, p.Sum(), sum, err)
	}
	return s
}

// copies returns every node by its path.
func (t *tree) copies() map[string]*node {
	all := map[string]*node{}
	for packed := range t.nodes.all() {
		n := t.get(packed.path())
		n.detach()
		all[strings.Clone(packed.path())] = n
	}
	return all
}

func auditAll(s *State) uint64 {
	return s.Audit(&pb.Audit{Sessions: s.Sessions.tokens()})
}

func TestTouchesNamesExactlyTheAnswersThatChange(t *testing.T) {
	p := newRandomDriver(1)
	for range 20_000 {
		before, b := p.answers(), p.batch()
		outcomes := p.Apply(0, b)
		var changed []string
		for name, answer := range p.answers() {
			if answer != before[name] {
				changed = append(changed, name)
			}
		}
		if slices.Sort(changed); len(outcomes) > 0 && !slices.Equal(changed, slices.DeleteFunc(b.Commands[0].Invalidated, IsRevocation)) {
			t.Fatalf("%v changed %q", b.Commands[0], changed)
		}
	}
}

func TestRecordsHoldTheWholeState(t *testing.T) {
	p := newRandomDriver(2)
	for range 2000 {
		p.applyRandom(1 + p.rand.IntN(20))
		loaded := p.reload(t)
		if auditAll(loaded) != auditAll(p.State) {
			t.Fatalf("after request %d the state read back differs", p.request)
		}
		if p.coin() {
			p.State = loaded
		}
	}
}

func TestEntryOfAnotherTermHasNoEffect(t *testing.T) {
	s := New()
	if out := s.Apply(3, &pb.Batch{Epoch: 2, Commands: []*pb.Command{{Open: &pb.Open{}}}}); !out[0].Redo || s.Sessions.Len() != 0 {
		t.Fatalf("outcome %+v, with %d sessions", out[0], s.Sessions.Len())
	}
}

func TestAuditsGoRoundAndFindOneBit(t *testing.T) {
	good, bad := New(), New()
	for _, s := range []*State{good, bad} {
		for i := range 100 {
			s.replace(fmt.Sprintf("/%03d", i), nil, &node{instance: 2, writer: s.Accounts.account("alice"), contents: string(make([]byte, 100<<10))})
		}
	}
	bad.tree.get("/095").sharedContents()[7] ^= 1
	var differed []int
	for i := range 10 {
		if auditAll(good) != auditAll(bad) {
			differed = append(differed, i)
		}
	}
	if len(differed) != 1 || differed[0] == 0 {
		t.Fatalf("audits %v differed; want only the one that covers the file", differed)
	}
}

func TestReincarnationKeepsFilesAndNothingElse(t *testing.T) {
	for seed := range uint64(50) {
		p := newRandomDriver(seed)
		p.applyRandom(200)
		old, files, quotas := p.meta.revision, p.tree.copies(), len(p.Accounts.quotas)
		maps.DeleteFunc(files, func(_ string, n *node) bool { return n.owner != 0 })
		if p.Reincarnate(0) == nil {
			t.Fatal("the incarnation need not rise")
		}
		if err := p.Reincarnate(1); err != nil {
			t.Fatal(err)
		}
		live := p.State
		if p.State = p.reload(t); auditAll(live) != auditAll(p.State) || len(p.Accounts.quotas) != quotas {
			t.Fatalf("seed %d: the state read back differs, with %d quotas of %d", seed, len(p.Accounts.quotas), quotas)
		}
		same := func(a, b *node) bool {
			return a.version() == b.version() && a.checksum == b.checksum && sameACL(a.acl, b.acl) && a.writer.name == b.writer.name
		}
		if !maps.EqualFunc(files, p.tree.copies(), same) || p.Sessions.Len()+p.Locks.len()+p.Interests.topics.byName.len > 0 {
			t.Fatalf("seed %d: %d nodes of %d, %d sessions, %d locks", seed, p.tree.nodes.len(), len(files), p.Sessions.Len(), p.Locks.len())
		}

		sess := p.Apply(0, &pb.Batch{Epoch: p.Epoch(0), Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened
		if grant, err := p.Locks.acquire(sess, 1, &pb.Acquire{Path: name.Root, Wait: true}, nil); grant != nil || err != nil {
			t.Fatalf("while blocked: grant %v, error %v", grant, err)
		}
		p.Apply(0, &pb.Batch{Epoch: p.Epoch(0), Commands: []*pb.Command{{UnblockLocks: true}}})
		if n := sess.Claim(1).Sequencer().GetNumber(); n <= old || n>>narrowBits != p.meta.incarnation.start>>narrowBits {
			t.Fatalf("the first grant has number %d", n)
		}
	}
}

// C1: a removal that a slow proxy held up must not undo the interest that followed it.
func TestRemovalSparesALaterInterest(t *testing.T) {
	s := New()
	token := s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened.Token
	numbered := func(n uint64) []*pb.Interest { return []*pb.Interest{{Session: token, Name: "/f", Number: n}} }
	s.Apply(0, &pb.Batch{AddedInterests: numbered(2)})
	if s.Apply(0, &pb.Batch{RemovedInterests: numbered(1)}); len(slices.Collect(s.Interests.Sessions("/f"))) != 1 {
		t.Error("the removal of an earlier interest took this one")
	}
	if s.Apply(0, &pb.Batch{RemovedInterests: numbered(2)}); len(slices.Collect(s.Interests.Sessions("/f"))) != 0 {
		t.Error("the interest outlived its own removal")
	}
}

package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// openAtNewest returns a driver at the newest cell version, and an administrator's session.
func openAtNewest(seed uint64) (*randomDriver, uint64) {
	p := newRandomDriver(seed)
	return p, p.Apply(0, &pb.Batch{Version: version.Cell.Newest, Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened.Token
}

func (p *randomDriver) txn(token uint64, ops ...*pb.Op) *pb.Command {
	p.request++
	c := &pb.Command{Session: token, Request: p.request, Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}}
	c.Invalidated = p.Touches(c)
	return c
}

func TestRecordsHoldTheWholeStateAcrossARaiseOfVersion(t *testing.T) {
	for seed := range uint64(20) {
		p := newRandomDriver(seed)
		for round := range 100 {
			p.Apply(0, &pb.Batch{Version: 1 + uint32(round/30)%2})
			p.applyRandom(1 + p.rand.IntN(20))
			loaded := p.reload(t)
			if auditAll(loaded) != auditAll(p.State) {
				t.Fatalf("seed %d: after request %d the state read back differs", seed, p.request)
			}
			if p.coin() {
				p.State = loaded
			}
		}
	}
}

func TestRevocationsTooLongToNameRevokeEveryone(t *testing.T) {
	p, token := openAtNewest(1)
	var members []byte
	for i := range 400 {
		members = fmt.Appendln(members, i)
	}
	var writes, deletes []*pb.Op
	var want []string
	for i := range 4 {
		path := listPath(fmt.Sprint(strings.Repeat("l", 200), i))
		writes = append(writes, &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: members, Parents: true})
		deletes, want = append(deletes, &pb.Op{Kind: pb.Op_DELETE, Path: path}), append(want, Revocation(path, pb.Everyone))
	}
	p.Apply(0, &pb.Batch{Commands: []*pb.Command{p.txn(token, writes...)}})
	deletes[3], want = writes[3], want[:3] // it drops nobody
	got := slices.DeleteFunc(p.txn(token, deletes...).Invalidated, func(name string) bool { return !IsRevocation(name) })
	if !slices.Equal(got, want) {
		t.Errorf("got %d revocations, %.300q; want one for each of three lists", len(got), got)
	}
}

// The compaction logs a large session in parts, while its interests come and go, and across restarts.
func TestManyInterestsAreSavedAndAuditedInParts(t *testing.T) {
	const names = 5000
	p, token := openAtNewest(1)
	interest := func() []*pb.Interest {
		p.request++
		return []*pb.Interest{{Session: token, Name: fmt.Sprint("/", p.rand.IntN(names)), Number: p.request}}
	}
	for i := range 40_000 {
		before := p.Interests.log.last
		p.Apply(0, &pb.Batch{AddedInterests: append(interest(), interest()...), RemovedInterests: interest()})
		if pages := p.Interests.log.last - before; pages > maxOrderedInterests/pageEvents+1 {
			t.Fatalf("one entry wrote %d pages", pages)
		}
		if i%997 > 0 {
			continue
		}
		loaded := p.reload(t)
		if auditAll(loaded) != auditAll(p.State) || loaded.Size().Interests != p.Size().Interests {
			t.Fatalf("after %d entries the state read back differs", i)
		}
		if p.coin() {
			p.State = loaded
		}
	}
	h := &auditor{state: p.State, sum: xxhash.New()}
	if sample := len(h.sampleInterests(p.Session(token))); sample == 0 || sample > auditInterests || p.Interests.log.first == 0 {
		t.Errorf("an audit takes %d of %d interests, and the first page is %d", sample, p.Size().Interests, p.Interests.log.first)
	}
}

func TestChangeSavesOnlyItsPageOfLanes(t *testing.T) {
	p, token := openAtNewest(1)
	fail := func(lane uint32) {
		c := p.txn(token, &pb.Op{Kind: pb.Op_DELETE, Path: "/" + strings.Repeat("a", 200)})
		c.Change.Lane = lane
		p.Apply(0, &pb.Batch{Commands: []*pb.Command{c}})
	}
	for lane := range uint32(pb.MaxLanes) {
		fail(lane)
	}
	p.save()
	fail(500)
	size := 0
	for r := range p.TakeChanges().Records() {
		size += len(r.Value)
	}
	if size > 2*pageLanes*300 {
		t.Errorf("one change took %d bytes to save", size)
	}
	p.Apply(0, &pb.Batch{Commands: []*pb.Command{{Session: token, Expire: true}}})
	p.reload(t) // fails if a page outlives its session
}

func TestChangesThatArePreparedInPartsAreThoseOfTheLastMoment(t *testing.T) {
	const files = 20_000
	p, token := openAtNewest(1)
	change := func(kind pb.Op_Kind, file int) {
		op := &pb.Op{Kind: kind, Path: fmt.Sprint("/", file)}
		if kind == pb.Op_WRITE {
			op.Contents = fmt.Appendf(nil, "%300d", p.request)
		}
		p.Apply(0, &pb.Batch{Commands: []*pb.Command{p.txn(token, op)}})
	}
	for file := range files {
		change(pb.Op_WRITE, file)
	}
	parts := 0
	for ; !p.PrepareChanges(); parts++ {
		for range 200 {
			change(pb.Op_WRITE, p.rand.IntN(files))
			change(pb.Op_DELETE, p.rand.IntN(files))
		}
	}
	loaded := p.reload(t)
	if err := loaded.Restored(); err != nil || parts < 3 {
		t.Fatalf("after %d parts: %v", parts, err)
	}
	for done := false; !done; done = p.AuditedAll() {
		if auditAll(loaded) != auditAll(p.State) {
			t.Fatal("the state read back differs")
		}
	}
}

// contend has a session release a claim, or else queue for the root's lock, so that crowds of shared waiters form.
func (p *randomDriver) contend() *pb.Batch {
	p.request++
	tokens := p.Sessions.tokens()
	sess := p.Session(tokens[p.rand.IntN(len(tokens))])
	change := &pb.Change{Acquire: &pb.Acquire{Path: "/", Shared: p.rand.IntN(4) > 0, Wait: true}}
	if sess.HasClaims() && p.coin() {
		change = &pb.Change{Release: slices.Collect(sess.claims.from(0))[0].ID}
	}
	return &pb.Batch{Commands: []*pb.Command{{Session: sess.Token, Request: p.request, Change: change}}}
}

// One replica never restarts. The other does between any two steps, and in the middle of the version's rise.
func TestRestartsBetweenStepsChangeNothing(t *testing.T) {
	small := StepLimits{Promotions: 0, Claims: 1, Interests: 1, Records: 1}
	endSteps, promotions, overCap := 0, 0, 0
	for seed := range uint64(10) {
		steady, restarted := newRandomDriver(seed), newRandomDriver(seed)
		steady.SetStepLimits(small)
		for i := range 2000 {
			b := steady.batch()
			if steady.Sessions.Len() > 0 && steady.rand.IntN(4) == 0 {
				b = steady.contend()
			}
			b.Version, b.Cap = 1+uint32(min(i/500, 1)), &pb.Footprint{Disk: 1500}
			if path := steady.Locks.NextGrantable(""); path != "" && steady.coin() {
				b.Commands = append(b.Commands, &pb.Command{Promote: path})
				promotions++
			}
			for _, token := range steady.Sessions.tokens() {
				if steady.Session(token).Ending() && steady.coin() {
					b.Commands, b.RemovedInterests = append(b.Commands, &pb.Command{Session: token, Expire: true}), append(b.RemovedInterests, steady.Interests.NextToRemove(token)...)
					endSteps++
				}
			}
			for _, out := range steady.Apply(0, b) {
				if strings.Contains(out.Reply.GetError().GetMessage(), "the cell is full") {
					overCap++
				}
			}
			restarted.SetStepLimits(small)
			restarted.Apply(0, b)
			if restarted.PrepareChanges() && restarted.coin() {
				restarted.State = restarted.reload(t)
			}
			if auditAll(steady.State) != auditAll(restarted.State) || steady.Size().Footprint != restarted.Size().Footprint {
				t.Fatalf("seed %d: the replicas differ after %v", seed, b)
			}
		}
	}
	if min(endSteps, promotions, overCap) < 10 {
		t.Errorf("there were %d later steps of ends, %d of grants, and %d refusals for the cap", endSteps, promotions, overCap)
	}
}

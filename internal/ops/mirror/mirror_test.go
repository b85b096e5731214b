package mirror_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/ops/mirror"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const root = "/global"

// A pair is two cells, with an administrator's session in each.
type pair struct {
	*testing.T
	ctx                 context.Context
	source, destination *bastiontest.Cell
	from, to            *bastion.Client
}

func startPair(t *testing.T) *pair {
	t.Parallel()
	leases := bastiontest.Leases(30*time.Second, 45*time.Second)
	p := &pair{T: t, source: bastiontest.Start(t, leases), destination: bastiontest.Start(t, leases)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	p.ctx, p.from, p.to = ctx, p.source.Dial(), p.destination.Dial()
	return p
}

func (p *pair) runner(options ...bastion.Option) mirror.Runner {
	return mirror.Runner{
		Root: root, Destination: p.destination.Dial(), ACL: bastion.ACL{Read: "*"}, Logger: slog.New(slog.DiscardHandler),
		DialSource: func(ctx context.Context) (*bastion.Client, error) {
			return bastion.Dial(ctx, p.source.Addrs(), options...)
		},
	}
}

// start returns a function that stops the runner, and one that waits for it to fail.
func (p *pair) start(r mirror.Runner) (stop func(), wait func() error) {
	ctx, cancel := context.WithCancel(p.ctx)
	ended := make(chan error, 1)
	go func() { ended <- r.Run(ctx) }()
	wait = sync.OnceValue(func() error { return <-ended })
	stop = func() {
		cancel()
		wait()
	}
	p.Cleanup(stop)
	return stop, wait
}

func (p *pair) commit(c *bastion.Client, ops ...bastion.Op) uint64 {
	p.Helper()
	return expect.That(c.Commit(p.ctx, ops...)).OK(p.T)
}

func write(path, text string, options ...bastion.WriteOption) bastion.Op {
	return bastion.OpWrite(root+path, []byte(text), append(options, bastion.Parents())...)
}

// A state has what a copy must have of each node.
type state map[string]string

func (s state) set(path string, f bastion.File) {
	if f.Instance == 0 || f.Ephemeral {
		delete(s, path)
	} else {
		s[path] = fmt.Sprint(f.Dir, f.Checksum)
	}
}

func (p *pair) stateOf(c *bastion.Client) state {
	s := state{}
	for path, f := range expect.That(c.ReadTree(p.ctx, root)).OK(p.T).All() {
		s.set(path, f)
	}
	return s
}

func (p *pair) status() mirror.Record {
	r, _ := mirror.Status(p.ctx, p.to, root)
	return r
}

func (p *pair) await(what string, holds func() bool) {
	p.Helper()
	for !holds() {
		if !clock.Sleep(p.ctx, 10*time.Millisecond) {
			p.Fatalf("gave up waiting until %s; the record is %+v", what, p.status())
		}
	}
}

func (p *pair) awaitEqual() {
	p.Helper()
	p.await("the copy is like its source", func() bool {
		return p.status().State == mirror.Following && maps.Equal(p.stateOf(p.from), p.stateOf(p.to))
	})
}

// history returns each commit that a cell makes to a path from now until it has made a file named end there.
func (p *pair) history(c *bastion.Client, path string) func() []bastion.Commit {
	feed := c.Follow(path, expect.That(c.ReadTree(p.ctx, path)).OK(p.T).Revision)
	var commits []bastion.Commit
	ended := make(chan error, 1)
	go func() {
		for {
			commit, err := feed.Next(p.ctx)
			commits = append(commits, commit)
			if err != nil || slices.ContainsFunc(commit.Changes, func(c bastion.Change) bool { return c.Path == root+"/end" }) {
				ended <- err
				return
			}
		}
	}()
	return func() []bastion.Commit {
		expect.Is(p.T, <-ended, nil)
		return commits
	}
}

// randomChange makes, replaces or deletes a few nodes, or rarely as many as a transaction can have. Many such fail.
func randomChange(rng *rand.Rand) (ops []bastion.Op) {
	if rng.IntN(40) == 0 {
		for i := range 128 {
			ops = append(ops, write(fmt.Sprint("/many/", i), fmt.Sprint(rng.Int())))
		}
		return ops
	}
	for range 1 + rng.IntN(3) {
		path := ""
		for range 1 + rng.IntN(3) {
			path += fmt.Sprint("/", rng.IntN(3))
		}
		switch rng.IntN(7) {
		case 0, 1:
			ops = append(ops, bastion.OpDelete(root+path))
		case 2:
			ops = append(ops, bastion.OpDelete(root+path), write(path+"/0", "below"))
		case 3:
			ops = append(ops, bastion.OpDelete(root+path), write(path, "", bastion.Ephemeral()))
		default:
			ops = append(ops, write(path, strings.Repeat(fmt.Sprint(rng.Int()), 1+rng.IntN(3)*rng.IntN(3)*1000)))
		}
	}
	return ops
}

func TestEveryWholeCopyIsAPastStateOfItsSource(t *testing.T) {
	p := startPair(t)
	sources, copies := p.history(p.from, root), p.history(p.to, "/")
	writing, stopWriting := context.WithCancel(p.ctx)
	defer stopWriting()
	var writers sync.WaitGroup
	for i := range uint64(4) {
		writers.Go(func() {
			for rng := rand.New(rand.NewPCG(i, 0)); clock.Sleep(writing, 2*time.Millisecond); {
				p.from.Commit(p.ctx, randomChange(rng)...)
				p.from.Commit(p.ctx, write("/hot", fmt.Sprint(rng.Int())))
			}
		})
	}
	// Each runner is stopped at some step. Every other one must compare the trees, since its ACL is not the record's.
	for i := range 12 {
		r := p.runner()
		r.ACL.Read = []string{"*", ""}[i/2%2]
		stop, _ := p.start(r)
		before := p.status().Revision
		p.await("the runner has begun", func() bool { return p.status().Revision > before })
		switch i {
		case 4:
			p.source.FailOver()
		case 8:
			p.destination.FailOver()
		}
		time.Sleep(rand.N(100 * time.Millisecond))
		stop()
	}
	stopWriting()
	writers.Wait()
	p.start(p.runner())
	p.awaitEqual()
	p.commit(p.from, write("/end", ""))
	if whole := checkCopies(t, sources(), copies()); whole < 3 {
		t.Errorf("only %d copies were whole", whole)
	}
}

func TestLargestTransactionIsNeverSeenInPart(t *testing.T) {
	p := startPair(t)
	sources, copies := p.history(p.from, root), p.history(p.to, "/")
	p.start(p.runner())
	p.awaitEqual()
	var ops []bastion.Op
	for i := range 128 {
		ops = append(ops, write(fmt.Sprint("/", i, "/f"), strings.Repeat("x", 8000)))
	}
	p.commit(p.from, ops...)
	p.awaitEqual()
	p.commit(p.from, write("/end", ""))
	checkCopies(t, sources(), copies())
}

// checkCopies holds each copy that was said to be whole to its source, and returns how many those were.
func checkCopies(t *testing.T, sources, copies []bastion.Commit) (whole int) {
	source, copied := state{}, state{}
	var record mirror.Record
	for _, commit := range copies {
		last := record.Revision
		for _, c := range commit.Changes {
			switch {
			case c.Kind == bastion.ACLSet:
			case c.Path != mirror.RecordPath(root):
				copied.set(c.Path, c.File)
			case c.File.Data != "":
				expect.Is(t, json.Unmarshal(c.File.Bytes(), &record), nil)
			}
		}
		if record.Revision < last {
			t.Fatalf("the copy went back from %d to %d", last, record.Revision)
		}
		for ; len(sources) > 0 && sources[0].Revision <= record.Revision; sources = sources[1:] {
			for _, c := range sources[0].Changes {
				source.set(c.Path, c.File)
			}
		}
		if record.State == mirror.Following {
			whole++
			expect.Equal(t, copied, source)
		}
	}
	expect.Equal(t, len(sources), 0)
	return whole
}

func TestOnlyATransactionThatDoesNotFitIsSplit(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/first", ""))
	stop, _ := p.start(p.runner())
	p.awaitEqual()
	stop()
	copies := p.history(p.to, "/")
	for batch := range 3 {
		var ops []bastion.Op
		for i := range 100 {
			ops = append(ops, write(fmt.Sprint("/", batch, "-", i), "x"))
		}
		p.commit(p.from, ops...)
	}
	large := strings.Repeat("x", bastion.MaxFileSize)
	p.commit(p.from, write("/a", large), write("/b", large), write("/c", large), write("/end", ""))
	p.start(p.runner())
	for _, commit := range copies() {
		if record := commit.Changes[len(commit.Changes)-1]; strings.Contains(record.File.Data, string(mirror.Copying)) {
			t.Errorf("the record was %s", record.File.Data)
		}
	}
	p.commit(p.from, write("/a", large), write("/b", large), write("/c", large), write("/d", large[:250<<10]))
	p.awaitEqual()
}

func TestCopyIsReadOnlyUntilItIsPromoted(t *testing.T) {
	p := startPair(t)
	p.commit(p.to, bastion.OpSetACL("/", bastion.ACL{Read: "*", Write: "*"}))
	p.commit(p.from, write("/d/f", "one"))
	_, wait := p.start(p.runner())
	p.awaitEqual()
	alice := p.destination.Dial(bastion.WithPrincipal("alice", false))
	expect.Equal(t, expect.That(alice.Read(p.ctx, root+"/d/f")).OK(t).Data, "one")
	for _, op := range []bastion.Op{write("/d/f", ""), write("/new", ""), bastion.OpDelete(mirror.RecordPath(root))} {
		expect.That(alice.Commit(p.ctx, op)).Fails(t, bastion.ErrPermission)
	}
	p.commit(p.to, write("/d/f", "an administrator's"), write("/stray", ""))
	p.awaitEqual()

	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{Partial: true})).OK(t)
	p.commit(alice, write("/d/f", "alice's"))
	p.commit(p.from, write("/d/f", "two"))
	expect.Is(t, wait(), bastion.ErrExists)
	expect.Equal(t, expect.That(alice.Read(p.ctx, root+"/d/f")).OK(t).Data, "alice's")
}

func TestRunnerThatIsCutOffCannotUndoAPromotion(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/f", "one"))
	r := p.runner()
	_, wait := p.start(r)
	p.awaitEqual()
	p.destination.Disconnect(r.Destination)
	p.commit(p.from, write("/f", "two"))
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{})).OK(t)
	p.destination.Reconnect(r.Destination)
	p.await("the runner has tried", func() bool {
		return len(expect.That(p.to.LockInfo(p.ctx, mirror.RecordPath(root))).OK(t).Holders) == 0 || p.status().State != mirror.Promoted
	})
	expect.Equal(t, expect.That(p.to.Read(p.ctx, root+"/f")).OK(t).Data, "one")
	expect.Is(t, wait(), bastion.ErrExists)
}

func TestRefusals(t *testing.T) {
	p := startPair(t)
	refuses := func(r mirror.Runner, want error) {
		t.Helper()
		ctx, cancel := context.WithTimeout(p.ctx, 20*time.Second)
		defer cancel()
		expect.Is(t, r.Run(ctx), want)
	}
	p.commit(p.from, bastion.OpMkdir(root), bastion.OpSetACL(root, bastion.ACL{Read: "*"}), write("/f", "one"))
	p.commit(p.to, write("/own", "the destination's"))
	refuses(p.runner(), bastion.ErrExists)
	expect.That(p.to.Stat(p.ctx, mirror.RecordPath(root))).Fails(t, bastion.ErrNotFound)
	p.commit(p.to, bastion.OpDelete(root+"/own"))

	asAlice := p.runner(bastion.WithPrincipal("alice", false))
	stop, _ := p.start(asAlice)
	p.awaitEqual()
	stop()
	p.commit(p.from, bastion.OpSetACL(root+"/f", bastion.ACL{}))
	refuses(asAlice, bastion.ErrPermission)
	expect.That(p.to.Stat(p.ctx, root+"/f")).OK(t)

	p.source = bastiontest.Start(t)
	refuses(p.runner(), bastion.ErrInvalid)
}

func TestFullDestinationStallsAndShowsIt(t *testing.T) {
	p := startPair(t)
	p.commit(p.to, bastion.OpWrite("/acl/runners", []byte("runner"), bastion.Parents()), bastion.OpSetACL("/", bastion.ACL{Read: "*", Write: "runners", Change: "runners"}))
	r := p.runner()
	r.Destination, r.ACL = p.destination.Dial(bastion.WithPrincipal("runner", false)), bastion.ACL{Read: "*", Write: "runners", Change: "runners"}
	p.commit(p.from, write("/f", "one"))
	p.start(r)
	p.awaitEqual()
	expect.Is(t, p.to.SetQuota(p.ctx, "runner", bastion.Quota{Bytes: 10_000}), nil)
	revision := p.commit(p.from, write("/f", strings.Repeat("x", 20_000)))
	written := time.Now()
	time.Sleep(1500 * time.Millisecond) // in which it tries twice
	if got := p.status(); got.Revision >= revision || got.Confirmed.After(written) {
		t.Errorf("the record is %+v, though revision %d has not been copied", got, revision)
	}
	expect.Is(t, p.to.SetQuota(p.ctx, "runner", bastion.Quota{}), nil)
	p.awaitEqual()
}

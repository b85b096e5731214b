package mirror_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/mirror"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// failure returns the error with which a runner ends by itself, or else its context's.
func (p *pair) failure(r mirror.Runner) error {
	ctx, cancel := context.WithTimeout(p.ctx, 20*time.Second)
	defer cancel()
	return r.Run(ctx)
}

// tenantRunner returns one that is no administrator of the destination.
func (p *pair) tenantRunner() mirror.Runner {
	acl := bastion.ACL{Read: "*", Write: "runners", Change: "runners"}
	p.commit(p.to, bastion.OpWrite("/acl/runners", []byte("runner"), bastion.Parents()), bastion.OpSetACL("/", acl))
	r := p.runner()
	r.Destination, r.ACL = p.destination.Dial(bastion.WithPrincipal("runner", false)), acl
	return r
}

func (p *pair) awaitFile(path, text string) {
	p.Helper()
	deadline := time.Now().Add(30 * time.Second)
	p.await("the copy has "+path, func() bool {
		if time.Now().After(deadline) {
			p.Fatalf("the copy never got %s; the record is %+v", path, p.status())
		}
		f, err := p.to.Fetch(p.ctx, root+path)
		return err == nil && f.Data == text
	})
}

// A comparisonCounter is a runner's log.
type comparisonCounter struct{ atomic.Int32 }

func (c *comparisonCounter) Write(line []byte) (int, error) {
	c.Add(int32(strings.Count(string(line), "comparing")))
	return len(line), nil
}

func countComparisons(r *mirror.Runner) *comparisonCounter {
	counter := &comparisonCounter{}
	r.Logger = slog.New(slog.NewTextHandler(counter, nil))
	return counter
}

func TestRunnerThatMayReadLessDoesNotGoOnFromAnothersRecord(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, bastion.OpMkdir(root), bastion.OpSetACL(root, bastion.ACL{Read: "*"}), write("/key", "one"), bastion.OpSetACL(root+"/key", bastion.ACL{}))
	stop, _ := p.start(p.runner())
	p.awaitEqual()
	stop()
	changed := p.commit(p.from, write("/key", "two"))
	asAlice := p.runner(bastion.WithPrincipal("alice", false))
	expect.Is(t, p.failure(asAlice), bastion.ErrPermission)
	if r := p.status(); r.Revision >= changed {
		t.Fatalf("the record is %+v, though revision %d has not been copied", r, changed)
	}
	opened := p.commit(p.from, bastion.OpSetACL(root+"/key", bastion.ACL{Read: "*"}))
	p.start(asAlice)
	p.awaitRevision(opened)
	expect.Equal(t, p.stateOf(p.to), p.stateOf(p.from))
}

func TestFileThatIsClosedWhileARunnerFollowsIsNotDeleted(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, bastion.OpMkdir(root), bastion.OpSetACL(root, bastion.ACL{Read: "*"}), write("/f", "one"))
	r, ended := p.runner(bastion.WithPrincipal("alice", false)), make(chan error, 1)
	go func() { ended <- p.failure(r) }()
	p.awaitEqual()
	p.commit(p.from, bastion.OpSetACL(root+"/f", bastion.ACL{}))
	expect.Is(t, <-ended, bastion.ErrPermission)
	expect.That(p.to.Stat(p.ctx, root+"/f")).OK(t)
}

func TestCopyWithANodeThatItsRunnerMayNotReadIsNotWhole(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/f", "one"))
	stop, _ := p.start(p.tenantRunner())
	p.awaitEqual()
	stop()
	for _, isRunning := range []bool{false, true} {
		r, ended := p.tenantRunner(), make(chan error, 1)
		run := func() { ended <- p.failure(r) }
		if isRunning {
			go run()
			p.awaitEqual()
		}
		p.commit(p.to, write("/stray", ""), bastion.OpSetACL(root+"/stray", bastion.ACL{}))
		if !isRunning {
			run()
		}
		expect.Is(t, <-ended, bastion.ErrPermission)
		expect.Equal(t, p.status().State, mirror.Copying)
		p.commit(p.to, bastion.OpDelete(root+"/stray"))
	}
}

func TestEphemeralFileInTheCopyKeepsItFromBeingWholeAndStopsNothingElse(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/old/a", "one"))
	r := p.runner()
	comparisons := countComparisons(&r)
	p.start(r)
	p.awaitEqual()
	stranger := p.destination.Dial()
	p.commit(stranger, write("/old/host", "", bastion.Ephemeral()), write("/wanted", "", bastion.Ephemeral()))
	p.await("the copy says that it is not whole", func() bool { return p.status().State == mirror.Copying })
	p.commit(p.from, write("/first", "new"))
	p.awaitFile("/first", "new")
	p.commit(p.from, bastion.OpDelete(root+"/old/a"), bastion.OpDelete(root+"/old"), write("/wanted/f", "two"), write("/limits", "new"))
	p.awaitFile("/limits", "new")
	expect.Equal(t, p.status().State, mirror.Copying)
	expect.Equal(t, comparisons.Load(), 1)
	expect.Is(t, stranger.Close(), nil)
	p.awaitEqual()
}

func TestMirrorPassesOverAStateForWhichThereWasNoRoom(t *testing.T) {
	p := startPair(t)
	large := strings.Repeat("x", bastion.MaxFileSize)
	p.commit(p.from, write("/z1", large), write("/z2", large), write("/z3", large))
	r := p.tenantRunner()
	expect.Is(t, p.to.SetQuota(p.ctx, "runner", bastion.Quota{Files: 100, Bytes: 3*bastion.MaxFileSize + 10_000}), nil)
	stop, _ := p.start(r)
	p.awaitEqual()
	stop()
	var creations, deletions []bastion.Op
	for i := range 120 {
		creations = append(creations, write(fmt.Sprint("/t", i), ""))
		deletions = append(deletions, bastion.OpDelete(fmt.Sprint(root, "/t", i)))
	}
	p.commit(p.from, creations...)
	p.commit(p.from, deletions...)
	p.commit(p.from, slices.Concat(creations[:90], []bastion.Op{write("/z1", ""), write("/z2", ""), write("/z3", "")})...)
	p.commit(p.from, write("/a1", large), write("/a2", large), write("/a3", large), write("/zz", "new"))
	p.start(r)
	p.awaitFile("/zz", "new")
	p.awaitEqual()
}

func TestMirrorKeepsItsWholeCopyWhileTheSourceCannotFit(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/small", "one"))
	r := p.tenantRunner()
	expect.Is(t, p.to.SetQuota(p.ctx, "runner", bastion.Quota{Bytes: 10_000}), nil)
	var dials atomic.Int32
	dial := r.DialSource
	r.DialSource = func(ctx context.Context) (*bastion.Client, error) {
		dials.Add(1)
		return dial(ctx)
	}
	p.start(r)
	p.awaitEqual()
	p.commit(p.from, write("/large", strings.Repeat("x", 20_000)))
	p.await("it has stalled", func() bool { return dials.Load() > 1 })
	wantWhole := func() {
		t.Helper()
		before := dials.Load()
		p.await("it has had a whole turn since", func() bool { return dials.Load() > before+1 })
		expect.Equal(t, p.status().State, mirror.Following)
		p.awaitFile("/small", "one")
	}
	p.commit(p.from, bastion.OpDelete(root+"/small"))
	wantWhole()
	for range 80 << 20 / bastion.MaxFileSize { // which moves the feed on
		p.commit(p.from, bastion.OpWrite("/elsewhere", make([]byte, bastion.MaxFileSize)))
	}
	wantWhole()
	expect.Is(t, p.to.SetQuota(p.ctx, "runner", bastion.Quota{}), nil)
	p.awaitEqual()
}

func TestCopyThatIsAlteredWhileItsSourceIsDownIsNotWhole(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/f", "one"))
	r := p.runner()
	stop, _ := p.start(r)
	p.awaitEqual()
	stop()
	p.commit(p.to, write("/f", "never the source's"))
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{})).Fails(t, bastion.ErrConflict)

	r.DialSource = func(context.Context) (*bastion.Client, error) { return nil, bastion.ErrUnavailable }
	p.start(r)
	p.await("the record says so", func() bool { return p.status().State == mirror.Copying })
}

func TestPartialPromotionTakesNoTimestampForAQueuesItem(t *testing.T) {
	p := startPair(t)
	const snapshot = "/snap-01799609060395652182"
	p.commit(p.from, write(snapshot, "kept"))
	p.start(p.runner())
	p.awaitEqual()
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{Partial: true})).OK(t)
	p.awaitFile(snapshot, "kept")
}

func TestRunnerEndsAtAPromotionThoughItsSourceIsDown(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/f", "one"))
	running, starting := p.runner(), p.runner()
	dial := starting.DialSource
	var dials atomic.Int32
	starting.DialSource = func(ctx context.Context) (*bastion.Client, error) {
		dials.Add(1)
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		return dial(ctx)
	}
	ended := make(chan error, 2)
	go func() { ended <- p.failure(running) }()
	p.awaitEqual()
	p.source.Stop()
	defer p.source.Restart()
	go func() { ended <- p.failure(starting) }()
	p.await("the second has dialled again, or ended", func() bool { return dials.Load() > 1 || len(ended) > 0 })
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{})).OK(t)
	expect.Is(t, <-ended, bastion.ErrExists)
	expect.Is(t, <-ended, bastion.ErrExists)
}

func TestPromotionKeepsAQueueInOrder(t *testing.T) {
	p := startPair(t)
	var want []string
	put := func(c *bastion.Client, n int) {
		for range n {
			want = append(want, fmt.Sprint(len(want)))
			expect.That(c.CreateSequential(p.ctx, root+"/q/item-", []byte(want[len(want)-1]), bastion.Parents())).OK(t)
		}
	}
	put(p.from, 5)
	p.source.FailOver() // which takes its revisions above the destination's
	put(p.from, 60)
	const ordinary = "/id-14280218043025212470"
	p.commit(p.from, write(ordinary, "kept"))
	p.start(p.runner())
	p.awaitEqual()
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{})).Fails(t, bastion.ErrConflict)
	expect.Equal(t, p.status().State, mirror.Following)

	for range 2 {
		expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{RenameSequential: true})).OK(t)
	}
	put(p.to, 2)
	var got, paths []string
	queue := expect.That(p.to.ReadTree(p.ctx, root+"/q")).OK(t)
	for path, f := range queue.All() {
		if !f.Dir {
			got, paths = append(got, f.Data), append(paths, path)
		}
	}
	expect.Equal(t, got, want)
	p.awaitFile(ordinary, "kept")

	p.commit(p.to, bastion.OpDelete(paths[0]))
	plan := expect.That(p.to.PlanRevert(p.ctx, root, queue.Revision)).OK(t)
	expect.Equal(t, plan.Transactions(), 0) // a finished item stays so
}

package group_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const dir = "/services/index"

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

func TestMembersComeAndGo(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, a, b, watcher := cell.Context(), cell.Dial(), cell.Dial(), cell.Dial()
	seen := expect.Pull(t, group.Watch(ctx, watcher, dir))
	expect.Equal(t, seen().OK(t), nil)

	expect.That(group.Join(ctx, b, dir, "b:1")).OK(t)
	expect.Equal(t, seen().OK(t), []string{"b:1"})
	member := expect.That(group.Join(ctx, a, dir, "[::1]:1")).OK(t)
	expect.That(a.Write(ctx, dir+"/lasting@file", nil)).OK(t)
	expect.Equal(t, seen().OK(t), []string{"[::1]:1", "b:1"})

	cell.Expire(b)
	expect.Equal(t, seen().OK(t), []string{"[::1]:1"})
	expect.Is(t, member.Leave(ctx), nil)
	expect.Equal(t, expect.That(group.Members(ctx, watcher, dir)).OK(t), nil)
	expect.That(group.Join(ctx, a, dir, "http://a")).Fails(t, bastion.ErrInvalid)
}

func TestRestartedMemberIsListedOnceAndWithoutAGap(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, before, after := cell.Context(), cell.Dial(), cell.Dial()
	for _, c := range []*bastion.Client{before, after} {
		expect.That(group.Join(ctx, c, dir, "a:1")).OK(t)
	}
	expect.Equal(t, expect.That(group.Members(ctx, after, dir)).OK(t), []string{"a:1"})
	cell.Expire(before)
	expect.Equal(t, expect.That(group.Members(ctx, after, dir)).OK(t), []string{"a:1"})
}

func TestGroupOutlastsFailoverAndOutage(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, a := cell.Context(), cell.Dial()
	seen := expect.Pull(t, group.Watch(ctx, cell.Dial(), dir))
	expect.That(group.Join(ctx, a, dir, "a:1")).OK(t)
	expect.Equal(t, seen().OK(t), []string{"a:1"})

	cell.FailOver()
	expect.That(group.Join(ctx, a, dir, "a:2")).OK(t)
	expect.Equal(t, seen().OK(t), []string{"a:1", "a:2"})

	cell.Stop()
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	expect.That(group.Join(brief, a, dir, "abandoned:1")).Fails(t, context.DeadlineExceeded)
	expect.Eventually(t, "a is in jeopardy", func() bool { return a.State() == bastion.Jeopardy })
	seen().Fails(t, bastion.ErrJeopardy)
	cell.Restart()

	expect.That(group.Join(ctx, a, dir, "a:3")).OK(t)
	expect.Eventually(t, "the abandoned join is undone", func() bool { return slices.Equal(seen().OK(t), []string{"a:1", "a:2", "a:3"}) })
}

func TestWatcherMayChangeTheListThatItIsGiven(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	expect.That(group.Join(ctx, c, dir, "a:1")).OK(t)
	seen := expect.Pull(t, group.Watch(ctx, c, dir))
	members := seen().OK(t)

	// The watcher's edit happens to match the next change, which must still be reported.
	members[0] = "b:1"
	only := expect.That(c.List(ctx, dir)).OK(t)
	for old := range only.All() {
		expect.That(c.Commit(ctx, bastion.OpDelete(dir+"/"+old.Name), bastion.OpWrite(dir+"/b:1@x", nil, bastion.Ephemeral()))).OK(t)
	}
	expect.Equal(t, seen().OK(t), []string{"b:1"})
}

package group_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// The client gives its session up during the outage, and the cell that comes back still has its file.
func TestRegistrationOutlastsALongOutageAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, 2*time.Second))
	ctx, c := cell.Context(), cell.Dial()
	member := expect.That(group.Register(ctx, c, dir, "a:1")).OK(t)
	expired := member.Changed()
	cell.Stop()
	<-expired
	expect.Is(t, member.Err(), bastion.ErrExpired)
	cell.Restart()
	expect.Eventually(t, "it has joined again", func() bool { return member.Err() == nil })

	expect.Is(t, member.Leave(ctx), nil)
	expect.Equal(t, expect.That(group.Members(ctx, c, dir)).OK(t), nil)
	expect.Is(t, member.Err(), bastion.ErrReleased)
}

func TestOnlyWhatIsRegisteredComesBackThoughItIsRefusedAtFirst(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin, c := cell.Context(), cell.Dial(), cell.Dial(bastion.WithPrincipal("a", false))
	allow := func(names string) {
		expect.That(admin.Write(ctx, "/acl/members", []byte(names), bastion.Parents())).OK(t)
	}
	allow("a\n")
	expect.That(admin.Mkdir(ctx, dir, bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, dir, bastion.ACL{Read: bastion.Everyone, Write: "members"})).OK(t)
	member := expect.That(group.Register(ctx, c, dir, "a:1")).OK(t)
	expect.Is(t, expect.That(group.Register(ctx, c, dir, "left:1")).OK(t).Leave(ctx), nil)
	expect.That(group.Join(ctx, c, dir, "once:1")).OK(t)
	seen := expect.Pull(t, group.Follow(ctx, c, dir))
	expect.Equal(t, seen().OK(t), []string{"a:1", "once:1"})

	allow("")
	cell.Expire(c)
	seen().Fails(t, bastion.ErrExpired)
	expect.Equal(t, seen().OK(t), nil)
	expect.Eventually(t, "it is refused", func() bool { return errors.Is(member.Err(), bastion.ErrPermission) })
	allow("a\n")
	expect.Equal(t, seen().OK(t), []string{"a:1"})

	expect.Is(t, c.Close(), nil)
	<-member.Done()
	expect.Is(t, member.Err(), bastion.ErrClosed)
	seen().Fails(t, bastion.ErrClosed)
	seen().Fails(t, expect.ErrEnded)
	expect.Equal(t, slices.Contains(expect.That(group.Members(ctx, admin, dir)).OK(t), "a:1"), false)
}

package bastion_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// dialAs returns a client that is no administrator.
func dialAs(ctx context.Context, t *testing.T, principal string) *bastion.Client {
	t.Helper()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"), bastion.WithPrincipal(principal, false))
	is(t, err, nil)
	t.Cleanup(func() { is(t, c.Close(), nil) })
	return c
}

func TestRevocationReachesCachesHandlesAndWatches(t *testing.T) {
	for _, how := range []string{"name", "list", "deletion"} {
		t.Run(how, func(t *testing.T) {
			ctx, admin, dir := dial(t)
			list, path := fmt.Sprint("readers-", admin.ID()), dir+"/f"
			changed(t, nil)(admin.Write(ctx, bastion.ListDir+"/"+list, []byte("alice\n"), bastion.Parents()))
			changed(t, nil)(admin.SetACL(ctx, dir, bastion.ACL{Read: list, Write: list}))

			alice := dialAs(ctx, t, "alice")
			changed(t, nil)(alice.Create(ctx, path, []byte("secret")))
			handle, err := alice.Open(ctx, path)
			is(t, err, nil)
			watcher, err := alice.Watch(ctx, path)
			is(t, err, nil)
			equal(t, (<-watcher.Events()).File.ACL, bastion.ACL{Read: list, Write: list})
			lock, err := handle.Acquire(ctx)
			is(t, err, nil)
			hits := alice.Stats().Hits
			is(t, errOf(handle.Read(ctx)), nil)
			equal(t, alice.Stats().Hits, hits+1)

			changed(t, nil)(admin.Commit(ctx, map[string]bastion.Op{
				"name":     bastion.OpSetACL(path, bastion.ACL{}),
				"list":     bastion.OpWrite(bastion.ListDir+"/"+list, []byte("bob\n")),
				"deletion": bastion.OpDelete(bastion.ListDir + "/" + list),
			}[how]))
			is(t, errOf(alice.Read(ctx, path)), bastion.ErrPermission)
			is(t, errOf(handle.Stat(ctx)), bastion.ErrPermission)
			changed(t, bastion.ErrPermission)(handle.Write(ctx, nil))
			changed(t, nil)(admin.Write(ctx, path, []byte("newer")))
			for event := range watcher.Events() {
				t.Errorf("the watcher is told %+v", event)
			}
			is(t, watcher.Err(), bastion.ErrPermission)
			is(t, lock.Err(), nil)
			is(t, lock.Release(ctx), nil)
			is(t, errOf(handle.Acquire(ctx)), bastion.ErrPermission)
		})
	}
}

func TestSetACLChecksItsInput(t *testing.T) {
	ctx, c, dir := dial(t)
	for _, list := range []string{"/acl/x", "..", "a\tb", strings.Repeat("x", 256)} {
		changed(t, bastion.ErrInvalid)(c.SetACL(ctx, dir, bastion.ACL{Change: list}))
	}
	changed(t, bastion.ErrNotFound)(c.SetACL(ctx, dir+"/absent", bastion.ACL{}))
	generation := changed(t, nil)(c.SetACL(ctx, dir, bastion.ACL{Read: "x"}))
	changed(t, nil)(c.SetACL(ctx, dir, bastion.ACL{}, bastion.IfACLGeneration(generation)))
	changed(t, bastion.ErrConflict)(c.SetACL(ctx, dir, bastion.ACL{}, bastion.IfACLGeneration(generation)))
}

// As several changes, it would be refused half way, after it had created the file.
func TestLockOfANewFileIsOneChange(t *testing.T) {
	ctx, admin, dir := dial(t)
	principal := fmt.Sprint("frugal-", admin.ID())
	changed(t, nil)(admin.SetACL(ctx, dir, bastion.ACL{Write: bastion.Everyone}))
	is(t, admin.SetQuota(ctx, principal, bastion.Quota{Writes: 1}), nil)
	is(t, errOf(dialAs(ctx, t, principal).Acquire(ctx, dir+"/new/l", bastion.CreateIfAbsent())), nil)
}

func TestQuotaRefusesByName(t *testing.T) {
	ctx, admin, dir := dial(t)
	principal, quota := fmt.Sprint("tenant-", admin.ID()), bastion.Quota{Bytes: 5, Sessions: 1}
	changed(t, nil)(admin.SetACL(ctx, dir, bastion.ACL{Write: bastion.Everyone}))
	is(t, admin.SetQuota(ctx, "", quota), bastion.ErrInvalid)
	is(t, admin.SetQuota(ctx, principal, quota), nil)
	over := func(err error, limit string) {
		t.Helper()
		if is(t, err, bastion.ErrLimit); !strings.Contains(err.Error(), limit) {
			t.Errorf("%q does not name the limit of %s", err, limit)
		}
	}

	c := dialAs(ctx, t, principal)
	over(errOf(bastion.Dial(ctx, os.Getenv("BASTION_CELL"), bastion.WithPrincipal(principal, false))), "1 sessions")
	over(errOf(c.Write(ctx, dir+"/f", []byte("123456"))), "5 bytes")
	changed(t, nil)(c.Write(ctx, dir+"/f", []byte("1234")))
	is(t, c.SetQuota(ctx, principal, bastion.Quota{}), bastion.ErrPermission)
	usage, err := c.Usage(ctx, "")
	is(t, err, nil)
	equal(t, usage[0], bastion.Usage{Principal: principal, Quota: quota, Bytes: 4, Files: 1, Sessions: 1})
}

func TestNoGuardOfAnACLGoesUntested(t *testing.T) {
	ctx, c, dir := dial(t)
	before, err := c.Stat(ctx, dir)
	is(t, err, nil)
	right, wrong := bastion.IfACLGeneration(before.ACLGeneration), bastion.IfACLGeneration(before.ACLGeneration-1)
	changed(t, bastion.ErrInvalid)(c.SetACL(ctx, dir, before.ACL, bastion.IfACLGeneration(0)))
	changed(t, bastion.ErrInvalid)(c.SetACL(ctx, dir, before.ACL, wrong, right))
	changed(t, bastion.ErrConflict)(c.SetACL(ctx, dir, before.ACL, wrong))
	changed(t, nil)(c.SetACL(ctx, dir, before.ACL, right))
}

func TestHandleIsGoneThoughItsSuccessorIsForbidden(t *testing.T) {
	ctx, admin, dir := dial(t)
	path := dir + "/f"
	open := bastion.ACL{Read: bastion.Everyone}
	changed(t, nil)(admin.Commit(ctx, bastion.OpSetACL(dir, open), bastion.OpCreate(path, nil), bastion.OpSetACL(path, open)))
	handle, err := dialAs(ctx, t, "alice").Open(ctx, path)
	is(t, err, nil)
	allFailWith := func(want error) {
		t.Helper()
		fails := func(_ any, err error) { t.Helper(); is(t, err, want) }
		fails(handle.Read(ctx))
		fails(handle.Stat(ctx))
		fails(handle.Write(ctx, nil))
		fails(handle.Delete(ctx))
		fails(handle.Acquire(ctx))
		fails(handle.TryAcquire(ctx))
	}
	changed(t, nil)(admin.SetACL(ctx, path, bastion.ACL{}))
	allFailWith(bastion.ErrPermission)

	changed(t, nil)(admin.Commit(ctx, bastion.OpDelete(path), bastion.OpCreate(path, nil), bastion.OpSetACL(path, bastion.ACL{})))
	allFailWith(bastion.ErrGone)

	changed(t, nil)(admin.SetACL(ctx, dir, bastion.ACL{})) // she may no longer know what comes and goes there
	allFailWith(bastion.ErrPermission)
	knownbug.Expect(t, func() error {
		if _, err := handle.Read(ctx); !errors.Is(err, bastion.ErrGone) {
			return err
		}
		return nil
	})
}

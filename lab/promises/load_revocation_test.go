//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

const (
	guardedDir  = "/vault"
	guardedFile = guardedDir + "/file"
	guardedList = bastion.ListDir + "/keepers"
	// secret is in the file only while alice is barred.
	secret = "secret"
)

// A right is one way to admit alice, and to bar her again. Bob is always admitted.
type right struct{ grant, revoke []bastion.Op }

func setList(lines string) bastion.Op {
	return bastion.OpWrite(guardedList, []byte(lines), bastion.Parents())
}

func guardWith(name string, and ...bastion.Op) []bastion.Op {
	acl := bastion.ACL{Read: name, Write: name}
	return append(and, bastion.OpSetACL(guardedDir, acl), bastion.OpSetACL(guardedFile, acl))
}

var rights = []right{
	{guardWith("keepers", setList("alice\nbob")), []bastion.Op{setList("bob")}},
	{guardWith(bastion.Everyone), guardWith("keepers")},
	{guardWith("keepers", setList("*")), []bastion.Op{setList("bob")}},
}

// A span is a stretch of the load's time.
type span struct{ from, until time.Duration }

// A revokee is one of alice's sessions, with all that it has of the guarded directory.
type revokee struct {
	*bastion.Client
	handle  *bastion.Handle
	watcher *bastion.Watcher
}

// A revoker grants and revokes the rights of its revokees, the last of whom is behind the gate.
type revoker struct {
	*load
	admin    *bastion.Client
	revokees []*revokee
	gate     *gate
	bans     []span // from a revocation's answer until the next grant is sent
}

// revokeRights tests that a revocation has reached every cache, handle, watch
// and queue when it is acknowledged, and has taken no lock and nobody else's right.
func (l *load) revokeRights() {
	alice, rv := l.cell.principal("alice"), &revoker{load: l, admin: l.dial(l.cell.admin...), gate: newGate(l.t)}
	setUp := guardWith("keepers", setList("bob"), bastion.OpCreate(guardedFile, nil, bastion.Parents()))
	got(rv.admin.Commit(within(l.t, waitLimit), setUp...)).ok(l.t)
	rv.revokees = []*revokee{{Client: l.dial(alice)}, {Client: l.dial(alice)}, {Client: l.dial(alice, rv.gate.option())}}
	l.repeat("landlord", 10*time.Millisecond, rv.round)

	// These read all the while, so that answers are on their way to caches during each revocation.
	var admitted record[span]
	for range 2 {
		snoop := l.dial(alice)
		l.repeat("snoop", 10*time.Millisecond, func(ctx context.Context) error {
			began := l.now()
			f := read(ctx, snoop.Read, guardedFile)
			if f.err == nil {
				admitted.add(span{began, l.now()})
			}
			if f.value.Data == secret || !isAny(f.err, nil, bastion.ErrPermission) {
				return fmt.Errorf("A2: alice read %+v", f)
			}
			return nil
		})
	}
	bob := l.dial(l.cell.principal("bob"))
	l.repeat("bob", 30*time.Millisecond, func(ctx context.Context) error { return read(ctx, bob.Read, guardedFile).err })

	l.judge("revocation", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		for _, ban := range rv.bans {
			for _, r := range admitted.entries {
				if ban.from < r.from && r.until < ban.until {
					t.Fatalf("alice read during %v, though she was barred during %v", r, ban)
				}
			}
		}
		t.Logf("%d revocations, %d reads admitted", len(rv.bans), len(admitted.entries))
	})
}

func (l *revoker) round(ctx context.Context) error {
	r, deaf := rights[len(l.bans)%len(rights)], len(l.bans)%2 == 1
	if _, err := l.admin.Commit(ctx, r.grant...); err != nil {
		return err
	}
	for _, t := range l.revokees {
		if err := t.openAll(ctx); err != nil {
			return fmt.Errorf("A1: alice has been admitted, but: %w", err)
		}
	}
	lock, err := l.revokees[0].handle.Acquire(ctx)
	if err != nil {
		return err
	}
	waiter := later(func() (*bastion.Lock, error) { return l.revokees[1].Acquire(ctx, guardedFile) })

	l.gate.deaf.Store(deaf)
	defer l.gate.open()
	if _, err := l.admin.Commit(ctx, r.revoke...); err != nil {
		return err
	}
	ban := span{from: l.now()}
	if deaf {
		err = refusesAll(ctx, l.revokees[2].Client, guardedFile, guardedFile, guardedDir)
		l.gate.open()
	}
	err = errors.Join(err, l.checkBan(ctx), check(ctx, l.admin, lock.Sequencer()).err, lock.Release(ctx), expectDenied("a waiter", (<-waiter).err))
	_, cleared := l.admin.Write(ctx, guardedFile, nil)
	ban.until = l.now()
	l.bans = append(l.bans, ban)
	return errors.Join(err, cleared)
}

// checkBan writes the secret only after every cache has been tried, since the write would clear them.
func (l *revoker) checkBan(ctx context.Context) (err error) {
	for _, t := range l.revokees {
		err = errors.Join(err, t.isShutOut(ctx))
	}
	if _, wrote := l.admin.Write(ctx, guardedFile, []byte(secret)); err != nil || wrote != nil {
		return errors.Join(err, wrote)
	}
	for _, t := range l.revokees {
		err = errors.Join(err, t.hearsNoMore(ctx))
	}
	return err
}

func (t *revokee) openAll(ctx context.Context) (err error) {
	handle, watcher := read(ctx, t.Open, guardedFile), read(ctx, t.Watch, guardedFile)
	t.handle, t.watcher = handle.value, watcher.value
	return errors.Join(handle.err, watcher.err, read(ctx, t.Read, guardedFile).err, read(ctx, t.List, guardedDir).err)
}

func (t *revokee) isShutOut(ctx context.Context) error {
	throughHandle := func(ctx context.Context, _ string) (bastion.File, error) { return t.handle.Read(ctx) }
	return errors.Join(
		expectDenied("Read", read(ctx, t.Read, guardedFile).err),
		expectDenied("List", read(ctx, t.List, guardedDir).err),
		expectDenied("Stat", read(ctx, t.Stat, guardedFile).err),
		expectDenied("Handle.Read", read(ctx, throughHandle, "").err),
		expectDenied("Fetch", read(ctx, t.Fetch, guardedFile).err),
		expectDenied("Handle.Write", got(t.handle.Write(ctx, nil)).err),
	)
}

func (t *revokee) hearsNoMore(ctx context.Context) error {
	defer context.AfterFunc(ctx, t.watcher.Close)()
	for e := range t.watcher.Events() {
		if e.File.Data == secret {
			return fmt.Errorf("A2: alice's watcher was told %+v", e)
		}
	}
	return expectDenied("a watch", t.watcher.Err())
}

func expectDenied(what string, err error) error {
	if errors.Is(err, bastion.ErrPermission) {
		return nil
	}
	return fmt.Errorf("A2: alice has been barred, but %s ended with error %v", what, err)
}

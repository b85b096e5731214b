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
	vault     = "/vault"
	vaultFile = vault + "/file"
	vaultList = bastion.ListDir + "/keepers"
	// secret is in the file only while alice is barred.
	secret = "secret"
)

// A right is one way to admit alice, and to bar her again. Bob is always admitted.
type right struct{ grant, revoke []bastion.Op }

func keepers(lines string) bastion.Op {
	return bastion.OpWrite(vaultList, []byte(lines), bastion.Parents())
}

func vaultFor(name string, and ...bastion.Op) []bastion.Op {
	acl := bastion.ACL{Read: name, Write: name}
	return append(and, bastion.OpSetACL(vault, acl), bastion.OpSetACL(vaultFile, acl))
}

var rights = []right{
	{vaultFor("keepers", keepers("alice\nbob")), []bastion.Op{keepers("bob")}},
	{vaultFor(bastion.Everyone), vaultFor("keepers")},
	{vaultFor("keepers", keepers("*")), []bastion.Op{keepers("bob")}},
}

// A span is a stretch of the load's time.
type span struct{ from, until time.Duration }

// A tenant is one of alice's sessions, with all that it has of the vault.
type tenant struct {
	*bastion.Client
	handle  *bastion.Handle
	watcher *bastion.Watcher
}

// A landlord admits and bars its tenants, the last of whom is behind the gate.
type landlord struct {
	*load
	admin   *bastion.Client
	tenants []*tenant
	gate    *gate
	bans    []span // from a revocation's answer until the next grant is sent
}

// revokeRights tests that a revocation has reached every cache, handle, watch
// and queue when it is acknowledged, and has taken no lock and nobody else's right.
func (l *load) revokeRights() {
	alice, lord := l.cell.principal("alice"), &landlord{load: l, admin: l.dial(l.cell.admin...), gate: newGate(l.t)}
	setUp := vaultFor("keepers", keepers("bob"), bastion.OpCreate(vaultFile, nil, bastion.Parents()))
	got(lord.admin.Commit(within(l.t, patience), setUp...)).ok(l.t)
	lord.tenants = []*tenant{{Client: l.dial(alice)}, {Client: l.dial(alice)}, {Client: l.dial(alice, lord.gate.option())}}
	l.repeat("landlord", 10*time.Millisecond, lord.round)

	// These read all the while, so that answers are on their way to caches during each revocation.
	var admitted record[span]
	for range 2 {
		snoop := l.dial(alice)
		l.repeat("snoop", 10*time.Millisecond, func(ctx context.Context) error {
			began := l.now()
			f := read(ctx, snoop.Read, vaultFile)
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
	l.repeat("bob", 30*time.Millisecond, func(ctx context.Context) error { return read(ctx, bob.Read, vaultFile).err })

	l.judge("revocation", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		for _, ban := range lord.bans {
			for _, r := range admitted.entries {
				if ban.from < r.from && r.until < ban.until {
					t.Fatalf("alice read during %v, though she was barred during %v", r, ban)
				}
			}
		}
		t.Logf("%d revocations, %d reads admitted", len(lord.bans), len(admitted.entries))
	})
}

func (l *landlord) round(ctx context.Context) error {
	r, deaf := rights[len(l.bans)%len(rights)], len(l.bans)%2 == 1
	if _, err := l.admin.Commit(ctx, r.grant...); err != nil {
		return err
	}
	for _, t := range l.tenants {
		if err := t.moveIn(ctx); err != nil {
			return fmt.Errorf("A1: alice has been admitted, but: %w", err)
		}
	}
	lock, err := l.tenants[0].handle.Acquire(ctx)
	if err != nil {
		return err
	}
	waiter := later(func() (*bastion.Lock, error) { return l.tenants[1].Acquire(ctx, vaultFile) })

	l.gate.deaf.Store(deaf)
	defer l.gate.open()
	if _, err := l.admin.Commit(ctx, r.revoke...); err != nil {
		return err
	}
	ban := span{from: l.now()}
	if deaf {
		err = refusesAll(ctx, l.tenants[2].Client, vaultFile, vaultFile, vault)
		l.gate.open()
	}
	err = errors.Join(err, l.checkBan(ctx), check(ctx, l.admin, lock.Sequencer()).err, lock.Release(ctx), barred("a waiter", (<-waiter).err))
	_, cleared := l.admin.Write(ctx, vaultFile, nil)
	ban.until = l.now()
	l.bans = append(l.bans, ban)
	return errors.Join(err, cleared)
}

// checkBan writes the secret only after every cache has been tried, since the write would clear them.
func (l *landlord) checkBan(ctx context.Context) (err error) {
	for _, t := range l.tenants {
		err = errors.Join(err, t.isShutOut(ctx))
	}
	if _, wrote := l.admin.Write(ctx, vaultFile, []byte(secret)); err != nil || wrote != nil {
		return errors.Join(err, wrote)
	}
	for _, t := range l.tenants {
		err = errors.Join(err, t.hearsNoMore(ctx))
	}
	return err
}

func (t *tenant) moveIn(ctx context.Context) (err error) {
	handle, watcher := read(ctx, t.Open, vaultFile), read(ctx, t.Watch, vaultFile)
	t.handle, t.watcher = handle.value, watcher.value
	return errors.Join(handle.err, watcher.err, read(ctx, t.Read, vaultFile).err, read(ctx, t.List, vault).err)
}

func (t *tenant) isShutOut(ctx context.Context) error {
	throughHandle := func(ctx context.Context, _ string) (bastion.File, error) { return t.handle.Read(ctx) }
	return errors.Join(
		barred("Read", read(ctx, t.Read, vaultFile).err),
		barred("List", read(ctx, t.List, vault).err),
		barred("Stat", read(ctx, t.Stat, vaultFile).err),
		barred("Handle.Read", read(ctx, throughHandle, "").err),
		barred("Fetch", read(ctx, t.Fetch, vaultFile).err),
		barred("Handle.Write", got(t.handle.Write(ctx, nil)).err),
	)
}

func (t *tenant) hearsNoMore(ctx context.Context) error {
	defer context.AfterFunc(ctx, t.watcher.Close)()
	for e := range t.watcher.Events() {
		if e.File.Data == secret {
			return fmt.Errorf("A2: alice's watcher was told %+v", e)
		}
	}
	return barred("a watch", t.watcher.Err())
}

func barred(what string, err error) error {
	if errors.Is(err, bastion.ErrPermission) {
		return nil
	}
	return fmt.Errorf("A2: alice has been barred, but %s ended with error %v", what, err)
}

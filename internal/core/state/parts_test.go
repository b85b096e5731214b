package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// These tests build each part with only those that it depends on, and no State.

func TestChangeSetIsPreparedInTheEndHoweverFastKeysAreMarked(t *testing.T) {
	const keys, step = 100, 10
	c, marked := newChangeSet(), 0
	mark := func(n int) {
		for range n {
			c.mark(fmt.Sprint(marked))
			marked++
		}
	}
	mark(keys)
	for calls := 0; ; calls++ {
		n, ready := c.quota(step)
		if ready {
			break
		}
		if calls == keys/step {
			t.Fatalf("%d keys are still dirty", len(c.dirty))
		}
		c.prepare(n)
		mark(3 * step)
	}
	c.prepare(len(c.dirty))
	if taken := len(c.take()); taken != marked || c.len() != 0 {
		t.Errorf("%d of %d keys were taken, and %d are left", taken, marked, c.len())
	}
}

func TestEveryChangeToCellMetaIsMarkedAndSaved(t *testing.T) {
	for what, change := range map[string]func(*cellMeta){
		"revision":     func(m *cellMeta) { m.nextRevision() },
		"version":      func(m *cellMeta) { m.raiseVersion(2) },
		"leases":       func(m *cellMeta) { m.setLeases(&pb.Leases{Session: 1}) },
		"audit cursor": func(m *cellMeta) { m.setAuditCursor("/f") },
		"lock block":   (*cellMeta).unblockLocks,
		"write block":  (*cellMeta).unblockWrites,
		"incarnation":  func(m *cellMeta) { _ = m.reincarnate(1) },
	} {
		changes := newChangeSet()
		m, loaded := newCellMeta(&corruption{}, &changes), newCellMeta(&corruption{}, nil)
		m.version, m.locksBlocked, m.writesBlocked = 1, true, true
		before := pb.Encode(m.record())
		change(&m)
		saved := pb.Encode(m.record())
		if err := loaded.restore(saved); err != nil {
			t.Fatal(err)
		}
		if changes.len() != 1 || slices.Equal(saved, before) || !slices.Equal(saved, pb.Encode(loaded.record())) {
			t.Errorf("%s: %d keys are marked, and %v was read back as %v", what, changes.len(), m.record(), loaded.record())
		}
	}
}

func newBareTree() tree {
	writers, writer := &slotTable[*account]{}, &account{}
	writer.slot = writers.add(writer)
	return newTree(&corruption{}, writers, &node{dir: true, writer: writer})
}

func TestTreeKeepsItsListingAndSizeInStep(t *testing.T) {
	tr := newBareTree()
	writer := tr.get(name.Root).writer
	file, dir := &node{instance: 2, writer: writer, contents: "abc"}, &node{instance: 3, writer: writer, dir: true}
	check := func(bytes int, want ...string) {
		t.Helper()
		var got []string
		for e := range tr.index.after(name.Root, "") {
			got = append(got, fmt.Sprint(e.Name, " ", e.Dir))
		}
		if !slices.Equal(got, want) || tr.bytes != bytes {
			t.Errorf("the root lists %q, with %d bytes; want %q, with %d", got, tr.bytes, want, bytes)
		}
	}
	tr.store(tr.sealed("/a", nil, file))
	check(3, "a false")
	tr.store(tr.sealed("/a", file, dir))
	check(0, "a true")
	tr.store(tr.sealed("/a", dir, nil))
	check(0)
}

func TestAccountLastsAsLongAsItHasANodeOrASession(t *testing.T) {
	changes := newChangeSet()
	meta, accounts := newCellMeta(&corruption{}, &changes), newAccountTable(&corruption{}, &changes)
	sessions := newSessionTable(&changes, &meta, &accounts)

	var out Outcome
	sessions.open(&pb.Open{Principal: &pb.Principal{Name: "alice"}}, &out)
	sess := out.Opened
	if sessions.get(sess.Token) != sess || sessions.ByID(sess.ID) != sess || accounts.sessionWeight.Memory == 0 {
		t.Fatal("the session is not in every index, or is not charged")
	}
	file := &node{writer: sess.account, contents: "abc"}
	accounts.chargeEdit(&sealedEdit{next: file})
	sessions.remove(sess)
	if a := accounts.byName["alice"]; a == nil || a.bytes != 3 || accounts.sessionWeight.Memory != 0 || sessions.Len() != 0 {
		t.Fatalf("once the session has gone the account is %+v", a)
	}
	accounts.chargeEdit(&sealedEdit{hasOld: true, old: *file})
	if len(accounts.byName) != 0 || accounts.footprints != ([reckonings]footprints{}) {
		t.Errorf("%d accounts are left, with %+v", len(accounts.byName), accounts.footprints)
	}
}

func TestLockTableGrantsInOrderOfArrival(t *testing.T) {
	changes, tr := newChangeSet(), newBareTree()
	meta, access, accounts := newCellMeta(&corruption{}, &changes), newAccessControl(&cellMeta{}, &tr), newAccountTable(&corruption{}, &changes)
	sessions := newSessionTable(&changes, &meta, &accounts)
	locks := newLockTable(&changes, &meta, &tr, &access, &accounts, &sessions)
	locks.beginEntry()

	var opened, released Outcome
	sessions.open(&pb.Open{}, &opened)
	sess := opened.Opened
	for i, shared := range []bool{false, true, true, false, true} {
		if _, err := locks.acquire(sess, uint64(i+1), &pb.Acquire{Path: name.Root, Shared: shared, Wait: true}, nil); err != nil {
			t.Fatal(err)
		}
	}
	locks.release(sess, &pb.Command{Change: &pb.Change{Release: 1}}, &released)
	var moved []uint64
	for _, c := range released.Claims {
		moved = append(moved, c.ID)
	}
	if !slices.Equal(moved, []uint64{1, 2, 3}) || !sess.Claim(3).Granted() || sess.Claim(5).Granted() {
		t.Errorf("the release moved claims %v; want itself, and the two shared ones before the next exclusive one", moved)
	}
}

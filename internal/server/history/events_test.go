package history_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestHistorySaysWhoChangedLockedAndLostWhat(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	began := time.Now()
	c.do(bastion.OpMkdir("/d"), readers("/d", bastion.Everyone))
	alice, bob := c.as("alice"), c.dial(c.Addrs(), bastion.WithPrincipal("bob", false), bastion.WithLease(3*time.Second))
	made, err := alice.Write(c.ctx, "/d/sub/f", []byte("one"), bastion.Parents())
	is(t, err, nil)
	_, err = bob.Delete(c.ctx, "/d/sub/f")
	is(t, err, nil)
	_, err = bob.Write(c.ctx, "/d/sub", nil)
	is(t, err, bastion.ErrIsDir)
	lock, err := alice.Acquire(c.ctx, "/d/sub")
	is(t, err, nil)
	is(t, lock.Release(c.ctx), nil)
	_, err = bob.Acquire(c.ctx, "/d/sub", bastion.LockDelay(time.Millisecond))
	is(t, err, nil)
	_, err = bob.Create(c.ctx, "/d/alive", nil, bastion.Ephemeral())
	is(t, err, nil)
	is(t, admin.Cell{Addrs: c.Addrs()}.Evict(c.ctx, bob.ID()), nil)
	_, err = alice.Acquire(c.ctx, "/d/sub")
	is(t, err, nil)

	c.wantHistory(c.root, "/d", "root mkdir /d", "root set_acl /d", "alice mkdir /d/sub", "alice put /d/sub/f", "bob delete /d/sub/f",
		"alice acquire /d/sub", "alice release /d/sub", "bob acquire /d/sub", "bob put /d/alive", "bob delete /d/alive", "bob expire /d/sub", "alice acquire /d/sub")
	records := c.records(c.root, "/d")
	put, deletion, grant := records[3], records[4], records[5]
	if put.Revision != made || put.Session != alice.ID() || put.Size != 3 || deletion.Replaced != made || deletion.Session != bob.ID() || grant.Grant != lock.Sequencer().Number {
		t.Errorf("got %+v", records[3:6])
	}
	if at := put.Time.Time(); at.Before(began.Truncate(time.Millisecond)) || at.After(time.Now()) {
		t.Errorf("it was written at %v", at)
	}
	c.wantAt(c.root, deletion.Path, deletion.Replaced, "one")

	is(t, c.root.SetQuota(c.ctx, "alice", bastion.Quota{Files: 9}), nil)
	ofTheCell, err := c.root.History(bastion.HistoryQuery{Path: "/"}).All(c.ctx)
	is(t, err, nil)
	for _, want := range []string{fmt.Sprint("anonymous admin evicted session ", bob.ID()), "bob expire", "root admin set the quota of alice"} {
		var all string
		for _, r := range ofTheCell {
			all += fmt.Sprintln(r.Principal, r.Kind, r.Detail)
		}
		if !strings.Contains(all, want) {
			t.Errorf("the cell's own history lacks %q:\n%s", want, all)
		}
	}
}

func TestAFollowerGetsEachEventOnceThroughFailoversAndNewSessions(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	const writes = 60
	written := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < writes && err == nil; i++ {
			if _, err = c.root.Write(c.ctx, "/f", make([]byte, i)); i%20 == 10 && err == nil {
				_, err = admin.Cell{Addrs: c.Addrs()}.HandOver(c.ctx, "")
			}
		}
		written <- err
	}()
	q := bastion.HistoryQuery{Path: "/f", Follow: true}
	for next := 0; next < writes; {
		h := c.dial(c.Addrs()).History(q)
		for range 3 {
			records, err := h.Next(c.ctx)
			is(t, err, nil)
			for _, r := range records {
				if r.Kind != bastion.RecordPut || r.Size != next {
					t.Fatalf("got %+v, want write %d", r, next)
				}
				next++
			}
		}
		q = h.Rest()
	}
	is(t, <-written, nil)

	all := c.records(c.root, "/f")
	for want, q := range map[int]bastion.HistoryQuery{
		5: {Last: 5}, 9: {After: all[writes-10].Cursor}, 19: {After: fmt.Sprint(all[writes-20].Revision)}, 0: {Since: time.Now().Add(time.Second)},
	} {
		q.Path = "/f"
		if got, err := c.root.History(q).All(c.ctx); err != nil || len(got) != want {
			t.Errorf("%+v gives %d events, %v; want %d", q, len(got), err, want)
		}
	}
}

func TestToReadTakesTheRightBothThenAndNow(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	c.do(write("/acl/team", "bob"), bastion.OpMkdir("/d"), readers("/d", "team"))
	before := c.do(write("/d/f", "before"))
	c.do(write("/d/f", "during"))
	_, err := alice.History(bastion.HistoryQuery{Path: "/d/f"}).All(c.ctx)
	is(t, err, bastion.ErrPermission)

	during := c.do(write("/acl/team", "alice\nbob"))
	c.do(write("/d/f", "later"))
	c.wantHistory(alice, "/d/f", "root put /d/f")
	c.refusesAt(alice, "/d/f", before, bastion.ErrPermission)
	c.wantAt(alice, "/d/f", during, "during")
	c.wantAt(c.as("bob"), "/d/f", before, "before")
	_, err = alice.PlanRevert(c.ctx, "/d", before)
	is(t, err, bastion.ErrPermission)

	// She loses the right for a time, and then has it again.
	out := c.do(write("/acl/team", "bob"))
	c.refusesAt(alice, "/d/f", during, bastion.ErrPermission)
	c.do(write("/d/f", "meanwhile"), write("/d/g", "meanwhile"))
	c.do(write("/acl/team", "alice"))
	c.wantAt(alice, "/d/f", during, "during")
	c.refusesAt(alice, "/d/f", out, bastion.ErrPermission)
	c.wantHistory(alice, "/d", "root put /d/f")

	// A file that is closed to her now has no past for her, even once it has gone from a directory that she may read.
	open := c.do(write("/d/h", "open"))
	c.do(write("/d/h", "still open"))
	c.wantHistory(alice, "/d", "root put /d/f", "root put /d/h", "root put /d/h")
	c.do(readers("/d/h", ""))
	c.wantHistory(alice, "/d", "root put /d/f")
	c.refusesAt(alice, "/d/h", open, bastion.ErrPermission)
	c.do(bastion.OpDelete("/d/h"))
	c.refusesAt(alice, "/d/h", open, bastion.ErrPermission)

	// An open file is not found by way of a directory that was closed.
	c.do(bastion.OpMkdir("/e"), readers("/e", "team"))
	c.do(bastion.OpMkdir("/e/closed"), readers("/e/closed", ""), write("/e/closed/name", "v"), readers("/e/closed/name", "team"))
	c.do(bastion.OpDelete("/e/closed/name"), bastion.OpDelete("/e/closed"))
	c.wantHistory(alice, "/e", "root mkdir /e", "root set_acl /e")

	c.do(readers("/", bastion.Everyone))
	is(t, c.root.SetQuota(c.ctx, "bob", bastion.Quota{Files: 9}), nil)
	if records, err := alice.History(bastion.HistoryQuery{Path: "/"}).All(c.ctx); err != nil || len(records) > 0 {
		t.Errorf("of administrators' acts she sees %v, %v", records, err)
	}
	_, err = alice.Purge(c.ctx, "/d/f")
	is(t, err, bastion.ErrPermission)
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	is(t, err, nil)
	return l
}

package bastion_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
)

func TestATreeIsOfOneRevisionWhateverChangesBetweenItsPages(t *testing.T) {
	ctx, c, dir := dial(t)
	names := fillPages(t, ctx, c, dir)
	// After each page a token moves between the first name and the last.
	here, there := dir+"/a-token", dir+"/z-token"
	var moves []uint64
	tree, err := c.ReadTree(ctx, dir, bastion.WithProgress(func(int) {
		moves = append(moves, changed(t, nil)(c.Commit(ctx, bastion.OpDelete(here), bastion.OpCreate(there, []byte("token")))))
		here, there = there, here
	}))
	is(t, err, nil)
	equal(t, len(moves) > 2, true)
	equal(t, tree.Len(), len(names)+1)
	token, _ := tree.Get(there)
	equal(t, token.Generation, moves[len(moves)-2])

	commit, err := c.Follow(dir, tree.Revision).Next(ctx)
	is(t, err, nil)
	equal(t, commit.Revision, moves[len(moves)-1])
	equal(t, len(commit.Changes), 2)
}

func TestAFeedRefusesWhatItCannotFollow(t *testing.T) {
	ctx, c, dir := dial(t)
	is(t, errOf(c.Follow(dir, 0).Next(ctx)), bastion.ErrInvalid)
	is(t, errOf(c.ReadTree(ctx, "")), bastion.ErrInvalid)
	is(t, errOf(c.Follow(dir, 1<<47).Next(ctx)), bastion.ErrMissed)
}

func TestFeedsHaveEveryChangeOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, cancel := context.WithCancel(cell.Context())
	defer cancel()
	connect := func() *bastion.Client {
		c, err := bastion.Dial(ctx, cell.Addrs())
		is(t, err, nil)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	const writes = 60
	value := func(i int) string { return strings.Repeat(fmt.Sprint(i), 1000) }
	writer := connect()
	start := changed(t, nil)(writer.Mkdir(ctx, "/d"))
	var subscribers sync.WaitGroup
	defer subscribers.Wait()
	for range 6 {
		c := connect()
		subscribers.Go(func() {
			feed := c.Follow("/d", start)
			for i := range writes {
				commit, err := feed.Next(ctx)
				if err != nil || len(commit.Changes) != 2 || commit.Changes[1].File.Data != value(i) {
					t.Errorf("write %d came as %.200v, %v", i, commit, err)
					return
				}
				if i%7 == 0 {
					feed = c.Follow("/d", feed.Revision())
				}
			}
		})
	}
	for i := range writes {
		changed(t, nil)(writer.Commit(ctx, bastion.OpWrite("/d/b", []byte(value(i))), bastion.OpWrite("/d/a", nil)))
		if i == writes/2 {
			cell.FailOver()
		}
	}
}

// The second reading is given the first one's pages, if it comes within a second.
func TestATreeLacksAndCountsWhatHasJustBecomeUnreadable(t *testing.T) {
	ctx, admin, dir := dial(t)
	changed(t, nil)(admin.SetACL(ctx, dir, bastion.ACL{Read: "*"}))
	names := fillPages(t, ctx, admin, dir)
	changed(t, nil)(admin.Create(ctx, dir+"/private/f", nil, bastion.Parents()))
	alice := dialAs(ctx, t, "alice")
	for hidden, path := range []string{dir + "/private", dir + "/a-token"} {
		is(t, errOf(alice.ReadTree(ctx, dir)), nil)
		changed(t, nil)(admin.SetACL(ctx, path, bastion.ACL{}))
		tree, err := alice.ReadTree(ctx, dir)
		is(t, err, nil)
		_, isShown := tree.Get(path)
		equal(t, isShown, false)
		equal(t, tree.Len(), len(names)+1-hidden)
		equal(t, tree.Unreadable, hidden+1)
	}
}

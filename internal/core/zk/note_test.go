package zk_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// move resumes alice's session, and sets watches on some nodes' data again.
func (z *cell) move(seen uint64, paths ...string) *client {
	c := z.resume(seen)
	var none []string
	z.do(c, fields{jute.OpSetWatches, seen, paths, none, none})
	return c
}

// do requires a reply to each request, and leaves only the events to be expected.
func (z *cell) do(c *client, requests ...fields) {
	z.t.Helper()
	c.ask(requests...)
	z.flushAll()
	z.answerAll(c)
	all := len(c.heard)
	c.heard = slices.DeleteFunc(c.heard, func(text string) bool { return text[0] == '#' })
	equal(z.t, all-len(c.heard), len(requests))
}

func (z *cell) setTeam(members string) {
	z.commit(&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/team", Parents: true, Contents: []byte(members)})
}

func TestABlindWatchThatMovesAgainFiresForJustTheHiddenWrites(t *testing.T) {
	for _, returnsFirst := range []bool{true, false} {
		z := newCell(t)
		z.setTeam("alice")
		z.multi(z.admin, making("/a"), making("/b"), making("/open"))
		z.setReaders("team", "/a", "/b")
		z.multi(z.admin, writing("/b", "seen"))
		z.setTeam("")
		c := z.move(z.state.ZKRevision(), "/a", "/b")
		z.multi(z.admin, writing("/a", "unseen"))
		z.do(c, get("/open", false), set("/open"), get("/open", true), set("/"))
		c.expect()

		z.setTeam("bob")
		if returnsFirst {
			z.setTeam("alice")
			z.move(c.seen, "/a", "/b", "/open").expect("changed /a")
			continue
		}
		c = z.move(c.seen, "/a", "/b", "/open")
		c.expect()
		z.setTeam("alice")
		z.answerAll(c)
		c.expect("changed /a", "hangup")
	}
}

func TestABlindWatchFiresAgainOnlyIfItsEventWasLost(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/a"))
	z.setReaders("", "/a")
	c := z.move(z.state.ZKRevision(), "/a")
	z.multi(z.admin, writing("/a", "unseen"))
	z.do(c, get("/", false))
	z.setReaders(pb.Everyone, "/a")
	seen := c.seen
	for range 3 { // all that the connection before was sent is lost
		c = z.move(seen, "/a")
		z.do(c, get("/a", true))
		c.expect("changed /a")
	}
	z.move(c.seen, "/a").expect()
}

// moveUnnoted returns a client with blind watches on some paths, of which the cell keeps no note: it is full, or they are too many.
func (z *cell) moveUnnoted(watches int) (c *client, paths []string) {
	z.refusesNotes = watches == 1
	z.multi(z.admin, making("/open"), making("/same"))
	z.setReaders("", "")
	for i := range watches {
		paths = append(paths, fmt.Sprint("/", i))
		z.multi(z.admin, making(paths[i]))
	}
	return z.move(z.state.ZKRevision(), paths...), paths
}

// tryWatch reports whether a read has been answered, and so has left a watch.
func (z *cell) tryWatch(c *client, request fields) bool {
	z.t.Helper()
	c.ask(request)
	z.answerAll(c)
	isRefused := slices.Contains(c.heard, fmt.Sprintf("#%d error -1", c.xid))
	if !isRefused {
		c.expect(fmt.Sprintf("#%d at %d", c.xid, c.seen))
	}
	c.heard = nil
	return !isRefused
}

func TestABlindWatchMissesNothingThoughTheCellKeepsNoNote(t *testing.T) {
	for _, watches := range []int{1, 3000} {
		z := newCell(t)
		c, paths := z.moveUnnoted(watches)
		z.multi(z.admin, writing("/0", "unseen"))
		z.do(c, get("/open", false))
		z.setReaders(pb.Everyone, "/0")
		z.move(c.seen, paths...).expect("changed /0")
	}
}

func TestAWatchThatWouldFireFalselyIsRefusedWhileTheCellKeepsNoNote(t *testing.T) {
	for _, watches := range []int{1, 3000} {
		z := newCell(t)
		c, paths := z.moveUnnoted(watches)
		z.do(c, set("/open"))
		equal(t, z.tryWatch(c, get("/open", true)), false)
		equal(t, z.tryWatch(c, fields{jute.OpGetChildren, "/open", true}), true)
		z.multi(z.admin, making("/same/child"))
		equal(t, z.tryWatch(c, fields{jute.OpGetChildren, "/same", true}), false)
		equal(t, z.tryWatch(c, get("/same", true)), true)
		z.do(c, set("/open"))
		c.expect()
		c = z.move(c.seen, append(paths, "/same")...)
		c.expect()

		for _, path := range paths {
			z.do(c, fields{jute.OpRemoveWatches, path, 3})
		}
		equal(t, z.tryWatch(c, get("/open", true)), true)
		z.move(c.seen, "/open", "/same").expect()
	}
}

func TestAWatchIsRefusedWhileTheCellKeepsAnOutdatedNoteOfIt(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/a"))
	z.setReaders("", "/a")
	c := z.move(z.state.ZKRevision(), "/a")
	z.multi(z.admin, writing("/a", "unseen"))
	z.do(c, get("/", false))
	z.refusesNotes = true
	z.setReaders(pb.Everyone, "/a")
	z.answerAll(c)
	c.expect("changed /a")
	equal(t, z.tryWatch(c, get("/a", true)), false)

	z.refusesNotes = false
	z.pass(time.Second)
	z.multi(z.admin, making("/b"))
	equal(t, z.tryWatch(c, get("/a", true)), true)
	z.move(c.seen, "/a").expect()
}

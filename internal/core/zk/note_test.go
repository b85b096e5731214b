package zk_test

import (
	"fmt"
	"slices"
	"testing"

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

func TestABlindWatchMissesNothingThoughTheCellKeepsNoNote(t *testing.T) {
	for _, watches := range []int{1, 3000} {
		z := newCell(t)
		z.refusesNotes = watches == 1
		z.multi(z.admin, making("/open"))
		z.setReaders("", "")
		var paths []string
		for i := range watches {
			paths = append(paths, fmt.Sprint("/", i))
			z.multi(z.admin, making(paths[i]))
		}
		c := z.move(z.state.ZKRevision(), paths...)
		z.multi(z.admin, writing("/0", "unseen"))
		z.do(c, get("/open", false))
		z.setReaders(pb.Everyone, "/0")
		z.move(c.seen, paths...).expect("changed /0")
	}
}

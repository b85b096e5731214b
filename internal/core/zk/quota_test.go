package zk_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func (z *cell) setQuota(interests uint64) {
	equal(z.t, z.change(z.admin.token, &pb.Change{Lane: 1, Quota: &pb.Quota{Principal: "alice", Interests: interests}}).Error, nil)
}

// refuses reports whether a request gets SystemError.
func (z *cell) refuses(c *client, request fields) bool {
	c.ask(request)
	z.answerAll(c)
	defer func() { c.heard = nil }()
	return slices.ContainsFunc(c.heard, func(text string) bool { return strings.HasSuffix(text, "error -1") })
}

func TestWatchesCountTowardAQuotaOfInterests(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/a"), making("/b"), making("/c"))
	z.setQuota(2)
	c := z.resume(0)
	for _, within := range []fields{get("/a", true), get("/b", true), get("/a", true), get("/c", false), get("/absent", true)} {
		equal(t, z.refuses(c, within), false)
	}
	for _, past := range []fields{get("/c", true), {jute.OpExists, "/absent", true}, {jute.OpAddWatch, "/c", 1}} {
		equal(t, z.refuses(c, past), true)
	}
	z.do(c, set("/c"), set("/a"))
	c.expect("changed /a")
	equal(t, z.refuses(c, get("/c", true)), false)

	z.setQuota(1)
	c = z.move(c.seen, "/b", "/c")
	z.do(c, set("/b"), set("/c"))
	c.expect("changed /b", "changed /c")
	equal(t, z.refuses(c, get("/a", true)), false)
	equal(t, z.refuses(c, get("/b", true)), true)
}

func TestKnownIssueWatchesThatAreSetAgainPassAQuota(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/a"), making("/b"))
	z.setQuota(1)
	z.move(z.state.ZKRevision(), "/a", "/b")
	knownbug.Expect(t, func() error {
		if z.front.Stats().Watches > 1 {
			return errors.New("it has two watches, which it only says that it had")
		}
		return nil
	})
}

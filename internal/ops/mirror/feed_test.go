package mirror

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A comparison can take longer than a busy destination's feed reaches back, and takes no pages meanwhile.
func TestCopysFeedKeepsUpWhileNobodyTakesFromIt(t *testing.T) {
	t.Parallel()
	c := bastiontest.Start(t).Dial()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	began := expect.That(c.Mkdir(ctx, "/copy")).OK(t)
	feed := followCopy(ctx, &running, c, "/copy", began)
	large := []byte(strings.Repeat("x", bastion.MaxFileSize))
	var want, got []copyCommit
	for i := range 120 {
		path := fmt.Sprint("/copy/", i)
		revision := expect.That(c.Commit(ctx, bastion.OpWrite(path, nil), bastion.OpWrite("/a", large), bastion.OpWrite("/b", large), bastion.OpWrite("/c", large))).OK(t)
		want = append(want, copyCommit{revision, path})
	}
	expect.That(nextPage(ctx, c, position{root: "/copy", revision: began, statOnly: true}, false)).Fails(t, bastion.ErrMissed)
	for len(got) < len(want) {
		<-feed.news
		got = append(got, expect.That(feed.take()).OK(t)...)
	}
	expect.Equal(t, fmt.Sprint(got), fmt.Sprint(want))
}

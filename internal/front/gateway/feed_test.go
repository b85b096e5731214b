package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestAFeedFollowsAFailoverAndGoesOnAtAnyGateway(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	old := c.master()
	g, other := c.gateways[(old+1)%3], c.gateways[(old+2)%3]
	write := func() uint64 {
		return must(g.Write(c.ctx, &api.WriteRequest{Path: "/d/f", Contents: []byte("x")})).Revision
	}
	first := write()
	stream := must(g.Follow(c.ctx, &api.FollowRequest{Path: "/d"}))
	defer stream.Close()
	equal(c, stream.Receive(), true)
	equal(c, len(stream.Msg().Changes), 2)

	written := []uint64{write()}
	c.kill(old)
	written = append(written, write(), write())
	var told []uint64
	for len(told) < len(written) && stream.Receive() {
		for _, change := range stream.Msg().Changes {
			told = append(told, change.Revision)
		}
	}
	equal(c, fmt.Sprint(told), fmt.Sprint(written))

	response := c.post(other.addr, "NextChanges", "", fmt.Sprintf(`{"path": "/d", "revision": "%d"}`, first))
	defer response.Body.Close()
	equal(c, strings.Count(string(must(io.ReadAll(response.Body))), `"WRITTEN"`), len(written))
	c.fails(errOf(other.NextChanges(c.ctx, &api.FollowRequest{Path: "/d", Revision: written[2] + 1000})), connect.CodeOutOfRange, pb.Code_MISSED)
	c.fails(errOf(other.NextChanges(c.ctx, &api.FollowRequest{Path: "/d", Scan: "/d/f"})), connect.CodeInvalidArgument, pb.Code_INVALID)
	c.fails(errOf(other.NextChanges(c.ctx, &api.FollowRequest{})), connect.CodeInvalidArgument, pb.Code_INVALID)
}

func TestABusySubtreeOnDiskComesWithTheContentsOfItsRevision(t *testing.T) {
	const files = 24 // one page can hold 16 from the disk, and 5 that have yet to be saved
	c := startCell(t, 1, replica.Config{ContentsBytes: 1})
	g := c.gateways[0]
	write := func(i int) {
		must(g.Write(c.ctx, &api.WriteRequest{Path: fmt.Sprint("/d/", i%files), Contents: bytes.Repeat([]byte{byte(i)}, 64<<10)}))
	}
	for i := range files {
		write(i)
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for i := files; i < 3*files; i++ {
			write(i)
		}
	})
	for range 4 {
		nodes, pages := map[string]bool{}, 0
		for r := (&api.FollowRequest{Path: "/d"}); r.Revision == 0 || r.Scan != ""; pages++ {
			page := must(g.NextChanges(c.ctx, r))
			for _, change := range page.Changes {
				nodes[change.Path] = true
				equal(c, change.Stat.Dir || change.Stat.Checksum == xxhash.Sum64(change.Contents), true)
			}
			r = &api.FollowRequest{Path: "/d", Revision: page.Revision, Scan: page.Scan}
		}
		equal(c, len(nodes), files+1)
		equal(c, pages > 1, true)
	}
}

// An earlier gateway leaves out the unreadable nodes, which would look just as if there were none.
func TestAFeedSaysThatItNamesWhatIsUnreadable(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	equal(c, must(c.gateways[0].NextChanges(c.ctx, &api.FollowRequest{Path: "/d"})).NamesUnreadable, true)
}

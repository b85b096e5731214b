package gateway_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func (c *cell) next(stream *connect.ServerStreamForClient[api.Node]) *api.Node {
	c.Helper()
	if !stream.Receive() {
		c.Fatalf("the watch has ended: %v", stream.Err())
	}
	return stream.Msg()
}

func TestAWatchFollowsAFailover(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	old := c.master()
	g := c.gateways[(old+1)%3]
	stream := must(g.Watch(c.ctx, &api.WatchRequest{Path: "/d/f"}))
	defer stream.Close()
	equal(c, c.next(stream).Version, 0)

	c.kill(old)
	must(g.Write(c.ctx, &api.WriteRequest{Path: "/d/f", Contents: []byte("x")}))
	if told, read := c.next(stream), must(g.Read(c.ctx, &api.ReadRequest{Path: "/d/f"})); !proto.Equal(told, read) {
		t.Fatalf("told of %v, but read %v", told, read)
	}
}

func TestPollWaitsForNews(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g := c.gateways[0]
	poll := &api.WatchRequest{Path: "/", Children: true}
	poll.Known = &must(g.Poll(c.ctx, poll)).Version
	time.AfterFunc(100*time.Millisecond, func() { g.Write(c.ctx, &api.WriteRequest{Path: "/f"}) })
	equal(c, must(g.Poll(c.ctx, poll)).Version, must(g.Stat(c.ctx, &api.ReadRequest{Path: "/f"})).Version)
}

// Only the jeopardy of the gateway's session can end this watch.
func TestAWatchEndsRatherThanFallSilent(t *testing.T) {
	c := startCell(t, 3, replica.Config{SessionLease: 3 * time.Second, Grace: time.Hour})
	g := c.startGateway(c.Replicas[0], web.Config{Server: neverCutOff{c.Replicas[0]}, Timeout: testcell.Timeout})
	stream := must(g.Watch(c.ctx, &api.WatchRequest{Path: "/f"}))
	defer stream.Close()
	c.next(stream)
	c.kill(1)
	c.kill(2)
	equal(c, stream.Receive(), false)
	c.fails(stream.Err(), connect.CodeUnavailable, pb.Code_UNAVAILABLE)
}

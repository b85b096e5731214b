package gateway_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/version"
)

type frames = connect.BidiStreamForClientSimple[api.FromClient, api.FromServer]

func (c *cell) connect(g *gateway, hello *pb.Hello) (*frames, error) {
	stream := must(g.Frames(c.ctx))
	c.Cleanup(func() {
		stream.CloseRequest()
		stream.CloseResponse()
	})
	// An empty message can be refused before Send has returned. Send then says only EOF, and Receive says why.
	if err := stream.Send(&api.FromClient{Hello: hello}); !errors.Is(err, io.EOF) {
		c.ok(err)
	}
	return stream, errOf(stream.Receive())
}

func (c *cell) ask(stream *frames, r *pb.Request) *pb.Reply {
	c.ok(stream.Send(&api.FromClient{Frame: &pb.ClientFrame{Requests: []*pb.Request{r}}}))
	return must(stream.Receive()).Frame.Replies[0]
}

func TestFramesAreForClientsAsThemselves(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g := c.gateways[0]
	for _, hello := range []*pb.Hello{nil, {Version: version.ClientProtocol.Newest + 1}, {Version: version.ClientProtocol.Newest, Role: pb.Hello_PROXY}, {Version: version.ClientProtocol.Newest, Cell: "other"}} {
		c.fails(errOf(c.connect(g, hello)), connect.CodeInvalidArgument, pb.Code_INVALID)
	}

	// A secret serves only the principal that it was given to.
	stream := must(c.connect(g, &pb.Hello{Version: version.ClientProtocol.Newest, Principal: &pb.Principal{Name: "somebody-else"}}))
	opened := c.ask(stream, &pb.Request{Id: 1, Open: &pb.Open{}}).Opened
	must(g.KeepAlive(c.ctx, &api.SessionRequest{Session: opened.Secret}))
}

func TestAGatewayAcknowledgesForNobody(t *testing.T) {
	const cacheLease = 2 * time.Second
	c := startCell(t, 1, replica.Config{CacheLease: cacheLease})
	g := c.gateways[0]
	c.master()
	stream := must(c.connect(g, &pb.Hello{Version: version.ClientProtocol.Newest}))
	leased := time.Now()
	session := &api.SessionRequest{Session: c.ask(stream, &pb.Request{Id: 1, Open: &pb.Open{}}).Opened.Secret}
	equal(c, c.ask(stream, &pb.Request{Id: 2, Read: &pb.Read{Name: "/f", Interest: 1}}).Answer.Cacheable, true)

	written := make(chan error, 1)
	go func() { written <- errOf(g.Write(c.ctx, &api.WriteRequest{Path: "/f"})) }()
	for len(written) == 0 {
		must(g.KeepAlive(c.ctx, session)) // whose renewals bring the invalidation to the gateway
	}
	c.ok(<-written)
	if waited := time.Since(leased); waited < cacheLease {
		t.Fatalf("a write overtook a cache lease of %v after %v", cacheLease, waited)
	}
}

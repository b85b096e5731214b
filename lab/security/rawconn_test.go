package security

import (
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

// A rawConn is a client's connection, on which an attacker can send any frame.
type rawConn struct {
	send    func(*pb.ClientFrame)
	receive func() *pb.ServerFrame
	lastID  uint64
}

// An entryPoint is a way to get a rawConn.
type entryPoint struct {
	server devcell.Process
	grpc   bool
}

// atReplica returns the same kind of door where an administrator may use it.
func (d entryPoint) atReplica() entryPoint { return entryPoint{servers[0], d.grpc} }

// atEveryDoor runs an attack at both ports of both kinds of server.
func atEveryDoor(t *testing.T, attack func(*testing.T, entryPoint)) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		t.Run("frames", func(t *testing.T) { attack(t, entryPoint{server, false}) })
		t.Run("grpc", func(t *testing.T) { attack(t, entryPoint{server, true}) })
	})
}

func (c caller) gateway(t testing.TB, server devcell.Process) api.BastionClient {
	client, base := c.web(t, server)
	return api.NewBastionClient(client, base, connect.WithGRPC())
}

func (d entryPoint) enter(t testing.TB, c caller, hello *pb.Hello) *rawConn {
	if !d.grpc {
		nc := must(c.greet(t, d.server.Addr, hello))
		return &rawConn{
			send: func(f *pb.ClientFrame) { check(wire.WriteMessage(nc, f)) },
			receive: func() *pb.ServerFrame {
				f := &pb.ServerFrame{}
				return must(f, wire.ReadMessage(nc, f))
			},
		}
	}
	stream := must(c.gateway(t, d.server).Frames(within(t)))
	hello.Version = wire.Protocol(hello.Role).Newest
	check(stream.Send(&api.FromClient{Hello: hello}))
	must(stream.Receive())
	return &rawConn{
		send:    func(f *pb.ClientFrame) { check(stream.Send(&api.FromClient{Frame: f})) },
		receive: func() *pb.ServerFrame { return must(stream.Receive()).Frame },
	}
}

// await passes over frames until one suits.
func (l *rawConn) await(suits func(*pb.ServerFrame) bool) *pb.ServerFrame {
	for {
		if f := l.receive(); suits(f) {
			return f
		}
	}
}

func (l *rawConn) ask(r *pb.Request) *pb.Reply {
	l.lastID++
	r.Id = l.lastID
	l.send(&pb.ClientFrame{Requests: []*pb.Request{r}})
	return l.await(func(f *pb.ServerFrame) bool { return len(f.Replies) > 0 }).Replies[0]
}

// open opens a session, which claims to be that of a principal if one is given.
func (l *rawConn) open(t testing.TB, claim *pb.Principal) *pb.Opened {
	reply := l.ask(&pb.Request{Open: &pb.Open{Nonce: rand.Uint64(), Principal: claim}})
	if reply.Error != nil {
		t.Fatal(reply.Error)
	}
	return reply.Opened
}

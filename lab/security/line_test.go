package security

import (
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/devcell"
	"github.com/tallowmere/bastion/internal/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// A line is a client's connection, on which an attacker can send any frame.
type line struct {
	send    func(*pb.ClientFrame)
	receive func() *pb.ServerFrame
	lastID  uint64
}

// A door is a way to get a line.
type door struct {
	server devcell.Process
	grpc   bool
}

// atReplica returns the same kind of door where an administrator may use it.
func (d door) atReplica() door { return door{servers[0], d.grpc} }

// atEveryDoor runs an attack at both ports of both kinds of server.
func atEveryDoor(t *testing.T, attack func(*testing.T, door)) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		t.Run("frames", func(t *testing.T) { attack(t, door{server, false}) })
		t.Run("grpc", func(t *testing.T) { attack(t, door{server, true}) })
	})
}

func (c caller) gateway(t *testing.T, server devcell.Process) api.BastionClient {
	client, base := c.web(t, server)
	return api.NewBastionClient(client, base, connect.WithGRPC())
}

func (d door) enter(t *testing.T, c caller, hello *pb.Hello) *line {
	if !d.grpc {
		nc := must(c.greet(t, d.server.Addr, hello))
		return &line{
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
	return &line{
		send:    func(f *pb.ClientFrame) { check(stream.Send(&api.FromClient{Frame: f})) },
		receive: func() *pb.ServerFrame { return must(stream.Receive()).Frame },
	}
}

// await passes over frames until one suits.
func (l *line) await(suits func(*pb.ServerFrame) bool) *pb.ServerFrame {
	for {
		if f := l.receive(); suits(f) {
			return f
		}
	}
}

func (l *line) ask(r *pb.Request) *pb.Reply {
	l.lastID++
	r.Id = l.lastID
	l.send(&pb.ClientFrame{Requests: []*pb.Request{r}})
	return l.await(func(f *pb.ServerFrame) bool { return len(f.Replies) > 0 }).Replies[0]
}

// open opens a session, which claims to be that of a principal if one is given.
func (l *line) open(t *testing.T, claim *pb.Principal) *pb.Opened {
	reply := l.ask(&pb.Request{Open: &pb.Open{Nonce: rand.Uint64(), Principal: claim}})
	if reply.Error != nil {
		t.Fatal(reply.Error)
	}
	return reply.Opened
}

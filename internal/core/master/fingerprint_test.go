package master_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

const succeeded = pb.Code_UNSPECIFIED

// send makes a change in a client's name behind its library's back, as a gateway
// does. It returns the reply, or nil if the change is still on its way.
func (c *cell) send(who string, id uint64, change *pb.Change) *pb.Reply {
	cl := c.client(who)
	cl.frozen, cl.inbox = true, nil
	c.relay.FromClient(c.now, cl.conn, &pb.ClientFrame{Requests: []*pb.Request{{Id: id, Change: change}}})
	c.settle()
	for _, f := range cl.inbox {
		for _, reply := range f.Replies {
			return reply
		}
	}
	return nil
}

func writeOf(path string, fingerprint uint64) *pb.Change {
	return &pb.Change{Fingerprint: fingerprint, Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: path}}}}
}

func TestRefusalOverTheRateKeepsItsFingerprint(t *testing.T) {
	c := newCell(t)
	c.script("open root\nas alice a\nroot acl / write=*\nroot quota alice writes=1")
	for i, step := range []struct {
		id, fingerprint uint64
		want            pb.Code
	}{
		{100, 1, succeeded},
		{101, 2, pb.Code_LIMIT},
		{101, 2, pb.Code_LIMIT},
		{101, 3, pb.Code_INVALID},
	} {
		if reply := c.send("a", step.id, writeOf("/f", step.fingerprint)); reply == nil || reply.Error.GetCode() != step.want {
			t.Fatalf("step %d got %v, want %v", i, reply, step.want)
		}
	}
}

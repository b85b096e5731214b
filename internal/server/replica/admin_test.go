package replica_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestAMalformedRequestOfAnOperatorIsRefused(t *testing.T) {
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	defer cell.Close()
	const impossibleField = 1<<32 + 1000
	malformed := append(protowire.AppendVarint(nil, impossibleField<<3), 0)
	outer, nested := &pb.AdminRequest{}, &pb.AdminRequest{Add: &pb.Address{}}
	outer.ProtoReflect().SetUnknown(malformed)
	nested.Add.ProtoReflect().SetUnknown(malformed)
	for _, request := range []*pb.AdminRequest{outer, nested} {
		status := expect.That(cell.AwaitHealthy()).OK(t)
		nc, _, err := wire.Dial(t.Context(), wire.DialerFrom(nil), cell.Addrs(), &pb.Hello{Role: pb.Hello_ADMIN, Cell: status.Cell})
		expect.Is(t, err, nil)
		reply := &pb.AdminReply{}
		expect.Is(t, wire.WriteMessage(nc, request), nil)
		expect.Is(t, wire.ReadMessage(nc, reply), nil)
		expect.Equal(t, reply.Error.GetCode(), pb.Code_INVALID)
		nc.Close()
	}
}

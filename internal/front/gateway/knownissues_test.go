package gateway_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueBinaryGuardOfZeroIsDropped(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	ticket := c.open(g)
	must(g.Write(c.ctx, &api.WriteRequest{Ticket: ticket(1), Path: "/f"}))
	op := &pb.Op{Kind: pb.Op_WRITE, Path: "/f"}
	message := op.ProtoReflect()
	guard := protowire.AppendTag(nil, message.Descriptor().Fields().ByName("if_instance").Number(), protowire.VarintType)
	message.SetUnknown(protowire.AppendVarint(guard, 0)) // the generated code would not even send it
	knownbug.Expect(t, func() error {
		_, err := g.Commit(c.ctx, &api.CommitRequest{Ticket: ticket(2), Ops: []*pb.Op{op}})
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			return nil
		}
		c.ok(err)
		return errors.New("the file was written, though its instance is not 0")
	})
}

func TestKnownIssueAcquireWithAUsedTicketIsGrantedWithoutItsLockDelay(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	ticket := c.open(g)
	acquire := &api.AcquireRequest{Ticket: ticket(1), Path: "/l", Create: true}
	must(g.Acquire(c.ctx, acquire))
	must(g.Write(c.ctx, &api.WriteRequest{Ticket: ticket(2), Path: "/f"}))
	acquire.LockDelay = durationpb.New(30 * time.Second)
	knownbug.Expect(t, func() error {
		_, err := g.Acquire(c.ctx, acquire)
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			return nil
		}
		c.ok(err)
		return errors.New("it got the earlier grant, which has no lock-delay")
	})
}

// Servers of b30bd03c parse only a sequencer that begins with its path, and may be asked during an upgrade.
func TestKnownIssueJSONCallerGetsASequencerThatOldServersRefuse(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	request := must(protojson.Marshal(&api.AcquireRequest{Ticket: c.open(g)(1), Path: "/é", Create: true}))
	response := c.post(g.addr, "Acquire", "", string(request))
	defer response.Body.Close()
	equal(c, response.StatusCode, http.StatusOK)
	var grant api.Grant
	c.ok(protojson.Unmarshal(must(io.ReadAll(response.Body)), &grant))
	knownbug.Expect(t, func() error {
		if !strings.HasPrefix(grant.Sequencer, "/é:") {
			return errors.New("it is escaped, as " + grant.Sequencer)
		}
		return nil
	})
}

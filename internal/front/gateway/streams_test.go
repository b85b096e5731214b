package gateway_test

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// Unlike package http, gRPC's own library keeps to one connection, and queues what that cannot take.
func TestWatchesOnOneChannelAreRefusedBeforeTheyHoldUpAKeepAlive(t *testing.T) {
	c := newCell(t, 1, replica.Config{})
	channel := must(grpc.NewClient(c.gateways[0].addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer channel.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	watches := 0
	for ; ; watches++ {
		stream, err := channel.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, api.BastionWatchProcedure)
		c.ok(err)
		stream.SendMsg(&api.WatchRequest{Path: fmt.Sprint("/shard", watches%8)})
		if err := stream.RecvMsg(&api.Node{}); err != nil {
			equal(c, status.Code(err), codes.Unavailable)
			break
		}
	}
	equal(c, watches, 2048)
	var session api.Session
	c.ok(channel.Invoke(ctx, api.BastionOpenProcedure, &api.OpenRequest{}, &session))
	c.ok(channel.Invoke(ctx, api.BastionKeepAliveProcedure, &api.SessionRequest{Session: session.Secret}, &api.Lease{}))
}

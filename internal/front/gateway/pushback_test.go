package gateway_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// gRPC's libraries retry only an answer of trailers alone, and Connect sends headers before them.
func TestKnownIssueGRPCsLibraryNeverRetriesARefusal(t *testing.T) {
	const retryUnavailable = `{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 2,
		"initialBackoff": "0.01s", "maxBackoff": "0.01s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`
	c := startCell(t, 1, longLease)
	r := c.Replicas[0]
	refusing := c.startGateway(r, web.Config{Timeout: 200 * time.Millisecond, Dial: refusingAfter(0, r.Dialer())})
	attempts := &attemptCounter{}
	channel := must(grpc.NewClient(refusing.addr, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultServiceConfig(retryUnavailable), grpc.WithStatsHandler(attempts)))
	defer channel.Close()
	err := channel.Invoke(c.ctx, api.BastionOpenProcedure, &api.OpenRequest{}, &api.Session{})
	equal(c, status.Code(err), codes.Unavailable)
	knownbug.Expect(t, func() error {
		if attempts.Load() < 2 {
			return errors.New("a channel with a policy to retry made one attempt")
		}
		return nil
	})
}

// An attemptCounter is a stats.Handler that counts a channel's attempts at calls.
type attemptCounter struct{ atomic.Int32 }

func (a *attemptCounter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	a.Add(1)
	return ctx
}

func (*attemptCounter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*attemptCounter) HandleRPC(context.Context, stats.RPCStats)                         {}
func (*attemptCounter) HandleConn(context.Context, stats.ConnStats)                       {}

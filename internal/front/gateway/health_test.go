package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestGRPCsOwnClientFindsHealthAndSchema(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	conn := must(grpc.NewClient(c.gateways[0].addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()

	stream := must(reflection.NewServerReflectionClient(conn).ServerReflectionInfo(c.ctx))
	c.ok(stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
	equal(c, must(stream.Recv()).GetListServicesResponse().Service[0].Name, api.BastionName)

	await := func(status health.HealthCheckResponse_ServingStatus) {
		for must(health.NewHealthClient(conn).Check(c.ctx, &health.HealthCheckRequest{})).Status != status {
			clock.Sleep(c.ctx, 10*time.Millisecond)
		}
	}
	await(health.HealthCheckResponse_SERVING)
	c.kill(1)
	c.kill(2)
	await(health.HealthCheckResponse_NOT_SERVING)
}

package wire

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestMeshReachesItsReplicasAndHungOnesOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "dark:1" {
				time.Sleep(connectTimeout)
				return nil, context.DeadlineExceeded
			}
			ours, theirs := net.Pipe()
			go func() {
				if addr != "hung:1" && ReadMessage(theirs, &pb.Hello{}) == nil {
					_ = WriteMessage(theirs, &pb.Welcome{Replica: "well"})
				}
			}()
			return ours, nil
		}
		mesh := &Mesh{Caller: Caller{Dial: dial}, Log: slog.New(slog.DiscardHandler), Listen: func(_ string, conn *Conn) { _ = conn.Receive(&pb.PeerMessage{}) }}
		ctx, cancel := context.WithCancel(t.Context())
		defer mesh.Wait()
		defer cancel()
		var replicas []*pb.Address
		for _, name := range []string{"well", "hung", "dark", "stranger"} {
			replicas = append(replicas, &pb.Address{Name: name, Addr: name + ":1"})
		}
		mesh.Connect(ctx, replicas)

		time.Sleep(CallTimeout + time.Second)
		if got := slices.Sorted(slices.Values(mesh.Reached())); !slices.Equal(got, []string{"hung:1", "well:1"}) {
			t.Errorf("it reaches %q", got)
		}
	})
}

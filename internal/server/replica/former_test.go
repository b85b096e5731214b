package replica

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAMachineThatDroppedPacketsIsReachedWithinAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upAt := time.Now().Add(1250 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := eagerly(func(ctx context.Context, _ string) (net.Conn, error) {
			if time.Now().Before(upAt) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return nil, syscall.ECONNREFUSED
		})(ctx, "old:1")
		if late := time.Since(upAt); !errors.Is(err, syscall.ECONNREFUSED) || late > pb.Heartbeat {
			t.Errorf("%v after its return, it gave %v", late, err)
		}
	})
}

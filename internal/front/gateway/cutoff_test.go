package gateway_test

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// Neither the lease nor the gateway's timeout ends before the test's own deadline does.
func TestEveryRequestEndsAtAGatewayThatIsCutOff(t *testing.T) {
	c := startCell(t, 3, replica.Config{SessionLease: pb.MaxSessionLease})
	g := c.startGateway(c.Replicas[0], web.Config{Server: c.Replicas[0], Timeout: time.Hour})
	unused := c.startGateway(c.Replicas[0], web.Config{Server: c.Replicas[0], Timeout: time.Hour}) // it has no session of its own
	holder, waiter := c.open(g), c.open(g)
	must(g.Acquire(c.ctx, &api.AcquireRequest{Ticket: holder(1), Path: "/lock", Create: true}))
	stream := must(g.Watch(c.ctx, &api.WatchRequest{Path: "/f"}))
	defer stream.Close()
	c.next(stream)

	var calls sync.WaitGroup
	defer calls.Wait()
	fails := func(code connect.Code, kind pb.Code, name string, call func() error) {
		calls.Go(func() {
			if err := call(); connect.CodeOf(err) != code || kindOf(err) != kind.String() {
				t.Errorf("%s: got error %v, want code %v and kind %v", name, err, code, kind)
			}
		})
	}
	fails(connect.CodeUnavailable, pb.Code_UNAVAILABLE, "Watch", func() error {
		stream.Receive()
		return stream.Err()
	})
	fails(connect.CodeUnavailable, pb.Code_UNAVAILABLE, "Poll", func() error {
		return errOf(g.Poll(c.ctx, &api.WatchRequest{Path: "/f", Known: new(uint64)}))
	})
	fails(connect.CodeUnavailable, pb.Code_UNKNOWN_OUTCOME, "Acquire", func() error {
		return errOf(g.Acquire(c.ctx, &api.AcquireRequest{Ticket: waiter(1), Path: "/lock", Wait: true}))
	})
	for len(must(g.Inspect(c.ctx, &api.ReadRequest{Path: "/lock"})).Waiters) == 0 {
		time.Sleep(10 * time.Millisecond)
	}

	c.kill(1)
	c.kill(2)
	fails(connect.CodeUnavailable, pb.Code_UNAVAILABLE, "a Write that was never sent", func() error {
		return errOf(unused.Write(c.ctx, &api.WriteRequest{Path: "/g"}))
	})
	fails(connect.CodeUnavailable, pb.Code_UNAVAILABLE, "Open", func() error {
		return errOf(g.Open(c.ctx, &api.OpenRequest{}))
	})
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		calls.Go(func() {
			request := must(http.NewRequestWithContext(c.ctx, method, "http://"+unused.addr+"/v1/files/g", nil))
			response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
			if err != nil {
				t.Errorf("%s: %v", method, err)
				return
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("%s: got %s, want 503", method, response.Status)
			}
		})
	}
}

func kindOf(err error) string {
	if e, ok := errors.AsType[*connect.Error](err); ok {
		return e.Meta().Get("Bastion-Error")
	}
	return ""
}

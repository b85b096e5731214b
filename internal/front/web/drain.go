package web

// A read or a watch that a stop cuts off is simply made again elsewhere. A change is left with an unknown outcome, so it gets longer.

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
)

const (
	drainTime    = time.Second      // for any request
	maxDrainTime = 30 * time.Second // for changes, however long their timeout
)

// A changeCounter counts the changes in flight.
type changeCounter struct {
	next     http.Handler
	inFlight atomic.Int64
}

func (c *changeCounter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if asksForChange(r) {
		c.inFlight.Add(1)
		defer c.inFlight.Add(-1)
	}
	c.next.ServeHTTP(w, r)
}

// asksForChange leaves out the calls of a session, which can be repeated at any server.
func asksForChange(r *http.Request) bool {
	switch r.URL.Path {
	case api.BastionWriteProcedure, api.BastionDeleteProcedure, api.BastionAddProcedure, api.BastionCommitProcedure:
		return true
	}
	return r.Method == http.MethodPut || r.Method == http.MethodDelete
}

// drain stops a server, and gives its changes up to the timeout to end.
func (c *changeCounter) drain(srv *http.Server, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTime+min(timeout, maxDrainTime))
	defer cancel()
	go func() {
		defer cancel()
		for c.inFlight.Load() > 0 && ctx.Err() == nil {
			clock.Sleep(ctx, drainTime/10)
		}
		clock.Sleep(ctx, drainTime) // in which their answers leave too
	}()
	if srv.Shutdown(ctx) != nil {
		return srv.Close()
	}
	return nil
}

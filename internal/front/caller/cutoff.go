package caller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
)

// A client library leaves a server that is cut off from the cell. A caller of the HTTP port can
// leave only if its request fails, and a watcher cannot tell silence from a lack of news (P10).
const (
	// maxCutOff is how long a server may be cut off before it fails requests. A server finds that it is cut off after
	// 0.3 to 2 s, which leaves the caller time to go elsewhere. A failover does not cut off one that still reaches a majority.
	maxCutOff = 2 * time.Second
	// minWait is what a request gets all the same. The server may be about to connect
	// again, and in an outage a caller that repeats its request at once must not spin.
	minWait = time.Second
)

var errCutOff = fmt.Errorf("%w: this server is cut off from the cell; try another", bastion.ErrUnavailable)

// UntilCutOff calls f with a context that ends when the server has been cut off for too long.
// cutOffFor says how long that has been so, or zero.
// A call that this ends fails with ErrUnavailable, unless f says that it has sent a change (P8).
func UntilCutOff(ctx context.Context, cutOffFor func() time.Duration, f func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(minWait, func() { // most requests end sooner, and need no goroutine
		for left := maxCutOff - cutOffFor(); left > 0; left = maxCutOff - cutOffFor() {
			if !clock.Sleep(ctx, left) {
				return
			}
		}
		cancel(errCutOff)
	})
	defer timer.Stop()

	err := f(ctx)
	if !errors.Is(err, context.Canceled) || !errors.Is(context.Cause(ctx), errCutOff) {
		return err
	}
	if errors.Is(err, bastion.ErrUnknownOutcome) {
		return fmt.Errorf("%w: this server was cut off from the cell", bastion.ErrUnknownOutcome)
	}
	return errCutOff
}

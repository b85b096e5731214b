package caller

import (
	"context"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

// restFactor leaves a principal a quarter of one thread for long computations, as at the port for frames.
const restFactor = 3

// A cpuShare shares out the time for a port's long computations. Their bytes were paid for as they came,
// but a caller can hold back the last byte of hundreds of messages, and have them all decoded at once.
type cpuShare struct {
	duty      *fair.DutyCycle
	scheduler *fair.CPUScheduler
}

func newCPUShare() cpuShare {
	return cpuShare{fair.NewDutyCycle(restFactor), fair.NewCPUScheduler(max(1, tuning.UsualThreads()/4))}
}

// IsPaced reports whether the request that has this context must wait for turns.
func IsPaced(ctx context.Context) bool {
	c, metered := ctx.Value(connKey{}).(*meteredConn)
	return metered && c.paced
}

// Compute calls f when it is the turn of the caller whose request has this context, unless that ends first.
// It is for work that may take milliseconds, such as decoding a large message. Others wait for f, so it must not block.
func Compute(ctx context.Context, f func() error) error {
	if !IsPaced(ctx) {
		return f()
	}
	c := ctx.Value(connKey{}).(*meteredConn)
	rest := c.cpu.duty.Enter(ctx, c.owner.Group)
	if rest == nil {
		return ctx.Err()
	}
	defer rest()
	leave := c.cpu.scheduler.Enter(ctx, c.owner)
	if leave == nil {
		return ctx.Err()
	}
	defer leave()
	return f()
}

// ChargeRequests makes the request that has this context count as so many more, and waits until its caller may make them.
// It reports false if the connection is closed first.
func ChargeRequests(ctx context.Context, requests int) bool {
	c, metered := ctx.Value(connKey{}).(*meteredConn)
	return !metered || c.awaitLimiter(0, requests*requestSteps)
}

package bastion_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// Its clock has stood still for an hour, and it hears nothing more from the cell.
func TestClientTrustsNoLeaseThatAStepOfTheWallClockHasPassed(t *testing.T) {
	var stepped atomic.Int64
	p := &badProxy{}
	ctx, c, dir := dial(t, bastion.WithDialer(p.dial), bastion.WithLease(time.Minute),
		bastion.WithWallClockSteps(func() time.Duration { return time.Duration(stepped.Load()) }))
	lock, err := c.Acquire(ctx, dir)
	is(t, err, nil)
	work, cancel := lock.Context(ctx)
	defer cancel()
	is(t, errOf(c.Stat(ctx, dir)), nil)

	silence := func(f *pb.ServerFrame) bool {
		f.Reset()
		return false
	}
	p.alter.Store(&silence)
	stepped.Add(int64(time.Hour))
	held := make(chan error, 1)
	go func() { held <- lock.Err() }()
	is(t, errOf(c.Stat(ctx, dir)), bastion.ErrJeopardy)
	is(t, <-held, bastion.ErrJeopardy)
	is(t, context.Cause(work), bastion.ErrJeopardy)

	p.alter.Store(nil)
	for state, _, changed := c.Lease(); state == bastion.Jeopardy; state, _, changed = c.Lease() {
		<-changed
	}
	is(t, lock.Err(), nil)
}

//go:build linux

package promises

import (
	"context"
	"errors"
	"testing"

	"github.com/tallowmere/bastion"
)

// Each change takes effect, its answer is lost with the master, and another
// client undoes it. A retry that ran again would succeed, and show.
func TestRetryGetsTheFirstResult(t *testing.T) {
	eachLoss(t, roomy, func(ctx context.Context, t *testing.T, c *cell, how loss) {
		g, master := newGate(t), c.master()
		caller, other := c.dial(g.option()), c.dial()
		got(other.Commit(ctx, bastion.OpCreate("/deleted", nil), bastion.OpCreate("/locked", nil))).ok(t)
		g.deaf.Store(true)
		write := later(func() (uint64, error) { return caller.Write(ctx, "/written", []byte("first")) })
		remove := later(func() (uint64, error) { return caller.Delete(ctx, "/deleted") })
		claim := later(func() (*bastion.Lock, error) { return caller.TryAcquire(ctx, "/locked") })
		var first answer[bastion.File]
		eventually(t, "the changes take effect", func() bool {
			first = read(ctx, other.Fetch, "/written")
			return first.err == nil && errors.Is(read(ctx, other.Fetch, "/deleted").err, bastion.ErrNotFound)
		})
		grant := awaitClaims(ctx, t, other, "/locked", 1, 0).Holders[0]
		how.begin(c, master)
		g.shut()
		g.cut()
		undone := got(other.Commit(ctx, bastion.OpWrite("/written", []byte("second")), bastion.OpCreate("/deleted", nil))).ok(t)

		g.open()
		equal(t, "the write's revision", (<-write).ok(t), first.value.Generation)
		equal(t, "whether the delete came first", (<-remove).ok(t) < undone, true)
		equal(t, "the sequencer's number", (<-claim).ok(t).Sequencer().Number, grant.Number)
		for _, path := range []string{"/written", "/deleted"} {
			equal(t, path+"'s generation", read(ctx, caller.Fetch, path).ok(t).Generation, undone)
		}
		awaitClaims(ctx, t, other, "/locked", 1, 0)
	})
}

// Two of five is not a majority, whatever the master still believes.
func TestMinorityAcknowledgesNothing(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	master := c.master()
	client, majority := c.dialAt(master.addr), c.except(master)[1:]
	lock := got(client.Acquire(ctx, "/held", bastion.CreateIfAbsent())).ok(t)
	kill(majority...)
	short := within(t, 3*cacheLease)
	write := later(func() (uint64, error) { return client.Write(short, "/file", nil) })
	claim := later(func() (*bastion.Lock, error) { return client.TryAcquire(short, "/free", bastion.CreateIfAbsent()) })
	for _, err := range []error{lock.Release(short), (<-write).err, (<-claim).err} {
		got(0, err).fails(t, context.DeadlineExceeded)
	}
	start(majority...)
	awaitClaims(ctx, t, client, "/held", 0, 0) // the release goes on, and the claim is withdrawn
	got(client.Acquire(ctx, "/free", bastion.CreateIfAbsent())).ok(t)
}

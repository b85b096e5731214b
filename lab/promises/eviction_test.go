//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// Sessions are evicted while they work. Each must end, but only as a silent one
// would, and no other may. The second lot's master dies with their leases running.
func TestLoadBesideEvictions(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, setup{lease: roomy.lease, grace: brief.grace, size: 3, tls: true})
	c.addProxy()
	l := startLoad(c)
	for _, meanwhile := range []func(){func() {}, func() { c.failOver(killed) }} {
		var verdicts []func()
		for _, door := range l.doors {
			verdicts = append(verdicts, l.evict(ctx, c.dialAt(door.addr)))
		}
		meanwhile()
		for _, judge := range verdicts {
			judge()
		}
	}
	l.finish()
}

// evict gives the victim holdings and a successor, sets it to work, and evicts it.
// The function that it returns waits for the end, and judges it.
func (l *load) evict(ctx context.Context, victim *bastion.Client) func() {
	t, successor := l.t, l.dial()
	e := takeHoldings(ctx, t, victim, fmt.Sprint("/evicted/", victim.ID()))
	await := e.awaitLoss(ctx, t, successor)
	believed := later(func() (time.Time, error) { return lastHeldAt(ctx, victim, e.lock), nil })
	posted := later(func() (int, error) { return l.postUntilExpired(ctx, victim, e.lock.Sequencer()) })
	fresh := later(func() (int, error) { return readUntilExpired(ctx, victim, successor) })
	l.cell.command("evict", "-n", fmt.Sprint(victim.ID())).exits(t, 0)
	return func() {
		lock, file := await()
		promised := (<-believed).ok(t)
		notBefore(t, "the lock went", lock, promised)
		notBefore(t, "the file went", file, promised)
		got(0, victim.Err()).fails(t, bastion.ErrExpired)
		t.Logf("evicted after %d changes and %d reads", (<-posted).ok(t), (<-fresh).ok(t))
	}
}

// lastHeldAt waits for the session's end, and returns the latest time at which
// it held its lock, or had been promised that it would.
func lastHeldAt(ctx context.Context, c *bastion.Client, lock *bastion.Lock) (until time.Time) {
	for ; c.Err() == nil && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		now := time.Now()
		if _, left, _ := c.Lease(); lock.Err() == nil && now.Add(left).After(until) {
			until = now.Add(left)
		}
	}
	return until
}

func (l *load) postUntilExpired(ctx context.Context, c *bastion.Client, s bastion.Sequencer) (n int, err error) {
	for ; err == nil; n++ {
		r := receipt{path: fmt.Sprintf("/ledger/evicted-%d-%d", c.ID(), n)}
		r.revision, r.err = c.Create(ctx, r.path, []byte(r.path), bastion.IfHeld(s))
		l.receipts.add(r)
		err = r.err
		time.Sleep(50 * time.Millisecond)
	}
	if isAny(err, bastion.ErrExpired, bastion.ErrUnknownOutcome) {
		return n, nil
	}
	return n, err
}

// readUntilExpired has the victim cache a file, and read it after each change.
func readUntilExpired(ctx context.Context, victim, writer *bastion.Client) (n int, err error) {
	path := fmt.Sprint("/evicted/news-", victim.ID())
	for ; ; n++ {
		generation, err := writer.Write(ctx, path, nil)
		if err != nil {
			return n, err
		}
		switch f := read(ctx, victim.Read, path); {
		case errors.Is(f.err, bastion.ErrExpired):
			return n, nil
		case f.err != nil || f.value.Generation != generation:
			return n, fmt.Errorf("P4: after generation %d was acknowledged, an evicted session read %+v", generation, f)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

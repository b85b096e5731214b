//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// A receipt is one attempt to create a file under a name that is never used
// again. Done twice it would find itself there, so ErrExists shows a repeat.
type receipt struct {
	path     string
	counted  bool // whether the same commit added one to the counter
	revision uint64
	err      error
	failure  string // what an HTTP server said, if there is an error
}

const counter = "/ledger/counter"

// keepLedger tests P1 and P8, and that commits are atomic. Half of its clients
// keep losing answers and connections, and all sometimes give up early.
func (l *load) keepLedger() {
	for i := range 4 {
		g := newGate(l.t)
		client, serial := l.dial(g.option()), 0
		if i == 0 {
			got(client.Create(within(l.t, waitLimit), counter, []byte("0"), bastion.Parents())).ok(l.t)
		}
		l.repeat("ledger", 30*time.Millisecond, func(ctx context.Context) error {
			serial++
			r, err := post(ctx, client, fmt.Sprintf("/ledger/%d-%d", i, serial))
			l.receipts.add(r)
			return err
		})
		if i%2 == 0 {
			l.loseAnswers(client, g)
		}
	}
	l.judge("P1 durable", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		judgeDurable(ctx, t, c, l.receipts.entries)
	})
	l.judge("P8 once", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		judgeOnce(ctx, t, c, l.receipts.entries)
	})
}

// loseAnswers keeps breaking a client's connection while answers are on their way.
// On a slow machine no handshake fits between two breaks, and a session that is
// kept silent may fairly be lost. So in the second half of a lease the next break
// waits until the new connection has carried an answer. It does not wait for a
// renewal: a client that is slow to ask for one must still lose its session.
// In jeopardy reads fail at once, so there the break waits for a connection instead.
func (l *load) loseAnswers(c *bastion.Client, g *gate) {
	const longestRest = 600 * time.Millisecond
	l.repeat("loser of answers", longestRest, func(ctx context.Context) error {
		g.deaf.Store(true)
		time.Sleep(rand.N(60 * time.Millisecond))
		reconnects := c.Stats().Reconnects
		g.cut()
		g.open()
		switch state, left, _ := c.Lease(); {
		case state == bastion.Jeopardy:
			awaitReconnection(ctx, c, reconnects)
		case state == bastion.Safe && left < l.cell.lease/2:
			_, _ = c.Fetch(ctx, counter) // jeopardy ends the wait too
			time.Sleep(longestRest / 2)  // a call may pass a KeepAlive that waits for its batch
		}
		return nil
	})
}

// awaitReconnection waits until a client in jeopardy has made one more connection, and then for as long
// again, which is time for an answer however slow the machine is. The end of jeopardy ends the wait.
func awaitReconnection(ctx context.Context, c *bastion.Client, reconnects uint64) {
	waitUntil := func(done func() bool) {
		for ctx.Err() == nil && c.State() == bastion.Jeopardy && !done() {
			time.Sleep(5 * time.Millisecond)
		}
	}
	began := time.Now()
	waitUntil(func() bool { return c.Stats().Reconnects > reconnects })
	took := time.Since(began)
	waitUntil(func() bool { return time.Since(began) >= 2*took })
}

func post(ctx context.Context, c *bastion.Client, path string) (receipt, error) {
	r := receipt{path: path, counted: rand.N(2) == 0}
	ops := []bastion.Op{bastion.OpCreate(path, []byte(path))}
	allowed := []error{nil}
	if r.counted {
		old := read(ctx, c.Fetch, counter)
		n, err := strconv.Atoi(old.value.Data)
		if err != nil {
			return r, errors.Join(old.err, err)
		}
		ops = append(ops, bastion.OpWrite(counter, []byte(strconv.Itoa(n+1)), bastion.IfGeneration(old.value.Generation)))
		allowed = append(allowed, bastion.ErrConflict)
	}
	if rand.N(4) == 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, rand.N(3*time.Millisecond))
		defer cancel()
		allowed = append(allowed, bastion.ErrUnavailable, bastion.ErrOverloaded, bastion.ErrUnknownOutcome)
	}
	if r.revision, r.err = c.Commit(ctx, ops...); !isAny(r.err, allowed...) {
		return r, fmt.Errorf("P8: the only attempt to create %s got: %w", path, r.err)
	}
	return r, nil
}

func judgeDurable(ctx context.Context, t *testing.T, c *bastion.Client, receipts []receipt) {
	must(t, each(len(receipts), func(i int) error {
		r := receipts[i]
		if r.err != nil {
			return nil
		}
		f := read(ctx, c.Fetch, r.path)
		if f.err != nil || f.value.Data != r.path || f.value.Generation != r.revision {
			return errors.Join(fmt.Errorf("%s was acknowledged at revision %d, and now reads %+v", r.path, r.revision, f.value), f.err)
		}
		return nil
	}))
}

func judgeOnce(ctx context.Context, t *testing.T, c *bastion.Client, receipts []receipt) {
	// A change of unknown outcome may yet happen; this makes the counted ones conflict.
	var total bastion.File
	eventually(t, "the counter is sealed", func() bool {
		total = read(ctx, c.Fetch, counter).ok(t)
		return got(c.Write(ctx, counter, total.Bytes(), bastion.IfGeneration(total.Generation))).err == nil
	})
	present := map[string]bool{}
	for entry, err := range c.Entries(ctx, "/ledger") {
		must(t, err)
		present["/ledger/"+entry.Name] = true
	}
	counted, unknown := 0, 0
	for _, r := range receipts {
		if errors.Is(r.err, bastion.ErrUnknownOutcome) {
			unknown++
		} else if r.err != nil && present[r.path] {
			t.Errorf("%s exists, though its caller was told: %v", r.path, r.err)
		}
		if r.counted && present[r.path] {
			counted++
		}
	}
	equal(t, "the counter", total.Data, strconv.Itoa(counted))
	t.Logf("%d commits, %d of unknown outcome", len(receipts), unknown)
}

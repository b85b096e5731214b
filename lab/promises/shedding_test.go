//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// ErrOverloaded must mean that nothing happened, even to a change that an
// earlier connection or an earlier master may have had.
func TestLoadBesideChangesThatAreShed(t *testing.T) {
	parallel(t)
	c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 3, tls: true})
	c.addProxy()
	var shed atomic.Int64
	l := startLoad(c, func(l *load) { l.writeWithShortDeadlines(&shed) })
	for _, how := range []loss{killed, paused, killed} {
		c.failOver(how)
		c.settle()
		before := shed.Load()
		eventually(t, "changes are shed", func() bool {
			c.stallMaster()
			return shed.Load() > before
		})
	}
	l.finish()
	t.Logf("%d changes were shed", shed.Load())
}

// A proxy that hangs with changes in hand may pass them on when it wakes, to a
// cell that has restarted, long after their clients were refused elsewhere.
func TestLoadBesideChangesThatAreShedAndReplayed(t *testing.T) {
	parallel(t)
	c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 3, roams: true})
	proxies := []*process{c.addProxy(), c.addProxy()}
	var shed atomic.Int64
	l := startLoad(c, func(l *load) { l.writeWithShortDeadlines(&shed) })
	for _, hung := range proxies {
		hung.pause()
		before := shed.Load()
		eventually(t, "changes are shed", func() bool {
			c.stallMaster()
			return shed.Load() > before
		})
		c.restart()
		c.settle()
		hung.resume()
	}
	l.finish()
	t.Logf("%d changes were shed", shed.Load())
}

// stallMaster freezes the master for a moment, so that queues form at the proxies.
func (c *cell) stallMaster() {
	master := c.master()
	master.pause()
	time.Sleep(300 * time.Millisecond)
	master.resume()
	time.Sleep(300 * time.Millisecond)
}

// writeWithShortDeadlines has a client at each process add to the ledger in bursts, with deadlines
// that are often too short, over connections that keep breaking.
func (l *load) writeWithShortDeadlines(shed *atomic.Int64) {
	for i := range l.doors {
		g := newGate(l.t)
		client, serial := l.dial(g.option()), 0
		l.loseAnswers(client, g)
		l.repeat("hurried client", 100*time.Millisecond, func(ctx context.Context) error {
			var burst sync.WaitGroup
			errs := make([]error, 40)
			for j := range errs {
				serial++
				path := fmt.Sprintf("/ledger/hurried-%d-%d", i, serial)
				burst.Go(func() {
					r := postWithShortDeadline(ctx, client, path)
					if l.receipts.add(r); errors.Is(r.err, bastion.ErrOverloaded) {
						shed.Add(1)
					} else if !isAny(r.err, nil, bastion.ErrUnavailable, bastion.ErrUnknownOutcome) {
						errs[j] = fmt.Errorf("P8: the only attempt to create %s got: %w", path, r.err)
					}
				})
				time.Sleep(rand.N(10 * time.Millisecond))
			}
			burst.Wait()
			return errors.Join(errs...)
		})
	}
}

func postWithShortDeadline(ctx context.Context, c *bastion.Client, path string) receipt {
	ctx, cancel := context.WithTimeout(ctx, rand.N(time.Second))
	defer cancel()
	r := receipt{path: path}
	r.revision, r.err = c.Commit(ctx, bastion.OpCreate(path, []byte(path)), bastion.OpWrite("/ballast", make([]byte, 4<<10)))
	if errors.Is(r.err, bastion.ErrOverloaded) {
		r.err = bastion.ErrOverloaded // or the judge would excuse one that was also of unknown outcome
	}
	return r
}

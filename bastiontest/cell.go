// Package bastiontest runs a real cell inside a test, and does to it the things
// that a program must survive: a failover, an outage, a lost connection, an
// expired session.
//
// The cell has three replicas on loopback, with their disks in a temporary
// directory. Call its methods from the test's own goroutine: they fail the test
// rather than return errors, and return once what they do has taken effect.
package bastiontest

import (
	"context"
	"errors"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

const replicas = 3

// An Option changes how a Cell is started.
type Option struct{ apply func(*replica.Config) }

// Leases sets how long a silent client keeps its locks (by default 3 s), and how
// much longer one in jeopardy looks for the cell (5 s).
func Leases(session, grace time.Duration) Option {
	return Option{func(c *replica.Config) { c.SessionLease, c.Grace = session, grace }}
}

// A Cell is a running cell.
type Cell struct {
	t         testing.TB
	cell      *testcell.Cell
	connGates map[*bastion.Client]*connGate
}

// Start starts a cell that lasts until the end of the test.
func Start(t testing.TB, opts ...Option) *Cell {
	t.Helper()
	cfg := replica.Config{SessionLease: 3 * time.Second, Grace: 5 * time.Second}
	for _, opt := range opts {
		opt.apply(&cfg)
	}
	c := &Cell{t: t, connGates: map[*bastion.Client]*connGate{}}
	var err error
	c.cell, err = testcell.Start(replicas, cfg)
	c.must(err)
	t.Cleanup(func() { c.must(errors.Join(c.abort(), c.cell.Close())) })
	c.awaitHealthy()
	return c
}

// Addrs returns what to give bastion.Dial, or to put in BASTION_CELL.
func (c *Cell) Addrs() string { return c.cell.Addrs() }

// FailOver crashes the master, waits for another to take over, and brings the
// first back. As in any cell, no session that was open then expires for a lease
// and the grace period.
func (c *Cell) FailOver() {
	c.t.Helper()
	old := c.awaitHealthy()
	i := slices.IndexFunc(c.cell.Configs, func(r replica.Config) bool { return r.Name == old.Master })
	c.must(c.cell.Replicas[i].Abort())
	_, err := c.cell.Await(func(s bastion.Status) bool { return s.Master != "" && s.Epoch > old.Epoch })
	c.must(errors.Join(err, c.cell.Restart(i)))
	c.awaitHealthy()
}

// Stop crashes every replica. After a session lease its clients are in jeopardy.
func (c *Cell) Stop() {
	c.t.Helper()
	c.must(c.abort())
}

// Restart undoes Stop. Clients still in their grace period become safe again, with all that they held.
func (c *Cell) Restart() {
	c.t.Helper()
	for i := range replicas {
		c.must(c.cell.Restart(i))
	}
	c.awaitHealthy()
}

func (c *Cell) abort() (err error) {
	for _, r := range c.cell.Replicas {
		if r != nil {
			err = errors.Join(err, r.Abort())
		}
	}
	return err
}

func (c *Cell) awaitHealthy() bastion.Status {
	c.t.Helper()
	status, err := c.cell.AwaitHealthy()
	c.must(err)
	return status
}

// Context returns one that ends with the test, or after a minute, so that a
// test that waits in vain fails rather than hangs.
func (c *Cell) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcell.Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *Cell) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal("bastiontest:", err)
	}
}

// A Main is a test binary's tests and examples, with a cell to share.
type Main struct{ m *testing.M }

// WithCell is for examples, and programs that find their cell by BASTION_CELL:
//
//	func TestMain(m *testing.M) { os.Exit(bastiontest.WithCell(m).Run()) }
func WithCell(m *testing.M) Main { return Main{m} }

// Run starts a cell with the usual leases, sets BASTION_CELL, and runs the tests.
func (m Main) Run() int {
	cell, err := testcell.Start(replicas, replica.Config{})
	if err != nil {
		log.Fatal(err)
	}
	status := 0
	if err = os.Setenv("BASTION_CELL", cell.Addrs()); err == nil {
		status = m.m.Run()
	}
	if err := errors.Join(err, cell.Close()); err != nil {
		log.Fatal(err)
	}
	return status
}

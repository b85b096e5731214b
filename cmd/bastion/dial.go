package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
)

// closeTimeout is how long a command waits to close a session that no longer matters.
const closeTimeout = time.Second

// A connector holds the flags that say where the cell is and who is calling. Its
// methods reach the cell with them, and print no results.
type connector struct {
	cell     string        // [NAME@|ID@]ADDR,ADDR
	pin      bool          // dial no others
	certsDir string        // empty in the clear
	as       string        // the principal to act as, in the clear
	timeout  time.Duration // of reaching the cell, and of each operation
	lease    time.Duration // zero for the cell's own
	grace    time.Duration // likewise
	zone     string        // this machine's; empty if it names none

	cellID uint64 // of the cell that a question or an operator's task has found; every later step keeps to it (P13)
}

// addresses returns the cell's addresses, or says how to give them.
func (conn *connector) addresses() (string, error) {
	if conn.cell == "" {
		return "", errors.New("no cell: give --cell ADDR,ADDR or set BASTION_CELL ('bastion dev' starts one on this machine)")
	}
	cell, err := address.ParseCell(conn.cell)
	if err != nil {
		return "", fmt.Errorf("--cell: %w", err)
	}
	return cell.String(), nil
}

// dialOptions returns where the cell is, and how a client gets in.
func (conn *connector) dialOptions() (string, []bastion.Option, error) {
	cell, err := conn.addresses()
	opts := []bastion.Option{bastion.WithLease(conn.lease), bastion.WithGrace(conn.grace), bastion.WithZone(conn.zone)}
	if conn.pin {
		opts = append(opts, bastion.WithPlacement(bastion.Pinned))
	}
	switch {
	case conn.as != "" && conn.certsDir != "":
		return "", nil, errors.New("with --certs the certificate says who you are: leave out --as")
	case conn.as != "":
		return cell, append(opts, bastion.WithPrincipal(conn.as, false)), err
	case err != nil || conn.certsDir == "":
		return cell, opts, err
	}
	creds, err := bastion.LoadCredentials(conn.certsDir)
	return cell, append(opts, bastion.WithCredentials(creds)), err
}

// credentials returns a server's or an operator's, or nil in the clear.
func (conn *connector) credentials() (*trust.Credentials, error) {
	if conn.certsDir == "" {
		return nil, nil
	}
	return trust.Load(conn.certsDir)
}

func (conn *connector) dial(ctx context.Context) (*bastion.Client, error) {
	cell, opts, err := conn.dialOptions()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, conn.timeout)
	defer cancel()
	errand := wire.ErrandOf(ctx)
	errand.CellID = conn.cellID
	c, err := bastion.Dial(wire.WithErrand(ctx, errand), cell, opts...)
	if err == nil && conn.lease != 0 && c.SessionLease() != conn.lease {
		fmt.Fprintf(os.Stderr, "bastion: the cell does not allow a lease of %v, and has granted %v\n", conn.lease, c.SessionLease())
	}
	if err == nil && conn.grace != 0 && c.SessionGrace() != conn.grace {
		fmt.Fprintf(os.Stderr, "bastion: the cell does not allow a grace period of %v, and has granted %v\n", conn.grace, c.SessionGrace())
	}
	return c, err
}

func shutDown(c *bastion.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return c.Shutdown(ctx)
}

// closeSession closes a session that holds no lock. If that fails, it expires by itself.
func closeSession(c *bastion.Client) { _ = shutDown(c, closeTimeout) }

// withdraw closes a session that has published an address at a path, and says so if the address may remain.
func withdraw(c *bastion.Client, path, address string) {
	if c.Err() != nil {
		return // the command reports the loss
	}
	if err := shutDown(c, closeTimeout); err != nil {
		fmt.Fprintf(os.Stderr, "bastion: %s may stay in %s until the session expires: %v\n", address, path, err)
	}
}

// untilInterrupted runs a task in a session of its own. It is no failure if
// the user stops it, or stops reading.
func (conn *connector) untilInterrupted(task func(context.Context, *bastion.Client) error) error {
	// A session that dies open keeps what it holds, and holds up writes to what it has cached.
	signal.Ignore(syscall.SIGPIPE)
	ctx := untilStopped(syscall.SIGHUP)
	c, err := conn.dial(ctx)
	if err == nil {
		defer closeSession(c)
		err = task(ctx, c)
	}
	if ctx.Err() != nil || errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}

// once runs one operation in a session of its own.
func once[T any](conn *connector, op func(context.Context, *bastion.Client) (T, error)) (result T, err error) {
	c, err := conn.dial(context.Background())
	if err != nil {
		return result, err
	}
	defer closeSession(c)
	ctx, cancel := context.WithTimeout(context.Background(), conn.timeout)
	defer cancel()
	return op(ctx, c)
}

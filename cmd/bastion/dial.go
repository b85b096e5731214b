package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/trust"
)

// farewell is how long a command waits to close a session that no longer matters.
const farewell = time.Second

// addresses returns the cell's addresses, or says how to give them.
func (g *globals) addresses() (string, error) {
	if g.cell == "" {
		return "", errors.New("no cell: give --cell ADDR,ADDR or set BASTION_CELL ('bastion dev' starts one on this machine)")
	}
	return strings.ReplaceAll(g.cell, " ", ""), nil
}

// reach returns where the cell is, and how a client gets in.
func (g *globals) reach() (string, []bastion.Option, error) {
	cell, err := g.addresses()
	opts := []bastion.Option{bastion.WithLease(g.lease)}
	if g.pin {
		opts = append(opts, bastion.WithPlacement(bastion.Pinned))
	}
	switch {
	case g.as != "" && g.certsDir != "":
		return "", nil, errors.New("with --certs the certificate says who you are: leave out --as")
	case g.as != "":
		return cell, append(opts, bastion.WithPrincipal(g.as, false)), err
	case err != nil || g.certsDir == "":
		return cell, opts, err
	}
	creds, err := bastion.LoadCredentials(g.certsDir)
	return cell, append(opts, bastion.WithCredentials(creds)), err
}

// credentials returns a server's or an operator's, or nil in the clear.
func (g *globals) credentials() (*trust.Credentials, error) {
	if g.certsDir == "" {
		return nil, nil
	}
	return trust.Load(g.certsDir)
}

func (g *globals) dial(ctx context.Context) (*bastion.Client, error) {
	cell, opts, err := g.reach()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	c, err := bastion.Dial(ctx, cell, opts...)
	if err == nil && g.lease != 0 && c.SessionLease() != g.lease {
		fmt.Fprintf(os.Stderr, "bastion: the cell does not allow a lease of %v, and has granted %v\n", g.lease, c.SessionLease())
	}
	return c, err
}

func shutDown(c *bastion.Client, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return c.Shutdown(ctx)
}

// leave closes a session that holds no lock. If that fails, it expires by itself.
func leave(c *bastion.Client) { _ = shutDown(c, farewell) }

// untilInterrupted runs a task in a session of its own. It is no failure if
// the user stops it, or stops reading.
func (g *globals) untilInterrupted(task func(context.Context, *bastion.Client) error) error {
	// A session that dies open keeps what it holds, and holds up writes to what it has cached.
	signal.Ignore(syscall.SIGPIPE)
	ctx := untilStopped()
	c, err := g.dial(ctx)
	if err == nil {
		defer leave(c)
		err = task(ctx, c)
	}
	if ctx.Err() != nil || errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}

// once runs one operation in a session of its own.
func once[T any](g *globals, op func(context.Context, *bastion.Client) (T, error)) (result T, err error) {
	c, err := g.dial(context.Background())
	if err != nil {
		return result, err
	}
	defer leave(c)
	ctx, cancel := context.WithTimeout(context.Background(), g.timeout)
	defer cancel()
	return op(ctx, c)
}

package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/tallowmere/bastion"
)

// farewell is how long a command waits to close a session that no longer matters.
const farewell = time.Second

// addresses returns the cell's addresses, from the flag or the environment.
func (g *globals) addresses() (string, error) {
	cell := cmp.Or(g.cell, os.Getenv("BASTION_CELL"))
	if cell == "" {
		return "", errors.New("no cell: give --cell ADDR,ADDR or set BASTION_CELL ('bastion dev' starts one on this machine)")
	}
	return cell, nil
}

func (g *globals) dial(ctx context.Context) (*bastion.Client, error) {
	cell, err := g.addresses()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	return bastion.Dial(ctx, cell)
}

func shutDown(c *bastion.Client, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return c.Shutdown(ctx)
}

// leave closes a session that holds no lock. If that fails, it expires by itself.
func leave(c *bastion.Client) { _ = shutDown(c, farewell) }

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

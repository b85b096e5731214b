// Package stress takes a system past its limits: with twice the writes that it
// can answer, or with one client that has no manners.
//
// Each trial is an ordinary checked run, whose sessions are the bystanders. What
// a workload cannot say, a deadline or "flat out", is played beside it by real
// clients, on files of their own. Their answers are not checked.
package stress

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	root      = "/stress"
	setupTime = 30 * time.Second
)

func file(i int) string { return fmt.Sprint(root, "/", i) }

// incompressible returns bytes that no layer can shrink.
func incompressible(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // never fails
	return data
}

func dial(ctx context.Context, s system.System, cell []string) (system.Session, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTime)
	defer cancel()
	return s.Dial(ctx, cell, func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}, system.Terms{})
}

func makeRoot(ctx context.Context, at local.Stage) error {
	s, err := dial(ctx, at.System, at.Cell.ClientAddrs())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTime)
	defer cancel()
	return errors.Join(s.Mkdir(ctx, root), s.Close(ctx))
}

package caller

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func newPool(t *testing.T) (context.Context, *SessionPool) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	if err != nil {
		t.Fatal(err)
	}
	p := NewSessionPool(cell.Addrs(), cell.Replicas[0].Dialer())
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	t.Cleanup(func() {
		cancel()
		p.Close()
		cell.Close()
	})
	return ctx, p
}

func sessionOf(ctx context.Context, t *testing.T, p *SessionPool, name string) (session *bastion.Client) {
	t.Helper()
	err := p.Use(ctx, &pb.Principal{Name: name}, func(c *bastion.Client) error {
		session = c
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func awaitClosed(ctx context.Context, t *testing.T, c *bastion.Client) {
	t.Helper()
	select {
	case <-c.Done():
	case <-ctx.Done():
		t.Fatal("the session is still open")
	}
}

func TestEachPrincipalHasOneSession(t *testing.T) {
	ctx, p := newPool(t)
	ann := sessionOf(ctx, t, p, "ann")
	if sessionOf(ctx, t, p, "bob") == ann || sessionOf(ctx, t, p, "ann") != ann {
		t.Fatal("sessions do not follow principals")
	}
	ann.Close()
	if err := sessionOf(ctx, t, p, "ann").Err(); err != nil {
		t.Fatalf("an ended session was not replaced: %v", err)
	}
}

func TestIdleSessionsAreClosed(t *testing.T) {
	ctx, p := newPool(t)
	p.idleTimeout = time.Millisecond
	awaitClosed(ctx, t, sessionOf(ctx, t, p, "ann"))
}

func TestAFullPoolEvictsOnlyTheIdle(t *testing.T) {
	ctx, p := newPool(t)
	p.limit, p.idleTimeout = 1, time.Hour
	ann := sessionOf(ctx, t, p, "ann")
	err := p.Use(ctx, &pb.Principal{Name: "bob"}, func(*bastion.Client) error {
		awaitClosed(ctx, t, ann)
		return p.Use(ctx, &pb.Principal{Name: "ann"}, func(*bastion.Client) error { return nil })
	})
	if !errors.Is(err, errFull) {
		t.Fatalf("got %v, want %v", err, errFull)
	}
}

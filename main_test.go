package bastion_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// TestMain gives the tests and examples one cell to share, and afterwards
// checks that neither it nor any client has left a goroutine behind.
func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

// dial returns a client, and a directory that is the test's own.
func dial(t testing.TB, opts ...bastion.Option) (context.Context, *bastion.Client, string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testcell.Timeout)
	t.Cleanup(cancel)
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"), opts...)
	is(t, err, nil)
	t.Cleanup(func() { is(t, c.Close(), nil) })
	dir := fmt.Sprintf("/%s-%d", t.Name(), c.ID())
	changed(t, nil)(c.Mkdir(ctx, dir, bastion.Parents()))
	return ctx, c, dir
}

func is(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// changed checks a change's error, and passes on its revision.
func changed(t testing.TB, want error) func(uint64, error) uint64 {
	return func(revision uint64, err error) uint64 {
		t.Helper()
		is(t, err, want)
		return revision
	}
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

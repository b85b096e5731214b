// Package expect has the assertions that the recipes' tests share.
package expect

import (
	"errors"
	"iter"
	"reflect"
	"testing"
	"time"
)

const timeout = time.Minute // reached only by a test that fails

// Is ends the test unless err is of the kind wanted, which may be nil.
func Is(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// Equal ends the test unless the two are deeply equal.
func Equal[T any](t testing.TB, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

// Eventually waits until something holds.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A Result is what a call returned.
type Result[T any] struct {
	Value T
	Err   error
}

// That takes a call's results, as in expect.That(c.Read(ctx, path)).OK(t).
func That[T any](value T, err error) Result[T] { return Result[T]{value, err} }

// OK returns the value, and ends the test if there was an error.
func (r Result[T]) OK(t testing.TB) T {
	t.Helper()
	return r.Fails(t, nil)
}

// Fails returns the value, and ends the test unless the error is of the kind wanted.
func (r Result[T]) Fails(t testing.TB, want error) T {
	t.Helper()
	Is(t, r.Err, want)
	return r.Value
}

// ErrEnded is what Pull gives once its sequence has ended.
var ErrEnded = errors.New("the sequence has ended")

// Pull returns a function that takes the next result from a sequence.
func Pull[T any](t testing.TB, results iter.Seq2[T, error]) func() Result[T] {
	next, stop := iter.Pull2(results)
	t.Cleanup(stop)
	return func() Result[T] {
		value, err, ok := next()
		if !ok {
			err = ErrEnded
		}
		return That(value, err)
	}
}

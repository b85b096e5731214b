//go:build linux

package promises

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/overlay"
)

// waitLimit bounds every wait for something that must happen. It is there to end
// a hung test, and says nothing about speed.
const waitLimit = 90 * time.Second

var (
	program string // the bastion binary under test
	// longLeaseProgram is the same, but accepts leases of any length. It is for tests
	// that rule out a lease's end as an explanation, by making it outlast them.
	// It is empty if the binary under test was given, and not built here.
	longLeaseProgram string

	// These bound the cells that run at once. A test whose name begins TestLoad keeps a core busy,
	// and TestLoadAsShipped nearly two. The others mostly wait for leases to run out.
	cores     = int64(runtime.GOMAXPROCS(0))
	busyCores = semaphore.NewWeighted(min(cores, 10))
	idleCells = semaphore.NewWeighted(min(2*cores, 16))
)

func TestMain(m *testing.M) {
	run := func() error { return buildAndRun(m) }
	if cell := os.Getenv(cacherOf); cell != "" {
		run = func() error { return answerFromCache(cell) }
	}
	if cell := os.Getenv(candidateOf); cell != "" {
		run = func() error { return runCandidate(cell, os.Args[1], os.Args[2], os.Args[3]) }
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	os.Setenv("BASTION_ALLOW_NO_JOURNAL", "true") // the temporary directory may be on any file system
	dir, err := os.MkdirTemp("", "bastion-promises")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if program = os.Getenv("BASTION_BIN"); program == "" {
		if err := buildPrograms(dir); err != nil {
			return err
		}
	}
	// The default would let tests that wait for room keep out those that have it.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		return err
	}
	m.Run()
	return nil
}

func buildPrograms(dir string) error {
	program, longLeaseProgram = filepath.Join(dir, "bastion"), filepath.Join(dir, "bastion-long-leases")
	if err := build(program); err != nil {
		return err
	}
	longLeases, err := overlay.Write(dir, "../..",
		overlay.Patch{File: "internal/server/replica/config.go", Old: "c.SessionLease > pb.MaxSessionLease", New: "false"},
		overlay.Patch{File: "internal/server/replica/config.go", Old: "c.CacheLease > pb.MaxCacheLease", New: "false"})
	if err != nil {
		return err
	}
	return build(longLeaseProgram, longLeases)
}

func build(output string, flags ...string) error {
	cmd := exec.Command("go", slices.Concat([]string{"build", "-o", output}, flags, []string{"./cmd/bastion"})...)
	cmd.Dir = "../.."
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building bastion: %w\n%s", err, out)
	}
	return nil
}

// parallel runs t beside other tests once there is room for its cell, and
// returns a context for all of its calls.
func parallel(t *testing.T) context.Context {
	t.Parallel()
	room, need := idleCells, int64(1)
	if strings.HasPrefix(t.Name(), "TestLoad") {
		room = busyCores
	}
	if strings.HasPrefix(t.Name(), "TestLoadAsShipped") {
		need = min(2, cores)
	}
	must(t, room.Acquire(t.Context(), need))
	t.Cleanup(func() { room.Release(need) })
	return within(t, 3*waitLimit)
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !done(); time.Sleep(20 * time.Millisecond) {
		if t.Failed() {
			t.FailNow()
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// An answer is what a call returned, waiting for a test's opinion of it.
type answer[T any] struct {
	value T
	err   error
}

func got[T any](value T, err error) answer[T] { return answer[T]{value, err} }

// read is got for reads and checks, which fail at once in jeopardy: it asks
// again until the session is safe or over.
func read[A, T any](ctx context.Context, call func(context.Context, A) (T, error), arg A) answer[T] {
	for {
		value, err := call(ctx, arg)
		if !errors.Is(err, bastion.ErrJeopardy) || ctx.Err() != nil {
			return got(value, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func check(ctx context.Context, c *bastion.Client, s bastion.Sequencer) answer[struct{}] {
	return read(ctx, func(ctx context.Context, s bastion.Sequencer) (struct{}, error) {
		return struct{}{}, c.Check(ctx, s)
	}, s)
}

func (a answer[T]) ok(t *testing.T) T {
	t.Helper()
	must(t, a.err)
	return a.value
}

func (a answer[T]) fails(t *testing.T, want error) {
	t.Helper()
	if !errors.Is(a.err, want) {
		t.Fatalf("got %.200v and error %v, want error %q", fmt.Sprint(a.value), a.err, want)
	}
}

// later makes a call in the background.
func later[T any](call func() (T, error)) <-chan answer[T] {
	done := make(chan answer[T], 1)
	go func() { done <- got(call()) }()
	return done
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, what string, have, want T) {
	t.Helper()
	if have != want {
		t.Fatalf("%s is %.300v, want %.300v", what, fmt.Sprint(have), fmt.Sprint(want))
	}
}

func isAny(err error, kinds ...error) bool {
	for _, kind := range kinds {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

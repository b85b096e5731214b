package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/devcell"
)

// findPython returns an interpreter that can run examples/python.
func findPython(t *testing.T) string {
	for _, python := range []string{"/usr/bin/python3", "python3"} {
		if exec.Command(python, "-c", "import grpc, google.protobuf.unknown_fields").Run() == nil {
			return python
		}
	}
	const missing = "install python3-grpcio and python3-protobuf"
	if os.Getenv("CI") == "true" {
		t.Fatal(missing)
	}
	t.Skip(missing)
	return ""
}

// A pythonCell has three replicas, and leases long enough to outlast a failover on a busy machine.
type pythonCell struct {
	*cell
	ctx    context.Context
	python string
	client *bastion.Client
	master devcell.Process
}

func startPythonCell(t *testing.T, flags ...string) *pythonCell {
	t.Parallel()
	c := &pythonCell{python: findPython(t)}
	c.cell = startCell(t, append([]string{"--replicas=3", "--session-lease=12s", "--grace=45s"}, flags...)...)
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	t.Cleanup(cancel)
	var opts []bastion.Option
	if c.Certs != "" {
		opts = append(opts, bastion.WithCredentials(must(bastion.LoadCredentials(c.Certs))))
	}
	c.ctx, c.client = ctx, must(bastion.Dial(ctx, c.Cell, opts...))
	t.Cleanup(func() { c.client.Close() })
	master := must(bastion.FetchStatus(ctx, c.Cell, opts...)).Master
	c.master = c.Processes[slices.IndexFunc(c.Processes, func(p devcell.Process) bool { return p.Name == master })]
	return c
}

// run starts an example. The master's address is its first choice, and its second too for
// one that takes the next for its stream, so that the master's death takes its gateway as well.
func (c *pythonCell) run(example string, args ...string) *process {
	addrs := []string{c.master.HTTP, c.master.HTTP}
	for _, p := range c.Processes {
		addrs = append(addrs, p.HTTP)
	}
	return start(c.t, append([]string{"env", "BASTION_CERTS=" + c.Certs, c.python, "-B", "../../examples/python/" + example, strings.Join(addrs, ",")}, args...)...)
}

func (c *pythonCell) awaitWaiters(path string, n int) {
	eventually(c.t, "the candidate is in the queue", func() bool { return len(must(c.client.LockInfo(c.ctx, path)).Waiters) == n })
}

func TestPythonWinsAnElectionAgainstGo(t *testing.T) {
	c := startPythonCell(t, "--tls")
	const dir = "/election"
	first := must(election.Campaign(c.ctx, c.client, dir))
	python := c.run("leader.py", dir, "python:80")
	c.awaitWaiters(dir, 1)
	second := make(chan *election.Term, 1)
	go func() {
		term, _ := election.Campaign(c.ctx, c.client, dir)
		second <- term
	}()
	c.awaitWaiters(dir, 2)

	// Python keeps its place in the queue through the death of its gateway and the master.
	kill(t, c.master.PID, syscall.SIGKILL)
	if err := first.Resign(c.ctx); err != nil {
		t.Fatal(err)
	}
	python.stdout.await(t, "\n")
	won := must(bastion.ParseSequencer(strings.Fields(python.stdout.String())[1]))
	leader, err := election.Current(c.ctx, c.client, dir)
	if err = errors.Join(err, c.client.Check(c.ctx, won)); err != nil || leader.Address != "python:80" || len(second) > 0 {
		t.Fatalf("Python does not lead alone: %+v, %v", leader, err)
	}

	python.signal(syscall.SIGTERM)
	python.wantExit(0)
	if term := <-second; term == nil || term.Sequencer().Number <= won.Number {
		t.Fatal("Go did not succeed Python")
	}
}

func TestPythonLeadsThroughAFailover(t *testing.T) {
	c := startPythonCell(t, "--session-lease=4s")
	python := c.run("leader.py", "/election", "python:80")
	python.stdout.await(t, "\n")
	won := must(bastion.ParseSequencer(strings.Fields(python.stdout.String())[1]))

	// Without a majority it must doubt itself, and with one again it must find that it has lost nothing.
	follower := c.Processes[slices.IndexFunc(c.Processes, func(p devcell.Process) bool { return p.PID != c.master.PID })]
	kill(t, follower.PID, syscall.SIGSTOP)
	kill(t, c.master.PID, syscall.SIGKILL)
	python.stdout.await(t, "in jeopardy\n")
	kill(t, follower.PID, syscall.SIGCONT)
	python.stdout.await(t, "in jeopardy\nleading "+won.String())
	eventually(t, "Go finds the grant good", func() bool { return c.client.Check(c.ctx, won) == nil })
}

// A pythonReader is a running cache.py.
type pythonReader struct {
	*process
	taken, hits int // bytes of its output, and what it last counted
}

// read returns the number in a file, or false if the client was in jeopardy.
func (r *pythonReader) read(path string) (n int64, ok bool) {
	fmt.Fprintln(r.stdin, path)
	var line string
	for deadline := time.Now().Add(patience); !strings.HasSuffix(line, "\n"); time.Sleep(100 * time.Microsecond) {
		if line = r.stdout.String()[r.taken:]; time.Now().After(deadline) || r.exited() {
			r.t.Fatal("cache.py does not answer")
		}
	}
	r.taken += len(line)
	if _, err := fmt.Sscan(line, &r.hits, &n); err != nil && !strings.Contains(line, "JEOPARDY") {
		r.t.Fatalf("cache.py says %q", line)
	}
	return n, n > 0
}

func TestPythonCacheIsNeverOutOfDate(t *testing.T) {
	c := startPythonCell(t)
	const path = "/counter"
	var acknowledged atomic.Int64
	write := func() {
		next := acknowledged.Load() + 1
		if _, err := c.client.Write(c.ctx, path, strconv.AppendInt(nil, next, 10)); err != nil {
			t.Error(err)
		}
		acknowledged.Store(next)
	}
	write()
	python := &pythonReader{process: c.run("cache.py")}
	check := func() {
		floor := acknowledged.Load()
		if got, ok := python.read(path); ok && got < floor {
			t.Fatalf("read %d after the write of %d was acknowledged", got, floor)
		}
	}
	awaitHit := func() {
		for hits := python.hits; python.hits == hits; check() {
			if c.ctx.Err() != nil {
				t.Fatal("nothing is cached")
			}
		}
	}
	race := func() { // each burst of writes finds the file cached
		for range 20 {
			awaitHit()
			var writer sync.WaitGroup
			until := acknowledged.Load() + 3
			writer.Go(func() { write(); write(); write() })
			for acknowledged.Load() < until {
				check()
			}
			writer.Wait()
			check()
		}
	}

	race()
	kill(t, c.master.PID, syscall.SIGKILL)
	race()

	// A frozen cacher must notice as it wakes: by the clock if a read is waiting (P5), or else by its next renewal (C6).
	for _, renewed := range []bool{false, true} {
		awaitHit()
		python.signal(syscall.SIGSTOP)
		time.Sleep(time.Second) // until its cache lease has lapsed, so that it is not even told
		write()
		time.AfterFunc(100*time.Millisecond, func() { python.cmd.Process.Signal(syscall.SIGCONT) })
		if renewed {
			time.Sleep(time.Second)
		}
		check()
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package main

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/ops/devcell"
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
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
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

// run starts an example. The master's address is its first choice, so that the master's death takes its gateway as well.
func (c *pythonCell) run(example string, args ...string) *process {
	addrs := []string{c.master.HTTP}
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

func TestPythonExampleConnectsAfterARenewalThatWasCutShort(t *testing.T) {
	t.Parallel()
	python, c := findPython(t), startCell(t, "--tls")
	issue := func(name string) string {
		start(t, "bastion", "certs", "issue", "--dir", filepath.Dir(c.Certs), name).wantExit(0)
		return filepath.Join(filepath.Dir(c.Certs), name)
	}
	torn := t.TempDir()
	if err := os.CopyFS(torn, os.DirFS(issue("ann"))); err != nil {
		t.Fatal(err)
	}
	const connect = `import sys, cell; cell.Cell(sys.argv[1])` // even the schema needs a certificate
	for keyOf, status := range map[string]int{"ann": 0, "bob": 1} {
		key := must(os.ReadFile(filepath.Join(issue(keyOf), "tls.key")))
		if err := os.WriteFile(filepath.Join(torn, "tls.key"), key, 0o600); err != nil {
			t.Fatal(err)
		}
		start(t, "env", "BASTION_CERTS="+torn, "PYTHONPATH=../../examples/python", python, "-B", "-c", connect, c.Processes[0].HTTP).wantExit(status)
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

// killAll takes the whole cell down for good. The Go client goes first, since it would wait to close its session.
func (c *pythonCell) killAll() {
	c.client.Close()
	for _, p := range c.Processes {
		kill(c.t, p.PID, syscall.SIGKILL)
	}
}

func TestPythonCanBeStoppedInAnOutage(t *testing.T) {
	c := startPythonCell(t, "--session-lease=3s", "--grace=10m")
	python := c.run("leader.py", "/election", "python:80")
	python.stdout.await(t, "leading")
	c.killAll()
	python.signal(syscall.SIGTERM)
	python.stdout.await(t, "stopped\n")
	python.wantExit(0)
}

func TestPythonGivesUpAfterTheGracePeriod(t *testing.T) {
	c := startPythonCell(t, "--session-lease=3s", "--grace=3s")
	python := c.run("leader.py", "/election", "python:80")
	python.stdout.await(t, "leading")
	c.killAll()
	python.wantExit(1)
}

// A gRPC channel that has failed stops dialling, and so would miss the cell's return.
func TestPythonDialsForEachAttemptInAnOutage(t *testing.T) {
	t.Parallel()
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	const tenAttempts = `
import sys, time, cell
left = iter(range(9, -1, -1))
time.sleep = lambda _: next(left) or sys.exit()
cell.Cell(sys.argv[1])`
	var dials atomic.Int64
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			dials.Add(1)
			conn.Close()
		}
	}()
	start(t, "env", "PYTHONPATH=../../examples/python", findPython(t), "-B", "-c", tenAttempts, ln.Addr().String()).wantExit(0)
	if dials.Load() < 10 {
		t.Errorf("ten attempts made %d connections", dials.Load())
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

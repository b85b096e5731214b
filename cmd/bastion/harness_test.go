package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// timeout bounds every wait. It is reached only by a test that fails.
const timeout = 45 * time.Second

// TestMain puts this binary on PATH as bastion, so the tests run real processes.
func TestMain(m *testing.M) {
	os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1")
	if filepath.Base(os.Args[0]) != "bastion" {
		os.Setenv("BASTION_ALLOW_NO_JOURNAL", "true") // the temporary directory may be on any file system
	}
	if os.Getenv("BASTION_CGROUP") == "" {
		os.Setenv("BASTION_CGROUP", "off") // so that the tests of signals mean the same everywhere; see withCgroup
	}
	testscript.Main(m, map[string]func(){"bastion": main})
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// A transcript is output that may be read while it is written.
type transcript struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (o *transcript) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buf.Write(p)
}

func (o *transcript) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buf.String()
}

func (o *transcript) await(t *testing.T, text string) {
	t.Helper()
	eventually(t, fmt.Sprintf("the output has %q", text), func() bool { return strings.Contains(o.String(), text) })
}

// A process is killed at the end of its test.
type process struct {
	t              *testing.T
	cmd            *exec.Cmd
	stdin          io.WriteCloser
	stdout, stderr transcript
	done           chan struct{}
}

func start(t *testing.T, argv ...string) *process {
	t.Helper()
	p := &process{t: t, cmd: exec.Command(argv[0], argv[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.WaitDelay = &p.stdout, &p.stderr, time.Second
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // away from the terminal of whoever runs the tests
	p.stdin, _ = p.cmd.StdinPipe()
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		p.cmd.Wait()
		close(p.done)
	}()
	t.Cleanup(func() {
		p.cmd.Process.Signal(syscall.SIGTERM)
		p.cmd.Process.Signal(syscall.SIGCONT)
		defer time.AfterFunc(10*time.Second, func() { p.cmd.Process.Kill() }).Stop()
		<-p.done
		if t.Failed() {
			t.Logf("%q: %v\n%s%s", argv, p.cmd.ProcessState, &p.stdout, &p.stderr)
		}
	})
	return p
}

func (p *process) signal(sig syscall.Signal) { p.t.Helper(); kill(p.t, p.cmd.Process.Pid, sig) }

func (p *process) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// wantExit waits for the process and returns its stdout. Status -1 is death by a signal.
func (p *process) wantExit(status int) string {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("%q exits", p.cmd.Args), p.exited)
	if got := p.cmd.ProcessState.ExitCode(); got != status {
		p.t.Fatalf("%q: exit status %d, want %d", p.cmd.Args, got, status)
	}
	return p.stdout.String()
}

func (p *process) wantFailure(status int, message string) {
	p.t.Helper()
	p.wantExit(status)
	if !strings.Contains(p.stderr.String(), message) {
		p.t.Fatalf("%q: stderr lacks %q", p.cmd.Args, message)
	}
}

func kill(t *testing.T, pid int, sig syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(pid, sig); err != nil {
		t.Fatalf("sending %v to %d: %v", sig, pid, err)
	}
}

// A cell is a running bastion dev, with short leases.
type cell struct {
	devcell.Manifest
	t         *testing.T
	dev       *process
	dir       string
	port      int
	launcher  []string // what runs its clients, such as env(1)
	container []string // what runs dev
}

// startCell starts a cell of one replica, unless flags say otherwise.
func startCell(t *testing.T, flags ...string) *cell {
	t.Helper()
	c := &cell{t: t, dir: t.TempDir(), port: testcell.PortsFor(t).First}
	c.start(append([]string{"--replicas=1"}, flags...)...)
	return c
}

func (c *cell) launch(flags ...string) *process {
	return start(c.t, slices.Concat(c.container, []string{
		"bastion", "dev", "--dir", c.dir, "--port", strconv.Itoa(c.port),
		"--session-lease=3s", "--cache-lease=500ms", "--grace=2s",
	}, flags)...)
}

func (c *cell) start(flags ...string) {
	c.t.Helper()
	c.dev = c.launch(flags...)
	eventually(c.t, "the cell is up", func() bool { return c.dev.exited() || strings.Contains(c.dev.stdout.String(), "export BASTION_CELL=") })
	text, err := os.ReadFile(filepath.Join(c.dir, "cell.json"))
	if err = errors.Join(err, json.Unmarshal(text, &c.Manifest)); err != nil {
		c.t.Fatal(err)
	}
}

// bastion starts a client of the cell.
func (c *cell) bastion(args ...string) *process {
	c.t.Helper()
	return start(c.t, slices.Concat(c.launcher, []string{"bastion", "--cell", c.Cell}, args)...)
}

// query runs a client and decodes its JSON.
func query[T any](c *cell, args ...string) (result T) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.bastion(append(args, "--json")...).wantExit(0)), &result); err != nil {
		c.t.Fatal(err)
	}
	return result
}

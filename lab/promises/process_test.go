//go:build linux

package promises

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
)

// A process is one server, which can be killed and started again.
type process struct {
	t                *testing.T
	cell             *cell
	name             string
	host, addr, http string
	data, log        string
	args             []string
	program          string // empty means the one under test

	cmd    *exec.Cmd
	exited chan struct{}
}

func (p *process) start() {
	p.t.Helper()
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(p.t, err)
	cmd, exited := exec.Command(cmp.Or(p.program, p.cell.program()), p.args...), make(chan struct{})
	cmd.Stderr = struct{ io.Writer }{log} // through a pipe, so that it can speak even if it may write no file
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(p.t, cmd.Start())
	p.cmd, p.exited = cmd, exited
	go func() {
		_ = cmd.Wait() // most are killed
		log.Close()
		close(exited)
	}()
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.cmd != nil
	}
}

func (p *process) signal(sig syscall.Signal) {
	p.t.Helper()
	if err := p.cmd.Process.Signal(sig); err != nil {
		p.t.Fatalf("%s has stopped by itself: %v", p.name, err)
	}
}

func (p *process) pause()  { p.signal(syscall.SIGSTOP) }
func (p *process) resume() { p.signal(syscall.SIGCONT) }

// terminate stops the process politely.
func (p *process) terminate() {
	p.t.Helper()
	p.signal(syscall.SIGTERM)
	eventually(p.t, p.name+" obeys SIGTERM", func() bool { return !p.running() })
}

// stop makes sure that the process is gone.
func (p *process) stop() {
	if p.running() {
		_ = p.cmd.Process.Kill() // it may be exiting already
		<-p.exited
	}
}

// kill crashes the processes at as nearly one moment as it can.
func kill(ps ...*process) {
	for _, p := range ps {
		p.signal(syscall.SIGKILL)
	}
	for _, p := range ps {
		<-p.exited
	}
}

func start(ps ...*process) {
	for _, p := range ps {
		p.start()
	}
}

var runState = regexp.MustCompile(`State:.*`)

// state tells a server that was silent from one that was stopped or had gone.
func (p *process) state() string {
	switch {
	case p.cmd == nil:
		return "never started"
	case !p.running():
		return p.cmd.ProcessState.String()
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid)) // it may be exiting
	return string(runState.Find(status))
}

var crash = regexp.MustCompile(`(?ms)^(panic: |fatal error: |WARNING: DATA RACE).{0,1000}.{0,1000}`)

// finish ends the process with its test, which fails if the process ever panicked.
func (p *process) finish() {
	state := p.state()
	p.stop()
	log, _ := os.ReadFile(p.log) // absent if it never ran
	if trace := crash.Find(log); trace != nil {
		p.t.Errorf("%s crashed:\n%s", p.name, trace)
	}
	if p.t.Failed() {
		p.t.Logf("end of the log of %s (%s):\n%s", p.name, state, log[max(0, len(log)-2000):])
	}
}

// An outcome is how a run of the command line ended.
type outcome struct {
	status         int
	stdout, stderr string
}

func command(t *testing.T, args ...string) outcome {
	t.Helper()
	return commandOf(t, program, args...)
}

func commandOf(t *testing.T, program string, args ...string) outcome {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 2*waitLimit)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, append([]string{"--timeout", waitLimit.String()}, args...)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return outcome{cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

func (o outcome) exits(t *testing.T, status int) outcome {
	t.Helper()
	if o.status != status || status != 0 && o.stdout+o.stderr == "" {
		t.Fatalf("exit status %d, want %d, and a reason if not 0:\n%s%s", o.status, status, o.stdout, o.stderr)
	}
	return o
}

// refuses accepts any failure that comes with a reason.
func (o outcome) refuses(t *testing.T) {
	t.Helper()
	o.exits(t, max(o.status, 1))
}
